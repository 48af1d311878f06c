package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/content"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/workload"
)

func diffing(c *Config) {
	g := &c.Workload.Groups[0]
	g.Op, g.VersionsBack = workload.Diff, &workload.Amount{Fixed: new(int64(9))}
}

func (s story) differs(slot uint32, before, after int64) target.Difference {
	return target.Difference{Path: s.ledger.Tree.Path(workload.Key{Slot: slot}), SizeBefore: before, SizeAfter: after}
}

func (s story) diff(from, to uint64, paths ...target.Difference) {
	_ = s.CheckDiff(Numbered(from), s.Head(), &target.Diff{From: from, To: to, Paths: paths})
}

func TestADiffHasJustWhatChanged(t *testing.T) {
	after := func(tell func(s story)) func(story) {
		return func(s story) {
			s.ack(s.put(none, 0), 2)
			s.ack(s.remove(1), 3)
			tell(s)
		}
	}
	play(t, []scenario{
		{"both changes", diffing, after(func(s story) { s.diff(1, 3, s.differs(0, 20, 20), s.differs(1, 20, -1)) }), ""},
		{"the later alone", diffing, after(func(s story) { s.diff(2, 3, s.differs(1, 20, -1)) }), ""},
		{"an overwrite left out", diffing, after(func(s story) { s.diff(1, 3, s.differs(1, 20, -1)) }), "leaves out"},
		{"a deletion left out", diffing, after(func(s story) { s.diff(2, 3) }), "leaves out"},
		{"one from before", diffing, after(func(s story) { s.diff(2, 3, s.differs(0, 20, 20), s.differs(1, 20, -1)) }), "did not change"},
		{"the wrong kind", diffing, after(func(s story) { s.diff(2, 3, s.differs(1, 20, 20)) }), "expected absent"},
		{"the wrong size", diffing, after(func(s story) { s.diff(2, 3, s.differs(1, 19, -1)) }), "19 bytes"},
		{"out of order", diffing, after(func(s story) { s.diff(1, 3, s.differs(1, 20, -1), s.differs(0, 20, 20)) }), "out of order"},
		{"a stale head", diffing, after(func(s story) { s.diff(1, 2, s.differs(0, 20, 20)) }), "had been seen"},
		{"a write in doubt", diffing, after(func(s story) { s.fail(s.put(none, 2), unknown()); s.diff(3, 4, s.differs(2, 20, 20)) }), ""},
		{"a file that came and went", diffing, after(func(s story) { s.ack(s.put(none, 1), 4); s.ack(s.remove(1), 5); s.diff(3, 5) }), ""},
	})
}

func TestAnAbandonedFileMustNeverBeSeen(t *testing.T) {
	play(t, []scenario{{"at the head", nil, func(s story) {
		request := s.Abandon([]Write{{Key: slot(0), Content: content.Content{Seed: 3, Size: 20}}})
		s.read(0, request.Changes[0], 2, 2)
	}, "expected"}})
}

func TestAListingOfTheHeadMayOutliveItsVersion(t *testing.T) {
	gone := errs.New(errs.NotFound, "expired")
	movedOn := func(newer uint64) func(story) {
		return func(s story) {
			head := s.Head()
			for i := range newer {
				s.ack(s.put(none, 1), 2+i)
			}
			_ = s.CheckUnlisted(head, &target.MovedOnError{At: 1, Err: gone})
		}
	}
	play(t, []scenario{
		{"past its retention", expiring, movedOn(2), ""},
		{"within it", expiring, movedOn(1), "which is retained"},
		{"on its first page", expiring, func(s story) { _ = s.CheckUnlisted(s.Head(), gone) }, "which is retained"},
	})
}

func TestAVersionsAgeCountsFromWhenTheNextWasMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStory(t, func(c *Config) { c.Workload.Retain = workload.Retain{Versions: 2, Seconds: 10} })
		for version := uint64(2); version <= 30; version++ {
			time.Sleep(time.Second)
			s.ack(s.put(none, 0), version)
		}
		// Version 21 was made 9 s ago.
		for _, c := range []struct {
			after  time.Duration
			oldest uint64
		}{{0, 20}, {5 * time.Second, 25}, {time.Hour, 29}} {
			time.Sleep(c.after)
			if got := s.Back(1000).Ref.Version; got != c.oldest || s.mayHaveExpired(Numbered(got)) || !s.mayHaveExpired(Numbered(got-1)) {
				t.Errorf("after %v more, a diff goes back to version %d, and retention should end at %d", c.after, got, c.oldest)
			}
		}
		if got := s.Back(0).Ref.Version; got != 30 {
			t.Errorf("no versions back from 30 is %d", got)
		}
	})
}
