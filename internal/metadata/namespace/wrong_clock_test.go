package namespace

import (
	"math/rand/v2"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// commitAtTimes makes a version at each of these times of the wall clock.
func (b *rig) commitAtTimes(notesSetbacks bool, times ...int64) {
	for _, unixMs := range times {
		put := &pb.Change{Change: &varvepb.Change{Path: "a", Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}}
		command, _ := (&pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: &pb.Commit{Changes: []*pb.Change{put}}}}).MarshalVT()
		entry, _ := (&pb.Entry{Format: EntryFormat, LoggedMs: b.nowMs, UnixMs: unixMs, Command: command, NotesSetbacks: notesSetbacks}).MarshalVT()
		next := b.machine.header.Head + 1
		b.wantVersion(b.applyEntry(entry), next)
	}
}

// wantDated wants `not_found` for version 0.
func (b *rig) wantDated(unixMs int64, want uint64) {
	b.t.Helper()
	rows := b.db.View(b.group)
	defer rows.Close()
	if got, err := lastMadeBy(rows, readHeader(rows), unixMs); got != want || errs.Is(err, errs.NotFound) != (want == 0) {
		b.t.Fatalf("the moment %d names version %d (%v), not %d", unixMs, got, err, want)
	}
}

func TestADateNamesTheLastVersionByThenThoughAClockWasAheadBefore(t *testing.T) {
	b := newRig(t)
	b.commitAtTimes(true, 1000, 2000, 7_203_000, 4000, 5000)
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
		b.commitAtTimes(true, times...)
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
	b.commitAtTimes(false, 1000, 2000, 7_203_000, 4000, 7_205_000)
	if h := b.machine.header; h.HeadUnixMs != 0 || h.LastSetback != 0 {
		t.Fatalf("old entries left the header %v", h)
	}
	b.wantDated(4500, 2)
	b.commitAtTimes(true, 6000, 7000)
	b.wantDated(6500, 6)
}

func TestADateNamesTheLastOldVersionByThenThoughAClockWasAheadBefore(t *testing.T) {
	b := newRig(t)
	b.commitAtTimes(false, 1000, 2000, 7_203_000, 4000, 5000)
	rows := b.db.View(b.group)
	defer rows.Close()
	version, err := lastMadeBy(rows, b.machine.header, 4500)
	b.must(err)
	knownbug.Expect(t, "old-dates", version == 2, "the date names the version before the one with the wrong time, and not version 4")
}
