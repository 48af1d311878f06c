package transport

import (
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
)

// maxRemotes bounds the nodes that can make this one remember them by calling it.
const maxRemotes = 1 << 16

// remote is what is known of another node, across its incarnations, links and streams. It counts what
// it hears instead of timing it: "nothing since" is then exact, and costs no look at the clock.
type remote struct {
	node        uint32
	pool        *http.Transport // of connections for streams
	heard       atomic.Uint64   // rises whenever bytes come from the node
	incarnation atomic.Uint32   // that they last came from
	answered    atomic.Bool     // since the last sweep; unlike heard, it shows that the node hears us
	suspect     atomic.Bool
	cold        atomic.Bool  // it is to be kept warm, and has yet to be reached
	probeTicks  atomic.Int32 // for how many more sweeps to probe it, if it is a suspect

	mu      sync.Mutex
	streams map[*stream]struct{} // open, to it

	heardWhenWarmed uint64 // only the sweep uses it
}

func (n *Net) remote(node uint32) *remote {
	n.mu.RLock()
	r := n.remotes[node]
	n.mu.RUnlock()
	if r != nil {
		return r
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if r = n.remotes[node]; r == nil {
		r = &remote{node: node, streams: map[*stream]struct{}{}}
		r.pool = n.newPool(r)
		n.remotes[node] = r
	}
	return r
}

func (n *Net) allRemotes() []*remote {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return slices.Collect(maps.Values(n.remotes))
}

// noteHeard reports whether that has ended a suspicion.
func (r *remote) noteHeard(from Peer) bool {
	r.incarnation.Store(from.Incarnation)
	r.heard.Add(1)
	return r.suspect.Swap(false)
}

func (r *remote) noteAnswer(from Peer) {
	r.answered.Store(true)
	r.noteHeard(from)
}

// heardSince reports whether the peer has spoken since the count was taken. A node's new incarnation
// says nothing for its old one.
func (r *remote) heardSince(count uint64, peer Peer) bool {
	return r.heard.Load() != count && peer.admits(Peer{r.node, r.incarnation.Load()})
}

// blame records that a link to the node broke, or that a dial failed.
func (n *Net) blame(r *remote, cause error) {
	if !r.suspect.Swap(true) {
		n.config.Log.Info("lost touch with a peer", "peer", r.node, "cause", cause)
	}
	// If the node lost power, each pooled connection is dead, and would fail a stream to find that out.
	r.pool.CloseIdleConnections()
	if n.config.Broken != nil {
		n.config.Broken(r.node)
	}
}

// Suspect reports whether the last dial to the node failed, a link to it broke, or a call to it timed
// out in silence, with nothing heard from it since. It is cheap. Callers avoid suspects and so would
// never learn of their return: therefore a suspect is probed for as long as somebody keeps asking.
func (n *Net) Suspect(node uint32) bool {
	n.mu.RLock()
	r := n.remotes[node]
	n.mu.RUnlock()
	if r == nil || !r.suspect.Load() {
		return false
	}
	if r.probeTicks.Swap(interestTicks) < interestTicks {
		n.probe(node)
	}
	return true
}

// probe asks any incarnation of the node for a sign of life, unless a dial has only just failed.
func (n *Net) probe(node uint32) {
	_, _, _ = n.queue(route{Peer{Node: node}, Control}, header{typ: framePing}, nil, call{})
}
