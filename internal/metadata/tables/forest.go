package tables

import (
	"bytes"
	"slices"
)

// tableCount is how many values a key's first byte, which names its table, can have.
const tableCount = 256

func tableOf(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return int(key[0])
}

func tableSpan(table int) span {
	return span{lower: []byte{byte(table)}[:min(table, 1)], upper: []byte{byte(table + 1)}}
}

// forest has a tree for each table. The keys of a table are alike, so its nodes have long prefixes. And a small table
// can be whole in memory beside a large one that is not.
type forest struct {
	epoch epoch
	// trees begins with an empty one, which stands for each table that has no place yet.
	trees  []tree
	places [tableCount]uint8
	// partial counts the trees that are not whole.
	partial int
}

func newForest(e epoch, whole bool) *forest {
	f := &forest{epoch: e, trees: []tree{{whole: true}}}
	f.setWhole(&f.trees[0], whole)
	return f
}

func (f *forest) clone(e epoch) *forest {
	c := *f
	c.epoch, c.trees = e, slices.Clone(f.trees)
	return &c
}

// tree returns a table's, to be read.
func (f *forest) tree(table int) *tree { return &f.trees[f.places[table]] }

// plant returns a table's tree, to be changed before the next call.
func (f *forest) plant(table int) *tree {
	if f.places[table] == 0 {
		f.places[table], f.trees = uint8(len(f.trees)), append(f.trees, tree{whole: true})
		f.setWhole(f.tree(table), f.trees[0].whole)
	}
	return f.tree(table)
}

func (f *forest) setWhole(t *tree, whole bool) {
	if t.whole && !whole {
		f.partial++
	} else if whole && !t.whole {
		f.partial--
	}
	t.whole = whole
}

// planted yields the tables that have a tree, in order.
func (f *forest) planted(yield func(table int, t *tree) bool) {
	for table, place := range &f.places {
		if place != 0 && !yield(table, &f.trees[place]) {
			return
		}
	}
}

// roots are those of some tables that follow each other, at one moment.
type roots struct {
	firstTable int
	nodes      []*node
}

// rootsOf appends to room. It also reports whether the trees have all the rows of the span.
func (f *forest) rootsOf(within span, room []*node) (r roots, whole bool) {
	first, last := within.tables()
	whole = true
	for table := first; table <= last; table++ {
		t := f.tree(table)
		room, whole = append(room, t.root), whole && t.whole
	}
	return roots{first, room}, whole
}

// find is for a key of one of the tables.
func (r roots) find(key []byte) record {
	if len(r.nodes) == 0 {
		return nil
	}
	return r.nodes[tableOf(key)-r.firstTable].find(key)
}

// lastRow returns the last key in a span that has a row and is wanted, or nil.
func (r roots) lastRow(within span, wanted func(key []byte) bool) []byte {
	for _, root := range slices.Backward(r.nodes) {
		for row := root.rowBefore(within.upper); row != nil && within.has(row.key()); row = root.rowBefore(row.key()) {
			if wanted(row.key()) {
				return row.key()
			}
		}
	}
	return nil
}

// walker goes through the rows of some trees in order. Deletions cost it little, since it skips each node that has no row.
type walker struct {
	roots
	leaf *node // nil at the end
	at   int
	key  []byte
}

func (w *walker) valid() bool { return w.leaf != nil }

func (w *walker) value() []byte { return w.leaf.record(w.at).value() }

// seek goes to the first row from key up to, but not including, upper.
func (w *walker) seek(key, upper []byte) {
	w.leaf = nil
	for i := tableOf(key) - w.firstTable; w.leaf == nil && i < len(w.nodes); i++ {
		w.leaf, w.at = w.nodes[i].first(key, hasRows)
	}
	if w.leaf != nil {
		w.settle(upper)
	}
}

func (w *walker) next(upper []byte) {
	w.at++
	w.settle(upper)
}

func (w *walker) settle(upper []byte) {
	for ; w.at < w.leaf.len(); w.at++ {
		if r := w.leaf.record(w.at); r.isRow() {
			if w.key = r.key(); bytes.Compare(w.key, upper) >= 0 {
				w.leaf = nil
			}
			return
		}
	}
	w.seek(w.leaf.appendEnd(make([]byte, 0, usualKeyBytes)), upper)
}

// appendEnd appends the least key beyond those of a leaf.
func (n *node) appendEnd(to []byte) []byte { return append(append(to, n.key(n.len()-1)...), 0) }
