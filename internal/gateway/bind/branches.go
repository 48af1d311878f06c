package bind

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// BranchMeant returns the ID of the branch that a write of so many bytes is for, or 0 to let the name decide. It is the one that the
// caller has named. Else an upload, which may take long, keeps to the branch that has the name now.
func (n *Namespaces) BranchMeant(ctx context.Context, ns *clusterpb.Namespace, ref string, bytes int64) (uint64, error) {
	if !names.IsName(ref) {
		return 0, nil
	}
	if same := sameOf(ctx); same != nil && same.IDs[ns.Name+"@"+ref] != 0 {
		return same.IDs[ns.Name+"@"+ref], nil
	} else if bytes == 0 {
		return 0, nil
	}
	lease, err := n.Renew(ctx, ns, ref)
	if errs.Is(err, errs.NotFound) || errs.Is(err, errs.Invalid) {
		return 0, nil // The log says so, unless it has an earlier attempt's answer.
	}
	return lease.GetId(), err
}

// HasLevel is what this node's map says of the cluster.
func (n *Namespaces) HasLevel(needed uint32) bool { return n.maps.Map().ClusterLevel() >= needed }

// CheckLevel refuses what a cluster does only from some level on.
func (n *Namespaces) CheckLevel(needed uint32, what string) error {
	if !n.HasLevel(needed) {
		return errs.New(errs.Invalid, "%s needs level %d, which `varve upgrade finish` raises the cluster to", what, needed)
	}
	return nil
}
