package admin

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/fleet/rollback"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// CheckReplaceable fails while a node that is down may hold the last copy of something. A machine at another address that took
// its name would shut its disk out, as `varve node rm` does. The check goes on if its caller gives up, who can then ask again.
func (f *Fleet) CheckReplaceable(ctx context.Context, holder *clusterpb.Node) error {
	select {
	case checked := <-f.replacements.DoChan(holder.DiskId, func() (any, error) { return nil, f.checkReplaceable(context.WithoutCancel(ctx), holder) }):
		return checked.Err
	case <-ctx.Done():
		return errs.From(ctx.Err(), errs.Unavailable)
	}
}

func (f *Fleet) checkReplaceable(ctx context.Context, holder *clusterpb.Node) error {
	m, nodes := f.maps.Map(), leavers{holder}
	t := f.callOut(m)
	waiting := waitingFor(m, t, rollback.AskWaits(ctx, f.net, m.Members()), nodes)
	why, _, behind := f.knownNeeds(ctx, m, nodes, t, waiting)
	if len(why) == 0 {
		why = removal{Fleet: f, nodes: nodes.stores(), answered: t.answered, failed: t.failed, waiting: waiting}.objections(ctx, m, orderTimeout)
	}
	why.addIfAny(backupsBehind, behind)
	if len(why) == 0 {
		return nil
	}
	return errs.New(errs.Unavailable, "the name %[1]s belongs to the node at %[2]s, which is down and still needed: %[3]v. Bring it back, or start this one "+
		"under another name, or run `varve node rm --force %[1]s` if its disk is truly gone", holder.Name, holder.Address, why)
}
