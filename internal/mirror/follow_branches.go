package mirror

import (
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/era"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// Looking at every branch takes at most one part in so many of the time, unless that would leave them for longestBranchPause.
	branchesShare      = 5
	longestBranchPause = 20 * time.Second
	// abandonedAfter is how long the transaction of a failed shipment is left, in case it is another run's.
	abandonedAfter = 10 * time.Minute
)

// followBranches takes those that were open before the position. One that cannot be brought holds up nothing else.
func (f *follower) followBranches(ctx context.Context, at *pb.FeedPosition, open []*pb.Transaction) error {
	began := time.Now()
	present, err := f.mirror.listTransactions(ctx, true)
	if err != nil {
		return err
	}
	if err := f.endBranches(ctx, present, open); err != nil {
		return err
	}
	f.seen.lackingBranches = nil
	for _, branch := range open {
		var ours *pb.Transaction
		if i := slices.IndexFunc(present, func(b *pb.Transaction) bool { return keyOf(b) == keyOf(branch) }); i >= 0 {
			ours = present[i]
		}
		if err := f.updateBranch(ctx, at, branch, ours); err != nil && !metChange(err) {
			return err
		} else if err != nil && f.source.checkBranch(ctx, branch) == nil {
			f.seen.lackingBranches = append(f.seen.lackingBranches, branch.Ref)
		}
	}
	f.seen.branchesDue = time.Now().Add(min(longestBranchPause, (branchesShare-1)*time.Since(began)))
	// A branch that was made or ended between the listing and the position is in neither, and one that failed must be tried again.
	now, err := f.source.listTransactions(ctx, true)
	if err != nil {
		return err
	}
	isSame := slices.EqualFunc(open, now, func(a, b *pb.Transaction) bool { return keyOf(a) == keyOf(b) })
	f.seen.branchesAsOf, f.seen.branchesOwed = at.AsOf, !isSame || len(f.seen.lackingBranches) > 0
	return f.abortAbandoned(ctx)
}

// endBranches drops those that have ended at the source, and then has the mirror remember how.
func (f *follower) endBranches(ctx context.Context, present, open []*pb.Transaction) error {
	drop := &pb.ImportBranchIds{}
	for _, branch := range present {
		if !hasBranch(open, branch) {
			drop.Ids = append(drop.Ids, branch.GetBranchId())
		}
	}
	if len(drop.Ids) > 0 {
		f.seen.endedDigest = ""
		if _, err := f.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_DropBranches{DropBranches: drop}}); err != nil {
			return err
		}
	}
	sum := sha256.New()
	err := f.source.eachEnded(ctx, func(page *pb.EndedBranches) error {
		for _, ended := range page.Listed {
			ended.RestMs = 0 // It only counts down.
		}
		addTo(sum, page.Listed)
		return nil
	})
	digest := string(sum.Sum(nil))
	if err != nil || digest == f.seen.endedDigest {
		return err
	}
	err = f.bringEnded(ctx)
	if err == nil {
		f.seen.endedDigest = digest
	}
	return err
}

// updateBranch adds what has been written since the mirror's was last whole, so that a fault halfway does not cost all of it.
func (f *follower) updateBranch(ctx context.Context, at *pb.FeedPosition, branch, ours *pb.Transaction) (err error) {
	t := &transfer{job: f.job, transaction: branch.Ref, branch: branch.Ref, follows: true}
	since := ours.GetBroughtAsOf()
	// A recovery of the source may have taken writes back, which no feed tells.
	if since == 0 || era.Of(since) != era.Of(at.AsOf) {
		_, err = t.followWrites(ctx, branch)
		return err
	}
	written, err := f.source.isWrittenSince(ctx, branch, since)
	if err != nil || !written {
		return err
	}
	t.branchID = ours.GetBranchId()
	_, err = t.followSince(ctx, branch, since)
	return err
}

// abortAbandoned ends the transactions that hold blocks for imports that have failed. All that they were for has come since.
func (f *follower) abortAbandoned(ctx context.Context) error {
	open, err := f.mirror.listTransactions(ctx, false)
	for _, t := range open {
		if t.State == "open" && t.IdleMs > uint64(abandonedAfter.Milliseconds()) {
			_ = f.To.Transaction(f.Name, t.Ref).Abort(f.mirror.bind(ctx)) // Otherwise the next round ends it.
		}
	}
	return err
}
