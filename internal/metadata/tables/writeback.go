package tables

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// writeBackFileBytes lets compactions take a write-back a part at a time.
	writeBackFileBytes = 8 << 20
	// A part gets no file of its own for less than this share of a generation, since each file costs a sync.
	leastPartShare    = 256
	writeBackCategory = vfs.DiskWriteCategory("write-back")
)

// beginWriteBack covers all of a group's cleared spans, and the records up to a generation. It needs the lock.
func (f *flush) beginWriteBack(g *group, upTo generation) *sortedChanges {
	g.holdStored()
	g.writing, g.clearedSince = max(g.writing, upTo), nil
	g.rewrites++
	return &sortedChanges{
		files: &f.rows, group: g.id, parts: append([]string{""}, f.parts...), leastPartBytes: uint64(f.generationBytes / leastPartShare),
		table: -1, ahead: g.cleared, added: additions{to: [...]*filter{g.filter, g.nextFilter}},
	}
}

// sortedChanges writes one group's records and cleared spans. In one file a range deletion hides only what lies below,
// as a cleared span does, so no file ends within one.
type sortedChanges struct {
	files          *newFiles
	group          uint64
	parts          []string
	leastPartBytes uint64
	// ahead are the spans that have yet to be written. The last that was ends at clearedTo.
	ahead     spans
	clearedTo []byte
	added     additions
	// table is that of the last key, or -1.
	table int
}

func (s *sortedChanges) write(key, value []byte) {
	s.clearUpTo(key)
	cleared := bytes.Compare(key, s.clearedTo) < 0
	if !cleared {
		s.reach(key)
	}
	if len(value) > 0 {
		s.added.add(hashOf(key))
		s.files.set(s.group, key, value)
	} else if !cleared {
		s.files.delete(s.group, key)
	}
	if !cleared {
		s.files.endBeyond(writeBackFileBytes)
	}
}

func (s *sortedChanges) end() {
	s.clearUpTo([]byte{endOfKeys})
	s.added.flush()
}

// clearUpTo writes the spans that begin at or before a key.
func (s *sortedChanges) clearUpTo(key []byte) {
	for ; len(s.ahead) > 0 && bytes.Compare(s.ahead[0].lower, key) <= 0; s.ahead = s.ahead[1:] {
		s.clearedTo = s.ahead[0].upper
		s.reach(s.ahead[0].lower)
		s.files.deleteRange(s.group, s.ahead[0])
	}
}

// reach ends the file if a key begins another part, or is compressed in another way.
func (s *sortedChanges) reach(key []byte) {
	if table := tableOf(key); table != s.table {
		isPacked := s.files.db.layout.packed.Load().around(appendKey(nil, s.group, key)) != nil
		if isPacked != s.files.isPacked {
			s.files.endBeyond(0)
		}
		s.table = table
	}
	for ; len(s.parts) > 0 && s.parts[0] <= string(key); s.parts = s.parts[1:] {
		s.files.endBeyond(s.leastPartBytes)
	}
}

func groupRange(id uint64) pebble.KeyRange {
	return pebble.KeyRange{Start: appendKey(nil, id, nil), End: appendKey(nil, id, []byte{endOfKeys})}
}
