package api

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/fleet/admin"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// withdrawals are the methods that take access away. A gateway that is cut off goes on with the keys that it knows, so each
// is pending until every gateway has heard of it.
type withdrawals struct {
	guard *access.Guard
	fleet *admin.Fleet
}

func (w withdrawals) revokeKey(ctx context.Context, r *varvepb.RevokeKeyRequest) (*varvepb.Key, error) {
	key, err := w.guard.RevokeKey(ctx, r)
	if err != nil {
		return nil, err
	}
	unheard := w.fleet.TellGateways(ctx)
	if len(unheard) == 0 && w.guard.IsFirstKey(key) {
		// Gateways that all restart without the root take this key on the word of their disks.
		unheard = w.fleet.SaveAtGateways(ctx)
	}
	return key, errs.Pending(unheard, "key %q is revoked", key.Name)
}

type revocation = func(context.Context, *varvepb.RevokeKeyRequest) (*varvepb.Key, error)

// untilEnded keeps a revocation pending that has gone through, while only time can end the key everywhere.
func (w withdrawals) untilEnded(revoke revocation) revocation {
	return func(ctx context.Context, r *varvepb.RevokeKeyRequest) (*varvepb.Key, error) {
		key, err := revoke(ctx, r)
		if err != nil {
			return key, err
		}
		return key, w.guard.CheckEnded(key)
	}
}

// updateKey does not wait if it only adds rights. One that stays as it is may be the repeat of one that was lowered.
func (w withdrawals) updateKey(ctx context.Context, r *varvepb.UpdateKeyRequest) (*varvepb.Key, error) {
	// The request's epoch sees to it that the key is still as it is listed here.
	before, err := w.guard.ListKeys(ctx, &varvepb.ListKeysRequest{})
	if err != nil {
		return nil, err
	}
	had := map[string]varvepb.Right{}
	if i := slices.IndexFunc(before.Keys, func(key *varvepb.Key) bool { return key.Name == r.Name }); i >= 0 {
		for _, grant := range before.Keys[i].Grants {
			had[cluster.ScopeOf(grant).String()] = grant.Right
		}
	}
	key, err := w.guard.UpdateKey(ctx, r)
	mayLower := func(grant *varvepb.Grant) bool {
		return grant.Right <= had[cluster.ScopeOf(grant).String()] && grant.Right != access.Admin
	}
	if err != nil || !slices.ContainsFunc(r.Grants, mayLower) {
		return key, err
	}
	return key, errs.Pending(w.fleet.TellGateways(ctx), "the rights of key %q are changed", key.Name)
}

func (w withdrawals) setPublic(ctx context.Context, r *varvepb.SetPublicRequest) (*varvepb.SetPublicResponse, error) {
	response, err := w.guard.SetPublic(ctx, r)
	if err != nil || r.Public {
		return response, err
	}
	return response, errs.Pending(w.fleet.TellGateways(ctx), "namespace %q is no longer public", r.Namespace)
}
