package namespace

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func dayOf(day int) int64 { return time.Date(2027, 1, day, 12, 0, 0, 0, time.UTC).UnixMilli() }

func (b *rig) applyOn(day int, command *pb.Command) *pb.Result {
	entry := b.entry(command)
	entry.UnixMs, entry.Clock, entry.SeenIndex = dayOf(day), uint64(day), b.index
	return b.applyEntry(fuzztest.Encode(entry))
}

// beginEra returns the version that the recovery has made.
func (b *rig) beginEra(next uint32, day int) uint64 {
	b.index = era.Start(next) - 1
	b.wantVersion(b.applyOn(day, &pb.Command{Op: &pb.Command_BeginEra{BeginEra: &varvepb.Recovery{}}}), era.Start(next))
	b.restart()
	return b.index
}

// gappedRig has versions 1 and 2, a recovery and a commit, and then two recoveries in a row and a commit: one on each day from the 10th.
func gappedRig(t *testing.T) (b *rig, versions []uint64) {
	b = newRig(t)
	for i, next := range []uint32{0, 0, 1, 0, 2, 5, 0} {
		if next == 0 {
			versions = append(versions, b.applyOn(10+i, b.request(nil, put("d/a"))).Outcome.Version)
		} else {
			versions = append(versions, b.beginEra(next, 10+i))
		}
	}
	return b, versions
}

func (b *rig) resolved(ref string) (uint64, *errs.Error) {
	answer := b.ask(&pb.Query{Ref: ref, Op: &pb.Query_List{List: &pb.List{}}})
	return answer.Listing.GetAt(), answer.Error
}

func TestRefsStepOverTheGapsOfRecoveries(t *testing.T) {
	b, versions := gappedRig(t)
	for i, version := range versions {
		for _, ref := range []string{fmt.Sprint("v", version), fmt.Sprint("~", len(versions)-1-i), fmt.Sprint("2027-01-", 10+i)} {
			if got, err := b.resolved(ref); got != version {
				t.Errorf("%s is version %d (%v), want %d", ref, got, err, version)
			}
		}
		diff := b.ask(&pb.Query{Op: &pb.Query_Diff{Diff: &pb.Diff{FromRef: fmt.Sprint("v", version)}}})
		if diff.Error != nil || len(diff.Diff.Differences) > 0 {
			t.Errorf("version %d differs from the head: %v", version, diff)
		}
	}
	_, err := b.resolved(fmt.Sprint("~", len(versions)+1))
	b.wantCode(err, errs.NotFound)
	for _, lost := range []uint64{3, era.Start(1) - 1, era.Start(1) + 2, era.Start(3)} {
		for _, ref := range []string{fmt.Sprint("v", lost), fmt.Sprint("v", lost, "~1")} {
			if _, err := b.resolved(ref); err.GetCode() != errs.Damaged || !err.LostVersion {
				t.Errorf("%s gives %v", ref, err)
			}
		}
	}
}

func TestALogStepsOverTheGapsOfRecoveries(t *testing.T) {
	b, versions := gappedRig(t)
	written := slices.DeleteFunc(slices.Clone(versions), era.Begins)
	for path, want := range map[string][]uint64{"": versions, "d/": written, "d/a": written} {
		var got []uint64
		for from, more := uint64(0), true; more; more = from != 0 {
			page := b.ask(&pb.Query{Op: &pb.Query_Log{Log: &pb.Log{Path: path, Limit: 1, From: from}}}).Log
			for _, entry := range page.Entries {
				got = slices.Insert(got, 0, entry.Version)
			}
			from = page.Next
		}
		if !slices.Equal(got, want) {
			t.Errorf("the log of %q has %v, want %v", path, got, want)
		}
	}
}

func TestRetentionCountsNoVersionOfAGap(t *testing.T) {
	b, versions := gappedRig(t)
	for keep := len(versions); keep > 0; keep-- {
		b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{KeepVersions: new(uint64(keep))}}})
		b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
		if got, want := b.describe().Oldest, versions[len(versions)-keep]; got != want {
			t.Errorf("the oldest of %d versions is %d, want %d", keep, got, want)
		}
	}
}

