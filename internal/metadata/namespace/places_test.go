package namespace

import (
	"testing"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestOneAccessKeyCannotTakeAllThePlacesForMirrors(t *testing.T) {
	b := newRig(t)
	take := func(holder string) bool {
		begin := &pb.Begin{Kind: pb.Transaction_KIND_READ_ONLY, LifeMs: 1000, OwnPlace: new(uint32(7)), Holder: holder}
		begun := b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: begin}}).Outcome
		b.apply(&pb.Command{Op: &pb.Command_Abort{Abort: &pb.Abort{Transaction: begun.Transaction}}})
		return begun.MirrorPlace != nil
	}
	for i := range maxPlacesOfKey + 1 {
		if got := take("reader"); got != (i < maxPlacesOfKey) {
			t.Fatalf("place %d is given: %v", i, got)
		}
	}
	if !take("another") {
		t.Error("another key gets none")
	}
}

func TestAPlaceThatItsTakerGivesBackIsFreeAgain(t *testing.T) {
	b := newRig(t)
	trade := func(holder string, unused *uint32) *uint32 {
		begin := &pb.Begin{Kind: pb.Transaction_KIND_READ_ONLY, LifeMs: 1000, OwnPlace: new(uint32(7)), Holder: holder, UnusedPlace: unused}
		begun := b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: begin}}).Outcome
		b.apply(&pb.Command{Op: &pb.Command_Abort{Abort: &pb.Abort{Transaction: begun.Transaction}}})
		return begun.MirrorPlace
	}
	trade("", nil)
	first := trade("reader", nil)
	for range maxPlacesOfKey - 1 {
		trade("reader", nil)
	}
	if trade("another", first); trade("reader", nil) != nil {
		t.Error("another key has given its place back")
	}
	if trade("reader", first); trade("reader", nil) == nil {
		t.Error("a place that was given back still counts")
	}
}
