package tables

import (
	"bytes"
	"slices"
)

const (
	// maxDepth is out of any memory's reach, since a node that is split leaves several children in each half.
	maxDepth = 16
	// A leaf with under a quarter of its slots used takes a neighbour in, if they fill no more than three quarters.
	mergeBelow, mergedAtMost = fanout / 4, 3 * fanout / 4
)

// epoch counts the moments that readers have taken of some trees.
type epoch uint64

// sharing tells a change which nodes it must copy first: those that a reader may have. With no reader it copies none.
type sharing struct{ now, newestRead epoch }

func (s sharing) owns(made epoch) bool { return made > s.newestRead }

// tree is a B+tree of the records of one table. It does no locking of its own.
type tree struct {
	root  *node // or nil
	bytes int
	// shapes counts the splits and merges, which give keys other leaves.
	shapes uint32
	// whole says that the table has no other rows, so Pebble need not be asked.
	whole bool
}

// path leads from a root to where a key is or belongs. Any change to the tree ends its use.
type path struct {
	nodes [maxDepth]*node
	at    [maxDepth]uint8
	depth int // of the leaf
	found bool
}

func (p *path) leaf() *node { return p.nodes[p.depth] }

// record returns the key's, or nil.
func (p *path) record() record {
	if !p.found {
		return nil
	}
	return p.leaf().record(int(p.at[p.depth]))
}

// childAt returns the place of the child in which a key belongs.
func (n *node) childAt(key []byte) int {
	low, high := n.candidates(key)
	return n.childAmong(key, low, high)
}

func (n *node) childAmong(key []byte, low, high int) int {
	i, found := n.searchAmong(key, low, high)
	if found {
		i++
	}
	return i
}

// find returns a key's record from below a node, or nil.
func (n *node) find(key []byte) record {
	if n == nil {
		return nil
	}
	for n.children != nil {
		n = n.children[n.childAt(key)]
	}
	if i, found := n.search(key); found {
		return n.record(i)
	}
	return nil
}

// first returns the first place at or after a key, passing over all below a node that is not wanted. The leaf may be nil.
func (n *node) first(key []byte, wanted func(*node) bool) (leaf *node, i int) {
	if n == nil || !wanted(n) {
		return nil, 0
	}
	if n.children == nil {
		if i, _ = n.search(key); i < n.len() {
			return n, i
		}
		return nil, 0
	}
	for _, child := range n.children[n.childAt(key) : n.count+1] {
		if leaf, i = child.first(key, wanted); leaf != nil {
			break
		}
	}
	return leaf, i
}

// records yields those below a node in order, and reports whether it came to their end.
func (n *node) records(yield func(record) bool) bool {
	if n.children != nil {
		for _, child := range n.children[:n.count+1] {
			if !child.records(yield) {
				return false
			}
		}
		return true
	}
	for i := range n.len() {
		if !yield(n.record(i)) {
			return false
		}
	}
	return true
}

func anyNode(*node) bool   { return true }
func hasRows(n *node) bool { return n.rows > 0 }

// rowBefore returns the last row below a node whose key is less than the given one, or nil.
func (n *node) rowBefore(key []byte) record {
	if n == nil || n.rows == 0 {
		return nil
	}
	end, _ := n.search(key)
	if n.children != nil {
		for _, child := range slices.Backward(n.children[:end+1]) {
			if r := child.rowBefore(key); r != nil {
				return r
			}
		}
		return nil
	}
	for i := end - 1; i >= 0; i-- {
		if r := n.record(i); r.isRow() {
			return r
		}
	}
	return nil
}

// locate plants the root, if there is none.
func (t *tree) locate(s sharing, p *path, key []byte) {
	if t.root == nil {
		t.root = newNode(s.now)
		t.bytes += t.root.sizeBytes()
	}
	n, depth := t.root, 0
	for ; n.children != nil; depth++ {
		i := n.childAt(key)
		p.nodes[depth], p.at[depth], n = n, uint8(i), n.children[i]
	}
	p.endIn(n, depth, key)
}

