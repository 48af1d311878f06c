package mirror_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/mirror"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestEachMirrorInALineGetsAPlaceThatOnlyItsSourceGives(t *testing.T) {
	t.Parallel()
	sites := newSites(t, 4)
	sites[0].create()
	sites[0].commit(put("a", "1"))
	family := era.FamilyOf(sites[0].describe().ID)
	own := era.Founders(family, 0)
	for i, to := range sites[1:] {
		to.bring(sites[i])
		place := era.PlaceOf(to.describe().ID)
		if !slices.Contains(own, place) {
			t.Fatalf("mirror %d has place %d, which another may give too", i+1, place)
		}
		own = era.Heirs(family, place)
	}
}

func TestAMirrorWhoseFinishWasRefusedLeavesItsNameToTheNext(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("a", "1"))
	to.leaveUnfinished(from)
	finish := &varvepb.ImportRequest_Finish{Finish: &varvepb.ImportFinish{Head: 1, Witness: "txn-00000000"}}
	_, err := to.Import(t.Context(), &varvepb.ImportRequest{Namespace: "tiles", SourceId: from.describe().ID, Step: finish})
	wantError(t, err, client.Conflict, "recovered")
	must(t, to.DeleteMirror(t.Context(), "tiles"))
	to.bring(from)
	to.wantSame(from)
}

func TestAMirrorSaysIfAnyBeforeItLacksKeys(t *testing.T) {
	t.Parallel()
	sites := newSites(t, 6)
	sites[0].create()
	sites[0].commit(put("a", "1"))
	for i, to := range sites[1:] {
		if i == 2 {
			to.leaveUnfinished(sites[i])
			continue
		}
		if i == 3 {
			wantKeysNote(t, to.bringByForce(sites[i]), true)
		} else {
			wantKeysNote(t, to.bring(sites[i]), i > 2)
		}
		wantKeysNote(t, to.bring(sites[i]), i > 2)
	}
}

func (s site) bringByForce(from site) mirror.Report {
	s.t.Helper()
	report, err := mirror.Once(s.t.Context(), mirror.Options{From: from.Client, To: s.Client, Source: "tiles", Name: "tiles", Force: true})
	must(s.t, err)
	return report
}

// leaveUnfinished brings a source that has one version.
func (s site) leaveUnfinished(from site) {
	s.t.Helper()
	if s.bringUntil(from, func() bool { return s.describe().Head == 1 }) {
		s.t.Fatal("the mirror is finished")
	}
}

func TestABranchThatNeedsItsIDInAMirrorNeedsItInTheNext(t *testing.T) {
	t.Parallel()
	sites := newSites(t, 4)
	sites[3].create()
	sites[3].commit(put("a", "1"))
	sites[0].leaveUnfinished(sites[3])
	sites[1].bringByForce(sites[0])
	sites[1].branch("nightly", put("a", "another job's"))
	sites[2].bring(sites[1])
	for _, s := range sites[1:3] {
		merge := &varvepb.CommitTransactionRequest{Namespace: "tiles", Transaction: "nightly"}
		wantError(t, s.Query(t.Context(), "tiles", "CommitTransaction", merge, &varvepb.Outcome{}), client.Invalid, "--branch-id")
		s.wantClean()
	}
}

func TestAKeyComparesWhatABranchHadTakenAwayAtTheSource(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("withdrawn", "1"), put("stale/a", "1"), put("draft", "1"))
	merge := func(s site, branch, key string) (client.Outcome, error) {
		return s.Transaction("tiles", branch).Commit(t.Context(), client.PublishOptions{Key: key})
	}
	from.branch("one", put("x", "1"))
	from.branch("one-more", put("x", "1"), client.Delete("withdrawn"))
	for _, name := range []string{"two", "two-again"} {
		from.branch(name, client.Delete("stale/").Recursive(), client.Move("draft", "final"))
	}
	from.must(merge(from, "one", "k1"))
	from.must(merge(from, "two", "k2"))
	to.bring(from)
	_, err := merge(to, "one-more", "k1")
	wantError(t, err, client.Invalid, "other paths or contents")
	if again, err := merge(to, "two-again", "k2"); err != nil || !again.Replayed {
		t.Errorf("a true repeat gets %+v, %v", again, err)
	}
	to.wantClean()
}

