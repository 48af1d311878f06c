package tree

import (
	"cmp"
	"fmt"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/sets"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Pins mirrors the table of pins, which every dead file is held against.
type Pins struct {
	// Every base is also among the versions, and so is each that is pinned only to be read, as by a snapshot.
	versions, bases, read sets.Ordered
	// folders has the versions at which each is pinned by itself.
	folders map[string]*sets.Ordered
}

// LoadPins resumes from the rows.
func LoadPins(rows *tables.Reader) (p Pins) {
	cursor := rows.ScanPrefix(schema.TableKey(schema.Pins))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		pin := &pb.Pin{}
		cursor.Read(pin)
		p.note(schema.NumberOf(cursor.Key()), pin)
	}
	rows.Uncounted(func() { p.loadFolders(rows) })
	return p
}

func (p *Pins) note(version uint64, pin *pb.Pin) {
	p.versions.Set(sets.Rank{Value: version}, pin.Count > 0)
	p.bases.Set(sets.Rank{Value: version}, pin.Bases > 0)
	p.read.Set(sets.Rank{Value: version}, pin.Count > pin.Bases)
}

// covers reports whether some pinned version has a file of that birth and death.
func (p *Pins) covers(birth, death uint64) bool { return p.versions.FirstFrom(birth) < death }

// readerHas is covers without the bases of transactions. Those mostly end before their versions would expire.
func (p *Pins) readerHas(birth, death uint64) bool { return p.read.FirstFrom(birth) < death }

// needDeletion reports whether a path's deletion must be remembered: a transaction with an older base could conflict
// with it, or it is what will remove the trace of the path's creation, which a diff between two pins still needs.
func (p *Pins) needDeletion(created, death uint64) bool {
	return p.bases.FirstFrom(0) < death || p.Before(created) && p.covers(created, death)
}

// Before reports whether some pin is older than a version.
func (p *Pins) Before(version uint64) bool { return p.versions.FirstFrom(0) < version }

func (s *Step) notePin(version uint64, pin *pb.Pin) {
	s.pins.note(version, pin)
	s.Header.OldestPin = 0
	if s.pins.Before(schema.Never) {
		s.Header.OldestPin = s.pins.versions.FirstFrom(0) + 1
	}
}

// Pin keeps a version that is still retained. It touches no file and no block.
func (s *Step) Pin(version uint64, base bool) *pb.Pin {
	key, pin := schema.NumberKey(schema.Pins, version), &pb.Pin{}
	if !s.Rows.Get(key, pin) {
		pin.Version = cmp.Or(ReadVersion(s.Rows, version), &pb.Version{})
		pin.Version.Listed = nil
	}
	pin.Count++
	if base {
		pin.Bases++
	}
	s.Batch.Put(key, pin)
	s.notePin(version, pin)
	return pin
}

// Unpin is the inverse. If retention has passed the version, what was kept for it can be looked at again at leisure. That
// is only what died before the next pin, which has every later file that this one had.
func (s *Step) Unpin(version uint64, base bool) {
	key, pin := schema.NumberKey(schema.Pins, version), &pb.Pin{}
	if !s.Rows.Get(key, pin) {
		s.Rows.Fail(fmt.Errorf("version %d is unpinned more often than it was pinned", version))
		return
	}
	pin.Count--
	if base {
		pin.Bases--
	}
	if pin.Count > 0 {
		s.Batch.Put(key, pin)
	} else {
		s.Batch.Delete(key)
	}
	s.notePin(version, pin)
	s.releaseDeletions(version)
	upTo := version
	if base && pin.Bases == 0 {
		upTo = s.pins.bases.FirstFrom(version)
	} else if pin.Count == 0 {
		upTo = s.pins.versions.FirstFrom(version)
	}
	upTo = min(upTo, s.Header.Oldest)
	if upTo > version {
		s.addRangeCleanup(schema.NumberKey(schema.Kept, version+1), schema.NumberKey(schema.Kept, upTo+1))
	}
}
