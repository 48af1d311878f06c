package ledger

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/tidewater-imaging/varve/lab/workload"
)

// maxHistory bounds the writes remembered for one path. A read of a version older than all of them
// has only its bytes and its label checked.
const maxHistory = 1024

// earlierCommit stands for the serial of an earlier run's commit, which only its version identifies.
const earlierCommit = math.MaxUint32

// place is what has happened at one slot since the preload.
type place struct {
	// writes is the common path's history, by version. It is complete from forgottenBelow on.
	writes         list
	forgottenBelow uint64
	// beside holds the new paths, by serial. Each is written once.
	beside list
	// learned is the common path's version, 0 for absent, as of the namespace's version learnedAt.
	learned, learnedAt uint64
	// A read at version seenAt found the write of seenVersion, so none may turn out to lie between the two.
	seenVersion, seenAt uint64
	// open is where its writes in flight or in doubt are listed, counting from 1.
	open uint32
}

// write is a change to one path that is known to have been applied.
type write struct {
	version uint64
	// began is the namespace's floor when the commit was sent.
	began     uint64
	ifVersion uint64
	size      int64
	commit    uint32

	deleted, copied, conditional bool
}

type newPath struct {
	serial uint32
	write
}

// openWrite is a change that is in flight or in doubt.
type openWrite struct {
	commit *Commit
	*Write
}

// sighting is what an answer said of one path.
type sighting struct {
	present bool
	// version is 0, and size negative, if the answer did not say.
	version  uint64
	size     int64
	commit   uint32
	labelled bool
}

func (s sighting) String() string {
	switch {
	case !s.present:
		return "absent"
	case s.labelled:
		return fmt.Sprintf("the %d bytes that commit %d wrote, as version %d", s.size, s.commit, s.version)
	}
	return fmt.Sprintf("%d bytes, as version %d", s.size, s.version)
}

// window says that a sighting was true at some version from one to another.
type window struct{ from, to uint64 }

func since(floor uint64) window     { return window{floor, math.MaxUint64} }
func exactly(version uint64) window { return window{version, version} }

func (w window) String() string {
	if w.from == w.to {
		return fmt.Sprintf("at version %d", w.from)
	}
	return fmt.Sprintf("after version %d was acknowledged", w.from)
}

// initial returns a slot's state after the preload. Its version is 0 unless this generator preloaded it.
func (n *Namespace) initial(slot uint32) write {
	c, ok := n.Preload(slot)
	w := write{deleted: !ok, size: c.Size}
	switch {
	case !n.ledger.config.Abilities.Versioned:
		w.version = n.preloaded
	case ok && n.ledger.Owns(slot) && n.adopted == nil:
		w.version = n.batches[n.batchesUpTo(slot)-1].version
	}
	return w
}

func find(beside []newPath, serial uint32) (int, bool) {
	i := sort.Search(len(beside), func(i int) bool { return beside[i].serial >= serial })
	return i, i < len(beside) && beside[i].serial == serial
}

// upTo returns the number of writes at or below a version.
func upTo(writes []write, version uint64) int {
	return sort.Search(len(writes), func(i int) bool { return writes[i].version > version })
}

// judge counts a sighting that nothing explains, and reports whether it is right.
func (n *Namespace) judge(what string, key workload.Key, s sighting, when window) bool {
	if n.explains(key, s, when) {
		return true
	}
	writes, _ := n.history(key, when)
	due := writes[max(upTo(writes, when.from), 1)-1]
	expected := sighting{!due.deleted, due.version, due.size, due.commit, true}.String()
	if due.copied {
		expected = fmt.Sprintf("the copy of version %d", due.version)
	}
	n.Wrongf("%s %s found %s %s, and expected %s", what, when, n.ledger.Tree.Path(key), s, expected)
	return false
}

// history returns the known writes of a path, and its place if that may hold more.
func (n *Namespace) history(key workload.Key, when window) ([]write, *place) {
	p := n.known(key.Slot)
	switch {
	case when.to <= n.preloaded && key.Serial == 0:
		return []write{n.initial(key.Slot)}, nil
	case when.to <= n.preloaded:
		p = nil
	case key.Serial == 0 && p == nil:
		return []write{n.first(key.Slot)}, nil
	case key.Serial == 0:
		return n.writes.items(p.writes), p
	case p != nil:
		beside := n.newPaths.items(p.beside)
		if i, ok := find(beside, key.Serial); ok {
			return []write{{deleted: true}, beside[i].write}, p
		}
	}
	return []write{{deleted: true}}, p
}