// A line of first mirrors has five places of its own, and a first mirror has 14 to give.
func TestAMirrorNeedsForceExactlyBeyondThePlacesThatAreItsSourcesOwn(t *testing.T) {
	t.Parallel()
	s := newSites(t, 1)[0]
	s.create()
	bring := func(source, name string, byChance bool) {
		t.Helper()
		options := mirror.Options{From: s.Client, To: s.Client, Source: source, Name: name}
		if byChance {
			_, err := mirror.Once(t.Context(), options)
			wantError(t, err, client.Conflict, "--force")
			_, err = s.GetNamespace(t.Context(), name)
			wantError(t, err, client.NotFound, "")
			s.must(mirror.Once(t.Context(), mirror.Options{From: s.Client, To: s.Client, Source: source, Name: name, Force: true}))
		}
		s.must(mirror.Once(t.Context(), options)) // A repeat takes no place, and so needs no force.
	}
	for i, source := 1, "tiles"; i <= 6; i, source = i+1, fmt.Sprint("move-", i) {
		bring(source, fmt.Sprint("move-", i), i == 6)
	}
	for i := 2; i <= 15; i++ {
		bring("move-1", fmt.Sprint("copy-", i), i == 15)
	}
}

func TestAConflictThatTheSourceListedIsAnsweredInTheMirror(t *testing.T) {
	from, to := newPair(t)
	from.branch("work", put("f", "ours"))
	from.commit(put("f", "theirs"))
	_, err := from.Transaction("tiles", "work").Commit(t.Context(), client.PublishOptions{})
	wantError(t, err, client.Conflict, `"f"`)
	to.bring(from)
	to.must(to.Transaction("tiles", "work").Publish(t.Context(), []client.Change{put("f", "both")}, client.PublishOptions{}))
	to.must(to.Transaction("tiles", "work").Commit(t.Context(), client.PublishOptions{}))
}

func TestAMirrorDoesNotDenyAKeyedTransactionOfItsSource(t *testing.T) {
	from, to := newPair(t)
	txn, err := from.Begin(t.Context(), "tiles", client.BeginOptions{})
	must(t, err)
	from.must(txn.Publish(t.Context(), []client.Change{put("a", "1")}, client.PublishOptions{}))
	from.must(txn.Commit(t.Context(), client.PublishOptions{Key: "job"}))
	to.bring(from)
	_, err = to.Transaction("tiles", txn.Ref).Commit(t.Context(), client.PublishOptions{Key: "job"})
	wantError(t, err, client.Unknown, "made version 1")
	_, err = to.Transaction("tiles", txn.Ref).Commit(t.Context(), client.PublishOptions{Key: "another"})
	wantError(t, err, client.NotFound, "no transaction")
}

func TestAMergeUnderItsFirstIDIsReplayedInTheNextMirror(t *testing.T) {
	t.Parallel()
	sites := newSites(t, 3)
	sites[0].create()
	sites[0].branch("work", put("a", "1"))
	open, err := sites[0].ListBranches(t.Context(), "tiles")
	must(t, err)
	var versions []uint64
	for i, to := range sites[1:] {
		to.bring(sites[i])
		branch := to.Transaction("tiles", "work")
		branch.BranchID = open[0].BranchID
		merged, err := branch.Commit(t.Context(), client.PublishOptions{})
		must(t, err)
		versions = append(versions, merged.Version)
		to.wantClean()
	}
	if versions[0] != versions[1] {
		t.Errorf("the merge and its repeat gave %v", versions)
	}
}
