package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestARaiseIsNotOverIfCompactionHasMovedAWeakBlockMeanwhile(t *testing.T) {
	b, change := newRig(t), put("a", "x")
	b.commit(change)
	b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{Protection: new(block.Erasure)}}})
	// passBeside is a pass that finds nothing to do, while the block moves to these nodes.
	passBeside := func(nodes []uint32) {
		began := b.machine.header.RaisedIndex
		swap := &pb.Swap{Packs: []*blockpb.Pack{b.pack(change.Blocks, nodes...)}, From: []*blockpb.PackId{b.packOf("a").Id}}
		b.wantCode(b.apply(&pb.Command{Op: &pb.Command_Swap{Swap: swap}}).Error, "")
		b.apply(&pb.Command{Op: &pb.Command_Raised{Raised: &pb.Raised{RaisedIndex: began}}})
	}
	if passBeside(three()); !b.machine.Progress().Raising {
		t.Fatal("the raise is over, and the block has three copies")
	}
	if passBeside(nine()); b.machine.Progress().Raising {
		t.Fatal("the raise goes on, and the block is in a stripe")
	}
}
