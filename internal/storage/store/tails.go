package store

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Life says how long a small shard is likely to stay. The log has an end for each, so that the records of a segment die at about
// the same time, and few have to be moved.
type Life uint32

const (
	// Young shards are copies, most of which die when they are re-coded.
	Young Life = iota
	// Lasting shards are the stripes that clients write. The records of large shards lie among them.
	Lasting
	// Recoded shards are what upkeep writes. No client waits for these, or for the next.
	Recoded
	// Enduring shards have outlived a pack or a segment.
	Enduring

	tailCount = iota
)

// maxRecycled bounds the dead segments that wait to be used again. In a busy store several die each second.
const maxRecycled, maxBusyRecycled = 2, 6

// tails is what the ends share. Each is written and synced by itself, so a commit's copies never wait behind upkeep.
type tails struct {
	disk *disk
	ends [tailCount]tail

	mu       sync.Mutex
	newest   segmentID
	recycled []blank
	// indexed is, for each end, where the first record lies or will lie that the index has not been given.
	indexed checkpoint
}

func newTails(d *disk, newest segmentID) *tails {
	t := &tails{disk: d, newest: newest}
	for i := range t.ends {
		t.ends[i] = tail{tails: t, life: Life(i), turn: make(chan struct{}, 1)}
	}
	return t
}

// begin names an end's next segment. The checkpoint has it at once, or else that of another end could pass it by.
func (t *tails) begin(life Life) position {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.newest = t.newest.next()
	t.indexed[life] = position{segment: t.newest}
	return position{segment: t.newest}
}

// reach returns the checkpoint for an edit that gives the index all of an end's records.
func (t *tails) reach(life Life, end position) checkpoint {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.indexed[life] = end
	c := t.indexed
	slices.SortFunc(c[:], func(a, b position) int { return cmp.Compare(b.segment, a.segment) })
	return c
}

// recycle takes a dead segment's file for a blank, and reports whether it has. That saves writing as many zeros as records.
func (t *tails) recycle(a account) bool {
	d := t.disk
	if !t.wants(a.fileBytes) {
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
	case d.readers.inUse(fileID{segment: a.id}):
		d.discard(tempFile{file, path})
	default:
		t.mu.Lock()
		defer t.mu.Unlock()
		t.recycled = append(t.recycled, blank{file: tempFile{file, path}, size: int(a.fileBytes)})
	}
	return true
}

func (t *tails) wants(fileBytes int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	most, youngBytes := maxRecycled, t.disk.accounts.account(t.indexed[Young].segment).fileBytes
	if t.disk.busy.Load() {
		most = maxBusyRecycled
	}
	return len(t.recycled) < most && fileBytes >= max(minSegmentBytes, youngBytes/2) && fileBytes <= maxSegmentBytes
}

func (t *tails) recycledCount() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.recycled)
}

// takeRecycled leaves so many for others.
func (t *tails) takeRecycled(left int) (b blank, taken bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	taken = len(t.recycled) > left
	if taken {
		b = t.recycled[0]
		t.recycled = slices.Delete(t.recycled, 0, 1)
	}
	return b, taken
}

// each runs task for every end, between two of its batches.
func (t *tails) each(task func(*tail)) {
	for i := range t.ends {
		t.ends[i].inTurn(task)
	}
}

// leave sees to it that nothing more is written to a segment.
func (t *tails) leave(id segmentID) {
	if !t.disk.accounts.account(id).open {
		return
	}
	t.each(func(end *tail) {
		if end.end.segment == id {
			end.closeSegment()
		}
	})
}

func (t *tails) dropBlanks() {
	t.ends[Young].inTurn(func(young *tail) {
		for b, ready := young.prepared(); ready; b, ready = young.prepared() {
			t.disk.discard(b.file)
		}
	})
}

func (t *tails) close() {
	t.each((*tail).closeSegment)
	t.dropBlanks()
}
