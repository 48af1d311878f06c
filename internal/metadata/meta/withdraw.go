package meta

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

// In an outage one replica's word is taken for a snapshot, and a replica that is cut off cannot tell that from an outage.
// So a removal is acknowledged only once every replica has heard of it. One that its leader cannot reach may hear of it from any
// node. It keeps that in memory, since after a restart it serves nothing until it has heard from its group, and has all
// that was removed by then (consensus.MayLack).

const (
	// withdrawPatience is how long a removal waits for its replicas, before it says that it does not know.
	withdrawPatience = 2 * attemptTimeout
	// relayAfter spares the other nodes, if the replica answers as it should.
	relayAfter = 100 * time.Millisecond
	// maxWithdrawals bounds those that a node has been told of, and that its rows may not show yet.
	maxWithdrawals = 1024
)

// Withdraw tells of a committed removal: of a snapshot, or of the namespace if that is "". It tells the replicas that `ns` lists,
// the former ones too, and those that are given, and returns the ones that have not heard, unless they are gone for good.
func (c *Client) Withdraw(ctx context.Context, ns *clusterpb.Namespace, snapshot string, voters []uint64) (unheard []uint64) {
	replicas := slices.Concat(ns.Replicas, ns.Former, voters)
	for _, replica := range ns.ReplicaSet.GetReplicas() {
		replicas = append(replicas, replica.Id)
	}
	slices.Sort(replicas)
	replicas = slices.Compact(replicas)
	ctx, cancel := context.WithTimeout(ctx, withdrawPatience)
	defer cancel()
	var tellings sync.WaitGroup
	for i, replica := range replicas {
		tellings.Go(func() {
			for pause := relayAfter; ctx.Err() == nil; pause *= 2 {
				if givenUp(c.maps.Map(), ns.Id, consensus.ReplicaID(replica)) || c.tell(ctx, ns, &metapb.Withdrawal{Replica: replica, Snapshot: snapshot}) {
					replicas[i] = 0
					return
				}
				sleep(ctx, pause)
			}
		})
	}
	tellings.Wait()
	return slices.DeleteFunc(replicas, func(replica uint64) bool { return replica == 0 })
}

// givenUp reports whether a replica is known to serve no more. That it has been replaced, or its node written off, is not
// enough: the node may be cut off, and know nothing of that.
func givenUp(m *cluster.Map, group uint64, id consensus.ReplicaID) bool {
	return m.Left(group, id) && !m.Former(group, id) || m.Lost(group, id)
}

// tell tries the replica's own node, and then a few others too.
func (c *Client) tell(ctx context.Context, ns *clusterpb.Namespace, w *metapb.Withdrawal) bool {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	request, heard := &metapb.Request{Group: ns.Id, Body: encode(w)}, make(chan bool, 1+secondOpinions)
	through := func(peer transport.Peer) {
		_, err := c.net.Call(ctx, peer, transport.Control, kindWithdraw, request)
		heard <- err == nil
	}
	go through(consensus.ReplicaID(w.Replica).Peer())
	others, awaited := c.others(), 1
	select {
	case ok := <-heard:
		if awaited--; ok {
			return true
		}
	case <-time.After(relayAfter):
	}
	for _, peer := range others {
		go through(peer)
	}
	for range awaited + len(others) {
		if <-heard {
			return true
		}
	}
	return false
}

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
			ctx, cancel := context.WithTimeout(ctx, lookTimeout)
			defer cancel()
			_, err = s.net.Call(ctx, peer, transport.Control, kindWithdraw, c.Request)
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
