package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// newTwoZoneRig has its stores in two zones, of which three copies survive the loss, and 6+3 does not.
func newTwoZoneRig(t *testing.T) *rig {
	b := newRig(t)
	for node := uint32(1); node <= 12; node++ {
		b.epoch++
		store := &pb.Store{Node: node, Incarnation: 1, Zone: []string{"x", "y"}[node%2], Epoch: b.epoch}
		b.apply(&pb.Command{Op: &pb.Command_TellStores{TellStores: &pb.TellStores{Since: b.epoch - 1, Epoch: b.epoch, Stores: []*pb.Store{store}}}})
	}
	return b
}

func TestEqualBytesNeverCostAFileItsZone(t *testing.T) {
	for name, layouts := range map[string][2][]uint32{"a stripe after copies": {three(), nine()}, "copies after a stripe": {nine(), three()}} {
		t.Run(name, func(t *testing.T) {
			b := newTwoZoneRig(t)
			b.wantVersion(b.apply(b.request(layouts[0], put("first", "bytes"))), 1)
			request := b.request(layouts[1], put("second", "bytes"))
			result := b.apply(request)
			if len(result.Refusals) != 1 || block.FormatScheme(result.Refusals[0].Scheme) != "4x" {
				t.Fatalf("got %v and a block of %s, want a refusal that asks for four copies", result, block.FormatScheme(b.packOf("first").Scheme))
			}
			copies := b.pack(put("", "bytes").Blocks, 1, 2, 3, 4)
			copies.Scheme, request.GetCommit().Packs = result.Refusals[0].Scheme, []*blockpb.Pack{copies}
			b.wantVersion(b.apply(request), 2)
			if got := block.FormatScheme(b.packOf("first").Scheme); got != "4x" {
				t.Fatalf("the block is %s", got)
			}
		})
	}
}

func TestAStripeThatAZoneDestroysDoesNotStandInForCopies(t *testing.T) {
	b := newTwoZoneRig(t)
	b.wantVersion(b.apply(b.request(nine(), put("first", "bytes"))), 1)
	request := b.request(three(), put("second", "bytes"))
	request.GetCommit().Packs = nil
	if result := b.apply(request); !result.Error.GetSendBytes() {
		t.Fatalf("got %v, want to be asked for the bytes", result)
	}
}

func TestACommitInABatchNeverRestsOnAnOldCopyOfWhatItUploaded(t *testing.T) {
	for name, c := range map[string]struct {
		old       []uint32
		refused   bool
		neighbour string
	}{"the old copy is stronger": {nine(), false, ""}, "the gate refuses the pack": {three(), true, errs.Unavailable}} {
		t.Run(name, func(t *testing.T) {
			b := newRig(t)
			b.wantVersion(b.apply(b.request(c.old, put("first", "bytes"))), 1)
			b.tell(12, 1, c.refused)
			batch := &pb.Batch{Packs: []*blockpb.Pack{b.pack(put("", "bytes", "other").Blocks, 10, 11, 12)}}
			for _, change := range []*pb.Change{put("second", "bytes"), put("neighbour", "other")} {
				batch.Commands = append(batch.Commands, &pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: &pb.Commit{Changes: []*pb.Change{change}}}})
			}
			results := resultsOf(b.apply(&pb.Command{Op: &pb.Command_Batch{Batch: batch}}))
			if !results[0].Error.GetSendBytes() {
				t.Fatalf("got %v, want to be asked for the bytes", results[0])
			}
			b.wantCode(results[1].Error, c.neighbour)
		})
	}
}

func TestATransactionDoesNotPublishACopyThatHasBeenLostSinceItsGatewayAsked(t *testing.T) {
	b := newRig(t)
	b.commit(put("a", "bytes"))
	ref := b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{LifeMs: 3600_000}}}).Outcome.Transaction
	write := b.request(three(), cp("a", "b", false))
	write.GetCommit().Transaction = ref
	b.wantVersion(b.apply(write), 0)
	for _, node := range three() {
		b.tell(node, 1, true)
	}
	commit := &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: ref}}}
	b.apply(commit)
	for range 3 {
		b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
		b.nowMs += mendTimeoutMs + 1
	}
	b.wantCode(b.apply(commit).Error, errs.Unavailable)
}
