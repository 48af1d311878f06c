package store

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const bulkyBytes = 64 << 10

// tail is an end of the log. A segment is written in one run of the process only, and never after an
// error, so no record is ever written where a torn one may lie.
type tail struct {
	*tails
	life Life
	// turn is held by whoever uses the rest.
	turn chan struct{}

	file  vfs.File // nil until there is something to write
	end   position
	size  int
	grows bool       // it began empty
	next  chan blank // nil unless a blank is ready or on its way
	named chan error // nil once the segment's name is synced
	// typicalBytes is a moving average of what a sync is for.
	typicalBytes, unsyncedBytes int
}

func (t *tail) inTurn(work func(*tail)) {
	t.turn <- struct{}{}
	defer func() { <-t.turn }()
	work(t)
}

// checkpoint is true once the index has every record that this end has written.
func (t *tail) checkpoint() checkpoint { return t.reach(t.life, t.end) }

// wantsZeros is false where they would cost the disk more than they save each sync. Few wait for the syncs of the other
// ends, and an unused part of their segments would be the very waste that records are moved to be rid of.
//
// A store takes seconds to count as busy. Until then it would write ever larger blanks, just as the disk meets a new load (journal 387).
func (t *tail) wantsZeros() bool {
	loaded := t.disk.busy.Load() || t.disk.surging.Load()
	return t.life == Young && t.typicalBytes < bulkyBytes && !loaded
}

// room returns how many bytes write can take.
func (t *tail) room() int {
	if t.file == nil {
		return 0
	}
	return t.size - int(t.end.offset)
}

// write appends records that were encoded for t.end and are followed by endBytes.
func (t *tail) write(ended []byte) error {
	records := ended[:len(ended)-endBytes]
	if len(records) == 0 {
		return nil
	}
	if t.grows {
		ended = records
		// Before the write, since one that fails may still lengthen the file.
		t.disk.accounts.change(t.end.segment, func(a *account) { a.fileBytes = int64(t.end.offset) + int64(len(records)) })
	}
	if _, err := t.file.WriteAt(ended[:min(len(ended), t.room())], int64(t.end.offset)); err != nil {
		t.closeSegment()
		if !errs.NoRoom(err) {
			t.disk.fail(err)
		}
		return err
	}
	t.end.offset += uint32(len(records))
	t.unsyncedBytes += len(records)
	return nil
}

func (t *tail) sync() error {
	began := time.Now()
	if err := t.disk.sync(t.file.SyncData); err != nil {
		return err
	}
	if t.disk.synced != nil && (t.life == Young || t.life == Lasting) {
		t.disk.synced(time.Since(began))
	}
	if err := t.awaitName(); err != nil {
		t.closeSegment()
		return err
	}
	t.typicalBytes, t.unsyncedBytes = t.typicalBytes+(t.unsyncedBytes-t.typicalBytes)/16, 0
	return nil
}

// prepare starts on the next blank once a quarter of the segment is used, unless it would only lie idle.
func (t *tail) prepare() {
	if t.next != nil || t.room() >= t.size*3/4 || t.disk.quiet.Load() || !t.wantsZeros() || t.recycledCount() > 0 {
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
	if t.next != nil {
		b := <-t.next
		t.next = nil
		if b.err == nil {
			return b, true
		}
	}
	switch {
	case t.life == Young || t.life == Lasting: // Commits wait for their many syncs, so they have the first claim.
		return t.takeRecycled(0)
	case t.life == Recoded || t.typicalBytes >= bulkyBytes:
		return t.takeRecycled(maxRecycled)
	}
	return blank{}, false
}

// advance begins a new segment. One that has no zeros grows as it is written.
func (t *tail) advance() error {
	t.closeSegment()
	b, ready := t.prepared()
	if !ready {
		zeroBytes := 0
		if t.wantsZeros() {
			zeroBytes = minSegmentBytes
		}
		b = t.disk.writeBlank(zeroBytes)
		if b.err != nil {
			return b.err
		}
	}
	t.end = t.begin(t.life)
	if err := t.disk.fs.Rename(b.file.path, t.disk.segmentPath(t.end.segment)); err != nil {
		t.disk.discard(b.file)
		return err
	}
	t.file, t.size, t.grows = b.file.File, cmp.Or(b.size, maxSegmentBytes), b.size == 0
	t.disk.accounts.change(t.end.segment, func(a *account) { a.fileBytes, a.open = int64(b.size), true })
	named := make(chan error, 1)
	t.named = named
	go func() { named <- t.disk.syncDir(t.disk.path(segmentsDir)) }()
	return nil
}

// awaitName waits for the sync of a new segment's name, which runs beside that of its first records.
func (t *tail) awaitName() (err error) {
	if t.named != nil {
		err, t.named = <-t.named, nil
	}
	return err
}

func (t *tail) closeSegment() {
	if t.file != nil {
		_ = t.awaitName()  // nothing has a receipt then
		_ = t.file.Close() // whatever has a receipt is synced
		t.file = nil
		t.disk.accounts.change(t.end.segment, func(a *account) { a.open = false })
	}
}
