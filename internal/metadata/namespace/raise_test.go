package namespace

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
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

func TestARaiseWaitsForTheZonesThatAreDeclaredDead(t *testing.T) {
	b := newRig(t)
	b.commit(put("a", "x"))
	b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{Protection: new(block.Erasure)}}})
	// surveyWith first tells the log something of the stores of two of the four zones.
	surveyWith := func(said *pb.Store) *pb.Answer {
		for _, node := range []uint32{3, 4, 7, 8, 11, 12} {
			b.epoch++
			store := said.CloneVT()
			store.Node, store.Incarnation, store.Zone, store.Epoch = node, 1, fmt.Sprint(node%4), b.epoch
			b.apply(&pb.Command{Op: &pb.Command_TellStores{TellStores: &pb.TellStores{Since: b.epoch - 1, Epoch: b.epoch, Stores: []*pb.Store{store}}}})
		}
		return b.ask(&pb.Query{Op: &pb.Query_Survey{Survey: &pb.Survey{MostBytes: 1 << 20, Weak: &pb.PackOffset{}}}})
	}
	if answer := surveyWith(&pb.Store{Down: true, DeclaredDead: true}); answer.Error.GetCode() != errs.Unavailable {
		t.Fatalf("a pass could end while the block has three copies: %v", answer)
	}
	if answer := surveyWith(&pb.Store{}); len(answer.Places) != 1 {
		t.Fatalf("with the zones back, the survey finds %v", answer)
	}
	if answer := surveyWith(&pb.Store{Draining: true}); answer.Error != nil || len(answer.Places) > 0 {
		t.Fatalf("with the zones leaving for good, the survey finds %v", answer)
	}
}

// Compaction's lease may be older than the packs that it rewrites, so its own may lie where the pass has been.
func TestARaiseWaitsAlsoForAWeakPackThatLiesBehindThePass(t *testing.T) {
	b, change := newRig(t), put("a", "x")
	early := b.lease
	b.lease = b.openLease()
	b.commit(change)
	b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{Protection: new(block.Erasure)}}})
	for _, node := range []uint32{3, 4, 7, 8, 11, 12} {
		b.news(node, declareDead)
	}
	old, began := b.packOf("a"), b.machine.header.RaisedIndex
	b.lease = early
	swap := &pb.Swap{Packs: []*blockpb.Pack{b.pack(change.Blocks, 1, 2, 5)}, From: []*blockpb.PackId{old.Id}}
	b.wantCode(b.apply(&pb.Command{Op: &pb.Command_Swap{Swap: swap}}).Error, "")
	answer := b.ask(&pb.Query{Op: &pb.Query_Survey{Survey: &pb.Survey{MostBytes: 1 << 20, Weak: &pb.PackOffset{Pack: old.Id}}}})
	if !answer.Weak.GetAwaitsZones() && b.machine.header.RaisedIndex == began {
		t.Fatalf("a pass could end while the block has three copies: %v", answer)
	}
}
