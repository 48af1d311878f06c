package repair

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// story drives a search on a clock of its own.
type story struct {
	*search
	now time.Time
}

func newStory() *story {
	s := &story{newSearch(subject{group: 1}), time.Unix(1, 0)}
	s.news.troubleIndex = 7
	return s
}

func (s *story) counts(page *pb.Inspection) (clean bool) {
	page.TroubleIndex = s.news.troubleIndex
	return s.takeCount(page, s.now)
}

// finishes takes the most urgent pass through its last page, and returns its rank.
func (s *story) finishes(outcome tally) uint32 {
	p := s.mostUrgent(s.now)
	p.pages, p.scanned, p.beganAt = 1, true, s.now
	s.takeTally(p, outcome, s.now)
	return p.rank
}

func TestPacksThatOnlyWaitAreNotCountedAgainUntilThereIsNews(t *testing.T) {
	s := newStory()
	if s.counts(&pb.Inspection{Waiting: 3}) || s.wantsCount(s.now.Add(time.Hour)) {
		t.Error("waiting packs count as mended, or are scanned again")
	}
	if s.news.troubleIndex++; !s.wantsCount(s.now) {
		t.Error("news does not start a count")
	}
}

func TestFaultyPacksAreCountedAgainThoughTheirNumberNeverSeemsToChange(t *testing.T) {
	s := newStory()
	s.faulty, s.news.faultyPacks = true, 1
	s.counts(&pb.Inspection{Counts: map[uint32]uint64{2: 1}})
	s.finishes(tally{made: 1})
	// This count comes between one pack's repair and the next one's report.
	if s.counts(&pb.Inspection{}); !s.wantsCount(s.now.Add(firstRetry)) {
		t.Error("the next report would never be seen")
	}
}

func TestWhatKeepsFailingIsTriedEverLessOftenAndLetsHigherRanksBy(t *testing.T) {
	s, failure := newStory(), tally{failed: 1, cause: errors.New("no place")}
	s.counts(&pb.Inspection{Counts: map[uint32]uint64{0: 1, 2: 1}})
	if first, second := s.finishes(failure), s.finishes(tally{made: 1}); first != 0 || second != 2 {
		t.Fatalf("ranks %d and %d were worked on", first, second)
	}
	tries := 0
	for end := s.now.Add(10 * time.Minute); s.now.Before(end); s.now = s.now.Add(pollInterval) {
		if s.wantsCount(s.now) && s.counts(&pb.Inspection{Counts: map[uint32]uint64{0: 1}}) {
			t.Fatal("a count with a need is clean")
		}
		if s.mostUrgent(s.now) != nil {
			s.finishes(failure)
			tries++
		}
	}
	if tries < 20 || tries > 30 {
		t.Errorf("%d tries in ten minutes", tries)
	}
	s.news.troubleIndex++
	if s.counts(&pb.Inspection{Counts: map[uint32]uint64{0: 1}}); s.mostUrgent(s.now) == nil {
		t.Error("news does not end the rest")
	}
}

func TestAPassKeepsItsPlaceThroughNewsAndThenGoesRoundAgain(t *testing.T) {
	s := newStory()
	s.counts(&pb.Inspection{Counts: map[uint32]uint64{2: 500}})
	long := s.mostUrgent(s.now)
	long.from, long.beganAt = []byte{9}, s.now
	s.news.troubleIndex++
	s.counts(&pb.Inspection{Counts: map[uint32]uint64{1: 1, 2: 400}})
	if s.finishes(tally{made: 1}) != 1 || s.mostUrgent(s.now) != long || long.from == nil {
		t.Fatal("the urgent need did not go first, or the long pass lost its place")
	}
	if s.finishes(tally{made: 300}); s.mostUrgent(s.now) == nil || s.mostUrgent(s.now).from != nil {
		t.Error("the packs behind it are not looked at again")
	}
}

