package tables

// The processor can wait for about fetchKeys misses of its cache at once.
const fetchKeys, cacheLineBytes = 32, 64

// expected are keys whose nodes are about to be needed.
type expected struct {
	count int
	keys  [fetchKeys][]byte
	// These have the compiler keep loads whose only use is to fill the cache.
	sum   uint64
	child *node
}

// Expect says that a batch is about to read a key, and changes nothing but how long that takes. A lookup is mostly a wait
// for the processor's cache, or for the disk, and the batch then waits for all the expected keys at once.
func (r *Reader) Expect(key []byte) {
	if r.own == nil {
		return
	}
	if r.forest.partial > 0 && r.db.ahead.worthwhile() {
		r.readAhead(key)
	}
	r.own.expected.add(r.forest, key)
}

// fetchWritten does the same for the keys that a batch is about to commit, before it takes the lock.
func (b *Batch) fetchWritten() {
	for r := range b.own.records {
		b.own.expected.add(b.forest, r.key())
	}
	b.own.expected.fetch(b.forest)
}

func (x *expected) add(f *forest, key []byte) {
	if root := f.tree(tableOf(key)).root; root == nil {
		return
	}
	x.keys[x.count] = append(x.keys[x.count][:0], key...)
	if x.count++; x.count == fetchKeys {
		x.fetch(f)
	}
}

// fetch goes down the trees for all the keys together, a level at a time.
func (x *expected) fetch(f *forest) {
	var room [fetchKeys]*node
	nodes := room[:x.count]
	for i := range nodes {
		nodes[i] = f.tree(tableOf(x.keys[i])).root
	}
	for len(nodes) > 0 {
		for _, n := range nodes {
			x.sum += n.touch()
		}
		x.touchRecords(nodes)
		// The keys that have not reached a leaf move to the front.
		deeper := nodes[:0]
		for i, n := range nodes {
			if n.children != nil {
				key := x.keys[i]
				x.keys[i], x.keys[len(deeper)] = x.keys[len(deeper)], key
				deeper = append(deeper, n.children[n.childAt(key)])
			}
		}
		nodes = deeper
	}
	x.count = 0
}

// touch reads each line of a node.
func (n *node) touch() uint64 {
	s := &n.slots
	return uint64(len(n.data)) + uint64(n.rows) + s[0] + s[8] + s[16] + s[24] + s[32] + s[40] + s[48] + s[56]
}

// touchRecords reads what each search will need next. The loads have a loop of their own, in which they overlap.
func (x *expected) touchRecords(nodes []*node) {
	var lows, highs [fetchKeys]uint8
	for i, n := range nodes {
		low, high := n.candidates(x.keys[i])
		lows[i], highs[i] = uint8(low), uint8(high)
	}
	sum := byte(0)
	for i, n := range nodes {
		if n.children != nil {
			x.child = n.children[lows[i]%fanout]
		}
		for _, slot := range n.slots[lows[i]:highs[i]] {
			if at := int(slot & placeMask); at < len(n.data) {
				sum += n.data[at] + n.data[min(at+cacheLineBytes-1, len(n.data)-1)]
			}
		}
	}
	x.sum, x.child = x.sum+uint64(sum), nil
}
