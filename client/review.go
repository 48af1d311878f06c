package client

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Review is what the merge of a branch would do, at one state of it.
type Review struct {
	// State, as PublishOptions.IfState, merges the branch only as it was reviewed.
	State string `json:"state"`
	// BranchID is that of the branch, and Base the version that it began at.
	BranchID uint64       `json:"branch_id"`
	Base     uint64       `json:"base"`
	Changes  []Difference `json:"changes"`
	// Conflicts are the paths at which a merge would now stop. MoreConflicts says that they were too many to find all.
	Conflicts     []string `json:"conflicts"`
	MoreConflicts bool     `json:"more_conflicts"`
}

// Review changes nothing. It is a Conflict if the branch is written while it is being read, each of a few times.
func (t *Transaction) Review(ctx context.Context) (Review, error) {
	const mostReadings = 3
	if !names.IsName(t.Ref) {
		return Review{}, invalid("only a branch can be reviewed, and %.80q is no branch's name", t.Ref)
	}
	ctx = WithSameNamespaces(ctx)
	for range mostReadings {
		review, err := t.readReview(ctx)
		if Code(err) != Conflict {
			return review, err
		}
	}
	return Review{}, errs.New(Conflict, "the branch %s keeps changing while it is read; pause its writers", t.Ref)
}

// readReview looks at the state before and after all else, so that what it returns is of that state.
func (t *Transaction) readReview(ctx context.Context) (Review, error) {
	// This waits for a large write to end, and explains a branch that has ended.
	if _, err := t.client.MayChange(ctx, t.Address("")); err != nil {
		return Review{}, err
	}
	before, err := t.describeBranch(ctx)
	if err != nil {
		return Review{}, err
	}
	review := Review{State: before.MergeState, BranchID: before.BranchID, Base: before.Base, Changes: []Difference{}, Conflicts: []string{}}
	for d, err := range t.client.Diff(ctx, t.Namespace, DiffOptions{FromRef: VersionRef(before.Base), ToRef: t.Ref, Limit: 10_000}) {
		if err != nil {
			return Review{}, err
		}
		review.Changes = append(review.Changes, d)
	}
	var page varvepb.DiffResponse
	in := &varvepb.DiffRequest{Namespace: t.Namespace, FromRef: VersionRef(before.Base), ToRef: t.Ref, Limit: 1, Contested: true}
	if err := t.client.query(ctx, t.client.near(t.Namespace), "Diff", in, &page); err != nil {
		return Review{}, err
	}
	for _, contested := range page.Contested {
		review.Conflicts = append(review.Conflicts, contested.Path)
	}
	review.MoreConflicts = page.MoreContested
	after, err := t.describeBranch(ctx)
	if err == nil && (before.MergeState == "" || after.MergeState != before.MergeState) {
		err = errs.New(Conflict, "the branch has been written")
	}
	return review, err
}

func (t *Transaction) describeBranch(ctx context.Context) (TransactionInfo, error) {
	branches, err := t.client.ListBranches(ctx, t.Namespace)
	if err != nil {
		return TransactionInfo{}, err
	}
	for _, branch := range branches {
		if branch.Ref != t.Ref || t.BranchID != 0 && t.BranchID != branch.BranchID {
			continue
		}
		if branch.MergeState == "" {
			err = t.client.checkLevelThree(ctx, t.Namespace, "a branch's state")
		}
		return branch, err
	}
	return TransactionInfo{}, errs.New(NotFound, "there is no such branch %q in %s", t.Ref, t.Namespace)
}

func (c *Client) checkLevelThree(ctx context.Context, namespace, what string) error {
	ns, err := c.GetNamespace(ctx, namespace)
	if err == nil && ns.ClusterLevel == 0 {
		return invalid("%s needs level 3, which `varve upgrade finish` raises the cluster to", what)
	}
	return err
}
