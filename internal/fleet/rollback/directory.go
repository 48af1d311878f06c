package rollback

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// Voters is that of consensus.Directory.
func (w *Witness) Voters(group uint64) []consensus.ReplicaID {
	return convert(w.Maps.Map().Leaders(group), func(id uint64) consensus.ReplicaID { return consensus.ReplicaID(id) })
}

// Left is that of consensus.Directory. A retired replica was removed by no entry, so its fellows may not do without it.
func (w *Witness) Left(group uint64, id consensus.ReplicaID) bool {
	m := w.Maps.Map()
	return m.Left(group, id) && !m.Retired(group, id)
}

// LostDisk is that of consensus.Directory. The map shows it once the root has admitted the node's next disk. The root
// cannot admit one while it waits itself, so for its own voters it is enough that a disk at the address asks to join.
func (w *Witness) LostDisk(group uint64, id consensus.ReplicaID) bool {
	m := w.Maps.Map()
	w.mu.Lock()
	defer w.mu.Unlock()
	return replaced(m, id.Peer()) || group == cluster.RootGroup && w.vacated[id.Peer()]
}

// Checked is that of consensus.Directory. An old disk beside a lost one is more than a group of three can bear, so
// the watchers get the chance to turn that into a wait. The counter lags, so their maps get it too: a newer one may name
// a voter that this disk has never heard of.
func (w *Witness) Checked() bool {
	epoch := w.Maps.Map().Epoch()
	w.mu.Lock()
	defer w.mu.Unlock()
	current := w.cleared
	for _, known := range w.watchers {
		current = current && known.epoch <= epoch
	}
	return w.ledger.Behind == "" && (current || time.Since(w.started) > stragglerTime)
}

// Current is that of consensus.Directory. The counter lags, so the watchers' maps count too. A node that no watcher has
// answered, as one that knows of none, gives those that it has forgotten the time to call on it. A single voter waits
// no longer than that for anyone, since no other node has a better copy.
func (w *Witness) Current() (current bool, silent []transport.Peer) {
	m := w.Maps.Map()
	w.mu.Lock()
	defer w.mu.Unlock()
	hadTime, answered := !w.serving.IsZero() && time.Since(w.serving) > stragglerTime, false
	if w.SingleVoter && hadTime && w.ledger.Behind == "" {
		return true, nil
	}
	for peer, known := range w.watchers {
		stranger := m.Node(peer.Node) == nil
		unheard := !known.answered && (stranger || !w.cleared)
		if (known.current || stranger) && !w.vacated[peer] && (unheard || known.epoch > m.Epoch()) {
			silent = append(silent, peer)
		}
		answered = answered || known.current && known.answered
	}
	slices.SortFunc(silent, func(a, b transport.Peer) int { return cmp.Compare(a.Node, b.Node) })
	if w.ledger.Behind != "" || !answered && !hadTime {
		return w.Newborn, nil
	}
	return len(silent) == 0, silent
}

// replaced reports whether an incarnation has a successor, or has been removed.
func replaced(m *cluster.Map, peer transport.Peer) bool {
	return m.Node(peer.Node).GetIncarnation() > peer.Incarnation
}

// reachRoot reads the root afresh, however long that takes.
func (w *Witness) reachRoot(ctx context.Context) {
	for ; !w.Newborn && ctx.Err() == nil; pause(ctx, pulse.Next(lookEvery)) {
		if _, err := w.Meta.Refresh(ctx); err == nil {
			w.mu.Lock()
			w.freshEpoch = w.Maps.Map().Epoch()
			w.mu.Unlock()
			return
		}
	}
}

// findVacated looks for disks that ask to join, be they empty or rolled back, where the root's replica here waits for a voter.
// The ID of such a disk says nothing: an image from before the voter joined has the voter's own, and none of its replicas.
func (w *Witness) findVacated(ctx context.Context) {
	greeter := membership.NewGreeter(w.Dial)
	for pause(ctx, pulse.Next(2*lookEvery)) {
		m, awaited := w.Maps.Map(), w.awaitedByRoot()
		addresses := convert(awaited, func(peer transport.Peer) string {
			address, _ := w.Addresses.Lookup(peer.Node)
			return address
		})
		vacated := map[transport.Peer]bool{}
		for i, standing := range greeter.GreetAll(ctx, addresses, &membershippb.Greeting{}) {
			node := m.Current(awaited[i])
			if node != nil && standing != nil && standing.ClusterId == "" && standing.Name == node.Name {
				vacated[awaited[i]] = true
			}
		}
		w.mu.Lock()
		w.vacated = vacated
		w.mu.Unlock()
	}
}

// awaitedByRoot includes those found vacated before, whose own disks may have come back since.
func (w *Witness) awaitedByRoot() (peers []transport.Peer) {
	if host := w.hostIfAny(); host != nil {
		peers, _ = waitsOf(host, cluster.RootGroup)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for peer := range w.vacated {
		if !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

func (w *Witness) hostIfAny() *consensus.Host {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.host
}

// waitsOf returns those for whom a group's replica waits, and whether that may well end by itself.
func waitsOf(host *consensus.Host, group uint64) (peers []transport.Peer, early bool) {
	if status, _ := host.Status(group); status.Stopped == nil {
		return convert(status.WaitingFor, consensus.ReplicaID.Peer), status.Early
	}
	return nil, false
}
