package host

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A replica that waits in recovery, or has long had no word from its group, serves snapshots and numbered versions in an outage if it
// has applied every removal that the notaries know of. Of later ones its node is told.

// askNotariesEvery bounds the questions, however many reads there are.
const askNotariesEvery = 5 * time.Second

// recordedRemoval is one round of questions to the notaries.
type recordedRemoval struct {
	asked time.Time
	done  chan struct{}
	index uint64
	known bool
}

// queryInDoubt leaves a replica that the notaries do not confirm to say what is withdrawn, unless it is in recovery.
func (s *Server) queryInDoubt(c call, recovering bool) {
	s.aside(c, func() {
		ask := s.ask
		if s.hasEveryRemoval(c.Group) {
			ask = func(c call) (*pb.Answer, error) { return s.askIn(s.host.ViewEvenInRecovery, c) }
		} else if recovering {
			c.refuse(errs.New(errs.Unavailable, "this replica is in recovery, and cannot tell what has been removed"))
			return
		}
		c.enqueue(func() {
			if answer, err := ask(c); err != nil {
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
		m := s.maps.Map()
		round.index, round.known = s.host.LastRemoval(ctx, m.Machines(), m.MachineOf, group)
		close(round.done)
	}
	<-round.done
	status, _ := s.host.Status(group)
	return round.known && status.Applied >= round.index
}
