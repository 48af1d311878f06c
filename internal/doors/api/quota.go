package api

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// configurer leaves the quota to the cluster's admin. An owner may send back the settings that it has read, with the quota as it is.
func (d *door) configurer(ctx context.Context, c access.Caller, r *varvepb.UpdateNamespaceRequest) error {
	if err := c.May(ctx, access.Admin, r.Name); err != nil || r.Settings == nil || r.Settings.QuotaBytes == nil || c.MayOperate() == nil {
		return err
	}
	now, err := d.gateway.Namespaces.GetNamespace(ctx, &varvepb.GetNamespaceRequest{Name: r.Name})
	if err != nil {
		return err
	}
	if now.Settings.GetQuotaBytes() != r.Settings.GetQuotaBytes() {
		return errs.New(errs.Denied, "only the cluster's admin may change a quota; no setting was changed")
	}
	r.Settings.QuotaBytes = nil // Or it could undo a change that the admin makes meanwhile.
	return nil
}

// creator leaves the first quota to the cluster's admin too, since one exempts its namespace from sharing the last of the disks.
func creator(ctx context.Context, c access.Caller, r *varvepb.CreateNamespaceRequest) error {
	if r.MirrorOf != 0 {
		return c.MayOperate()
	}
	if err := c.May(ctx, access.Admin, r.Name); err != nil || r.Settings.GetQuotaBytes() == 0 || c.MayOperate() == nil {
		return err
	}
	return errs.New(errs.Denied, "only the cluster's admin may give a quota; the namespace was not created")
}
