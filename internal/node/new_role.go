package node

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// A member's roles do not change, with one exception. A cluster that has lost all its meta nodes can admit no new one, so a member
// may start with the meta role added. `varve root recover` makes that last. Beside a root that answers, the node stops instead.

func mayHaveRoles(member, asked *clusterpb.Node) bool {
	return asked.Gateway == member.Gateway && asked.Store == member.Store && (asked.Meta || !member.Meta)
}

// keepRoles is salvage.Config.KeepRoles.
func (n *node) keepRoles() error {
	return n.changeIdentity(func(next *membershippb.Identity) { next.Node.Meta = n.record.Meta })
}

// checkNewRole fails if the root answers while the node has a role that no recovery has taken up.
func (n *node) checkNewRole(ctx context.Context, root *route.Client) error {
	for ; ctx.Err() == nil && n.saved.node().Meta != n.record.Meta; background.Sleep(ctx, reopenPause) {
		_, err := root.Refresh(ctx)
		if member := n.saved.node(); err == nil && !member.Meta {
			return errs.New(errs.Invalid, "node %s has the roles %s, and these cannot change while the root answers; give the same, or use an empty directory",
				member.Name, roles(member))
		}
	}
	return nil
}
