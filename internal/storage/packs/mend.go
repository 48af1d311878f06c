package packs

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// mend sees to it that every shard has a receipt or is on its way to one, and fails if it cannot. A late
// send is never given up, so a slow store that has no substitute only costs time.
func (w *write) mend(ctx context.Context) error {
	for i, sends := range w.sends {
		for _, s := range sends {
			if w.winners[i] == nil && !s.pending && s.err == nil && w.placement.Restore(i, s.store) {
				w.winners[i] = s
			}
		}
	}
	for i := range w.width {
		pending, prompt := w.pendingSends(i)
		if w.winners[i] != nil || prompt || pending == maxPendingPerShard {
			continue
		}
		stuck := pending == 0
		if w.sent < block.MaxSends && ctx.Err() == nil && (w.substitute(i) || w.borrow(i, stuck) || stuck && w.lastResort(i)) {
			w.start(ctx, i)
		} else if w.tentative() {
			return errNoStripe()
		} else if stuck && !w.racing() {
			return w.failure(i)
		}
	}
	return nil
}

func (w *write) pendingSends(i int) (pending int, prompt bool) {
	for _, s := range w.sends[i] {
		if s.pending {
			pending++
			prompt = prompt || !s.late
		}
	}
	return pending, prompt
}

// racing reports whether two stores vie for some shard, so that one of them will be free to borrow.
func (w *write) racing() bool {
	for i := range w.width {
		if pending, _ := w.pendingSends(i); pending > 1 && w.winners[i] == nil {
			return true
		}
	}
	return false
}

// borrow chooses for shard i a store that lost the race for another. When a whole cluster is slow, races
// use up every substitute, and a store that then died would fail a write that has stores enough.
func (w *write) borrow(i int, stuck bool) bool {
	w.tolerance = alsoSuspects
	for j, sends := range w.sends {
		for _, loser := range sends {
			if w.winners[j] == nil || loser.err != nil || loser.pending && !stuck || !w.usable(loser.store.Id) {
				continue
			}
			tried := slices.ContainsFunc(w.sends[i], func(s *send) bool { return s.store == loser.store })
			if !tried && w.placement.Restore(i, loser.store) {
				return true
			}
		}
	}
	return false
}

// silentZone returns the zone of shard i's last two sends, if both are late there. It may be cut off, and substitutes tend to keep to it.
func (w *write) silentZone(i int) string {
	if n := len(w.sends[i]); n >= 2 {
		if a, b := w.sends[i][n-2], w.sends[i][n-1]; a.pending && b.pending && a.store.Zone == b.store.Zone {
			return a.store.Zone
		}
	}
	return ""
}

func (w *write) substitute(i int) bool {
	w.doubtedZone = cmp.Or(w.silentZone(i), w.doubtedZone)
	for w.tolerance = onlyPrompt; w.tolerance <= alsoSuspects; w.tolerance++ {
		if w.placement.Substitute(i) != nil {
			return true
		}
	}
	return false
}

// lastResort is for a shard that is on its way to no store, and has no substitute in its cell.
func (w *write) lastResort(i int) bool {
	return w.placement.Widen() && w.substitute(i) || w.worthResending(i)
}

// worthResending reports whether the store chosen for shard i gets a second try, for want of any other.
// Its failure may have been no more than a connection left over from before a restart.
func (w *write) worthResending(i int) bool {
	node, tries := w.placement.Chosen[i], 0
	for _, s := range w.sends[i] {
		if s.store == node {
			if tries++; tries > 1 || errs.Is(s.err, errs.Full) {
				return false
			}
		}
	}
	w.tolerance = alsoSuspects
	return w.usable(node.Id)
}

func (w *write) failure(i int) error {
	var cause *send
	for _, s := range w.sends[i] {
		if s.err != nil && (cause == nil || !errs.Is(cause.err, errs.Full)) {
			cause = s
		}
	}
	if cause == nil {
		return errs.New(errs.Unavailable, "no store could take shard %d of a pack within its zone's limit", i)
	}
	code := errs.Unavailable
	if errs.Is(cause.err, errs.Full) {
		code = errs.Full
	}
	return errs.New(code, "no other store could take shard %d of a pack from node %s: %v", i, cause.store.Name, cause.err)
}

// confirm voids each receipt whose store has died since it gave it, and reports whether all of them stand.
// Now that costs one more send; later it would cost a refusal at the gate, or a repair.
func (w *write) confirm(ctx context.Context) bool {
	// Suspicion is only a reason to ask. A store that is slow looks just the same, and its receipt is good.
	if w.streamed() || slices.ContainsFunc(w.winners, func(s *send) bool { return w.net.Suspect(s.receipt.Node) }) {
		w.callRoll(ctx)
	}
	m, all := w.maps.Map(), true
	for i, s := range w.winners {
		node := m.Node(s.receipt.Node)
		if s.err == nil && (node.GetIncarnation() != s.receipt.Incarnation || node.Down || node.StoreDead) {
			s.err = errs.New(errs.Unavailable, "it was lost after its receipt")
		}
		if s.err != nil {
			w.winners[i], all = nil, false
		}
	}
	return all
}

// callRoll asks each store for a byte of its shard. A finished stream leaves no link whose breaking would
// tell of a death, and the first receipt of a large pack may be seconds older than the last.
func (w *write) callRoll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, rollCallTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, s := range w.winners {
		asking.Go(func() {
			err := w.stores.Get(ctx, holder(s.receipt), w.packs[0].shardName(s), 0, make([]byte, 1))
			if err == nil {
				s.heard = time.Now()
			} else if ctx.Err() == nil && !errs.Is(err, errs.Overloaded) { // Busy or slow is not dead.
				s.err = err
			}
		})
	}
	asking.Wait()
}

func (w *write) noteLaggards() {
	for _, sends := range w.sends {
		for _, s := range sends {
			switch {
			case s.pending && s.late && w.hasty:
				w.stallers.add(s.receipt.Node)
			case s.pending && s.late:
				w.laggards.add(s.receipt.Node)
			case !s.pending && !s.late && s.err == nil:
				w.laggards.acquit(s.receipt.Node)
				w.stallers.pardon(s.receipt.Node)
			}
		}
	}
}
