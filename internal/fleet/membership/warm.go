package membership

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// maxWarmCells bounds what a node dials beforehand. Its links to any others are warm only while it uses them.
const maxWarmCells = 4

// keepWarm follows the map, a round at a time.
func (m *Member) keepWarm(ctx context.Context) {
	for ctx.Err() == nil {
		changed := m.Maps.Changed()
		m.Net.KeepWarm(Neighbours(m.Maps.Map(), m.self.Node))
		pause(ctx, m.round/2, nil)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// Neighbours returns the links that a node's work is likely to need, beside those to its watchers:
//
//   - a store's, to its cell, with which it repairs and re-codes;
//   - a gateway's, to the meta nodes and the stores of the homes that it serves;
//   - a meta node's, to the same of its own homes.
//
// A cluster of one cell is too small for paths to go cold, and dials when there is need.
func Neighbours(m *cluster.Map, id uint32) (paths []transport.Path) {
	self := m.Node(id)
	if len(m.Cells()) < 2 || self == nil {
		return nil
	}
	seen := map[transport.Path]bool{}
	add := func(lane transport.Lane, nodes ...*clusterpb.Node) {
		for _, node := range nodes {
			if node == nil || node == self || node.Down {
				continue
			}
			if path := (transport.Path{To: cluster.Peer(node), Lane: lane}); !seen[path] {
				paths, seen[path] = append(paths, path), true
			}
		}
	}
	var cells []uint32
	if self.Store {
		cells = append(cells, self.Cell)
	}
	for _, home := range homesOf(m, id) {
		for _, node := range home.Nodes {
			if add(transport.Calls, m.Node(node)); slices.Contains(home.Nodes, id) {
				add(transport.Control, m.Node(node))
			}
		}
		for _, cell := range home.Cells { // One without namespaces has none.
			if len(cells) < maxWarmCells && !slices.Contains(cells, cell) {
				cells = append(cells, cell)
			}
		}
	}
	for _, id := range cells {
		if cell := m.Cell(id); cell != nil {
			add(transport.Calls, cell.Stores...)
		}
	}
	return paths
}

// homesOf returns those that a node works for, and then those that it only stands by for.
func homesOf(m *cluster.Map, id uint32) []*clusterpb.Home {
	var works, waits []*clusterpb.Home
	for _, home := range m.Homes() {
		if slices.Contains(home.Nodes, id) || slices.Contains(home.Gateways, id) {
			works = append(works, home)
		} else if home.Standby == id {
			waits = append(waits, home)
		}
	}
	return append(works, waits...)
}
