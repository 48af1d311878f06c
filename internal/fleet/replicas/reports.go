package replicas

import (
	"context"
	"sync"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// reports wait to go to the root together, one for each group at most. One that fails is found due again.
type reports struct {
	mu      sync.Mutex
	waiting map[uint64]*clusterpb.ReplicaChange
	wake    chan struct{}
}

func newReports() reports {
	return reports{waiting: map[uint64]*clusterpb.ReplicaChange{}, wake: make(chan struct{}, 1)}
}

func (r *reports) add(change *clusterpb.ReplicaChange) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting[change.Group] = change
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

func (r *reports) take() (changes []*clusterpb.ReplicaChange) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for group, change := range r.waiting {
		if len(changes) == maxChanges {
			break
		}
		changes = append(changes, change)
		delete(r.waiting, group)
	}
	return changes
}

func (s *Manager) sendReports(ctx context.Context) {
	for ctx.Err() == nil {
		if changes := s.reports.take(); len(changes) == 0 {
			select {
			case <-s.reports.wake:
			case <-ctx.Done():
			}
		} else if _, err := s.Meta.Root(ctx, changeReplicas(&clusterpb.ChangeReplicas{Changes: changes})); err != nil {
			s.Log.Debug("cannot report on replicas yet", "error", err)
		}
	}
}
