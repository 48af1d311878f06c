package tables

import (
	"encoding/binary"
	"slices"
)

// keyRun is a few keys in order. Each is two sizes and its rest: how much it shares with the one before, and how much follows.
// A row's key thus takes about ten bytes, and a search compares no byte twice.
type keyRun []byte

// entry reads the key at an offset.
func (k keyRun) entry(at int) (shared int, rest []byte, next int) {
	shared, size, at := int(k[at]), int(k[at+1]), at+2
	if shared == longSizes {
		shared, size, at = int(k[at])|size<<8, int(binary.BigEndian.Uint16(k[at+1:])), at+3
	}
	return shared, k[at : at+size], at + size
}

// longSizes says that the two sizes follow in two bytes each.
const longSizes, longSizesBytes = 0xff, 5

func appendSizes(to []byte, shared, size int) []byte {
	if max(shared, size) < longSizes {
		return append(to, byte(shared), byte(size))
	}
	return append(to, longSizes, byte(shared>>8), byte(shared), byte(size>>8), byte(size))
}

// spot is the offset of the first key that is not less than a given one, and what the given one shares with the keys on either side.
type spot struct {
	at, sharedBefore, sharedAfter int
	found                         bool
}

func sharedBytes(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

func (k keyRun) search(key []byte) spot {
	matched := 0
	for at := 0; at < len(k); {
		shared, rest, next := k.entry(at)
		if shared < matched {
			return spot{at, matched, shared, false}
		}
		if shared == matched {
			n := sharedBytes(rest, key[matched:])
			if matched+n == len(key) || n < len(rest) && rest[n] > key[matched+n] {
				return spot{at, matched, matched + n, n == len(rest)}
			}
			matched += n
		}
		at = next
	}
	return spot{at: len(k), sharedBefore: matched}
}

// insert adds a key that the search has not found.
func (k keyRun) insert(s spot, key []byte) keyRun {
	added := append(appendSizes(make([]byte, 0, usualKeyBytes), s.sharedBefore, len(key)-s.sharedBefore), key[s.sharedBefore:]...)
	end := s.at
	if s.at < len(k) {
		shared, rest, next := k.entry(s.at)
		kept := shared + len(rest) - s.sharedAfter
		added, end = appendSizes(added, s.sharedAfter, kept), next-kept
	}
	return k.replace(s.at, end, added)
}

// remove drops the key at an offset. The next takes over what it shared with that one alone.
func (k keyRun) remove(at int) keyRun {
	shared, rest, next := k.entry(at)
	if next == len(k) {
		return k[:at]
	}
	nextShared, nextRest, end := k.entry(next)
	taken := rest[:max(nextShared-shared, 0)]
	head := appendSizes(make([]byte, 0, usualKeyBytes), min(shared, nextShared), len(taken)+len(nextRest))
	return k.replace(at, end-len(nextRest), append(head, taken...))
}

// replace keeps the capacity near the length.
func (k keyRun) replace(from, to int, with []byte) keyRun {
	size, into := len(k)+len(with)-(to-from), k
	if size > cap(k) || cap(k) > 4*size+4*cacheLineBytes {
		into = append(slices.Grow(keyRun(nil), size+size/4+cacheLineBytes), k[:from]...)
	}
	into = into[:size]
	copy(into[from+len(with):], k[to:])
	copy(into[from:], with)
	return into
}

// list adds the keys of a span to a list, until that has so many. It reports whether later runs may have more to add.
func (k keyRun) list(to *keyList, within span, most int) bool {
	previous := within.lower // The first key shares no more with the one before it than with this.
	for at := k.search(within.lower).at; at < len(k) && to.len() < most; {
		shared, rest, next := k.entry(at)
		to.bytes = append(to.bytes, previous[:shared]...)
		if to.add(rest); string(to.last()) >= string(within.upper) {
			to.truncate(to.len() - 1)
			return false
		}
		previous, at = to.last(), next
	}
	return to.len() < most
}

// appendKeyBefore appends the key that ends at an offset.
func (k keyRun) appendKeyBefore(to []byte, end int) []byte {
	for at, start := 0, len(to); at < end; {
		shared, rest, next := k.entry(at)
		to, at = append(to[:start+shared], rest...), next
	}
	return to
}

// cut leaves so many keys in the first run. It appends to bound the shortest key that parts the two.
func (k keyRun) cut(keys int, bound []byte) (first, second keyRun, _ []byte) {
	at := 0
	for range keys {
		_, _, at = k.entry(at)
	}
	shared, _, next := k.entry(at)
	key := k.appendKeyBefore(bound, next)
	second = slices.Grow(second, max(len(k), longSizesBytes+len(key)+len(k)-next))
	return k[:at], append(append(appendSizes(second, 0, len(key)), key...), k[next:]...), key[:shared+1]
}

// keyList is whole keys, end to end.
type keyList struct {
	bytes []byte
	ends  []uint32
}

func (l *keyList) len() int       { return len(l.ends) }
func (l *keyList) sizeBytes() int { return cap(l.bytes) + 4*cap(l.ends) }

func (l *keyList) start(i int) uint32 {
	if i == 0 {
		return 0
	}
	return l.ends[i-1]
}

func (l *keyList) at(i int) []byte { return l.bytes[l.start(i):l.ends[i]] }
func (l *keyList) last() []byte    { return l.at(l.len() - 1) }

func (l *keyList) add(key []byte) {
	l.bytes = append(l.bytes, key...)
	l.ends = append(l.ends, uint32(len(l.bytes)))
}

func (l *keyList) truncate(keys int) { l.bytes, l.ends = l.bytes[:l.start(keys)], l.ends[:keys] }

func (l *keyList) insert(i int, key []byte) {
	start := l.start(i)
	l.bytes = append(l.bytes, key...)
	copy(l.bytes[int(start)+len(key):], l.bytes[start:])
	copy(l.bytes[start:], key)
	for l.ends = slices.Insert(l.ends, i, start); i < l.len(); i++ {
		l.ends[i] += uint32(len(key))
	}
}

func (l *keyList) remove(i int) {
	start, end := l.start(i), l.ends[i]
	l.bytes = slices.Delete(l.bytes, int(start), int(end))
	for l.ends = slices.Delete(l.ends, i, i+1); i < l.len(); i++ {
		l.ends[i] -= end - start
	}
}

// countUpTo counts the keys of a sorted list that are not beyond a given one.
func (l *keyList) countUpTo(key []byte) int {
	low, high := 0, l.len()
	for low < high {
		if middle := (low + high) / 2; string(l.at(middle)) <= string(key) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}
