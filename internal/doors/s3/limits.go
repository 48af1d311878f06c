package s3

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// decide tells access what an operation would show or change. One that is not named here needs the whole namespace.
func (r *request) decide(ctx context.Context, op *operation) error {
	need := access.Need{Right: op.right, Namespace: r.namespace}
	reads := op.right == access.Read
	if reads {
		need = access.ToRead(r.namespace, r.ref, "")
	}
	switch {
	case op.on == service:
		return r.caller.HasKey()
	case op.on == object && reads:
		return r.caller.MayReadFile(ctx, r.namespace, r.ref, r.key)
	case op.on == object:
		need.Path = r.key
	case op.selector == "versions":
		need.Ref, need.Path = "", r.query.Get("prefix")
	case op.takes("prefix"):
		need.Path = r.query.Get("prefix")
	case slices.Contains([]string{"", "location", "acl", "versioning", "delete"}, op.selector):
		need.Extent = access.AnyPath // These show no object. Each of a request's deletions is decided once its body has come.
	default:
		need.Ref = ""
	}
	return r.caller.Decide(ctx, need)
}

// bucketsAmong returns, in order, the namespaces that the caller reads in whole or by folder, and the snapshots that it has been given.
func (r *request) bucketsAmong(namespaces []*varvepb.Namespace) (buckets []string) {
	for _, ns := range namespaces {
		if r.caller.Sees(ns.Name) || r.caller.HasInPart(access.Read, ns.Name) {
			buckets = append(buckets, ns.Name)
		}
		for _, grant := range r.caller.Parts(ns.Name) {
			if grant.Snapshot != "" {
				buckets = append(buckets, ns.Name+"--"+grant.Snapshot)
			}
		}
	}
	slices.Sort(buckets)
	return slices.Compact(buckets)
}