func TestARecoveryEndsLeasesAndTransactionsAndKeepsBranches(t *testing.T) {
	begin := func(b *rig, begin *pb.Begin) string {
		return b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: begin}}).Outcome.Transaction
	}
	renew := func(b *rig, ref string) *errs.Error {
		return b.apply(&pb.Command{Op: &pb.Command_Renew{Renew: &pb.Renew{Transaction: ref}}}).Error
	}
	b, lostLog := newRig(t), newRig(t)
	open, branch := begin(b, &pb.Begin{LifeMs: 60_000}), begin(b, &pb.Begin{Branch: "fix"})
	begin(lostLog, &pb.Begin{LifeMs: 60_000})
	lost := begin(lostLog, &pb.Begin{LifeMs: 60_000})
	b.beginEra(1, 10)

	if result := b.commit(put("a", "staged before")); len(result.Refusals) == 0 {
		t.Errorf("a pack of the old era has entered: %v", result)
	}
	if begin(b, &pb.Begin{LifeMs: 60_000}) == lost {
		t.Errorf("%s has been given again", lost)
	}
	b.wantCode(renew(b, open), errs.NotFound)
	b.wantCode(renew(b, lost), errs.NotFound)
	if err := renew(b, branch); err != nil || b.describe().Recoveries[0].EndedTransactions != 1 {
		t.Errorf("the branch gives %v, and the recovery says %v", err, b.describe().Recoveries)
	}
	for day := range 3 {
		b.nowMs += transactionOutcomeLifeMs
		if b.applyOn(11+day, &pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}).More {
			t.Fatal("collection goes through the refs that were stepped over")
		}
	}
}

func TestARecoveryHasTheStoresCheckedAndKeepsTheLostShardsForAWeek(t *testing.T) {
	b := newRig(t)
	b.wantVersion(b.commit(put("a", "kept")), 1)
	lost := block.ShardName{Namespace: b.group, Lease: b.index + 5}
	b.beginEra(1, 10)
	if got := b.machine.Progress().CrashIndex; got != era.Start(1) {
		t.Errorf("the stores are to be checked as of entry %d", got)
	}
	for _, want := range []pb.Verdict{pb.Verdict_VERDICT_KEEP, pb.Verdict_VERDICT_ERASE} {
		if got := b.ask(&pb.Query{Op: &pb.Query_Judge{Judge: &pb.Judge{Names: lost.Append(nil)}}}).Verdicts[0]; got != want {
			t.Errorf("at %d ms the verdict is %v", b.nowMs, got)
		}
		b.nowMs += quarantineMs
		b.applyOn(20, &pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
	}
}

// The lost log may have committed the transaction, or have named the old version's block again.
func TestWhatTheNewEraLetsGoStaysForTheWeekAndThenGoesThoughNobodyWrites(t *testing.T) {
	for _, staged := range []bool{true, false} {
		b := rigWith(t, openTables(t), 7, &varvepb.Settings{KeepVersions: new(uint64(1))})
		write := b.request(three(), put("a", "a lost commit's"))
		if staged {
			write.GetCommit().Transaction = b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{LifeMs: 60_000}}}).Outcome.Transaction
		}
		b.wantCode(b.apply(write).Error, "")
		b.endLease(b.lease, nil)
		b.beginEra(1, 10)
		if !staged {
			b.wantCode(b.applyOn(10, b.request(nil, del("a"))).Error, "")
		}
		name := block.NameShard(b.group, write.GetCommit().Packs[0].Id, 0)
		for _, want := range []pb.Verdict{pb.Verdict_VERDICT_KEEP, pb.Verdict_VERDICT_ERASE} {
			for b.applyOn(10, advancing()).More {
			}
			if got := b.ask(&pb.Query{Op: &pb.Query_Judge{Judge: &pb.Judge{Names: name.Append(nil)}}}).Verdicts[0]; got != want || b.machine.header.PackBytes != 0 {
				t.Errorf("staged %t: at %d ms the verdict is %v, and rows name %d bytes", staged, b.nowMs, got, b.machine.header.PackBytes)
			}
			if b.nowMs = b.machine.Progress().AdvanceMs; (b.nowMs == quarantineMs) != (want == pb.Verdict_VERDICT_KEEP) {
				t.Fatalf("staged %t: after %v the next entry is due at %d ms", staged, want, b.nowMs)
			}
		}
	}
}

func TestAnEraBeginsAtNoOtherEntry(t *testing.T) {
	b := newRig(t)
	b.wantCode(b.apply(&pb.Command{Op: &pb.Command_BeginEra{BeginEra: &varvepb.Recovery{}}}).Error, errs.Invalid)
}

func TestARecoveryPublishesNoMergeThatWasWaiting(t *testing.T) {
	for checkedPieces := range 2 {
		b, _ := branched(t, 100)
		b.machine.pieceWork = 16
		merge := b.committing("work")
		b.wantInProgress(b.apply(merge.CloneVT()))
		for range checkedPieces {
			b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
		}
		recovered := b.beginEra(1, 10)
		if b.finishLargeWork(); b.describe().Head != recovered {
			t.Fatalf("version %d has been made, which the lost log may have refused", b.describe().Head)
		}
		b.wantVersion(b.merge(), recovered+1)
	}
}
