package store

import (
	"cmp"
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
	// maxRecycled bounds the dead segments that wait to be used again. Under bulky writes several die each second.
	maxRecycled, maxBulkyRecycled = 2, 8
	bulkyBytes                    = 64 << 10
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
func (d *disk) listSegments() ([]segmentID, error) {
	names, err := d.fs.List(d.path(segmentsDir))
	var ids []segmentID
	for _, name := range names {
		digits, ours := strings.CutSuffix(name, segmentSuffix)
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
	zeros := make([]byte, chunkBytes)
	for written := chunkBytes; written <= size && err == nil; written += chunkBytes {
		clear(zeros) // A vfs.File may change what it is given to write.
		if _, err = file.Write(zeros); err == nil && written%writeBackBytes == 0 {
			err = d.writeBack(file, written)
		}
	}
	if err == nil {
		err = d.sync(file.Sync)
	}
	if err != nil {
		d.discard(file)
		return blank{err: err}
	}
	return blank{file: file, size: size}
}

// recycle takes a dead segment's file for a blank, and reports whether it has. That saves writing as many zeros as records.
func (t *tails) recycle(a account) bool {
	d, most := t.disk, maxRecycled
	if t.young.bulky() {
		most = maxBulkyRecycled
	}
	if len(t.recycled) >= most || a.fileBytes < int64(max(minSegmentBytes, t.young.size/2)) || a.fileBytes > maxSegmentBytes {
		return false
	}
	path := d.path(tempDir, fmt.Sprintf("%016x", uint64(a.id)))
	if d.fs.Rename(d.segmentPath(a.id), path) != nil {
		return false
	}
	file, err := d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	switch {
	case err != nil:
		_ = d.fs.Remove(path) // or else the next start does
	case d.readers.inUse(a.id):
		d.discard(tempFile{file, path})
	default:
		t.recycled = append(t.recycled, blank{file: tempFile{file, path}, size: int(a.fileBytes)})
	}
	return true
}

// writeBack starts writing a file's first bytes to the disk, once those of the last call have arrived. So a
// large file never has much to write at once, and a small shard's sync never has much ahead of it.
func (d *disk) writeBack(file vfs.File, bytes int) error {
	return d.sync(func() error {
		_, err := file.SyncTo(int64(bytes))
		return err
	})
}

// tails are the two ends of the log. Most copies die within seconds, when they are re-coded, and a segment that has only
// those dies whole. So stripes, and records that have outlived their segment, go to segments of their own and are seldom moved.
type tails struct {
	disk           *disk
	young, lasting tail
	newest         segmentID
	recycled       []blank
}

func newTails(d *disk, newest segmentID) *tails {
	t := &tails{disk: d, newest: newest}
	t.young.tails, t.lasting.tails = t, t
	return t
}

// checkpoint is true once the index has every record that has been written.
func (t *tails) checkpoint() checkpoint {
	if t.young.end.segment < t.lasting.end.segment {
		return checkpoint{t.lasting.end, t.young.end}
	}
	return checkpoint{t.young.end, t.lasting.end}
}

// tail is an end of the log. A segment is written in one run of the process only, and never after an
// error, so no record is ever written where a torn one may lie.
type tail struct {
	*tails
	file  vfs.File // nil until there is something to write
	end   position
	size  int
	grows bool       // it began empty
	next  chan blank // nil unless a blank is ready or on its way
	// typicalBytes is a moving average of the writes.
	typicalBytes int
}

// bulky reports whether writes are so large that zeros would cost the disk more than they save each sync.
func (t *tail) bulky() bool { return t.typicalBytes >= bulkyBytes }

// room returns how many bytes write can take.
func (t *tail) room() int {
	if t.file == nil {
		return 0
	}
	return t.size - int(t.end.offset)
}

// write appends records that were encoded for t.end and are followed by endBytes, and syncs them.
func (t *tail) write(ended []byte) error {
	records := ended[:len(ended)-endBytes]
	if t.grows {
		ended = records
	}
	// Before the write, since one that fails may still lengthen the file.
	t.disk.accounts.change(t.end.segment, func(a *account) {
		a.fileBytes = max(a.fileBytes, int64(t.end.offset)+int64(len(records)))
	})
	if _, err := t.file.WriteAt(ended[:min(len(ended), t.room())], int64(t.end.offset)); err != nil {
		t.closeSegment()
		if !outOfSpace(err) {
			t.disk.fail(err)
		}
		return err
	}
	if err := t.disk.sync(t.file.SyncData); err != nil {
		return err
	}
	t.end.offset += uint32(len(records))
	t.typicalBytes += (len(records) - t.typicalBytes) / 16
	return nil
}

// prepare starts on the next blank once a quarter of the segment is used, unless it would only lie idle.
func (t *tail) prepare() {
	if t.next != nil || len(t.recycled) > 0 || t.room() >= t.size*3/4 || t.disk.quiet.Load() || t.bulky() {
		return
	}
	size := min(2*t.size, maxSegmentBytes)
	if t.disk.admit(size) != nil || t.disk.pressed() {
		return
	}
	next := make(chan blank, 1)
	t.next = next
	go func() { next <- t.disk.writeBlank(size) }()
}

// prepared waits for the blank that is on its way, if any.
func (t *tail) prepared() (blank, bool) {
	if t.next == nil {
		// Commits wait for the young tail's syncs, so it has the first claim.
		if len(t.recycled) == 0 || t == &t.lasting && len(t.recycled) <= maxRecycled {
			return blank{}, false
		}
		b := t.recycled[0]
		t.recycled = slices.Delete(t.recycled, 0, 1)
		return b, true
	}
	b := <-t.next
	t.next = nil
	return b, b.err == nil
}

// advance begins a new segment. One that is begun for bulky writes has no zeros, and grows as it is written. So does a
// lasting one: few wait for its syncs, and an unused end would be the very waste that records are copied to be rid of.
func (t *tail) advance() error {
	t.closeSegment()
	b, ready := t.prepared()
	if !ready {
		zeroBytes := minSegmentBytes
		if t == &t.lasting || t.bulky() {
			zeroBytes = 0
		}
		if b = t.disk.writeBlank(zeroBytes); b.err != nil {
			return b.err
		}
	}
	t.newest = t.newest.next()
	t.end = position{segment: t.newest}
	if err := t.disk.fs.Rename(b.file.path, t.disk.segmentPath(t.end.segment)); err != nil {
		t.disk.discard(b.file)
		return err
	}
	t.file, t.size, t.grows = b.file.File, cmp.Or(b.size, maxSegmentBytes), b.size == 0
	t.disk.accounts.change(t.end.segment, func(a *account) { a.fileBytes, a.open = int64(b.size), true })
	err := t.disk.syncDir(t.disk.path(segmentsDir))
	if err != nil {
		t.closeSegment()
	}
	return err
}

// leave sees to it that nothing more is written to a segment.
func (t *tails) leave(id segmentID) {
	for _, each := range [...]*tail{&t.young, &t.lasting} {
		if each.end.segment == id {
			each.closeSegment()
		}
	}
}

func (t *tail) closeSegment() {
	if t.file != nil {
		_ = t.file.Close() // whatever has a receipt is synced
		t.file = nil
		t.disk.accounts.change(t.end.segment, func(a *account) { a.open = false })
	}
}

func (t *tails) close() {
	t.young.closeSegment()
	t.lasting.closeSegment()
	t.dropBlank()
}

func (t *tails) dropBlank() {
	for t.young.next != nil || len(t.recycled) > 0 {
		if b, ready := t.young.prepared(); ready {
			t.disk.discard(b.file)
		}
	}
}
