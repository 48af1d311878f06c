package check

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// These count the merges on a reviewed state that made a version, and those that were refused after a later write.
const (
	ReviewsMerged   = "reviewed merges"
	ReviewsOutdated = "reviewed merges refused for a later write"
)

const kindReview = "review"

// mergeReviewed ends a branch. Half the time another job writes into it after the review: before the merge, or racing with it.
func (j *job) mergeReviewed(ctx context.Context, txn *open) {
	timed, cancel := j.timeout(ctx, j.goClient())
	review := j.ask(timed, j.goClient(), kindReview, txn.at(""))
	cancel()
	if review.Code != CodeOK {
		j.finish(ctx, txn)
		return
	}
	txn.state = review.State
	var writing sync.WaitGroup
	if j.oneIn(2) {
		// A side is chosen only after a look at the branch, and no job looks where a write is under way.
		txn.onConflict = ""
		writer := j.crew[j.random.IntN(len(j.crew))]
		late := Write{In: txn.id, Ref: txn.ref, Late: true, Changes: []Change{{Path: "late/" + txn.ref, Content: j.drawContent()}}}
		writing.Go(func() { writer.submit(ctx, late) })
		if j.oneIn(3) {
			writing.Wait()
		} else {
			time.Sleep(time.Duration(j.random.Int64N(int64(meanRest))))
		}
	}
	merged := j.commit(ctx, txn)
	writing.Wait()
	if !merged {
		j.end(ctx, txn, endAbort)
	}
}

func (d ClientDoor) review(ctx context.Context, branch client.Address, call *Call) error {
	review, err := d.Transaction(branch.Namespace, branch.Ref).Review(ctx)
	if err == nil {
		call.State, call.Version, call.Differences = review.State, review.Base, review.Changes
		for _, path := range review.Conflicts {
			call.Files = append(call.Files, File{Path: path})
		}
	}
	return err
}

// checkReview requires the branch's own changes, and only conflicts that another commit has caused.
func (c *checker) checkReview(txn *transaction, call *Call, view tree) {
	want := differences(c.model[txn.base], view, "")
	want = append(want, client.Difference{Path: ledgerFolder + strconv.Itoa(txn.begin.ID), Kind: "added"})
	if call.Version != txn.base || !slices.Equal(call.Differences, want) {
		c.breach(reviewed, "a review does not show its branch's changes, which are the second line", call, want)
	}
	for _, file := range call.Files {
		if !c.hasRival(txn.commit, []string{file.Path}, txn.base, call.End) {
			c.breach(reviewed, "a review names a conflict at a path that no one had touched", call)
		}
	}
}

// lateWrite returns the attempts of the write that followed a transaction's review, if there was one.
func (c *checker) lateWrite(txn *transaction) attempts {
	if i := slices.IndexFunc(txn.staged, func(w *Write) bool { return w.Late }); i >= 0 {
		return c.attempts[txn.staged[i].ID]
	}
	return nil
}

// mayBeOutdated reports whether a merge may have been refused since its branch had been written after the review.
func (c *checker) mayBeOutdated(txn *transaction, conflict *Call) bool {
	cause := c.lateWrite(txn).earliestCause()
	return txn.commit.IfState != "" && cause != nil && cause.Start < conflict.End
}

// checkReviewedMerge requires that a merge and a write after its review do not both succeed. One that is in doubt is in no model,
// so a merge that has taken it fails the read-back.
func (c *checker) checkReviewedMerge(txn *transaction, commits attempts, version uint64) {
	late := c.lateWrite(txn).earliestAck()
	switch {
	case txn.commit == nil || txn.commit.IfState == "":
	case version != 0 && late != nil:
		c.breach(reviewed, "a branch was merged on the state of its review, and a later write to it succeeded too", txn.commit, late)
	case version != 0:
		c.count(ReviewsMerged)
	case late != nil && commits.first(func(call *Call) bool { return call.Code == client.Conflict }) != nil:
		c.count(ReviewsOutdated)
	}
}
