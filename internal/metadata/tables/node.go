package tables

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

const (
	// fanout slots fill eight lines of the processor's cache, which it can wait for all at once.
	fanout, slotsPerLine = 64, 8
	// A slot has six bytes of a key, and then the record's place: an offset in data, or largeBit and an index in large.
	placeMask, largeBit = 1<<16 - 1, 1 << 15
	unusedSlot          = math.MaxUint64
	// A record of over maxInlineBytes has memory of its own, so it is never copied again.
	maxInlineBytes = 2 << 10
	// A node is split before its other records exceed splitBytes, so that their offsets stay below largeBit.
	splitBytes, leastDataBytes, maxDataBytes = 16 << 10, 256, 24 << 10
	// nodeBytes is the size of a node, and childrenBytes that of its list of children.
	nodeBytes, childrenBytes = 640, 8 * fanout
)

// node is a page of a tree. A leaf's records are rows and deletions. Those of an inner node have only keys, of which
// each is the least that the child after it may hold. Records are plain bytes, so Go's garbage collector skips them.
type node struct {
	children *[fanout]*node // nil in a leaf
	data     []byte
	large    []record
	// epoch is when the node was made, and dataEpoch when data was. A copy of a node shares that, and only appends to it.
	epoch, dataEpoch epoch
	// rows and deletions count those at or below the node. None of them changed after newest.
	rows, deletions int32
	newest          generation
	// count slots are used, and their records take liveBytes of data. All of the keys begin with the same prefixBytes.
	count, liveBytes, prefixBytes uint16
	// shortPrefix has those if they fit, which spares a search one wait for the processor's cache.
	shortPrefix [30]byte
	// slots are in the order of their keys.
	slots [fanout]uint64
}

func newNode(e epoch) *node {
	n := &node{epoch: e, count: fanout}
	n.truncate(0)
	return n
}

func (n *node) clone(e epoch) *node {
	c := *n
	c.epoch, c.large = e, slices.Clone(n.large)
	if n.children != nil {
		c.children = new(*n.children)
	}
	return &c
}

func (n *node) len() int { return int(n.count) }

func (n *node) sizeBytes() int {
	size := nodeBytes + cap(n.data)
	if n.children != nil {
		size += childrenBytes
	}
	for _, r := range n.large {
		size += cap(r)
	}
	return size
}

func (n *node) record(i int) record {
	place := uint16(n.slots[i])
	if place >= largeBit {
		return n.large[place-largeBit]
	}
	return n.data[place:]
}

func (n *node) key(i int) []byte { return n.record(i).key() }

func (n *node) prefix() []byte {
	if int(n.prefixBytes) <= len(n.shortPrefix) {
		return n.shortPrefix[:n.prefixBytes]
	}
	return n.key(0)[:n.prefixBytes]
}

// headOf returns a slot without a place, which sorts as the first bytes of a key's rest do.
func headOf(rest []byte) (head uint64) {
	if len(rest) >= 8 {
		return binary.BigEndian.Uint64(rest) &^ placeMask
	}
	for i, b := range rest {
		head |= uint64(b) << (56 - 8*i&63)
	}
	return head &^ placeMask
}

// candidates returns the places of the keys that their slots do not tell from the given one.
func (n *node) candidates(key []byte) (low, high int) {
	prefix := n.prefix()
	if !bytes.HasPrefix(key, prefix) {
		if bytes.Compare(key, prefix) < 0 {
			return 0, 0
		}
		return n.len(), n.len()
	}
	head := headOf(key[len(prefix):])
	low = n.countBelow(head)
	for high = low; high < n.len() && n.slots[high]&^placeMask == head; {
		high++
	}
	return low, high
}

// search returns the place of the first key at or after the given one, and whether it is that one.
func (n *node) search(key []byte) (i int, found bool) {
	low, high := n.candidates(key)
	return n.searchAmong(key, low, high)
}

func (n *node) searchAmong(key []byte, low, high int) (i int, found bool) {
	for low < high {
		middle := (low + high) / 2
		switch bytes.Compare(n.key(middle), key) {
		case 0:
			return middle, true
		case -1:
			low = middle + 1
		default:
			high = middle
		}
	}
	return low, false
}

// countBelow finds the line and then the slot. No branch depends on the key, and no line waits for another.
func (n *node) countBelow(head uint64) int {
	below := func(slot uint64) uint64 {
		_, borrow := bits.Sub64(slot, head, 0)
		return borrow
	}
	s, first := &n.slots, uint64(0)
	if n.count > slotsPerLine {
		first = slotsPerLine * ((below(s[7]) + below(s[15]) + below(s[23]) + below(s[31]) + below(s[39]) + below(s[47]) + below(s[55])) & 7)
	}
	l := (*[slotsPerLine]uint64)(s[first:])
	return int(first + below(l[0]) + below(l[1]) + below(l[2]) + below(l[3]) + below(l[4]) + below(l[5]) + below(l[6]) + below(l[7]))
}

