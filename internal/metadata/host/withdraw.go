package host

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

// This is a replica's side of route.Client.Withdraw, which says why every replica must hear of a removal.

// maxWithdrawals bounds those that a node has been told of, and that its rows may not show yet.
const maxWithdrawals = 1024

// withdrawal is a Withdrawal as its replica keeps it.
type withdrawal struct {
	group    uint64
	snapshot string
}

// Withdrawals are the removals that a node has been told of. They must outlast a Server whose successor skips recovery.
type Withdrawals struct {
	mu   sync.Mutex
	told map[withdrawal]bool
}

func (w *Withdrawals) has(one withdrawal) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.told[one]
}

// add makes room by forgetting those that are needless by now. That is asked of the disk, and so without the lock.
func (w *Withdrawals) add(one withdrawal, needless func(withdrawal) bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.told) >= maxWithdrawals {
		all := slices.Collect(maps.Keys(w.told))
		w.mu.Unlock()
		all = slices.DeleteFunc(all, func(old withdrawal) bool { return !needless(old) })
		w.mu.Lock()
		for _, old := range all {
			delete(w.told, old)
		}
	}
	if len(w.told) >= maxWithdrawals && !w.told[one] {
		return errs.New(errs.Overloaded, "this node's replicas have too many removals to catch up with")
	}
	if w.told == nil {
		w.told = map[withdrawal]bool{}
	}
	w.told[one] = true
	return nil
}

// withdraw takes in a Withdrawal, or passes it on.
func (s *Server) withdraw(ctx context.Context, c call) {
	w := &metapb.Withdrawal{}
	if err := w.UnmarshalVT(c.Body); err != nil {
		c.refuse(errs.New(errs.Invalid, "malformed withdrawal: %v", err))
		return
	}
	s.aside(c, func() {
		var err error
		if peer := consensus.ReplicaID(w.Replica).Peer(); peer == s.net.Self() {
			err = s.withdrawals.add(withdrawal{c.Group, w.Snapshot}, s.servesNoMore)
		} else {
			ctx, cancel := context.WithTimeout(ctx, route.LookTimeout)
			defer cancel()
			_, err = s.net.Call(ctx, peer, transport.Control, route.KindWithdraw, c.Request)
		}
		if err != nil {
			c.refuse(errs.From(err, errs.Unavailable))
		} else {
			c.reply(&metapb.Reply{}, nil)
		}
	})
}

func (s *Server) servesNoMore(w withdrawal) bool {
	if _, hosted := s.host.Status(w.group); !hosted {
		return true
	}
	answer, _ := s.answer(w.group, namespace.ReadOf(w.snapshot), pageTime) // A replica that fails has no answer.
	return answer.GetWithdrawn()
}
