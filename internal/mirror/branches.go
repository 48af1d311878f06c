package mirror

import (
	"context"
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// maxBranchPasses is how often what has been written to a branch meanwhile is fetched, before its writers count as faster.
const maxBranchPasses = 20

// branchKey tells a branch from others of its name. Unlike its ID, it is the same on both sides.
type branchKey struct {
	name        string
	base        uint64
	beganUnixMs int64
}

func keyOf(branch *pb.Transaction) branchKey {
	return branchKey{branch.Ref, branch.Base, branch.BeganUnixMs}
}

func hasBranch(listed []*pb.Transaction, branch *pb.Transaction) bool {
	return slices.ContainsFunc(listed, func(b *pb.Transaction) bool { return keyOf(b) == keyOf(branch) })
}

// broughtBranch is one that is whole in the mirror. It has either the source's moment that it shows, or its digest.
type broughtBranch struct {
	id, asOf uint64
	digest   string
}

// checkBranch fails if the name is no longer that of a branch which was listed. Another's files would not fit its base.
func (s *site) checkBranch(ctx context.Context, listed *pb.Transaction) error {
	open, err := s.listTransactions(ctx, true)
	if err == nil && !hasBranch(open, listed) {
		return s.blamed(errs.New(errs.NotFound, "the branch %s has ended while it was read", listed.Ref))
	}
	return err
}

// beginBranch makes an empty one, in place of any that an earlier run has left.
func (j *job) beginBranch(ctx context.Context, branch *pb.Transaction) (id uint64, _ error) {
	begun := branch.CloneVT()
	begun.MergeState = "" // It means nothing in another cluster, and one of level 2 would refuse the field.
	outcome, err := j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Begin{Begin: &pb.ImportBegin{Branch: begun}}})
	return outcome.GetBranchId(), j.explainSkipped(ctx, branch.Ref, branch.Base, err)
}

// bringBranch has it as it was at one moment. It returns nil for one that ends meanwhile.
func (j *job) bringBranch(ctx context.Context, branch *pb.Transaction) (_ *broughtBranch, err error) {
	t, brought := &transfer{job: j, transaction: branch.Ref, branch: branch.Ref, follows: !j.sourceIsUnfinished}, &broughtBranch{}
	if t.follows {
		brought.asOf, err = t.followWrites(ctx, branch)
	} else {
		err = j.persist(ctx, func() (err error) {
			brought.digest, err = t.readTwice(ctx, branch)
			return err
		})
	}
	brought.id = t.branchID
	if err == nil {
		return brought, nil
	} else if metChange(err) && errs.Is(j.source.checkBranch(ctx, branch), errs.NotFound) {
		err = nil
	}
	return nil, err
}

// followWrites imports a branch, and then what has been written since the last pass began, until a pass shows one moment.
func (t *transfer) followWrites(ctx context.Context, branch *pb.Transaction) (asOf uint64, err error) {
	t.branchID, err = t.beginBranch(ctx, branch)
	if err != nil {
		return 0, err
	}
	return t.followSince(ctx, branch, 0)
}

// followSince is followWrites for a branch of which the mirror has all up to a moment.
func (t *transfer) followSince(ctx context.Context, branch *pb.Transaction, since uint64) (asOf uint64, _ error) {
	for range maxBranchPasses {
		var first *pb.FeedResponse
		var steady bool
		err := t.persist(ctx, func() error {
			t.leftOut, t.fresh = false, &freshBlocks{}
			return t.run(ctx, func(ctx context.Context, give sink) (err error) {
				first, steady, err = t.source.followBranch(ctx, branch, since, t.fresh, give)
				return err
			})
		})
		if err != nil {
			return 0, err
		} else if steady && !t.leftOut {
			sums := &pb.ImportPart{Transaction: branch.Ref, BranchId: t.branchID, BranchSums: first.BranchSums}
			if t.following {
				sums.AsOf = first.AsOf
			}
			if _, err := t.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Part{Part: sums}}); err != nil {
				return 0, err
			}
			return first.AsOf, t.source.checkBranch(ctx, branch)
		}
		since = first.AsOf
	}
	return 0, errBusyBranch(branch.Ref)
}

