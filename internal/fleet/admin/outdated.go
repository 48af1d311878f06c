package admin

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/fleet/rollback"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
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
	waits := filter(rollback.AskWaits(ctx, f.net, fellows), func(wait rollback.Wait) bool { return holdsOneOf(m.Leaders(wait.Group), leavers{node}) })
	// While a voter that is silent may have the commits, the disk may be just what it seems.
	allLack := func(wait rollback.Wait) bool {
		return wait.BehindNotes && !slices.ContainsFunc(m.Leaders(wait.Group), func(voter uint64) bool {
			lacks := func(own rollback.Wait) bool {
				return own.Group == wait.Group && own.Node == peerOf(voter).Node && own.BehindNotes
			}
			return peerOf(voter) != cluster.Peer(node) && !m.Lost(wait.Group, consensus.ReplicaID(voter)) && !slices.ContainsFunc(waits, lacks)
		})
	}
	switch {
	case slices.ContainsFunc(waits, allLack):
		return errs.New(errs.Damaged, "the disk of node %s seems old, but may have commits that the other voters of a group lack", node.Name)
	case slices.ContainsFunc(waits, func(wait rollback.Wait) bool { return wait.BehindNotes }):
		return errs.New(errs.Unavailable, "the disk of node %s seems old, but a group lacks commits that only it or a silent voter can have; "+
			"start that voter, or remove it if it is gone for good", node.Name)
	case slices.ContainsFunc(waits, func(wait rollback.Wait) bool { return wait.Early }):
		return errs.New(errs.Unavailable, "the disk of node %s seems old, but a group has yet to learn whether it needs it", node.Name)
	}
	return nil
}
