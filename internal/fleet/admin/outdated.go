package admin

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/fleet/rollback"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// CheckOutdated fails while a disk that seems old may have the commits that one of its node's groups lacks. If an older
// image has run in its place meanwhile, the counter cannot tell which of the two is the newer.
func (f *Fleet) CheckOutdated(ctx context.Context, greeter *membership.Greeter, node *clusterpb.Node, rootIsDown bool) error {
	m := f.maps.Map()
	if rootIsDown && !hasStrictSets(m) {
		return nil
	}
	counts := func(group uint64) bool { return !rootIsDown || group == cluster.RootGroup }
	var fellows []*clusterpb.Node
	for _, peer := range route.Fellows(m, cluster.Peer(node)) {
		fellows = append(fellows, m.Current(peer))
	}
	waits := filter(rollback.AskWaits(ctx, f.net, fellows), func(wait rollback.Wait) bool {
		return counts(wait.Group) && holdsOneOf(m.Leaders(wait.Group), leavers{node})
	})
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
	case completesAMajority(ctx, greeter, m, node, counts):
		return errs.New(errs.Damaged, "the disk of node %s seems old, but a group has no majority without it", node.Name)
	}
	return nil
}

func hasStrictSets(m *cluster.Map) bool {
	return len(m.Machines()) >= quorum.LeastStrict
}

// completesAMajority reports whether a group of three has no other way to a majority, since a second voter's disk is lost or seems old too.
// Those are the two faults that notaries bear, so the replica may recover like any other. The third voter must answer, or it might be one more.
// A second that is only empty does not count, since its own disk may yet be mounted. The root presumes no set, so its third voter must have one.
func completesAMajority(ctx context.Context, greeter *membership.Greeter, m *cluster.Map, node *clusterpb.Node, counts func(group uint64) bool) bool {
	if !hasStrictSets(m) {
		return false
	}
	standingOf := map[uint32]*membershippb.Standing{}
	its := filter(groups(m), func(g group) bool {
		return counts(g.id) && len(g.replicas) == 3 && !m.BetweenEras(g.id) &&
			slices.ContainsFunc(g.replicas, func(id uint64) bool {
				return peerOf(id) == cluster.Peer(node) && !m.Lost(g.id, consensus.ReplicaID(id))
			})
	})
	fellows := filter(m.Members(), func(other *clusterpb.Node) bool {
		return other.Id != node.Id && slices.ContainsFunc(its, func(g group) bool { return holdsOneOf(g.replicas, leavers{other}) })
	})
	var addresses []string
	for _, fellow := range fellows {
		addresses = append(addresses, fellow.Address)
	}
	for i, standing := range greeter.GreetAll(ctx, addresses, &membershippb.Greeting{}) {
		standingOf[fellows[i].Id] = standing
	}
	return slices.ContainsFunc(its, func(g group) bool {
		gone, serving := 0, 0
		for _, id := range g.replicas {
			other, said := m.Node(peerOf(id).Node), standingOf[peerOf(id).Node]
			switch {
			case m.Lost(g.id, consensus.ReplicaID(id)):
				gone++
			case said == nil:
			case said.ClusterId == "" && said.Name == other.Name && said.FormerIncarnation == other.Incarnation:
				gone++
			case said.ClusterId == m.ClusterID() && said.DiskId == other.DiskId && (g.id != cluster.RootGroup || said.RootIsStrict):
				serving++
			}
		}
		return gone == 1 && serving == 1
	})
}
