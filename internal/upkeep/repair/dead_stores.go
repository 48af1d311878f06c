package repair

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// followDeadStores is for the idle namespaces that hear nothing of a store's loss or crash, since their leader's rows have nothing there.
// Those rows may be wrong. So another replica is asked, one namespace after another, which wakes none.
func followDeadStores(ctx context.Context, c Config) {
	for seen := c.Maps.Map(); ctx.Err() == nil; {
		changed := c.Maps.Changed()
		if m := c.Maps.Map(); m.FatesEpoch() > seen.FatesEpoch() {
			for _, node := range m.Nodes() {
				if node.Store && cluster.FateEpoch(node) > seen.FatesEpoch() && mayHaveLost(seen.Node(node.Id), node) {
					for _, led := range c.Server.Led() {
						compareIfOverlooked(ctx, c, led.Group, node.Id)
					}
				}
			}
			seen = m
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// mayHaveLost takes nil for a node that is new.
func mayHaveLost(before, now *clusterpb.Node) bool {
	return now.DeclaredDead || before != nil && (now.Crashes != before.Crashes || now.Incarnation != before.Incarnation)
}

// compareIfOverlooked has the rows compared, which stops the wrong replica, if this one has no pack on a node and another has at the same entry.
func compareIfOverlooked(ctx context.Context, c Config, group uint64, node uint32) {
	query := &pb.Query{Op: &pb.Query_Census{Census: &pb.Census{Holder: node}}}
	mine, err := c.ask(ctx, group, query)
	ns := c.namespace(group)
	if err != nil || mine.Counted.Held > 0 || ns == nil {
		return
	}
	for _, replica := range ns.Replicas {
		host := consensus.ReplicaID(replica).Peer().Node
		if host == c.Net.Self().Node || c.Maps.Map().Node(host).GetDown() || c.Net.Suspect(host) {
			continue
		}
		if other, err := c.Meta.QueryReplica(ctx, ns, replica, query); err == nil && other.Counted.Applied == mine.Counted.Applied {
			if other.Counted.Held > 0 {
				c.Server.Host().CompareSoon(group)
			}
			return
		}
	}
}
