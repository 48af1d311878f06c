package admin

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/fleet/rollback"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// CheckOutdated fails while a disk that seems old may have the commits that one of its node's groups lacks. If an older
// image has run in its place meanwhile, the counter cannot tell which of the two is the newer.
func (f *Fleet) CheckOutdated(ctx context.Context, node *clusterpb.Node) error {
	m := f.maps.Map()
	var fellows []*clusterpb.Node
	for _, peer := range route.Fellows(m, cluster.Peer(node)) {
		fellows = append(fellows, m.Current(peer))
	}
	needsIt := func(wait rollback.Wait) bool {
		return wait.BehindNotes && holdsOneOf(m.Leaders(wait.Group), leavers{node})
	}
	if !slices.ContainsFunc(rollback.AskWaits(ctx, f.net, fellows), needsIt) {
		return nil
	}
	return errs.New(errs.Unavailable, "the disk of node %s seems old, but may have commits that the other voters of a group lack; "+
		"stop the node, delete the file `ledger` in its directory, and start it again", node.Name)
}
