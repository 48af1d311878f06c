package host

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

// A replica that is cut off cannot tell that from an outage, in which snapshots must read. So it serves them on its own word only
// for a while after it last knew that it had every removal. An idle group says nothing, so each replica asks.

// word is how recently a replica is known to have had all that its group had committed.
type word struct {
	mu   sync.Mutex
	sure time.Time
	// It is sure as of `asked` too, once it has applied `index`.
	asked time.Time
	index uint64
}

func (w *word) sureAsOf(applied uint64) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.index != 0 && applied >= w.index {
		w.sure = w.asked
	}
	return w.sure
}

func (w *word) hear(asked time.Time, index uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.asked, w.index = asked, index
}

// beginWord counts from a replica's first opening in this process: it serves nothing until its group has answered it since.
func (w *Withdrawals) beginWord(group uint64) { w.words.LoadOrStore(group, &word{sure: time.Now()}) }

func (s *Server) checkWord(group uint64) error {
	status, _ := s.host.Status(group)
	if w, found := s.withdrawals.words.Load(group); s.trustFor == 0 || found && !trust.HasLapsed(w.(*word).sureAsOf(status.Applied), s.trustFor) {
		return nil
	}
	return errs.New(errs.Unavailable, "this replica has had no word from its group for over %v, and cannot tell what has been removed", s.trustFor)
}

// keepWord spreads each round over its time, since a question wakes its group.
func (s *Server) keepWord(ctx context.Context) {
	for round := s.trustFor / trust.RenewalsPerLapse; round > 0 && ctx.Err() == nil; {
		var groups []uint64
		for group := range s.replicas.Range {
			groups = append(groups, group.(uint64))
		}
		slices.Sort(groups)
		pause := round / time.Duration(len(groups)+1)
		background.Sleep(ctx, pause)
		for _, group := range groups {
			if background.Sleep(ctx, pause); ctx.Err() == nil {
				s.askForWord(group)
			}
		}
	}
}

func (s *Server) askForWord(group uint64) {
	status, _ := s.host.Status(group)
	found, _ := s.withdrawals.words.Load(group)
	w, _ := found.(*word)
	if w == nil || status.Leader == 0 {
		return
	}
	w.sureAsOf(status.Applied) // The last answer is about to be replaced.
	asked := time.Now()
	s.net.Go(status.Leader.Peer(), transport.Control, route.KindWord, &metapb.Request{Group: group}, route.Timeout, func(response []byte, err error) {
		if reply := (&metapb.Reply{}); err == nil && reply.UnmarshalVT(response) == nil && reply.Committed != 0 {
			w.hear(asked, reply.Committed)
		}
	})
}

func (s *Server) giveWord(c call) {
	s.host.Fresh(c.Group, func(err error) {
		if err != nil {
			c.refuse(err)
			return
		}
		c.enqueue(func() {
			status, _ := s.host.Status(c.Group)
			c.reply(&metapb.Reply{Committed: max(status.Commit, status.Applied)}, nil)
		})
	})
}
