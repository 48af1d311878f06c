package ledger

import (
	"errors"
	"math"

	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/workload"
)

// CheckListing judges the first `limit` files of a folder: their order, each file, and each known file
// that they pass over. It returns nil or ErrWrong.
func (n *Namespace) CheckListing(v View, folder workload.Folder, limit int, listing *target.Listing) error {
	keys, ok := n.keysInOrder(folder, limit, listing.Files)
	if !ok {
		return ErrWrong
	}
	n.mu.Lock()
	when, ok := n.window("a listing", v, listing.At)
	n.mu.Unlock()

	next := workload.Key{Slot: folder.First}
	for i := 0; ok && i < len(keys); i++ {
		file := listing.Files[i]
		s := sighting{present: true, version: file.Version, size: file.Size}
		ok = n.checkGap(next, keys[i], when) && n.checkStamp(keys[i], s, listing.At) && n.checkListed(keys[i], s, when)
		next = workload.Key{Slot: keys[i].Slot, Serial: keys[i].Serial + 1}
	}
	if !ok || (len(keys) < limit && !n.checkGap(next, workload.Key{Slot: folder.End}, when)) {
		return ErrWrong
	}
	return nil
}

// CheckUnlisted judges a listing or a diff that failed with errs.NotFound, and returns nil or ErrWrong.
func (n *Namespace) CheckUnlisted(v View, failure error) error {
	if movedOn, ok := errors.AsType[*target.MovedOnError](failure); ok && !v.Ref.Pinned {
		v = Numbered(movedOn.At)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.mayHaveExpired(v) {
		return nil
	}
	n.Wrongf("a listing or a diff did not find %+v, which is retained: %v", v.Ref, failure)
	return ErrWrong
}

func (n *Namespace) keysInOrder(folder workload.Folder, limit int, files []target.Entry) ([]workload.Key, bool) {
	if len(files) > limit {
		n.Wrongf("a listing of at most %d files has %d", limit, len(files))
		return nil, false
	}
	keys := make([]workload.Key, len(files))
	for i, file := range files {
		key, ok := n.ledger.Tree.Key(file.Path)
		if !ok || key.Slot < folder.First || key.Slot >= folder.End {
			n.Wrongf("a listing of %q has %q, which this run never wrote there", folder.Prefix, file.Path)
			return nil, false
		}
		if i > 0 && file.Path <= files[i-1].Path {
			n.Wrongf("a listing has %s after %s", file.Path, files[i-1].Path)
			return nil, false
		}
		keys[i] = key
	}
	return keys, true
}

// checkListed takes the lock for one file at a time, so that a long listing does not hold up commits.
func (n *Namespace) checkListed(key workload.Key, s sighting, when window) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.judge("a listing", key, s, when)
}

// checkGap judges the absence of every known path from one key up to, but not including, another.
func (n *Namespace) checkGap(from, to workload.Key, when window) bool {
	for ; from.Slot < to.Slot; from = (workload.Key{Slot: from.Slot + 1}) {
		if !n.checkSlotGap(from, math.MaxUint32, when) {
			return false
		}
	}
	return from == to || n.checkSlotGap(from, to.Serial, when)
}

func (n *Namespace) checkSlotGap(from workload.Key, endSerial uint32, when window) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if from.Serial == 0 && !n.judge("a listing", from, sighting{}, when) {
		return false
	}
	p := n.known(from.Slot)
	if p == nil {
		return true
	}
	beside := n.newPaths.items(p.beside)
	for i, _ := find(beside, from.Serial); i < len(beside) && beside[i].serial < endSerial; i++ {
		if !n.judge("a listing", workload.Key{Slot: from.Slot, Serial: beside[i].serial}, sighting{}, when) {
			return false
		}
	}
	return true
}
