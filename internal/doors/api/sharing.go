package api

import (
	"cmp"
	"context"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/fleet/admin"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// sharing has the methods by which a namespace's admin opens a snapshot to others, and an operator changes secrets.
type sharing struct {
	*door
	fleet   *admin.Fleet
	digests *digests
}

func (s sharing) addMethods(methods map[string]endpoint) {
	g := s.gateway
	methods["RotateKey"] = method(s.rotateKey, operator)
	methods["RotateToken"] = method(deposited(g, s.guard.RotateToken), operator)
	methods["CreateShare"] = inView(s.createShare, owner)
	methods["ListShares"] = method(s.guard.ListShares, owner)
	methods["RevokeShare"] = method(deposited(g, s.revokeShare), owner)
	methods["PublishSnapshot"] = method(deposited(g, s.publishSnapshot), owner)
	methods["UnpublishSnapshot"] = method(deposited(g, s.unpublishSnapshot), owner)
	methods["ListPublications"] = inView(listPublications, publicationsReader)
}

// rotateKey never fails once the secret has changed. The caller may have changed its own, and could then not ask again.
func (s sharing) rotateKey(ctx context.Context, r *varvepb.RotateKeyRequest) (*varvepb.Key, error) {
	key, err := s.guard.RotateKey(ctx, r)
	if err != nil {
		return nil, err
	}
	key.UnheardBy = s.fleet.TellGateways(ctx)
	if s.gateway.Deposit(ctx) != nil {
		key.UnheardBy = append(key.UnheardBy, "(the nodes that keep the map for a lost root)")
	}
	return key, nil
}

// checkSnapshot is for what shares or publishes one.
func (s sharing) checkSnapshot(ctx context.Context, namespace, snapshot, folder string) error {
	if snapshot == "" {
		return errs.New(errs.Invalid, "only a snapshot can be shared or published, since it never changes; make one with `varve snapshot create`")
	}
	return s.checkGrant(ctx, &varvepb.Grant{Namespace: namespace, Snapshot: snapshot, Folder: folder, Right: access.Read})
}

func (s sharing) createShare(ctx context.Context, c access.Caller, r *varvepb.CreateShareRequest) (*varvepb.Key, error) {
	if err := s.checkSnapshot(ctx, r.Namespace, r.Snapshot, r.Folder); err != nil {
		return nil, err
	}
	if r.Folder != "" {
		// A snapshot never gains a file, so a mistyped folder would give a reviewer nothing for ever.
		page, err := s.gateway.Reads.List(ctx, &varvepb.ListRequest{Namespace: r.Namespace, Ref: r.Snapshot, Prefix: r.Folder, Limit: 1})
		if err != nil || len(page.Files)+len(page.Next) == 0 {
			return nil, cmp.Or(err, error(errs.New(errs.NotFound, "%s@%s has no folder %.200q", r.Namespace, r.Snapshot, r.Folder)))
		}
	}
	return deposited(s.gateway, c.CreateShare)(ctx, r)
}

func (s sharing) revokeShare(ctx context.Context, r *varvepb.RevokeShareRequest) (*varvepb.Key, error) {
	key, err := s.guard.RevokeShare(ctx, r)
	if err != nil {
		return nil, err
	}
	return key, errs.Pending(s.fleet.TellGateways(ctx), "share %q is revoked", key.Name)
}

func (s sharing) publishSnapshot(ctx context.Context, r *varvepb.PublishSnapshotRequest) (*varvepb.Publication, error) {
	if err := cmp.Or(access.CheckCredits(r.Credits), s.guard.CheckLevelThree(ctx)); err != nil {
		return nil, err
	}
	if err := s.checkSnapshot(ctx, r.Namespace, r.Snapshot, ""); err != nil {
		return nil, err
	}
	facts := s.guard.Publication(r.Namespace, r.Snapshot)
	if facts == nil {
		var err error
		facts, err = s.digests.await(ctx, s.door, r.Namespace, r.Snapshot)
		if err != nil {
			return nil, err
		}
	}
	return s.guard.Publish(ctx, r, facts)
}

func (s sharing) unpublishSnapshot(ctx context.Context, r *varvepb.UnpublishSnapshotRequest) (*varvepb.UnpublishSnapshotResponse, error) {
	if err := s.guard.Unpublish(ctx, r); err != nil {
		return nil, err
	}
	return &varvepb.UnpublishSnapshotResponse{}, errs.Pending(s.fleet.TellGateways(ctx), "%s@%s is no longer published", r.Namespace, r.Snapshot)
}

func listPublications(ctx context.Context, c access.Caller, r *varvepb.ListPublicationsRequest) (*varvepb.ListPublicationsResponse, error) {
	return c.ListPublications(ctx, r)
}

func publicationsReader(_ context.Context, c access.Caller, r *varvepb.ListPublicationsRequest) error {
	if r.Namespace == "" {
		return c.HasKey()
	}
	return nil
}

// deleteSnapshot keeps a page that papers link to from ending by a slip.
func (d *door) deleteSnapshot(ctx context.Context, r *varvepb.DeleteSnapshotRequest) (*varvepb.Outcome, error) {
	if !d.guard.Open() {
		d.guard.CatchUp(ctx)
	}
	if d.guard.Publication(r.Namespace, r.Name) != nil {
		return nil, errs.New(errs.Conflict, "%[1]s@%[2]s is published; withdraw it first, with `varve snapshot unpublish %[1]s %[2]s`", r.Namespace, r.Name)
	}
	return d.gateway.Commits.DeleteSnapshot(ctx, r)
}