// followBranch gives what has been written since a moment. It returns its first page, and whether all pages show the branch as it was then.
func (s *site) followBranch(ctx context.Context, branch *pb.Transaction, since uint64, fresh *freshBlocks, give sink) (first *pb.FeedResponse, steady bool, _ error) {
	request := &pb.FeedRequest{Namespace: s.name, After: branch.Base, SkipTo: branch.Ref, WrittenAfter: &since, WithTickets: s.givesTickets}
	for steady = true; ; {
		page, err := ask[pb.FeedResponse](ctx, s, "Feed", request)
		if err != nil {
			return nil, false, err
		} else if len(page.Versions) != 1 {
			return nil, false, s.blamed(errs.New(errs.Unavailable, "a page of the branch %s has %d parts", branch.Ref, len(page.Versions)))
		}
		if request.From == "" {
			first = page
		}
		fresh.add(page)
		request.From, steady = page.Versions[0].Next, steady && page.LastWritten <= first.AsOf
		if err := give(page.Versions[0]); err != nil || request.From == "" {
			return first, steady, err
		}
	}
}

func (s *site) isWrittenSince(ctx context.Context, branch *pb.Transaction, since uint64) (written bool, _ error) {
	_, _, err := s.followBranch(ctx, branch, since, nil, func(part *pb.FeedVersion) error {
		written = written || len(part.Changes) > 0
		return nil
	})
	return written, err
}

// readTwice is for a source that is an unfinished mirror. If both readings agree, the branch was like that between them.
func (t *transfer) readTwice(ctx context.Context, branch *pb.Transaction) (digest string, err error) {
	t.branchID, err = t.beginBranch(ctx, branch)
	if err != nil {
		return "", err
	}
	first, err := t.sumBranch(ctx, t.source, branch, discard)
	if err != nil {
		return "", err
	}
	return first, t.run(ctx, func(ctx context.Context, give sink) error {
		second, err := t.sumBranch(ctx, t.source, branch, give)
		if err == nil && first != second {
			return errBusyBranch(branch.Ref)
		}
		return err
	})
}

func errBusyBranch(name string) error {
	return errs.New(errs.Conflict, "the source's branch %s keeps changing while it is read; pause its writers", name)
}

func (s *site) listEnded(ctx context.Context, from string) (*pb.EndedBranches, error) {
	list, err := ask[pb.ListTransactionsResponse](ctx, s, "ListTransactions", &pb.ListTransactionsRequest{Namespace: s.name, Branches: true, EndedFrom: &from})
	return list.Ended, err
}

func (j *job) importEnded(ctx context.Context, page *pb.EndedBranches) error {
	_, err := j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_EndedBranches{EndedBranches: page}})
	return err
}

// bringEnded keeps a job that repeats its merge or deletion in the mirror from a later branch of that name.
func (j *job) bringEnded(ctx context.Context) error {
	if j.sourceIsUnfinished {
		anyName := &pb.EndedBranch{Name: names.AnyBranch, Role: pb.EndedBranch_PREVIOUS, RestMs: math.MaxUint64}
		return j.importEnded(ctx, &pb.EndedBranches{Listed: []*pb.EndedBranch{anyName}})
	}
	return j.source.eachEnded(ctx, func(page *pb.EndedBranches) error { return j.importEnded(ctx, page) })
}

// eachEnded visits the pages that list any.
func (s *site) eachEnded(ctx context.Context, visit func(*pb.EndedBranches) error) error {
	const afterTransactions = names.TransactionPrefix + "~"
	for from, more := "", true; more; more = from != "" {
		if names.IsTransaction(from) { // A day's transactions lie among the branches' names, and may be millions.
			from = afterTransactions
		}
		page, err := s.listEnded(ctx, from)
		if len(page.GetListed()) > 0 {
			err = visit(page)
		}
		if err != nil {
			return err
		}
		from = page.GetNext()
	}
	return nil
}
