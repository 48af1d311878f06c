package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Segments start small at each start and double, so that a quiet store, or one that keeps restarting,
// wastes little.
const (
	minSegmentBytes = 1 << 20
	maxSegmentBytes = 32 << 20
	segmentSuffix   = ".segment"
	// The last record is followed by this many zeros, or the file's end. Whatever lies beyond is from the file's earlier use.
	endBytes = headerBytes
)

// segmentID is a serial number in its upper half, and in its lower half a random salt for the checksums of
// headers. The salt is in the file's name so that no damage to the file can take it away.
type segmentID uint64

func (id segmentID) salt() uint32    { return uint32(id) }
func (id segmentID) next() segmentID { return (id>>32+1)<<32 | segmentID(rand.Uint32()) }

func (d *disk) segmentPath(id segmentID) string {
	return d.path(segmentsDir, fmt.Sprintf("%016x%s", uint64(id), segmentSuffix))
}

// listSegments returns the segments, oldest first.
func (d *disk) listSegments() ([]segmentID, error) { return d.listSegmentsWith(segmentSuffix) }

func (d *disk) listSegmentsWith(suffix string) ([]segmentID, error) {
	names, err := d.fs.List(d.path(segmentsDir))
	var ids []segmentID
	for _, name := range names {
		digits, ours := strings.CutSuffix(name, suffix)
		if id, err := strconv.ParseUint(digits, 16, 64); ours && err == nil {
			ids = append(ids, segmentID(id))
		}
	}
	slices.Sort(ids)
	return ids, err
}

// blank is a file that is to become a segment: zeros, or better a dead segment, whose records have another salt and
// so pass for none. Writing over synced bytes changes neither the file's length nor its extents, so a sync has only
// the records to write.
type blank struct {
	file tempFile
	size int
	err  error
}

func (d *disk) writeBlank(size int) blank {
	file, err := d.createTemp()
	if err != nil {
		return blank{err: err}
	}
	zeros := make([]byte, min(size, chunkBytes))
	for written := chunkBytes; written <= size && err == nil; written += chunkBytes {
		clear(zeros) // A vfs.File may change what it is given to write.
		if _, err = file.Write(zeros); err == nil && written%writeBackBytes == 0 {
			err = d.writeBack(file, written)
		}
	}
	if err == nil && size > 0 {
		err = d.sync(file.Sync)
	}
	if err != nil {
		d.discard(file)
		return blank{err: err}
	}
	return blank{file: file, size: size}
}

// writeBack starts writing a file's first bytes to the disk, once those of the last call have arrived. So a
// large file never has much to write at once, and a small shard's sync never has much ahead of it.
func (d *disk) writeBack(file vfs.File, bytes int) error {
	return d.sync(func() error {
		_, err := file.SyncTo(int64(bytes))
		return err
	})
}
