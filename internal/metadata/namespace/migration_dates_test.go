package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func checkDateIn(rows *tables.Reader, kept *tree.OldTimes, unixMs int64) *pb.Answer {
	return AnswerWith(&QueryScratch{}, rows, &pb.Query{Op: &pb.Query_CheckDate{CheckDate: &pb.CheckDate{UnixMs: unixMs}}}, 0, kept)
}

func TestADateReadsFewOldVersionsAgainThoughEveryStretchHasAWrongTime(t *testing.T) {
	b, kept := newRig(t), &tree.OldTimes{}
	times := make([]int64, 12*tree.StretchVersions)
	for i := range times {
		if times[i] = int64(1000 + i); i%tree.StretchVersions == 5 {
			times[i] = 7_200_000
		}
	}
	b.commitAtTimes(apply.Format2, times...)
	b.wantChecked(kept, 7_200_000, uint64(len(times)))
	work := func(version uint64) int {
		rows := b.db.View(b.group)
		defer rows.Close()
		if answer := checkDateIn(rows, kept, times[version-1]); answer.DatedVersion != version {
			t.Fatalf("the time of version %d gives %v", version, answer)
		}
		return rows.Work()
	}
	if early, late := work(100), work(uint64(len(times))); late > 2*early {
		t.Errorf("a date in the last stretch takes %d work, and one in the first %d", late, early)
	}
}

// Two replicas' answers are compared, and each may have begun to read for a query that came after this one.
func TestACheckOfADateIsNotMisledByTimesThatWereReadAfterAnExpiry(t *testing.T) {
	for _, readBefore := range []bool{false, true} {
		b, kept := newRig(t), &tree.OldTimes{}
		b.commitAtTimes(apply.Format2, 1000)
		if readBefore {
			b.wantChecked(kept, 1000, 1)
		}
		b.commitAtTimes(apply.Format2, 2000, 7_203_000, 4000, 5000, 6000)
		earlier := b.db.View(b.group)
		defer earlier.Close()
		b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{KeepVersions: new(uint64(2))}}})
		b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
		b.wantChecked(kept, 5500, 5)
		if answer := checkDateIn(earlier, kept, 4500); answer.DatedVersion != 4 {
			t.Errorf("the check gives %v, where another replica's gives version 4", answer)
		}
	}
}

func TestTheKeyOfATransactionComparesTheDateOfALargeRollback(t *testing.T) {
	overLargeFolder(t, lastFile, func(b *rig, ref string) {
		const date = "2100-01-01~1"
		rollBack := func(ref, from, dated string) *pb.Result {
			restore := &varvepb.Change{Recursive: true, Op: &varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: from}}}
			write := b.awaitedWrite(ref, &pb.Change{Change: restore, DatedRef: dated})
			b.wantInProgress(b.apply(write))
			b.wantVersion(b.outcome(write), 0)
			commit := b.committing(ref)
			commit.GetCommitTransaction().Options = &varvepb.CommitOptions{IdempotencyKey: "back"}
			return b.outcome(commit)
		}
		again := b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{LifeMs: 3600_000}}}).Outcome.Transaction
		b.wantVersion(rollBack(ref, date, ""), 2)
		b.wantVersion(rollBack(again, "v1~1", date), 2)
	})
}
