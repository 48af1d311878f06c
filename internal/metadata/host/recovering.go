package host

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
)

// A replica that waits in recovery serves snapshots and numbered versions in an outage, if it has applied every removal that
// the notaries know of. Of later ones its node is told.

// askNotariesEvery bounds the questions, however many reads there are.
const askNotariesEvery = 5 * time.Second

// recordedRemoval is one round of questions to the notaries.
type recordedRemoval struct {
	asked time.Time
	done  chan struct{}
	index uint64
	known bool
}

func (s *Server) queryInRecovery(c call) {
	s.aside(c, func() {
		if !s.hasEveryRemoval(c.Group) {
			c.refuse(errs.New(errs.Unavailable, "this replica is in recovery, and cannot tell what has been removed"))
			return
		}
		c.enqueue(func() {
			if answer, err := s.askIn(s.host.ViewEvenInRecovery, c); err != nil {
				c.refuse(err)
			} else {
				c.answer(answer, 0)
			}
		})
	})
}

// hasEveryRemoval may wait for the notaries.
func (s *Server) hasEveryRemoval(group uint64) bool {
	rounds := &s.withdrawals.recorded
	if old, found := rounds.Load(group); found && time.Since(old.(*recordedRemoval).asked) > askNotariesEvery {
		rounds.CompareAndDelete(group, old)
	}
	stored, begun := rounds.LoadOrStore(group, &recordedRemoval{asked: time.Now(), done: make(chan struct{})})
	round := stored.(*recordedRemoval)
	if !begun {
		ctx, cancel := context.WithTimeout(context.Background(), route.LookTimeout)
		defer cancel()
		round.index, round.known = s.host.LastRemoval(ctx, s.maps.Map().Machines(), group)
		close(round.done)
	}
	<-round.done
	status, _ := s.host.Status(group)
	return round.known && status.Applied >= round.index
}
