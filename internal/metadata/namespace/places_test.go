package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/era"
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

// Two mirrors of one source give places too, with the same random numbers.
func TestAMirrorsMirrorKeepsApartFromTheOtherMirrorsOfTheFirstSource(t *testing.T) {
	given := map[uint32]bool{}
	take := func(b *rig, own uint32) uint32 {
		begin := &pb.Begin{Kind: pb.Transaction_KIND_READ_ONLY, LifeMs: 1000, OwnPlace: &own, Family: new(uint32(5))}
		place := b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: begin}}).Outcome.GetMirrorPlace()
		if given[place] {
			t.Fatalf("place %d is given twice", place)
		}
		given[place] = true
		return place
	}
	source := newRig(t)
	for range 2 {
		mirror, own := newRig(t), take(source, 7)
		mirror.machine.header.EraOffset = era.Offset(era.AfterMirror(0, uint64(own)))
		for range 14 {
			take(mirror, own)
		}
	}
}

func TestARecoveredMirrorDoesNotGiveThePlaceThatItsLostLogGaveNext(t *testing.T) {
	take := func(index uint64) uint32 {
		b := newRig(t)
		b.machine.header.EraOffset, b.index = era.Offset(era.AfterMirror(0, 5)), max(b.index, index)
		begin := &pb.Begin{Kind: pb.Transaction_KIND_READ_ONLY, LifeMs: 1000, OwnPlace: new(uint32(5)), Family: new(uint32(5))}
		return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: begin}}).Outcome.GetMirrorPlace()
	}
	if lost, next := take(0), take(era.Start(1)); lost == next {
		t.Errorf("both give place %d", lost)
	}
}
