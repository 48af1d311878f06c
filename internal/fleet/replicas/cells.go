package replicas

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
)

const (
	// A home takes another cell if that evens the strain by takeGain, and gives one up that does less than keepGain.
	// For a light home, takeGain is about a difference of three tenths between the two cells.
	takeGain, keepGain = 0.3, 0.15
	// restingRate, in requests a second for each store, is shared among the namespaces whatever their load. So idle ones
	// spread by their number, and a load that any cell can bear moves nothing.
	restingRate = 50
	// A cell whose stores have less than closeAt of the usual free space takes no writes until they have reopenAt.
	closeAt, reopenAt = 0.75, 0.875
)

// cell is one that is open to writes, during one pass of planning.
type cell struct {
	id uint32
	// room is its part of all free space, and strain its part of all writes over that.
	room, strain float64
}

// writer is a home that has namespaces. It spreads its writes over its cells by their room, and so strains each alike.
type writer struct {
	*home
	// weight is its part of all writes.
	weight float64
	cells  []*cell
}

// bear puts the home's writes on its cells, or with -1 takes them off.
func (w *writer) bear(sign float64) {
	room := 0.0
	for _, c := range w.cells {
		room += c.room
	}
	for _, c := range w.cells {
		c.strain += sign * w.weight / room
	}
}

// assignCells gives each home as few cells as will keep all of them about equally busy and full. A home keeps its
// first cell for as long as that is open, since most of its old blocks are there.
func (h *draft) assignCells(m *cluster.Map) {
	cells, writers := h.openCells(m), h.writers(m)
	if len(cells) == 0 {
		return
	}
	byID := map[uint32]*cell{}
	for _, c := range cells {
		byID[c.id] = c
	}
	for _, w := range writers {
		for _, id := range w.Cells {
			if c := byID[id]; c != nil {
				w.cells = append(w.cells, c)
			}
		}
		w.bear(1)
	}
	for range cluster.MaxHomeCells {
		changed := false
		for _, w := range writers {
			w.bear(-1)
			changed = w.improve(cells) || changed
			w.bear(1)
		}
		if !changed {
			break
		}
	}
	for _, w := range writers {
		w.Cells = nil
		for _, c := range w.cells {
			w.Cells = append(w.Cells, c.id)
		}
	}
}

// writers returns the heaviest first, and takes all cells from the homes that need none.
func (h *draft) writers(m *cluster.Map) (writers []*writer) {
	namespaces, stores, sum := 0, 0, 0.0
	for _, at := range h.homes {
		if at.namespaces == 0 || len(at.members) == 0 || len(m.Cells()) < 2 {
			at.Cells = nil
		} else {
			writers, namespaces = append(writers, &writer{home: at}), namespaces+at.namespaces
		}
	}
	for _, c := range m.Cells() {
		stores += len(c.Stores)
	}
	for _, w := range writers {
		w.weight = max(w.mean, 0) + float64(restingRate*stores*w.namespaces)/float64(namespaces)
		sum += w.weight
	}
	for _, w := range writers {
		w.weight /= sum
	}
	slices.SortStableFunc(writers, func(a, b *writer) int { return cmp.Compare(b.weight, a.weight) })
	return writers
}

// openCells measures each against the median, so at least half are open.
func (h *draft) openCells(m *cluster.Map) (open []*cell) {
	used := map[uint32]bool{}
	for _, at := range h.homes {
		for _, id := range at.Cells {
			used[id] = true
		}
	}
	freeEach := func(c *cluster.Cell) float64 { return c.FreeBytes / float64(len(c.Stores)) }
	byFree := slices.SortedFunc(slices.Values(m.Cells()), func(a, b *cluster.Cell) int { return cmp.Compare(freeEach(a), freeEach(b)) })
	sum := 0.0
	for _, c := range m.Cells() {
		usual := freeEach(byFree[len(byFree)/2])
		if free := freeEach(c); free > 0 && (free >= reopenAt*usual || used[c.ID] && free >= closeAt*usual) {
			open, sum = append(open, &cell{id: c.ID, room: c.FreeBytes}), sum+c.FreeBytes
		}
	}
	for _, c := range open {
		c.room /= sum
	}
	return open
}

// improve gives up one cell or takes one, if either is worth it. The home's own writes must be off the cells.
// Each step lowers the sum of the squares of the strains, plus a price for each cell that a home has, so the steps end.
func (w *writer) improve(all []*cell) bool {
	room, others := 0.0, 0.0
	for _, c := range w.cells {
		room, others = room+c.room, others+c.room*c.strain
	}
	// cost is what the home would add to that sum, for each unit of its weight, with a cell more or less.
	cost := func(c *cell, sign float64) float64 {
		return (2*(others+sign*c.room*c.strain) + w.weight) / (room + sign*c.room)
	}
	now, price := cost(&cell{}, 0), min(1, 0.5/(w.weight*float64(len(all))))
	if len(w.cells) > 1 {
		going := slices.MinFunc(w.cells[1:], func(a, b *cell) int { return cmp.Compare(cost(a, -1), cost(b, -1)) })
		if cost(going, -1)-now < keepGain*price {
			w.cells = slices.DeleteFunc(w.cells, func(c *cell) bool { return c == going })
			return true
		}
	}
	var best *cell
	for _, c := range all {
		if (best == nil || cost(c, 1) < cost(best, 1)) && !slices.Contains(w.cells, c) {
			best = c
		}
	}
	if best == nil || len(w.cells) == cluster.MaxHomeCells || len(w.cells) > 0 && now-cost(best, 1) < takeGain*price {
		return false
	}
	w.cells = append(w.cells, best)
	return true
}
