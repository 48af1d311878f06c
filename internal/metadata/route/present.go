package route

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// presentTimeout is how long a silent node holds up another that would give up its replicas.
const presentTimeout = time.Second

// NeededNow names a group that would have no majority without a node among the voters that answer now, or returns "".
// A mark comes seconds after a death, and to give up a replica cannot be undone.
func (c *Client) NeededNow(m *cluster.Map, node *clusterpb.Node) string {
	var mu sync.Mutex
	var calls sync.WaitGroup
	present := map[uint32]bool{}
	for _, peer := range Fellows(m, cluster.Peer(node)) {
		calls.Add(1)
		c.net.Go(peer, transport.Control, KindPresent, transport.Raw(nil), presentTimeout, func(_ []byte, err error) {
			defer calls.Done()
			mu.Lock()
			defer mu.Unlock()
			present[peer.Node] = err == nil
		})
	}
	calls.Wait()
	return m.NeededAmong(node, func(other *clusterpb.Node) bool { return present[other.GetId()] })
}

// Fellows returns the members that are up, and share a group with a peer.
func Fellows(m *cluster.Map, peer transport.Peer) (peers []transport.Peer) {
	seen := map[transport.Peer]bool{peer: true}
	for group := range m.ReplicaSets {
		voters := m.Leaders(group)
		if !slices.ContainsFunc(voters, func(id uint64) bool { return consensus.ReplicaID(id).Peer() == peer }) {
			continue
		}
		for _, id := range voters {
			other := consensus.ReplicaID(id).Peer()
			if node := m.Current(other); node != nil && !node.Down && !seen[other] {
				seen[other], peers = true, append(peers, other)
			}
		}
	}
	return peers
}
