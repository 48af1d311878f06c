package transport

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// In a large network, a packet to a machine that has had none for half a minute may take seconds. So the links that
// a node expects to need are dialled early, and none that is open stays silent for as long.
const (
	// warmTicks lie between two rounds. A round pings the nodes that have been silent since the last, all in one wake-up.
	// An answer counts for the next round, so an idle node is pinged in every other.
	warmTicks = int(8 * time.Second / tick)
	// dialsPerTick keeps the handshakes with a whole cell from holding up a node's work.
	dialsPerTick = 4
)

// Path names a link.
type Path struct {
	To   Peer
	Lane Lane
}

// KeepWarm says which links are to be open even if nothing uses them, in place of those of the last call.
func (n *Net) KeepWarm(paths []Path) {
	n.mu.Lock()
	before := n.wanted
	n.wanted = paths
	n.mu.Unlock()
	if slices.Equal(before, paths) {
		return
	}
	for _, path := range before {
		if !slices.Contains(paths, path) {
			n.remote(path.To.Node).cold.Store(false)
		}
	}
	for _, path := range paths {
		if !slices.Contains(before, path) && n.openLink(path) == nil {
			n.remote(path.To.Node).cold.Store(true)
		}
	}
	n.rewarm.Store(true)
}

// Cold reports whether a link to the node has just been asked for by KeepWarm, and is not up yet. That is no fault of the node's.
func (n *Net) Cold(node uint32) bool {
	n.mu.RLock()
	r := n.remotes[node]
	n.mu.RUnlock()
	return r != nil && r.cold.Load()
}

// Links counts those that this node has dialled and that are open.
func (n *Net) Links() (open int) {
	for _, l := range n.allLinks() {
		if l.isOpen() {
			open++
		}
	}
	return open
}

func (n *Net) allLinks() []*link {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return slices.Collect(maps.Values(n.links))
}

func (l *link) isOpen() bool { return l.up.Load() && l.ended.Load() == nil }

// openLink returns nil unless the path has a link that is open.
func (n *Net) openLink(path Path) *link {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if l := n.links[route{path.To, path.Lane}]; l != nil && l.isOpen() {
		return l
	}
	return nil
}

// warming belongs to the sweep.
type warming struct {
	ticks    int
	undialed []Path
}

func (n *Net) warm(w *warming) {
	w.ticks++
	if due := w.ticks%warmTicks == 0; n.rewarm.Swap(false) || due {
		if due {
			n.pingSilent()
		}
		w.undialed = n.holdWanted()
	}
	some := w.undialed[:min(len(w.undialed), dialsPerTick)]
	for _, path := range some {
		_, _ = n.link(route{path.To, path.Lane}) // The next round tries again.
	}
	w.undialed = w.undialed[len(some):]
}

// holdWanted keeps the wanted links from closing, and returns those that are not open.
func (n *Net) holdWanted() (missing []Path) {
	n.mu.RLock()
	wanted := n.wanted
	n.mu.RUnlock()
	for _, path := range wanted {
		if l := n.openLink(path); l != nil {
			// The far end lets go of a link on which it hears nothing, however much it hears on others.
			if l.idleTicks >= idleTicks/2 {
				if l.idleTicks = 0; !l.owed { // Or it has just been pinged.
					_ = l.outbox.add(header{typ: framePing}, nil)
				}
			}
			l.remote.cold.Store(false)
		} else {
			missing = append(missing, path)
		}
	}
	// In any other order, nodes that are dead could keep the rest from being dialled.
	rand.Shuffle(len(missing), func(i, j int) { missing[i], missing[j] = missing[j], missing[i] })
	return missing
}

// pingSilent sends one ping to each such node, however many links it has, since it is the way there that goes cold.
func (n *Net) pingSilent() {
	done := map[*remote]bool{}
	for _, l := range n.allLinks() {
		r := l.remote
		if !l.isOpen() || done[r] {
			continue
		}
		heard := r.heard.Load()
		if done[r] = true; heard == r.heardWhenWarmed {
			l.owed = true
			_ = l.outbox.add(header{typ: framePing}, nil)
		}
		r.heardWhenWarmed = heard
	}
}
