package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestADateNamesTheLastVersionByThenThoughAClockWasAheadBefore(t *testing.T) {
	b := newRig(t)
	for i, unixMs := range []int64{1000, 2000, 7_203_000, 4000, 5000} {
		put := &pb.Change{Change: &varvepb.Change{Path: "a", Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}}
		command, _ := (&pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: &pb.Commit{Changes: []*pb.Change{put}}}}).MarshalVT()
		entry, _ := (&pb.Entry{Format: EntryFormat, LoggedMs: b.nowMs, UnixMs: unixMs, Command: command}).MarshalVT()
		b.wantVersion(b.applyEntry(entry), uint64(i+1))
	}
	rows := b.db.View(b.group)
	defer rows.Close()
	version, err := lastMadeBy(rows, b.machine.header, 4500)
	b.must(err)
	knownbug.Expect(t, "date-after-a-wrong-clock", version == 2, "the date names the version before the one with the wrong time, and not version 4")
}
