package membership

import (
	"maps"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// Addresses says where to dial a node. That is the map's word, unless the node has said that it has moved:
// the root cannot record a move while it needs the moved node for its majority.
type Addresses struct {
	maps *cluster.Cache

	mu    sync.Mutex
	moves map[uint32]move
	// strangers have called while the map did not know them. An image from before they joined has no other way to reach them.
	strangers map[uint32]string
}

// maxStrangers is the most nodes that a cluster can have.
const maxStrangers = 4096

// move holds for as long as the map shows the very record that it corrects. The address alone would not do: a node
// can leave and return between two looks at the map. One that is still away says so again in its next round.
type move struct {
	from *clusterpb.Node
	to   *membershippb.Whereabouts
}

// NewAddresses returns the addresses of the nodes in a cache.
func NewAddresses(cache *cluster.Cache) *Addresses {
	return &Addresses{maps: cache, moves: map[uint32]move{}, strangers: map[uint32]string{}}
}

// Lookup reports false for a node that the map does not know, and that has not called.
func (a *Addresses) Lookup(id uint32) (address string, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if moved := a.movedTo(id); moved != nil {
		return moved.Address, true
	}
	node := a.maps.Map().Node(id)
	if stranger := a.strangers[id]; node == nil && stranger != "" {
		return stranger, true
	}
	return node.GetAddress(), node != nil
}

// NoteStranger records where a member listens that the map does not know.
func (a *Addresses) NoteStranger(id uint32, address string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if m := a.maps.Map(); len(a.strangers) == maxStrangers {
		maps.DeleteFunc(a.strangers, func(id uint32, _ string) bool { return m.Node(id) != nil })
	}
	if len(a.strangers) < maxStrangers || a.strangers[id] != "" {
		a.strangers[id] = address
	}
}

// Suggest says where to try a node of which nothing else is known.
func (a *Addresses) Suggest(id uint32, address string) {
	if _, known := a.Lookup(id); !known {
		a.NoteStranger(id, address)
	}
}

func (a *Addresses) movedTo(id uint32) *membershippb.Whereabouts {
	known, node := a.moves[id], a.maps.Map().Node(id)
	if known.to == nil || node.GetEpoch() != known.from.Epoch || node.GetAddress() != known.from.Address {
		delete(a.moves, id)
		return nil
	}
	return known.to
}

// note records where a node is. Hearsay never overrules what is known already.
func (a *Addresses) note(where *membershippb.Whereabouts, hearsay bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	node := a.maps.Map().Current(transport.Peer{Node: where.GetNode(), Incarnation: where.GetIncarnation()})
	switch {
	case node == nil || (hearsay && a.movedTo(node.Id) != nil):
	case node.Address == where.Address:
		delete(a.moves, node.Id)
	default:
		a.moves[node.Id] = move{from: node, to: where}
	}
}

// moved returns the moves that the map does not show yet.
func (a *Addresses) moved() []*membershippb.Whereabouts {
	a.mu.Lock()
	defer a.mu.Unlock()
	var all []*membershippb.Whereabouts
	for id := range a.moves {
		if moved := a.movedTo(id); moved != nil {
			all = append(all, moved)
		}
	}
	return all
}
