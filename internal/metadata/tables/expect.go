package tables

// The processor can wait for about fetchKeys misses of its cache at once.
const fetchKeys, cacheLineBytes = 32, 64

// descent finds the leaves of several keys. A lookup is mostly a wait for the processor's cache, so it goes down the trees
// for all of them together, a level at a time, and has the waits overlap.
type descent struct {
	count int
	keys  [fetchKeys][]byte
	// nodes has each key's, at one level and in the end its leaf. at has the places of the children that lead there.
	nodes [fetchKeys]*node
	at    [fetchKeys][maxDepth]uint8
	// sum has the compiler keep loads whose only use is to fill the cache.
	sum uint64
}

func (d *descent) add(root *node, key []byte) {
	d.keys[d.count], d.nodes[d.count] = key, root
	d.count++
}

func (d *descent) run() {
	var room, lows, highs [fetchKeys]uint8
	going := room[:0]
	for i, root := range d.nodes[:d.count] {
		if root != nil {
			going = append(going, uint8(i))
		}
	}
	for depth := 0; len(going) > 0; depth++ {
		for _, i := range going {
			d.sum += d.nodes[i].touch()
		}
		for _, i := range going {
			low, high := d.nodes[i].candidates(d.keys[i])
			lows[i], highs[i] = uint8(low), uint8(high)
		}
		for _, i := range going {
			d.sum += d.nodes[i].touchCandidates(int(lows[i]), int(highs[i]))
		}
		deeper := going[:0]
		for _, i := range going {
			if n := d.nodes[i]; n.children != nil {
				at := n.childAmong(d.keys[i], int(lows[i]), int(highs[i]))
				d.nodes[i], d.at[i][depth], deeper = n.children[at], uint8(at), append(deeper, i)
			}
		}
		going = deeper
	}
}

// touch reads each line of a node.
func (n *node) touch() uint64 {
	s := &n.slots
	return uint64(len(n.data)) + uint64(n.rows) + s[0] + s[8] + s[16] + s[24] + s[32] + s[40] + s[48] + s[56]
}

// touchCandidates reads what a search will need next.
func (n *node) touchCandidates(low, high int) (sum uint64) {
	if n.children != nil && n.children[low] != nil {
		sum++
	}
	for _, slot := range n.slots[low:high] {
		if at := int(slot & placeMask); at < len(n.data) {
			sum += uint64(n.data[at] + n.data[min(at+cacheLineBytes-1, len(n.data)-1)])
		}
	}
	return sum
}

// expected are keys that a batch is about to read.
type expected struct {
	descent
	keyBytes []byte
}

// Expect says that a batch is about to read a key, and changes nothing but how long that takes. The batch then waits for the
// processor's cache, or for the disk, once for all the expected keys.
func (r *Reader) Expect(key []byte) {
	if r.own == nil {
		return
	}
	if r.forest.partial > 0 && r.db.ahead.worthwhile() {
		r.readAhead(key)
	}
	x := &r.own.expected
	x.keyBytes = append(x.keyBytes, key...)
	if x.add(r.forest.tree(tableOf(key)).root, x.keyBytes[len(x.keyBytes)-len(key):]); x.count == fetchKeys {
		x.fetch()
	}
}

func (x *expected) fetch() {
	x.run()
	x.reset()
}

func (x *expected) reset() { x.count, x.keyBytes = 0, x.keyBytes[:0] }
