package cluster

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// Sizes of cells, in machines.
const (
	// A cell that grows to splitAt is halved. A cluster's only cell waits longer, since one is simpler than two.
	splitAt, firstSplitAt = 40, 64
	// One that shrinks below leastCell has too few spares for a stripe, and is shared out among the others.
	leastCell = 16
)

// Cell is a few dozen machines, from all zones, whose stores make copysets among themselves.
type Cell struct {
	ID uint32
	// Stores are those in service, be they up or down, and FreeBytes is their sum.
	Stores    []*clusterpb.Node
	FreeBytes float64

	copysets *copysets
	balance  func() cellBalance
}

// Cells returns those that have a store in service, in the order of their IDs.
func (m *Map) Cells() []*Cell { return m.cells() }

// Cell returns nil if there is none with that ID and a store in service.
func (m *Map) Cell(id uint32) *Cell {
	cells := m.Cells()
	if i, found := slices.BinarySearchFunc(cells, id, func(c *Cell, id uint32) int { return cmp.Compare(c.ID, id) }); found {
		return cells[i]
	}
	return nil
}

// CellsIn returns the cells that a home's list stands for.
func (m *Map) CellsIn(ids []uint32) []*Cell {
	if len(ids) == 0 {
		return m.Cells()
	}
	cells := make([]*Cell, 0, len(ids))
	for _, id := range ids {
		if cell := m.Cell(id); cell != nil {
			cells = append(cells, cell)
		}
	}
	return cells
}

func groupByCell(all *copysets) []*Cell {
	byID := map[uint32]*Cell{}
	for _, node := range all.nodes {
		if !everStored(node) {
			continue
		}
		cell := byID[node.Cell]
		if cell == nil {
			cell = &Cell{ID: node.Cell, copysets: &copysets{clusterByZone: all.clusterByZone, deals: all.deals, among: int64(node.Cell)}}
			cell.balance = sync.OnceValue(func() cellBalance { return balanceOf(cell.Stores) })
			byID[node.Cell] = cell
		}
		if cell.copysets.nodes = append(cell.copysets.nodes, node); InService(node) {
			cell.Stores, cell.FreeBytes = append(cell.Stores, node), cell.FreeBytes+float64(node.FreeBytes)
		}
	}
	maps.DeleteFunc(byID, func(_ uint32, cell *Cell) bool { return len(cell.Stores) == 0 })
	return slices.SortedFunc(maps.Values(byID), func(a, b *Cell) int { return cmp.Compare(a.ID, b.ID) })
}

// drawCell picks one by free space.
func drawCell(cells []*Cell) (drawn int) {
	sum := 0.0
	for i, cell := range cells {
		if sum += cell.FreeBytes; i > 0 && rand.Float64()*sum < cell.FreeBytes {
			drawn = i
		}
	}
	return drawn
}

// WithCells returns the records that change when a node joins or is removed: its own, with its cell, and those of
// the stores that change cells because of it.
func (m *Map) WithCells(node *clusterpb.Node) []*clusterpb.Node {
	r := newRoster(m.nodes, node.Id)
	old := m.Node(node.Id)
	switch {
	case node.Removed:
		r.dissolveIfSmall(node.Cell)
	case !node.Store:
		node.Cell = 0
	case old.GetStore() && old.Zone == node.Zone && old.Machine == node.Machine:
		node.Cell = old.Cell
	default:
		r.splitIfLarge(r.add(node))
	}
	changed := []*clusterpb.Node{node}
	for _, id := range r.ids() {
		for _, store := range slices.Concat(r.cells[id]...) {
			if store == node {
				node.Cell = id
			} else if store.Cell != id {
				store = store.CloneVT()
				store.Cell, changed = id, append(changed, store)
			}
		}
	}
	return changed
}

// roster is the machines of each cell while that is being decided. A machine is its stores, which stay together.
type roster struct {
	cells  map[uint32][][]*clusterpb.Node
	nextID uint32
}

func newRoster(nodes []*clusterpb.Node, without uint32) *roster {
	r := &roster{cells: map[uint32][][]*clusterpb.Node{}, nextID: 1}
	for _, node := range nodes {
		if r.nextID = max(r.nextID, node.Cell+1); node.Store && node.Id != without {
			r.put(node.Cell, node)
		}
	}
	return r
}

func (r *roster) ids() []uint32 { return slices.Sorted(maps.Keys(r.cells)) }

// machineOf returns where in a cell a store's machine is, or -1.
func (r *roster) machineOf(id uint32, store *clusterpb.Node) int {
	if store.Machine == "" {
		return -1
	}
	return slices.IndexFunc(r.cells[id], func(machine []*clusterpb.Node) bool { return SameMachine(machine[0], store) })
}

func (r *roster) put(id uint32, store *clusterpb.Node) {
	if i := r.machineOf(id, store); i >= 0 {
		r.cells[id][i] = append(r.cells[id][i], store)
	} else {
		r.cells[id] = append(r.cells[id], []*clusterpb.Node{store})
	}
}

// add puts a store with its machine, or else in the cell that has least of its zone, so that every cell spans the zones.
// Among equals it takes the smallest and then the newest, so that a growing cluster mostly leaves its old cells alone.
func (r *roster) add(store *clusterpb.Node) (best uint32) {
	var least []int
	for _, id := range r.ids() {
		inZone := 0
		for _, machine := range r.cells[id] {
			if machine[0].Zone == store.Zone {
				inZone++
			}
		}
		if rank := []int{-r.machineOf(id, store), inZone, len(r.cells[id])}; least == nil || slices.Compare(rank, least) <= 0 {
			best, least = id, rank
		}
	}
	r.put(best, store)
	return best
}

// splitIfLarge gives every other machine of each zone to a new cell.
func (r *roster) splitIfLarge(id uint32) {
	machines := r.cells[id]
	if len(machines) < splitAt || len(r.cells) == 1 && len(machines) < firstSplitAt {
		return
	}
	slices.SortStableFunc(machines, func(a, b []*clusterpb.Node) int { return cmp.Compare(a[0].Zone, b[0].Zone) })
	r.cells[id] = nil
	for i, machine := range machines {
		half := []uint32{id, r.nextID}[i%2]
		r.cells[half] = append(r.cells[half], machine)
	}
}

func (r *roster) dissolveIfSmall(id uint32) {
	if machines := r.cells[id]; len(machines) < leastCell && len(r.cells) > 1 {
		delete(r.cells, id)
		for _, store := range slices.Concat(machines...) {
			r.add(store)
		}
	}
}
