package ledger

import "slices"

// maxHistory bounds how far back a path's writes are followed. A read of a version older than all of those
// has only its bytes and its label checked.
const maxHistory = 1024

// record is a write as it is kept, in 32 bytes. Those of a common path are linked from the newest to the oldest, so one
// more is added without a look at any other.
type record struct {
	version uint64
	// basis is the write's ifVersion if it is conditional, and else its began. That counts only where there are no versions, and so no conditions.
	basis uint64
	// sized has the size above the flags.
	sized            int64
	commit, previous uint32
}

const (
	deletedFlag = 1 << iota
	copiedFlag
	conditionalFlag
	flagBits = iota
)

func flag(set bool, value int64) int64 {
	if set {
		return value
	}
	return 0
}

// keep returns the number of a write's new record.
func (n *Namespace) keep(w write, previous uint32) uint32 {
	r := record{version: w.version, basis: w.began, commit: w.commit, previous: previous}
	r.sized = w.size<<flagBits | flag(w.deleted, deletedFlag) | flag(w.copied, copiedFlag) | flag(w.conditional, conditionalFlag)
	if w.conditional {
		r.basis = w.ifVersion
	}
	return n.records.add(n.ledger.memory, r)
}

func (r *record) write() write {
	w := write{version: r.version, began: r.basis, size: r.sized >> flagBits, commit: r.commit}
	w.deleted, w.copied, w.conditional = r.sized&deletedFlag != 0, r.sized&copiedFlag != 0, r.sized&conditionalFlag != 0
	if w.conditional {
		w.began, w.ifVersion = 0, r.basis
	}
	return w
}

// visibleFrom returns, by version, the writes of a common path that may be seen at a version or later. It reports false if the
// oldest of those lie too far back.
func (n *Namespace) visibleFrom(p *place, from uint64, room []write) (writes []write, whole bool) {
	writes, number := room[:0], p.newest
	for oldest := uint64(0); number != 0 && len(writes) < maxHistory; {
		r := n.records.at(number)
		if number = 0; r.version < oldest {
			break
		}
		w := r.write()
		if writes = append(writes, w); w.version <= from && n.ledger.config.Abilities.Versioned {
			break
		}
		// Without versions, writes that overlapped have no known order. Only one that began after
		// another had been acknowledged hides it.
		if number = r.previous; w.version <= from && w.began > 0 {
			oldest = max(oldest, w.began+1)
		}
	}
	slices.Reverse(writes)
	return writes, number == 0
}
