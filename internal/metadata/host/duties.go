package host

import (
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// newsSince returns the nodes that have changed after an epoch of the map.
func newsSince(m *cluster.Map, epoch uint64) (news []*pb.Store) {
	for _, node := range m.Nodes() {
		if cluster.FateEpoch(node) > epoch {
			news = append(news, route.StoreOf(node))
		}
	}
	return news
}

// concerned reports whether the map has news that cannot wait for a namespace's next entry. It reads this replica's
// rows, and so wakes no group. It belongs to the ticks.
func (s *Server) concerned(r *replica, now namespace.Progress) bool {
	m := s.maps.Map()
	if r.passedAt != now.Applied {
		r.passedAt, r.passedEpoch = now.Applied, 0
	}
	since := max(now.NodesEpoch, r.passedEpoch)
	if m.FatesEpoch() <= since {
		return false
	}
	rows, err := s.host.View(r.group)
	if err != nil {
		return true
	}
	defer rows.Close()
	if blocks.Concerns(rows, s.news.since(m, since)) || rows.Err() != nil {
		return true
	}
	r.passedEpoch = m.FatesEpoch()
	return false
}

// lastNews saves going through the map for each of many idle namespaces. It belongs to the ticks.
type lastNews struct {
	from, to uint64
	stores   []*pb.Store
}

func (n *lastNews) since(m *cluster.Map, epoch uint64) []*pb.Store {
	if n.from != epoch || n.to != m.FatesEpoch() {
		*n = lastNews{epoch, m.FatesEpoch(), newsSince(m, epoch)}
	}
	return n.stores
}

// tellStores puts the map's news of nodes into the log, ahead of the caller's proposal.
func (s *Server) tellStores(group uint64, r *replica) {
	m, known := s.maps.Map(), r.now().NodesEpoch
	if m.FatesEpoch() <= known {
		return
	}
	r.telling.Lock()
	defer r.telling.Unlock()
	if r.tellingEpoch.Load() >= m.FatesEpoch() {
		return
	}
	tell := &pb.TellStores{Since: known, Epoch: m.FatesEpoch(), Stores: newsSince(m, known)}
	r.tellingEpoch.Store(tell.Epoch)
	s.host.Propose(group, r.stamp(route.Encode(&pb.Command{Op: &pb.Command_TellStores{TellStores: tell}})), func(_ any, err error) {
		if err != nil {
			r.tellingEpoch.CompareAndSwap(tell.Epoch, 0)
		}
	})
}
