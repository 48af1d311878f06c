package ledger

import (
	"fmt"
	"math"
	"sort"

	"github.com/tidewater-imaging/varve/lab/workload"
)

// usualWrites are looked at without an allocation.
const usualWrites = 4

// earlierCommit stands for the serial of an earlier run's commit, which only its version identifies.
const earlierCommit = math.MaxUint32

// place is what has happened at one slot since the preload. It fills one line of the cache.
type place struct {
	// newest is the record of the common path's last write, and open the link to its first in flight or in doubt.
	newest, open  uint32
	newestVersion uint64
	// beside holds the new paths, by serial. Each is written once.
	beside list
	// learned is the common path's version, 0 for absent, as of the namespace's version learnedAt.
	learned, learnedAt uint64
	// A read at version seenAt found the write of seenVersion, so none may turn out to lie between the two.
	seenVersion, seenAt uint64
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

type newPath struct{ serial, record uint32 }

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
	writes, _, _ := n.history(key, when, nil)
	due := writes[max(upTo(writes, when.from), 1)-1]
	expected := sighting{!due.deleted, due.version, due.size, due.commit, true}.String()
	if due.copied {
		expected = fmt.Sprintf("the copy of version %d", due.version)
	}
	n.Wrongf("%s %s found %s %s, and expected %s", what, when, n.ledger.Tree.Path(key), s, expected)
	return false
}

// history returns the known writes of a path that may be seen from the window's start on, and its place if that may hold more.
// It reports false if some lie too far back.
func (n *Namespace) history(key workload.Key, when window, room []write) (_ []write, _ *place, whole bool) {
	if when.to <= n.preloaded && key.Serial == 0 {
		return append(room, n.initial(key.Slot)), nil, true
	}
	p := n.known(key.Slot)
	switch {
	case when.to <= n.preloaded:
		p = nil
	case key.Serial == 0 && p == nil:
		return append(room, n.first(key.Slot)), nil, true
	case key.Serial == 0:
		writes, whole := n.visibleFrom(p, when.from, room)
		return writes, p, whole
	case p != nil:
		beside := n.newPaths.items(p.beside)
		if i, ok := find(beside, key.Serial); ok {
			return append(room, write{deleted: true}, n.records.at(beside[i].record).write()), p, true
		}
	}
	return append(room, write{deleted: true}), p, true
}

func (n *Namespace) explains(key workload.Key, s sighting, when window) bool {
	if when.to > n.preloaded && n.othersExplain(key, s) {
		return true
	}
	writes, p, whole := n.history(key, when, make([]write, 0, usualWrites))
	if !whole {
		return true
	}
	oldest := n.oldestVisible(writes, when.from)
	for i := upTo(writes, when.to) - 1; i >= 0 && writes[i].version >= oldest; i-- {
		if n.matches(key, writes[i], s) {
			return true
		}
	}
	return p != nil && n.openExplains(p, key, s, window{oldest, when.to})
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
func (n *Namespace) openExplains(p *place, key workload.Key, s sighting, applied window) bool {
	for o := range n.places.openAt(p) {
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
		n.newPaths.insert(n.ledger.memory, &p.beside, i, newPath{key.Serial, n.keep(w, 0)})
		return
	}
	if p.seenVersion < w.version && w.version <= p.seenAt {
		n.Wrongf("%s was changed by version %d, yet a read at version %d had found it as of %d",
			n.ledger.Tree.Path(key), w.version, p.seenAt, p.seenVersion)
	}
	// Most writes are their path's newest, and have no condition that needs a look at the one before.
	if w.version >= p.newestVersion && (!w.conditional || w.ifVersion != 0 && p.newestVersion <= w.ifVersion) {
		p.newest, p.newestVersion = n.keep(w, p.newest), w.version
		return
	}
	var after *record
	link := &p.newest
	for *link != 0 && n.records.at(*link).version > w.version {
		after = n.records.at(*link)
		link = &after.previous
	}
	if *link != 0 {
		n.checkCondition(p, key, n.records.at(*link).write(), w)
	}
	if after != nil {
		n.checkCondition(p, key, w, after.write())
	}
	*link, p.newestVersion = n.keep(w, *link), max(p.newestVersion, w.version)
}

// checkCondition checks a write's condition against the newest write known before it. Unknown ones may lie between.
func (n *Namespace) checkCondition(p *place, key workload.Key, before, w write) {
	switch {
	case !w.conditional:
		return
	case w.ifVersion != 0 && before.version <= w.ifVersion:
		return
	case w.ifVersion == 0 && (before.deleted || n.places.hasOpen(p, func(o openWrite) bool { return o.Delete })):
		return
	}
	n.Wrongf("version %d wrote %s on the condition that it was at version %d, but version %d had changed it",
		w.version, n.ledger.Tree.Path(key), w.ifVersion, before.version)
}