func TestOnlyOptionalMovesCountAsDoneWhenTheyHaveNoPlace(t *testing.T) {
	for rank, want := range map[uint32]bool{1: false, blocks.RankDrain: false, blocks.RankCrowded: false, blocks.RankShare: true} {
		s := newStory()
		s.counts(&pb.Inspection{Counts: map[uint32]uint64{rank: 1}})
		s.finishes(tally{})
		if !s.wantsCount(s.now.Add(firstRetry)) || s.counts(&pb.Inspection{Counts: map[uint32]uint64{rank: 1}}) != want {
			t.Errorf("rank %d: want a count that is clean: %v", rank, want)
		}
	}
}

func TestWhatAnUrgentPassLeftIsFoundWhileALessUrgentOneWaitsForItsTurn(t *testing.T) {
	s := newStory()
	s.counts(&pb.Inspection{Counts: map[uint32]uint64{2: 100, blocks.RankShare: 5000}})
	// It passes over 10 packs that a batch of the other pass has taken, and those are no failures.
	s.finishes(tally{made: 90})
	if !s.wantsCount(s.now) {
		t.Fatal("no count follows until the new node has its share")
	}
	if s.counts(&pb.Inspection{Counts: map[uint32]uint64{2: 10, blocks.RankShare: 5000}}); s.mostUrgent(s.now).rank != 2 {
		t.Error("the packs that were left do not go first")
	}
}

func TestAPassThatOnlyWaitedForItsTurnDoesNotRest(t *testing.T) {
	s := newStory()
	s.counts(&pb.Inspection{Counts: map[uint32]uint64{2: 76}})
	for try := range 10 {
		p := s.mostUrgent(s.now)
		if p == nil {
			t.Fatalf("it rests after %d tries", try)
		}
		p.pages, p.scanned, p.beganAt = 1, true, s.now
		s.now = s.now.Add(maxRounds * turnTimeout)
		if s.takeTally(p, tally{postponed: 76}, s.now) {
			t.Fatal("it counts as stuck")
		}
		s.now = s.now.Add(firstRetry)
	}
}

func TestJobsThatWaitForTheirTurnHideNoFailureBesideThem(t *testing.T) {
	s, mixed := newStory(), tally{postponed: 1, failed: 1, cause: errors.New("no place")}
	s.counts(&pb.Inspection{Counts: map[uint32]uint64{2: 2}})
	s.finishes(mixed)
	s.now = s.now.Add(firstRetry)
	p := s.mostUrgent(s.now)
	if p.pages, p.scanned = 1, true; !s.takeTally(p, mixed, s.now) {
		t.Error("the failure is not told of")
	}
}

func TestAPackThatKeepsFailingDoesNotHideTheNextNeedOfOneThatWasSeenTo(t *testing.T) {
	s := newStory()
	s.counts(&pb.Inspection{Counts: map[uint32]uint64{0: 2}})
	if s.finishes(tally{made: 1, failed: 1, cause: errors.New("no place")}); !s.wantsCount(s.now) {
		t.Error("no count follows")
	}
}

func TestAnOutageThatHasUsedItsShareHoldsUpNoLossAndIsCalledOffByOneCount(t *testing.T) {
	s, p := newStory(), newPlanner(Config{LeaseLife: leaseLife})
	defer p.leases.Close()
	p.turns = []*search{s.search}
	s.counts(&pb.Inspection{Counts: map[uint32]uint64{blocks.RankOutage: 150_000}})
	pages := 0
	for end := s.now.Add(time.Minute); s.now.Before(end); s.now = s.now.Add(time.Millisecond) {
		if _, next := p.mostUrgent(s.now); next != nil {
			p.charge(s.now, next.rank, needsPerPage*costPerNeed)
			pages++
		}
	}
	if perSecond := pages * needsPerPage / 60; perSecond < 100 || perSecond > 340 {
		t.Errorf("an outage is repaired at %d packs a second", perSecond)
	}
	s.news.troubleIndex++
	s.counts(&pb.Inspection{Counts: map[uint32]uint64{blocks.RankOutage: 150_000, 2: 1}})
	p.charge(s.now, blocks.RankOutage, time.Second)
	if _, next := p.mostUrgent(s.now); next == nil || next.rank != 2 {
		t.Errorf("the next page is of %+v", next)
	}
	if s.news.troubleIndex++; !s.counts(&pb.Inspection{}) || len(s.passes) > 0 {
		t.Errorf("%d passes outlive the outage", len(s.passes))
	}
}
