package namespace

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// commitAtTimes makes a version at each of these times of the wall clock.
func (b *rig) commitAtTimes(format apply.DataFormat, times ...int64) {
	for _, unixMs := range times {
		put := &pb.Change{Change: &varvepb.Change{Path: "a", Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}}
		entry := b.entryBy(format, &pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: &pb.Commit{Changes: []*pb.Change{put}}}})
		entry.UnixMs = unixMs
		next := b.machine.header.Head + 1
		b.wantVersion(b.applyEntry(fuzztest.Encode(entry)), next)
	}
}

// wantDated wants `not_found` for version 0.
func (b *rig) wantDated(unixMs int64, want uint64) {
	b.t.Helper()
	rows := b.db.View(b.group)
	defer rows.Close()
	if got, err := tree.LastMadeBy(rows, schema.ReadHeader(rows), unixMs); got != want || errs.Is(err, errs.NotFound) != (want == 0) {
		b.t.Fatalf("the moment %d names version %d (%v), not %d", unixMs, got, err, want)
	}
}

func TestADateNamesTheLastVersionByThenThoughAClockWasAheadBefore(t *testing.T) {
	b := newRig(t)
	b.commitAtTimes(apply.Format4, 1000, 2000, 7_203_000, 4000, 5000)
	b.wantDated(4500, 4)
}

func TestADateNamesTheNewestKeptVersionByThenHoweverClocksJump(t *testing.T) {
	for seed := range uint64(20) {
		b, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		if seed%2 == 1 {
			b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{KeepVersions: new(uint64(30))}}})
		}
		times := []int64{100}
		for range 80 {
			next := times[len(times)-1] + random.Int64N(3)
			if random.IntN(6) == 0 {
				next = random.Int64N(200)
			}
			times = append(times, next)
		}
		b.commitAtTimes(apply.Format4, times...)
		if b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}); seed%2 == 1 && b.machine.header.Oldest <= 1 {
			t.Fatal("no version has expired")
		}
		for moment := range int64(300) {
			want := uint64(0)
			for version := max(b.machine.header.Oldest, 1); version <= uint64(len(times)); version++ {
				if times[version-1] <= moment {
					want = version
				}
			}
			b.wantDated(moment, want)
		}
	}
}

// A snapshot or a copy in an old log must get the version that it got then.
func TestOldEntriesNoteNoSetbacksAndMisleadNoDateOfLaterOnes(t *testing.T) {
	b := newRig(t)
	b.commitAtTimes(apply.Format2, 1000, 2000, 7_203_000, 4000, 7_205_000)
	if h := b.machine.header; h.HeadUnixMs != 0 || h.LastSetback != 0 {
		t.Fatalf("old entries left the header %v", h)
	}
	b.wantDated(4500, 2)
	b.commitAtTimes(apply.Format4, 6000, 7000)
	b.wantDated(6500, 6)
}

// wantChecked looks a moment up as a gateway has it done, and returns how many queries the check took. Each has no time to spare.
func (b *rig) wantChecked(kept *tree.OldTimes, unixMs int64, want uint64) (queries int) {
	b.t.Helper()
	rows := b.db.View(b.group)
	defer rows.Close()
	rows.SetDue(time.Now().Add(-time.Second))
	var answer *pb.Answer
	for ; answer == nil || answer.Error.GetInProgress(); queries++ {
		answer = AnswerWith(&QueryScratch{}, rows, &pb.Query{Op: &pb.Query_CheckDate{CheckDate: &pb.CheckDate{UnixMs: unixMs}}}, 0, kept)
	}
	if answer.Error != nil || answer.DatedVersion != 0 && answer.DatedVersion != want {
		b.t.Fatalf("the check of the moment %d gives %v, not version %d", unixMs, answer, want)
	} else if answer.DatedVersion == 0 {
		b.wantDated(unixMs, want)
	}
	return queries
}

func TestADateNamesTheLastOldVersionByThenThoughAClockWasAheadBefore(t *testing.T) {
	b := newRig(t)
	b.commitAtTimes(apply.Format2, 1000, 2000, 7_203_000, 4000, 5000)
	b.wantChecked(&tree.OldTimes{}, 4500, 4)
}

func TestADateNamesTheNewestKeptVersionByThenAmongOldAndNewOnes(t *testing.T) {
	for seed := range uint64(30) {
		b, random, kept := newRig(t), rand.New(rand.NewPCG(seed, 1)), &tree.OldTimes{}
		if seed%2 == 1 {
			b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{KeepVersions: new(uint64(30))}}})
		}
		var times []int64
		for round, now := 0, int64(100); round < 6; round++ {
			for range 12 {
				if now += random.Int64N(3); random.IntN(6) == 0 {
					now = 1 + random.Int64N(200)
				}
				times = append(times, now)
				b.commitAtTimes(apply.Format2+apply.DataFormat(round/4), now)
			}
			b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
			for moment := range int64(300) {
				want := uint64(0)
				for version := max(b.machine.header.Oldest, 1); version <= uint64(len(times)); version++ {
					if times[version-1] <= moment {
						want = version
					}
				}
				b.wantChecked(kept, moment, want)
			}
		}
	}
}

func TestTheTimesOfOldVersionsAreReadInPiecesAndOnce(t *testing.T) {
	b, kept := newRig(t), &tree.OldTimes{}
	times := make([]int64, 3*tree.StretchVersions)
	for i := range times {
		times[i] = int64(1000 + i)
	}
	times[2*tree.StretchVersions+5] = 1007
	b.commitAtTimes(apply.Format2, times...)
	b.commitAtTimes(apply.Format4, 1_000_000)
	for _, c := range []struct {
		unixMs  int64
		want    uint64
		queries int
	}{{1_000_000, 3*tree.StretchVersions + 1, 1}, {1010, 2*tree.StretchVersions + 6, 3}, {1003, 4, 1}, {999_999, 3 * tree.StretchVersions, 1}} {
		if queries := b.wantChecked(kept, c.unixMs, c.want); queries != c.queries {
			t.Errorf("the moment %d took %d queries, not %d", c.unixMs, queries, c.queries)
		}
	}
}
