package namespace

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// pins mirrors the table of pins, which every dead file is held against.
type pins struct {
	// Both are in order. Every base is also among the versions.
	versions, bases []uint64
}

func loadPins(rows *tables.Reader) (p pins) {
	cursor := rows.ScanPrefix(tableKey(tablePins))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		pin := &pb.Pin{}
		cursor.Read(pin)
		p.note(numberOf(cursor.Key()), pin)
	}
	return p
}

func (p *pins) note(version uint64, pin *pb.Pin) {
	set := func(list []uint64, member bool) []uint64 {
		switch i, found := slices.BinarySearch(list, version); {
		case member && !found:
			return slices.Insert(list, i, version)
		case !member && found:
			return slices.Delete(list, i, i+1)
		}
		return list
	}
	p.versions, p.bases = set(p.versions, pin.Count > 0), set(p.bases, pin.Bases > 0)
}

// covers reports whether some pinned version has a file of that birth and death.
func (p *pins) covers(birth, death uint64) bool { return firstFrom(p.versions, birth) < death }

// firstFrom returns the first of some versions that is not before the given one.
func firstFrom(versions []uint64, version uint64) uint64 {
	if i, _ := slices.BinarySearch(versions, version); i < len(versions) {
		return versions[i]
	}
	return never
}

// needDeletion reports whether a path's deletion must be remembered: a transaction with an older base could conflict
// with it, or it is what will remove the trace of the path's creation, which a diff between two pins still needs.
func (p *pins) needDeletion(created, death uint64) bool {
	return firstFrom(p.bases, 0) < death || p.before(created) && p.covers(created, death)
}

// before reports whether some pin is older than a version.
func (p *pins) before(version uint64) bool { return len(p.versions) > 0 && p.versions[0] < version }

func (s step) notePin(version uint64, pin *pb.Pin) {
	s.pins.note(version, pin)
	if s.header.OldestPin = 0; len(s.pins.versions) > 0 {
		s.header.OldestPin = s.pins.versions[0] + 1
	}
}

// pin keeps a version that is still retained. It touches no file and no block.
func (s step) pin(version uint64, base bool) *pb.Pin {
	key, pin := numberKey(tablePins, version), &pb.Pin{}
	if !s.rows.Get(key, pin) {
		pin.Version = cmp.Or(readVersion(s.rows, version), &pb.Version{})
		pin.Version.Listed = nil
	}
	if pin.Count++; base {
		pin.Bases++
	}
	s.batch.Put(key, pin)
	s.notePin(version, pin)
	return pin
}

// unpin is the inverse. If retention has passed the version, what was kept for it can be looked at again at leisure. That
// is only what died before the next pin, which has every later file that this one had.
func (s step) unpin(version uint64, base bool) {
	key, pin := numberKey(tablePins, version), &pb.Pin{}
	if !s.rows.Get(key, pin) {
		s.rows.Fail(fmt.Errorf("version %d is unpinned more often than it was pinned", version))
		return
	}
	if pin.Count--; base {
		pin.Bases--
	}
	if pin.Count > 0 {
		s.batch.Put(key, pin)
	} else {
		s.batch.Delete(key)
	}
	s.notePin(version, pin)
	upTo := version
	if base && pin.Bases == 0 {
		upTo = firstFrom(s.pins.bases, version)
	} else if pin.Count == 0 {
		upTo = firstFrom(s.pins.versions, version)
	}
	if upTo = min(upTo, s.header.Oldest); upTo > version {
		s.addRangeCleanup(numberKey(tableKept, version+1), numberKey(tableKept, upTo+1))
	}
}
