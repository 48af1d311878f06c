package client

import (
	"cmp"
	"context"
)

// branchName is the key under which a client keeps the ID of each branch that it has made, until it ends that branch.
type branchName struct{ namespace, name string }

// endMeant has `end` merge or delete the branch that the handle means. A name alone is refused for a day after an earlier branch
// of that name has ended. If the open one is this client's own, the request is no repeat of an earlier one, and goes again with the ID.
func (t *Transaction) endMeant(ctx context.Context, end func(branchID uint64) error) error {
	key := branchName{t.Namespace, t.Ref}
	known, _ := t.client.branches.Load(key)
	own, _ := known.(uint64)
	err := end(t.BranchID)
	if t.BranchID == 0 && own != 0 && Code(err) == Invalid {
		if open, _ := t.Renew(ctx); open.BranchID == own {
			err = end(own)
		}
	}
	if err == nil {
		t.client.branches.CompareAndDelete(key, cmp.Or(t.BranchID, own))
	}
	return err
}
