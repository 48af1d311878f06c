package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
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
	trade := b.tradePlace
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

func (b *rig) tradePlace(holder string, unused *uint32) *uint32 {
	begin := &pb.Begin{Kind: pb.Transaction_KIND_READ_ONLY, LifeMs: 1000, OwnPlace: new(uint32(7)), Holder: holder, UnusedPlace: unused}
	begun := b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: begin}}).Outcome
	b.apply(&pb.Command{Op: &pb.Command_Abort{Abort: &pb.Abort{Transaction: begun.Transaction}}})
	return begun.MirrorPlace
}

func TestPlacesAreLeftBeyondAllThatOneKeyCouldTakeAtLevelOne(t *testing.T) {
	b := newRig(t)
	for range 10_000 {
		b.tradePlace("", nil)
	}
	if b.tradePlace("admin", nil) == nil {
		t.Error("no mirror can be made any more")
	}
}

// The second namespace stands for a mirror of the first, which is not told of its siblings. Both draw the same random number.
func TestAMirrorsMirrorKeepsApartFromTheOtherMirrorsOfTheFirstSource(t *testing.T) {
	uncle, nephew := newRig(t).tradePlace("reader", nil), newRig(t).tradePlace("reader", nil)
	knownbug.Expect(t, "mirror-strangers-meet", *uncle == *nephew, "two mirrors of different sources go on at the same version number")
}
