package ledger

import (
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/workload"
)

const (
	maxChangesKept = 1 << 16
	// spareChangesKept allows for the commits that are made while a diff is under way.
	spareChangesKept = 1024
)

// change is the paths that one version wrote or deleted.
type change struct {
	version uint64
	keys    []workload.Key
}

func (n *Namespace) noteChange(c *Commit) {
	if n.ledger.changesKept == 0 {
		return
	}
	if n.changes == nil {
		n.changes = make([]change, n.ledger.changesKept)
	}
	keys := make([]workload.Key, len(c.writes))
	for i := range keys {
		keys[i] = c.writes[i].Key
	}
	n.changes[c.version%uint64(len(n.changes))] = change{c.version, keys}
}

// CheckDiff judges how the head is said to differ from a version: the order of the paths, both sides of each,
// and each known change that it leaves out. It returns nil or ErrWrong.
func (n *Namespace) CheckDiff(from, head View, diff *target.Diff) error {
	n.mu.Lock()
	_, fromOK := n.window("a diff", from, diff.From)
	_, toOK := n.window("a diff", head, diff.To)
	n.mu.Unlock()
	if !fromOK || !toOK {
		return ErrWrong
	}
	listed := make(map[workload.Key]bool, len(diff.Paths))
	for i, d := range diff.Paths {
		key, ok := n.ledger.Tree.Key(d.Path)
		if !ok || (i > 0 && d.Path <= diff.Paths[i-1].Path) {
			n.Wrongf("a diff has %q, which is out of order or was never written by this run", d.Path)
			return ErrWrong
		}
		if listed[key] = true; !n.checkDifference(key, d, diff) {
			return ErrWrong
		}
	}
	for version := diff.To; version > diff.From && diff.To-version < uint64(n.ledger.changesKept); version-- {
		if !n.checkLeftOut(version, listed, diff) {
			return ErrWrong
		}
	}
	return nil
}

func (n *Namespace) checkDifference(key workload.Key, d target.Difference, diff *target.Diff) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if (d.SizeBefore < 0 && d.SizeAfter < 0) || !n.mayHaveChanged(key, diff) {
		n.Wrongf("a diff from version %d to %d has %s, which did not change", diff.From, diff.To, d.Path)
		return false
	}
	return n.judge("a diff", key, sighting{present: d.SizeBefore >= 0, size: d.SizeBefore}, exactly(diff.From)) &&
		n.judge("a diff", key, sighting{present: d.SizeAfter >= 0, size: d.SizeAfter}, exactly(diff.To))
}

func (n *Namespace) mayHaveChanged(key workload.Key, diff *target.Diff) bool {
	if !n.ledger.Owns(key.Slot) {
		return diff.From < diff.To
	}
	writes, p, whole := n.history(key, window{diff.From, diff.To}, make([]write, 0, usualWrites))
	if upTo(writes, diff.From) < upTo(writes, diff.To) {
		return true
	}
	return !whole || p != nil && n.places.hasOpen(p, func(o openWrite) bool { return o.Key == key })
}

// checkLeftOut judges the paths that a version changed and the diff does not have. No two writes to a path bear
// the same label, so such a path must be absent on both sides.
func (n *Namespace) checkLeftOut(version uint64, listed map[workload.Key]bool, diff *target.Diff) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.changes == nil {
		return true
	}
	c := n.changes[version%uint64(len(n.changes))]
	if c.version != version {
		return true
	}
	for _, key := range c.keys {
		if listed[key] {
			continue
		}
		if !n.explains(key, sighting{}, exactly(diff.From)) || !n.explains(key, sighting{}, exactly(diff.To)) {
			n.Wrongf("a diff from version %d to %d leaves out %s, which version %d changed", diff.From, diff.To, n.ledger.Tree.Path(key), version)
			return false
		}
	}
	return true
}
