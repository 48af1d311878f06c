package gateway

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/upkeep/audit"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// auditAttempts lets an audit outlast a change of leader or two. Each starts afresh.
const auditAttempts = 3

// Audit has a namespace's leader recount its rows and compare them with the disks.
func (g *Gateway) Audit(ctx context.Context, r *varvepb.AuditRequest) (*varvepb.AuditResponse, error) {
	ns, err := g.Namespaces.Lookup(ctx, r.Namespace)
	if err != nil {
		return nil, err
	}
	for attempt := 1; ; attempt++ {
		_, leader, err := g.meta.Query(ctx, ns, &pb.Query{Op: &pb.Query_Find{Find: &pb.Find{}}})
		if err != nil {
			return nil, g.Namespaces.CheckSuccessor(ctx, ns, err)
		}
		response, err := audit.Ask(ctx, g.net, leader, ns.Id, r)
		if !errs.Is(err, errs.Unavailable) || attempt == auditAttempts {
			return response, err
		}
	}
}
