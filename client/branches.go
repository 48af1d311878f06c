package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tidewater-imaging/varve/internal/base/names"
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

// Bind returns a handle that has the BranchID of the branch which has the name now. One that has an ID already, or is a transaction's, is returned as it is.
func (t *Transaction) Bind(ctx context.Context) (*Transaction, error) {
	if t.BranchID != 0 || !names.IsName(t.Ref) {
		return t, nil
	}
	open, err := t.Renew(ctx)
	if err != nil {
		return nil, err
	}
	return &Transaction{Namespace: t.Namespace, Ref: t.Ref, Base: open.Base, BranchID: open.BranchID, client: t.client}, nil
}

type branchKey struct{}

// naming has every write under the context give the handle's BranchID.
func (t *Transaction) naming(ctx context.Context) context.Context {
	if t.BranchID == 0 {
		return ctx
	}
	return context.WithValue(ctx, branchKey{}, fmt.Sprintf("%s@%s=%d", t.Namespace, t.Ref, t.BranchID))
}
