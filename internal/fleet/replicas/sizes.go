package replicas

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

const (
	kindSizes = transport.KindReplicas + 1
	// leastSizeBytes counts as none, so most namespaces are never spoken of.
	leastSizeBytes = 1 << 20
	// A size is measured again after remeasureEvery even if the group is idle, since compactions change it.
	remeasureEvery = 5 * time.Minute
)

// sizes are the bytes of each namespace's rows, as its leader last said. Every voter of the root hears them, and a size
// outlasts its sender, whose death is just when it is needed. Only time depends on them.
type sizes struct {
	mu    sync.Mutex
	bytes map[uint64]uint64
}

func (s *sizes) hear(_ transport.Peer, data []byte, reply transport.Reply) {
	if reply != nil {
		defer reply(transport.Raw(nil), nil)
	}
	report := &fleetpb.Sizes{}
	if report.UnmarshalVT(data) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, size := range report.Sizes {
		s.bytes[size.Namespace] = size.Bytes
	}
}

// current forgets the namespaces that the map lacks. The caller may keep the result.
func (s *sizes) current(m *cluster.Map) map[uint64]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.bytes, func(id, bytes uint64) bool {
		return id == cluster.RootGroup || m.ReplicaSet(id) == nil || bytes < leastSizeBytes
	})
	return maps.Clone(s.bytes)
}

// measure is a group's size as of an entry.
type measure struct {
	applied, bytes uint64
	at             time.Time
	// wasLarge has a namespace that has shrunk spoken of still.
	wasLarge bool
}

// tellSizes reports on the namespaces that this node leads.
func (s *Manager) tellSizes(ctx context.Context) {
	var known map[uint64]measure
	for ; ctx.Err() == nil; pause(ctx, reviewEvery) {
		m := s.Maps.Map()
		if m.ClusterLevel() < level.Three {
			continue
		}
		known = s.measureLed(known)
		report := &fleetpb.Sizes{}
		for id, each := range known {
			if each.wasLarge {
				report.Sizes = append(report.Sizes, &fleetpb.Size{Namespace: id, Bytes: each.bytes})
			}
		}
		if len(report.Sizes) == 0 {
			continue
		}
		for _, replica := range m.ReplicaSet(cluster.RootGroup).GetReplicas() {
			s.Net.Send(consensus.ReplicaID(replica.Id).Peer(), transport.Calls, kindSizes, report)
		}
	}
}

func (s *Manager) measureLed(before map[uint64]measure) map[uint64]measure {
	now := make(map[uint64]measure, len(before))
	for _, id := range s.Host.Groups() {
		status, leads := s.leading(id)
		if !leads || id == cluster.RootGroup {
			continue
		}
		each := before[id]
		if each.applied != status.Applied || time.Since(each.at) >= remeasureEvery {
			each.applied, each.bytes, each.at = status.Applied, uint64(s.Host.RowsBytes(id)), time.Now()
			each.wasLarge = each.wasLarge || each.bytes >= leastSizeBytes
		}
		now[id] = each
	}
	return now
}
