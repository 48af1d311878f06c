package replicas

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	// After its moves, a hot home rests so many times as long as they took, up to longestRest.
	restsPerMove = 3
	longestRest  = 2 * time.Minute
	// A move that is huge, or whose group is stuck, holds the others up for longestMove at most.
	longestMove = 10 * time.Minute
)

// rests times the moves of hot homes, so that those which can wait give way to the commits. To fill a learner, every
// replica hashes all its rows twice, and the leader sends them. A new leader of the root begins anew, which costs one rest.
type rests struct {
	// By home: since when it has had a learner without a break, and when its rest ends.
	began, until map[uint32]time.Time
}

func newRests() rests { return rests{began: map[uint32]time.Time{}, until: map[uint32]time.Time{}} }

func (r rests) see(m *cluster.Map) {
	now, filling := time.Now(), map[uint32]bool{}
	if slices.ContainsFunc(m.Homes(), (*clusterpb.Home).GetHot) {
		for _, replicaSet := range m.ReplicaSets {
			if slices.ContainsFunc(replicaSet.Replicas, isLearner) && m.Home(replicaSet.Home).GetHot() {
				filling[replicaSet.Home] = true
			}
		}
	}
	for home := range filling {
		if r.began[home].IsZero() {
			r.began[home] = now
		}
	}
	for home, began := range r.began {
		if !filling[home] {
			r.until[home] = now.Add(min(restsPerMove*now.Sub(began), longestRest))
			delete(r.began, home)
		}
	}
}

func isLearner(replica *clusterpb.Replica) bool { return replica.Stage == cluster.Learner }

// occupied returns the homes that are filling a learner, or resting from that.
func (r rests) occupied() map[uint32]bool {
	now, homes := time.Now(), map[uint32]bool{}
	maps.DeleteFunc(r.until, func(_ uint32, until time.Time) bool { return !now.Before(until) })
	for home := range r.until {
		homes[home] = true
	}
	for home, began := range r.began {
		if now.Sub(began) < longestMove {
			homes[home] = true
		}
	}
	return homes
}
