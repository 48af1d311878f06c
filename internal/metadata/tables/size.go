package tables

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Bytes is about what a group's rows take on the disk, or will once they are written back. It is 0 if the tables cannot say.
func (db *DB) Bytes(group uint64) int64 {
	if db.enter() != nil {
		return 0
	}
	defer db.users.Done()
	g := db.groupOf(group)
	diskBytes, _ := g.diskBytes(allKeys())
	return max(diskBytes, g.recordBytes()/inflation)
}

func (g *group) recordBytes() (bytes int64) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	for _, t := range g.forest.planted {
		bytes += int64(t.sizeBytes())
	}
	return bytes
}

// Cuts returns rising keys beyond lower that divide a group's rows into ranges of about so many bytes on the disk, and at most so
// many keys. It goes by Pebble's files, so no range is much smaller than one of those.
func (db *DB) Cuts(group uint64, lower []byte, rangeBytes int64, most int) (cuts [][]byte, err error) {
	if err := db.enter(); err != nil {
		return nil, err
	}
	defer db.users.Done()
	first, end := appendKey(nil, group, lower), groupRange(group).End
	levels, err := db.pebble.SSTables(pebble.WithKeyRangeFilter(first, end))
	if err != nil {
		return nil, err
	}
	files := slices.Concat(levels...)
	slices.SortFunc(files, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var gathered int64
	for _, file := range files {
		start := file.Smallest.UserKey
		isLater := bytes.Compare(start, first) > 0 && bytes.Compare(start, end) < 0
		// A range that has history has little else, so that it can be compressed as that is.
		isOtherKind := isLater && gathered > 0 && db.layout.isHistory(start[prefixBytes:]) != db.layout.isHistory(first[prefixBytes:])
		if (isOtherKind || isLater && gathered >= rangeBytes) && len(cuts) < most {
			cuts, first, gathered = append(cuts, bytes.Clone(start[prefixBytes:])), start, 0
		}
		gathered += int64(file.Size)
	}
	return cuts, nil
}