func sharedBytes(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// reindex finds the prefix again, and the bytes of each key that follow it.
func (n *node) reindex() {
	first := n.key(0)
	shared := len(first)
	if n.count > 1 {
		shared = sharedBytes(first, n.key(n.len()-1))
	}
	n.prefixBytes = uint16(shared)
	copy(n.shortPrefix[:], first)
	for i := range n.len() {
		n.slots[i] = headOf(n.key(i)[shared:]) | n.slots[i]&placeMask
	}
}

// inlineBytes is what a record takes of data.
func inlineBytes(key, value []byte) int {
	if size := recordHeadBytes + len(key) + len(value); size <= maxInlineBytes {
		return size
	}
	return 0
}

// insert needs a free slot.
func (n *node) insert(s sharing, i int, made stamp, key, value []byte) {
	fits := n.count > 0 && bytes.HasPrefix(key, n.prefix())
	slot := n.store(s, made, key, value)
	copy(n.slots[i+1:], n.slots[i:n.count])
	if n.slots[i], n.count = slot, n.count+1; fits {
		n.slots[i] |= headOf(key[n.prefixBytes:])
	} else {
		n.reindex()
	}
}

// replace gives a key another record, in the place of the old one if no reader has that.
func (n *node) replace(s sharing, i int, made stamp, key, value []byte) {
	old, size := n.record(i), inlineBytes(key, value)
	if n.slots[i]&largeBit == 0 && 0 < size && size <= old.sizeBytes() && s.owns(n.dataEpoch) {
		n.liveBytes -= uint16(old.sizeBytes() - size)
		appendRecord(old[:0], made, key, value)
		return
	}
	n.remove(i)
	n.insert(s, i, made, key, value)
}

// store returns the place of a new record.
func (n *node) store(s sharing, made stamp, key, value []byte) (place uint64) {
	size := inlineBytes(key, value)
	if size == 0 {
		free := slices.IndexFunc(n.large, func(r record) bool { return r == nil })
		if free < 0 {
			free, n.large = len(n.large), append(n.large, nil)
		}
		n.large[free] = appendRecord(make([]byte, 0, recordHeadBytes+len(key)+len(value)), made, key, value)
		return uint64(largeBit + free)
	}
	if needed := int(n.liveBytes) + size; len(n.data)+size > cap(n.data) {
		if needed <= cap(n.data)-cap(n.data)/8 && s.owns(n.dataEpoch) {
			n.compact()
		} else {
			n.move(s, needed+needed/2)
		}
	}
	place = uint64(len(n.data))
	n.data, n.liveBytes = appendRecord(n.data, made, key, value), n.liveBytes+uint16(size)
	return place
}

// compact closes the holes in data.
func (n *node) compact() {
	byOffset := make([]uint32, 0, fanout)
	for i, slot := range n.slots[:n.count] {
		if slot&largeBit == 0 {
			byOffset = append(byOffset, uint32(slot&placeMask)*fanout+uint32(i))
		}
	}
	slices.Sort(byOffset)
	data := n.data[:0]
	for _, each := range byOffset {
		data = n.carry(data, int(each%fanout))
	}
	n.data = data
}

// move gives data new memory.
func (n *node) move(s sharing, roomBytes int) {
	data := slices.Grow([]byte(nil), min(max(roomBytes, leastDataBytes), maxDataBytes))
	for i, slot := range n.slots[:n.count] {
		if slot&largeBit == 0 {
			data = n.carry(data, i)
		}
	}
	n.data, n.dataEpoch = data, s.now
}

// carry appends a record to what is about to be the node's data.
func (n *node) carry(data []byte, i int) []byte {
	r := n.record(i)
	n.slots[i] = n.slots[i]&^placeMask | uint64(len(data))
	return append(data, r[:r.sizeBytes()]...)
}

// release gives up the memory of a record whose slot is about to go.
func (n *node) release(i int) {
	if place := uint16(n.slots[i]); place >= largeBit {
		n.large[place-largeBit] = nil
	} else {
		n.liveBytes -= uint16(n.record(i).sizeBytes())
	}
}

func (n *node) remove(i int) {
	n.release(i)
	copy(n.slots[i:], n.slots[i+1:n.count])
	n.truncate(n.len() - 1)
}

func (n *node) truncate(count int) {
	for i := count; i < n.len(); i++ {
		n.slots[i] = unusedSlot
	}
	if n.count = uint16(count); count == 0 {
		n.prefixBytes = 0
	}
}

// take copies another node's records, from one on, to a place in this one.
func (n *node) take(s sharing, at int, other *node, from int) {
	for i := from; i < other.len(); i++ {
		r := other.record(i)
		n.insert(s, at+i-from, r.stamp(), r.key(), r.value())
	}
}

// recount sums up what the node has.
func (n *node) recount() {
	n.rows, n.deletions, n.newest = 0, 0, 0
	if n.children != nil {
		for _, c := range n.children[:n.count+1] {
			n.rows, n.deletions, n.newest = n.rows+c.rows, n.deletions+c.deletions, max(n.newest, c.newest)
		}
		return
	}
	for i := range n.len() {
		r := n.record(i)
		if n.newest = max(n.newest, r.stamp().changed()); r.isRow() {
			n.rows++
		}
	}
	n.deletions = int32(n.count) - n.rows
}