// follow is locate for a key whose places in the inner nodes are known, since the tree has kept its shape.
func (t *tree) follow(p *path, at *[maxDepth]uint8, key []byte) {
	n, depth := t.root, 0
	for ; n.children != nil; depth++ {
		p.nodes[depth], n = n, n.children[at[depth]]
	}
	p.at = *at
	p.endIn(n, depth, key)
}

func (p *path) endIn(leaf *node, depth int, key []byte) {
	i, found := leaf.search(key)
	p.nodes[depth], p.at[depth], p.depth, p.found = leaf, uint8(i), depth, found
}

// own copies the nodes of a path that a reader may have. One that has not the leaf has none of them.
func (t *tree) own(s sharing, p *path) {
	if s.owns(p.leaf().epoch) {
		return
	}
	link := &t.root
	for depth, n := range p.nodes[:p.depth+1] {
		if !s.owns(n.epoch) {
			n = n.clone(s.now)
			p.nodes[depth], *link = n, n
		}
		if n.children != nil {
			link = &n.children[p.at[depth]]
		}
	}
}

// tally is a change in the numbers of rows and deletions.
type tally struct{ rows, deletions int32 }

func (t *tally) add(isRow bool, by int32) {
	if isRow {
		t.rows += by
	} else {
		t.deletions += by
	}
}

func (p *path) count(change tally, made generation) {
	for _, n := range p.nodes[:p.depth+1] {
		n.rows, n.deletions, n.newest = n.rows+change.rows, n.deletions+change.deletions, max(n.newest, made)
	}
}

// put writes the record of the key that a path leads to.
func (t *tree) put(s sharing, p *path, made stamp, key, value []byte) {
	t.own(s, p)
	for p.leaf().count == fanout && !p.found || int(p.leaf().liveBytes)+inlineBytes(key, value) > splitBytes {
		t.split(s, p, p.depth)
		t.locate(s, p, key)
	}
	var change tally
	change.add(len(value) > 0, 1)
	leaf, i := p.leaf(), int(p.at[p.depth])
	t.bytes -= leaf.sizeBytes()
	if p.found {
		change.add(leaf.record(i).isRow(), -1)
		leaf.replace(s, i, made, key, value)
	} else {
		leaf.insert(s, i, made, key, value)
	}
	t.bytes += leaf.sizeBytes()
	p.count(change, made.changed())
}

// split cuts a node of a path in two, or else its parent, if that has no room for another child.
func (t *tree) split(s sharing, p *path, depth int) {
	t.shapes++
	left, parent, at := p.nodes[depth], (*node)(nil), 0
	if depth == 0 {
		parent = newNode(s.now)
		parent.children = &[fanout]*node{left}
		parent.recount()
		t.root, t.bytes = parent, t.bytes+parent.sizeBytes()
	} else if parent, at = p.nodes[depth-1], int(p.at[depth-1]); parent.count == fanout-1 || parent.liveBytes > splitBytes-maxInlineBytes {
		t.split(s, p, depth-1)
		return
	}
	t.bytes -= left.sizeBytes() + parent.sizeBytes()
	right, cut := newNode(s.now), left.len()/2
	right.move(s, int(left.liveBytes))
	if left.children != nil {
		right.children = new([fanout]*node)
		copy(right.children[:], left.children[cut+1:])
		clear(left.children[cut+1:])
		right.take(s, 0, left, cut+1)
		parent.insert(s, at, 0, left.key(cut), nil)
	} else {
		if int(p.at[depth]) == left.len() { // Keys that come in order leave full leaves behind.
			cut = left.len() - 1
		}
		right.take(s, 0, left, cut)
		parent.insert(s, at, 0, left.key(cut)[:sharedBytes(left.key(cut-1), left.key(cut))+1], nil)
	}
	copy(parent.children[at+2:], parent.children[at+1:])
	parent.children[at+1] = right
	for i := cut; i < left.len(); i++ {
		left.release(i)
	}
	left.truncate(cut)
	left.reindex()
	left.recount()
	right.recount()
	t.bytes += left.sizeBytes() + right.sizeBytes() + parent.sizeBytes()
}