func (n *Namespace) explains(key workload.Key, s sighting, when window) bool {
	if when.to > n.preloaded && n.othersExplain(key, s) {
		return true
	}
	writes, p := n.history(key, when)
	oldest := n.oldestVisible(writes, when.from)
	if p != nil && key.Serial == 0 && oldest < p.forgottenBelow {
		return true
	}
	for i := upTo(writes, when.to) - 1; i >= 0 && writes[i].version >= oldest; i-- {
		if n.matches(key, writes[i], s) {
			return true
		}
	}
	return p != nil && n.openExplains(key, s, window{oldest, when.to})
}

// othersExplain reports whether another generator, or an earlier run, could have left the path as it was seen.
func (n *Namespace) othersExplain(key workload.Key, s sighting) bool {
	l := n.ledger
	index := l.Tree.Index(key.Slot)
	switch {
	case key.Serial != 0 && key.Serial <= l.adoptedSerial:
		return true
	case l.Owns(key.Slot):
		return false
	case key.Serial != 0:
		return true
	case !s.present:
		return index < l.deletedBelow
	}
	return index < l.publishedBelow && (s.version == 0 || s.version > n.preloaded)
}

// oldestVisible returns the lowest version that a write may have, and still be seen at `from` or later.
func (n *Namespace) oldestVisible(writes []write, from uint64) uint64 {
	before := writes[:upTo(writes, from)]
	if len(before) == 0 {
		return 0
	}
	if n.ledger.config.Abilities.Versioned {
		return before[len(before)-1].version
	}
	// Without versions, writes that overlapped have no known order. Only one that began after
	// another had been acknowledged hides it.
	var oldest uint64
	for _, w := range before {
		if w.began > 0 {
			oldest = max(oldest, w.began+1)
		}
	}
	return oldest
}

func (n *Namespace) matches(key workload.Key, w write, s sighting) bool {
	if s.present && s.version != 0 && w.version != 0 && s.version != w.version {
		return false
	}
	if w.copied {
		source := since(w.began)
		if n.ledger.config.Abilities.Versioned {
			source = exactly(w.version - 1)
		}
		s.version = 0
		return n.explains(workload.Key{Slot: key.Slot}, s, source)
	}
	if w.deleted || !s.present {
		return w.deleted && !s.present
	}
	return (s.size < 0 || s.size == w.size) && (!s.labelled || s.commit == w.commit || w.commit == earlierCommit)
}

// openExplains reports whether a write in flight or in doubt, applied within the window, would explain the sighting.
// A file's label proves which one it was. Then all of that commit has been applied, and is expected from here on.
func (n *Namespace) openExplains(key workload.Key, s sighting, applied window) bool {
	for _, o := range n.openAt(key.Slot) {
		w := o.commit.write(o.Write, 0)
		tooOld := s.version != 0 && (s.version <= applied.from || s.version <= w.began)
		if o.Key != key || w.began >= applied.to || tooOld {
			continue
		}
		if !w.copied && !n.matches(key, w, s) {
			continue
		}
		if s.labelled && s.version != 0 && !w.copied {
			n.apply(o.commit, s.version)
		}
		return true
	}
	return false
}

// insert adds a write to its path's history, and checks it against its neighbours there.
func (n *Namespace) insert(p *place, key workload.Key, w write) {
	if key.Serial != 0 {
		i, _ := find(n.newPaths.items(p.beside), key.Serial)
		n.newPaths.insert(&p.beside, i, newPath{key.Serial, w})
		return
	}
	if p.seenVersion < w.version && w.version <= p.seenAt {
		n.Wrongf("%s was changed by version %d, yet a read at version %d had found it as of %d",
			n.ledger.Tree.Path(key), w.version, p.seenAt, p.seenVersion)
	}
	if w.version < p.forgottenBelow {
		return
	}
	i := upTo(n.writes.items(p.writes), w.version)
	n.writes.insert(&p.writes, i, w)
	writes := n.writes.items(p.writes)
	for next := max(i, 1); next <= i+1 && next < len(writes); next++ {
		n.checkCondition(key, writes[next-1], writes[next])
	}
	if len(writes) > maxHistory {
		p.forgottenBelow = writes[maxHistory/2].version
		n.writes.dropFirst(&p.writes, maxHistory/2)
	}
}

// checkCondition checks a write's condition against the newest write known before it. Unknown ones may lie between.
func (n *Namespace) checkCondition(key workload.Key, before, w write) {
	switch {
	case !w.conditional:
		return
	case w.ifVersion != 0 && before.version <= w.ifVersion:
		return
	case w.ifVersion == 0 && (before.deleted || slices.ContainsFunc(n.openAt(key.Slot), func(o openWrite) bool { return o.Delete })):
		return
	}
	n.Wrongf("version %d wrote %s on the condition that it was at version %d, but version %d had changed it",
		w.version, n.ledger.Tree.Path(key), w.ifVersion, before.version)
}
