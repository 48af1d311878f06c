package ledger

import (
	"errors"
	"math/rand/v2"

	"github.com/tidewater-imaging/varve/lab/content"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/workload"
)

// ErrWrong is returned for an answer that has been counted as wrong.
var ErrWrong = errors.New("the answer was wrong")

// maxRecent is the number of versions that a read at "recent" draws from.
const maxRecent = 50

// View is where a read looks, and what was known when it started. Take it before sending the read.
type View struct {
	Ref   target.Ref
	floor uint64
}

// span returns the versions that a read can have seen, if its answer does not say.
func (v View) span() window {
	if v.Ref.Pinned {
		return exactly(v.Ref.Version)
	}
	return since(v.floor)
}

// remember keeps a version among the recent ones.
func (n *Namespace) remember(version uint64) {
	n.recent[n.remembered%n.recentKept()] = version
	n.remembered++
}

// recentKept is few enough that retention should cover them.
func (n *Namespace) recentKept() uint64 {
	if retain := n.ledger.config.Workload.Retain; retain != (workload.Retain{}) {
		return min(maxRecent, max(retain.Versions/2, 1))
	}
	return maxRecent
}

// Head returns a View of the newest version.
func (n *Namespace) Head() View {
	n.mu.Lock()
	defer n.mu.Unlock()
	return View{floor: n.floor}
}

// View returns a View for a group's `at`.
func (n *Namespace) View(at string, random *rand.Rand) View {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case at == workload.AtHead:
		return View{floor: n.floor}
	case at == workload.AtSnapshot:
		return View{Ref: target.Ref{Pinned: true, Version: n.preloaded, Snapshot: PreloadSnapshot}}
	}
	return Numbered(n.recent[random.Uint64N(min(n.remembered, n.recentKept()))])
}

// Numbered returns a View of a version that nothing but retention keeps.
func Numbered(version uint64) View { return View{Ref: target.Ref{Pinned: true, Version: version}} }

// Pinned judges the version that a snapshot of `head` was given, and returns a View of the snapshot.
func (n *Namespace) Pinned(head View, name string, version uint64) View {
	if version < head.floor {
		n.Wrongf("snapshot %s is of version %d, though %d had been acknowledged", name, version, head.floor)
	}
	return View{Ref: target.Ref{Pinned: true, Version: version, Snapshot: name}}
}

// window judges the version that an answer says that it read, and returns what the answer must then be true of.
func (n *Namespace) window(what string, v View, at uint64) (window, bool) {
	switch {
	case !n.ledger.config.Abilities.Versioned:
		return since(v.floor), true
	case v.Ref.Pinned && at != v.Ref.Version:
		n.Wrongf("%s of version %d was answered from version %d", what, v.Ref.Version, at)
	case at < v.floor:
		n.Wrongf("%s of the head was answered from version %d, though %d had been seen before it started", what, at, v.floor)
	default:
		if at > n.floor {
			// Where only other generators write, this is the only news of recent versions.
			n.floor = at
			n.remember(at)
		}
		return exactly(at), true
	}
	return window{}, false
}

// CheckAbsent judges a read that found no file, and returns nil or ErrWrong.
func (n *Namespace) CheckAbsent(v View, key workload.Key) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.mayHaveExpired(v) || n.judge("a read", key, sighting{}, v.span()) {
		return nil
	}
	return ErrWrong
}

// CheckFile judges a file and reads its body, using scratch. It returns the number of bytes, or ErrWrong,
// or the error with which the body broke off.
func (n *Namespace) CheckFile(v View, key workload.Key, read target.Read, file *target.File, scratch []byte) (int64, error) {
	label, ok := content.ParseLabel(file.Label)
	c := content.Content{Seed: label.Seed, Size: file.Size}
	// A copy bears the label of its source, the common path beside it.
	if !ok || (label.Seal != n.seal(key, c, label.Commit) && label.Seal != n.seal(workload.Key{Slot: key.Slot}, c, label.Commit)) {
		n.Wrongf("%s has %d bytes and the label %q, which this run never wrote there", read.Path, file.Size, file.Label)
		return 0, ErrWrong
	}
	if !n.checkVersion(v, key, file.At, sighting{true, file.Version, file.Size, label.Commit, true}) {
		return 0, ErrWrong
	}
	length := file.Size
	if read.Length > 0 {
		length = max(min(read.Length, file.Size-read.Offset), 0)
	}
	err := c.Check(file.Body, read.Offset, length, scratch)
	if errors.Is(err, content.ErrDiffers) {
		n.Wrongf("%s of version %d has %v", read.Path, file.Version, err)
		return 0, ErrWrong
	}
	return length, err
}

func (n *Namespace) checkVersion(v View, key workload.Key, at uint64, s sighting) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	when, ok := n.window("a read", v, at)
	if !ok || !n.checkStamp(key, s, at) || !n.judge("a read", key, s, when) {
		return false
	}
	if p := n.known(key.Slot); p != nil && key.Serial == 0 && at > p.seenAt {
		p.seenVersion, p.seenAt = s.version, at
	}
	return true
}

// checkStamp checks that a file's version is one that a read at that version can see.
func (n *Namespace) checkStamp(key workload.Key, s sighting, at uint64) bool {
	if n.ledger.config.Abilities.Versioned && (s.version == 0 || s.version > at) {
		n.Wrongf("version %d holds %s as version %d", at, n.ledger.Tree.Path(key), s.version)
		return false
	}
	return true
}

// LikelySize returns the size that a common path was last known to have.
func (n *Namespace) LikelySize(v View, slot uint32) int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	when := exactly(v.span().to)
	writes, _, _ := n.history(workload.Key{Slot: slot}, when, make([]write, 0, usualWrites))
	return writes[max(upTo(writes, when.to), 1)-1].size
}