// remove drops the record that a path has found.
func (t *tree) remove(s sharing, p *path) {
	t.own(s, p)
	var change tally
	change.add(p.record().isRow(), -1)
	t.bytes -= p.leaf().sizeBytes()
	p.leaf().remove(int(p.at[p.depth]))
	t.bytes += p.leaf().sizeBytes()
	p.count(change, 0)
	t.rebalance(s, p)
}

// prune drops some of a leaf's records. It may ask about one twice.
func (t *tree) prune(s sharing, leaf *node, drop func(record) bool) {
	kept := 0
	for kept < leaf.len() && !drop(leaf.record(kept)) {
		kept++
	}
	if kept == leaf.len() {
		return
	}
	var p path
	var change tally
	t.locate(s, &p, leaf.key(0))
	t.own(s, &p)
	leaf = p.leaf()
	t.bytes -= leaf.sizeBytes()
	for i := kept; i < leaf.len(); i++ {
		if r := leaf.record(i); drop(r) {
			change.add(r.isRow(), -1)
			leaf.release(i)
		} else {
			leaf.slots[kept], kept = leaf.slots[i], kept+1
		}
	}
	if leaf.truncate(kept); kept > 0 && cap(leaf.data) > max(2*int(leaf.liveBytes), leastDataBytes) {
		leaf.move(s, int(leaf.liveBytes+leaf.liveBytes/4))
	}
	t.bytes += leaf.sizeBytes()
	p.count(change, 0)
	t.rebalance(s, &p)
}

// rebalance follows a removal from a leaf. Inner nodes are few, and go only when they are empty.
func (t *tree) rebalance(s sharing, p *path) {
	if p.depth == 0 || p.leaf().count >= mergeBelow {
		return
	}
	if p.leaf().count > 0 {
		t.merge(s, p)
	} else {
		depth := p.depth - 1
		for ; p.nodes[depth].count == 0; depth-- { // The root has two children at least.
			t.bytes -= p.nodes[depth+1].sizeBytes()
		}
		at := int(p.at[depth])
		t.unlink(p.nodes[depth], at, max(at-1, 0))
	}
	for t.root.children != nil && t.root.count == 0 {
		t.bytes -= t.root.sizeBytes()
		t.root = t.root.children[0]
	}
}

// merge has a leaf take in a neighbour that is small enough.
func (t *tree) merge(s sharing, p *path) {
	leaf, parent, at := p.leaf(), p.nodes[p.depth-1], int(p.at[p.depth-1])
	if parent.count == 0 {
		return
	}
	beside, place := at-1, 0
	if at == 0 {
		beside, place = 1, leaf.len()
	}
	other := parent.children[beside]
	if leaf.count+other.count > mergedAtMost || leaf.liveBytes+other.liveBytes > splitBytes/2 {
		return
	}
	t.bytes -= leaf.sizeBytes()
	leaf.move(s, int(leaf.liveBytes+other.liveBytes)*5/4)
	leaf.take(s, place, other, 0)
	leaf.recount()
	t.bytes += leaf.sizeBytes()
	t.unlink(parent, beside, min(at, beside))
}

// unlink takes a child from a node, with one of the keys beside it.
func (t *tree) unlink(parent *node, child, key int) {
	t.shapes++
	t.bytes -= parent.children[child].sizeBytes() + parent.sizeBytes()
	copy(parent.children[child:], parent.children[child+1:])
	parent.children[parent.count] = nil
	parent.remove(key)
	t.bytes += parent.sizeBytes()
}

// removeRange drops the records in a span, and shows each to seen.
func (t *tree) removeRange(s sharing, within span, seen func(record)) {
	for {
		leaf, i := t.root.first(within.lower, anyNode)
		if leaf == nil || bytes.Compare(leaf.key(i), within.upper) >= 0 {
			return
		}
		t.prune(s, leaf, func(r record) bool {
			inside := within.has(r.key())
			if inside {
				seen(r)
			}
			return inside
		})
	}
}
