package backup

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/backuppb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// CanDoWithout reports whether a namespace's backup no longer needs some nodes, given that its rows have not since an entry.
// A backup that ends before that may name shards on them, and one that only they have would go with them.
// One that the root knows to be given up, or that no other store could keep, needs nothing.
func CanDoWithout(ctx context.Context, net *transport.Net, m *cluster.Map, group, index uint64, leaves func(transport.Peer) bool) bool {
	record := m.KeepersOf(group)
	// Keepers that are declared dead would else each be kept for the sake of the other's backup, which can never catch up.
	candidates := m.KeeperCandidates(group)
	onlyDeadKeepers := !slices.ContainsFunc(m.Members(), func(node *clusterpb.Node) bool {
		return leaves(cluster.Peer(node)) && (!node.DeclaredDead || !slices.Contains(candidates, node))
	})
	couldKeep := func(node *clusterpb.Node) bool {
		return !leaves(cluster.Peer(node)) && !node.Draining && !node.StoreDead && (!node.DeclaredDead || !onlyDeadKeepers)
	}
	if record.Lack != clusterpb.Lack_LACK_NONE || !slices.ContainsFunc(candidates, couldKeep) {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	enough := make(chan bool, len(record.Current))
	for _, disk := range record.Current {
		go func() {
			keeper, question := cluster.DiskOf(disk), &backuppb.Parcel{Items: []*backuppb.Item{{Group: group}}}
			enough <- !leaves(keeper) && deliverEach(ctx, net, keeper, question)[0].Index >= index
		}()
	}
	for range record.Current {
		if <-enough {
			return true
		}
	}
	return false
}
