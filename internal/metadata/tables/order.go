package tables

import "encoding/binary"

const (
	// Changes wait until they take one part in waitingKeysShare of their table's size, or maxWaitingBytes.
	leastWaitingBytes, waitingKeysShare, maxWaitingBytes = 256, 16, 4 << 10
	// A waiting change is one of these, the size of a key, and the key.
	keyAdded, keyRemoved, waitingHeadBytes = 1, 0, 3
	// An order that is kept only for scans goes after as many changes without one as it has keys, and so many more.
	leastIdleChanges = 1024
)

// order has the keys of a table's rows, for scans. Overwriting or moving a row does not concern it. New and removed keys wait in a list,
// until a scan needs them or there are many, so that a commit touches one line of memory for them, and not a path through a tree.
type order struct {
	waiting []byte
	// kept is false in an unordered table that nobody scans.
	kept, optional bool
	// While building is set, rows from the position builtTo on may be missing.
	building    bool
	builtTo     position
	idleChanges int
	keySet
}

func (o *order) ready() bool { return o.kept && !o.building && len(o.waiting) == 0 }

// note follows a change in whether a key has a row.
func (t *table) note(change byte, key []byte) {
	o := &t.order
	if !o.kept {
		return
	}
	if len(o.waiting)+waitingHeadBytes+len(key) > min(leastWaitingBytes+t.pages.liveBytes/waitingKeysShare, maxWaitingBytes) {
		if o.catchUp(); o.optional && o.idleChanges > o.keys+leastIdleChanges {
			*o = order{optional: true}
			return
		}
	}
	o.waiting = append(append(o.waiting, change, byte(len(key)), byte(len(key)>>8)), key...)
}

func (o *order) catchUp() {
	for rest := o.waiting; len(rest) > 0; o.idleChanges++ {
		end := waitingHeadBytes + int(binary.LittleEndian.Uint16(rest[1:]))
		if key := rest[waitingHeadBytes:end]; rest[0] == keyAdded {
			o.add(key)
		} else {
			o.remove(key)
		}
		rest = rest[end:]
	}
	o.waiting = o.waiting[:0]
}

// sortSome takes the order a short step towards being ready. One that is kept needs only one.
func (t *table) sortSome() {
	o := &t.order
	if !o.kept {
		o.kept, o.building = true, true
	}
	o.catchUp()
	if o.idleChanges = 0; !o.building {
		return
	}
	if i := t.pages.firstFrom(o.builtTo); i < len(t.pages.inUse) {
		next := &t.pages.numbered[t.pages.inUse[i]]
		for _, r := range eachRecord(next.records) {
			if !r.dead() && r.isRow() {
				o.add(r.key())
			}
		}
		o.builtTo = next.end()
	}
	o.building = t.pages.firstFrom(o.builtTo) < len(t.pages.inUse)
}
