package tables

import "slices"

const (
	leafKeys, branchKeys = 16, 64
	// keyNodeBytes is the size of a keyNode, and branchBytes that of a branch.
	keyNodeBytes, branchBytes = 40, 80
)

// keySet is a B+tree of keys alone. A node goes only when it is empty, but gives memory back as it shrinks.
type keySet struct {
	root            keyNode
	keys, sizeBytes int
}

// keyNode is a leaf of so many keys, unless it has a branch.
type keyNode struct {
	run    keyRun
	keys   int
	branch *branch
}

// branch has one more child than bounds. Each bound is the least key that the child after it may hold.
type branch struct {
	bounds   keyList
	children []keyNode
}

func (b *branch) sizeBytes() int {
	return branchBytes + b.bounds.sizeBytes() + keyNodeBytes*cap(b.children)
}

func (n *keyNode) overfull() bool {
	return n.keys > leafKeys || n.branch != nil && n.branch.bounds.len() > branchKeys
}

func (n *keyNode) empty() bool { return n.keys == 0 && n.branch == nil }

// fetch goes down to the leaves of up to fetchKeys keys together, a level at a time, so that the waits for the processor's cache overlap.
func (s *keySet) fetch(keys [][]byte) {
	var nodes [fetchKeys]*keyNode
	for i := range keys {
		nodes[i] = &s.root
	}
	for len(keys) > 0 {
		for i, n := range nodes[:len(keys)] {
			if i == 0 || n != nodes[i-1] {
				n.prefetch(true)
			}
		}
		if nodes[0].branch == nil { // All leaves lie equally deep.
			return
		}
		for i, key := range keys {
			b := nodes[i].branch
			nodes[i] = &b.children[b.bounds.countUpTo(key)]
			prefetchOne(nodes[i], true)
		}
	}
}

// prefetch fetches all that a search of the node may need, unless its keys are long.
func (n *keyNode) prefetch(toWrite bool) {
	const mostBytes = 16 * cacheLineBytes
	if b := n.branch; b != nil {
		prefetch(b.bounds.ends, false)
		prefetch(b.bounds.bytes[:min(len(b.bounds.bytes), mostBytes)], false)
	} else {
		prefetch(n.run[:min(len(n.run), mostBytes)], toWrite)
	}
}

// add does nothing if the key is there.
func (s *keySet) add(key []byte) {
	if atEnd := s.addBelow(&s.root, key); s.root.overfull() {
		b := &branch{children: []keyNode{s.root}}
		s.root, s.sizeBytes = keyNode{branch: b}, s.sizeBytes+b.sizeBytes()
		s.split(b, 0, atEnd)
	}
}

// addBelow reports whether the key is the last of its leaf.
func (s *keySet) addBelow(n *keyNode, key []byte) (atEnd bool) {
	if b := n.branch; b != nil {
		i := b.bounds.countUpTo(key)
		if atEnd = s.addBelow(&b.children[i], key); b.children[i].overfull() {
			s.split(b, i, atEnd)
		}
		return atEnd
	}
	where := n.run.search(key)
	if atEnd = where.at == len(n.run); !where.found {
		s.setRun(n, n.run.insert(where, key), n.keys+1)
	}
	return atEnd
}

func (s *keySet) setRun(leaf *keyNode, run keyRun, keys int) {
	s.keys, s.sizeBytes = s.keys+keys-leaf.keys, s.sizeBytes+cap(run)-cap(leaf.run)
	leaf.run, leaf.keys = run, keys
}

// split cuts a child in two. Keys that come in order leave full leaves behind.
func (s *keySet) split(parent *branch, i int, atEnd bool) {
	var second keyNode
	s.sizeBytes -= parent.sizeBytes()
	if first := &parent.children[i]; first.branch == nil {
		kept := leafKeys / 2
		if atEnd {
			kept = leafKeys
		}
		before, after, bound := first.run.cut(kept, make([]byte, 0, usualKeyBytes))
		s.setRun(&second, after, first.keys-kept)
		s.setRun(first, before, kept)
		parent.bounds.insert(i, bound)
	} else {
		const middle = branchKeys / 2
		b := first.branch
		second.branch = &branch{children: slices.Clone(b.children[middle+1:])}
		for j := middle + 1; j < b.bounds.len(); j++ {
			second.branch.bounds.add(b.bounds.at(j))
		}
		parent.bounds.insert(i, b.bounds.at(middle))
		b.bounds.truncate(middle)
		// If keys come in order, the first half will not grow again.
		first.branch = &branch{keyList{slices.Clone(b.bounds.bytes), slices.Clone(b.bounds.ends)}, slices.Clone(b.children[:middle+1])}
		s.sizeBytes += first.branch.sizeBytes() + second.branch.sizeBytes() - b.sizeBytes()
	}
	parent.children = slices.Insert(parent.children, i+1, second)
	s.sizeBytes += parent.sizeBytes()
}

// remove does nothing if the key is not there.
func (s *keySet) remove(key []byte) {
	s.removeBelow(&s.root, key)
	for b := s.root.branch; b != nil && len(b.children) == 1; b = s.root.branch {
		s.root, s.sizeBytes = b.children[0], s.sizeBytes-b.sizeBytes()
	}
}

func (s *keySet) removeBelow(n *keyNode, key []byte) {
	b := n.branch
	if b == nil {
		if where := n.run.search(key); where.found {
			s.setRun(n, n.run.remove(where.at), n.keys-1)
		}
		return
	}
	i := b.bounds.countUpTo(key)
	if s.removeBelow(&b.children[i], key); !b.children[i].empty() {
		return
	}
	s.sizeBytes -= cap(b.children[i].run)
	if b.children = slices.Delete(b.children, i, i+1); len(b.children) > 0 {
		b.bounds.remove(max(i-1, 0))
	} else {
		n.branch, s.sizeBytes = nil, s.sizeBytes-b.sizeBytes()
	}
}

// list adds the keys of a span to a list, until that has so many. It reports whether later nodes may have more to add.
func (n *keyNode) list(to *keyList, within span, most int) bool {
	if n.prefetch(false); n.branch == nil {
		return n.run.list(to, within, most)
	}
	for i := n.branch.bounds.countUpTo(within.lower); i < len(n.branch.children); i++ {
		if !n.branch.children[i].list(to, within, most) {
			return false
		}
	}
	return true
}

// before returns the last key that is less than a given one, or nil.
func (n *keyNode) before(key []byte) []byte {
	if n.prefetch(false); n.branch == nil {
		if end := n.run.search(key).at; end > 0 {
			return n.run.appendKeyBefore(make([]byte, 0, len(key)), end)
		}
		return nil
	}
	for i := n.branch.bounds.countUpTo(key); i >= 0; i-- {
		if found := n.branch.children[i].before(key); found != nil {
			return found
		}
	}
	return nil
}
