package tables

import "sync/atomic"

// The processor can wait for about fetchKeys misses of its cache at once.
const fetchKeys, cacheLineBytes = 32, 64

// expected are keys whose nodes are about to be needed.
type expected struct {
	count int
	keys  [fetchKeys][]byte
	// sum has the compiler keep the loads of records.
	sum byte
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
			n.touchSlots()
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

// touchSlots begins to bring a node into the processor's cache. The loads are atomic only so that the compiler keeps them.
func (n *node) touchSlots() {
	atomic.LoadInt32(&n.rows)
	for i := 0; i < fanout; i += slotsPerLine {
		atomic.LoadUint64(&n.slots[i])
	}
}

// touchRecords does so for the first records that each search will compare. The loads have a loop of their own, to overlap.
func (x *expected) touchRecords(nodes []*node) {
	const mostEach = 7
	records := make([]record, 0, 2*fetchKeys)
	for i, n := range nodes {
		low, high := n.candidates(x.keys[i])
		for step, at := 1+(high-low)/(mostEach+1), low+(high-low)/(mostEach+1); at < high && len(records) < cap(records); at += step {
			records = append(records, n.record(at))
		}
	}
	for _, r := range records {
		x.sum += r[0] + r[min(len(r)-1, cacheLineBytes)]
	}
}
