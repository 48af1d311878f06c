package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
)

// Copies go to the appender a few at a time, so that the sync of a put never has many ahead of it on the disk.
const (
	copyBatchBytes   = 256 << 10
	copyBatchRecords = namesPerEdit
	// Each batch waits for a sync. In a busy store, or one whose tidier falls behind, batches are this many times as large.
	behindFactor = 4
	behindAfter  = time.Second
)

// removeDead removes the segments that no row points to. It does not
// matter that the index may forget why they are dead: every copy is synced in the log, where a start finds it,
// and what was purged is dropped again by dropMissing. So this writes nothing, and works on a full disk.
func (t *tidier) removeDead(recycle bool) error {
	var failure error
	for _, a := range t.disk.accounts.all() {
		if !a.dead() || a.unremoved && time.Now().Before(a.retryAt) {
			continue
		}
		if err := t.disk.failure(); err != nil {
			return err
		}
		t.disk.readers.letGo(fileID{segment: a.id})
		if recycle && !a.missing && t.appender.tails.recycle(a) {
			t.disk.accounts.forget(a.id)
			continue
		}
		if err := t.disk.fs.Remove(t.disk.segmentPath(a.id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			failure = err
			t.disk.accounts.change(a.id, func(a *account) { a.unremoved, a.retryAt = true, time.Now().Add(retryTicks*t.every) })
			continue
		}
		t.disk.accounts.forget(a.id)
	}
	return failure
}

// rewrite copies a segment's live records to the end of the log, which leaves it dead.
func (t *tidier) rewrite(ctx context.Context, id segmentID) error {
	t.appender.tails.leave(id)
	file, err := t.disk.fs.Open(t.disk.segmentPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		if err := t.disk.checkMounted(); err != nil {
			return err
		}
		t.disk.faults.noteLoss()
		t.disk.accounts.change(id, func(a *account) { a.missing, a.fileBytes = true, 0 })
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	if err := t.copyAll(ctx, file, t.index.recentIn(id)); err != nil || t.disk.accounts.liveBytes(id) == 0 {
		return err
	}
	entries, err := t.liveRecords(file, id)
	if err != nil {
		return err
	}
	if err := t.copyAll(ctx, file, entries); err != nil || t.disk.accounts.liveBytes(id) == 0 {
		return err
	}
	// A header that is damaged or cannot be read has hidden some records. Their rows still lead to what is left of them.
	entries = entries[:0]
	err = t.index.walk(block.ShardName{}, func(name block.ShardName, p place) bool {
		if p.at.segment == id {
			entries = append(entries, p.entry(name))
		}
		return ctx.Err() == nil
	})
	if err = cmp.Or(err, ctx.Err(), t.copyAll(ctx, file, entries)); err != nil {
		return err
	}
	t.index.editing.Lock() // so that a purge that has been applied has also been counted
	defer t.index.editing.Unlock()
	if left := t.disk.accounts.liveBytes(id); left != 0 {
		return fmt.Errorf("segment %x counts %d live bytes that no row accounts for", id, left)
	}
	return nil
}

// liveRecords reads only the headers, and returns those that rows point to.
func (t *tidier) liveRecords(file vfs.File, id segmentID) (live []entry, err error) {
	var slice background.Slice
	var all []entry
	b := make([]byte, headerBytes)
	for at := (position{segment: id}); at.offset < maxSegmentBytes; slice.GiveWay() {
		n, err := file.ReadAt(b, int64(at.offset))
		if transient(err) {
			return nil, err
		}
		h, understood := parseHeader(b)
		if !hasHeader(b[:n], at) || !understood {
			break
		}
		all = append(all, entry{header: h, at: at})
		at.offset += uint32(h.recordBytes())
	}
	slices.SortFunc(all, func(a, b entry) int { return a.name.Compare(b.name) })
	f := t.index.finder()
	defer f.close()
	for _, e := range all {
		slice.GiveWay()
		p, _, err := f.find(e.name)
		if err != nil {
			return nil, err
		}
		if p.at == e.at {
			live = append(live, e)
		}
	}
	return live, nil
}

// copyAll has the appender copy records. The copy of one that has been purged meanwhile gets no row.
func (t *tidier) copyAll(ctx context.Context, file vfs.File, entries []entry) error {
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.at.offset, b.at.offset) })
	entries = slices.Compact(entries)
	for len(entries) > 0 {
		factor, count, bytes := 1, 0, 0
		if since := t.behindSince.Load(); since != nil && time.Since(*since) > behindAfter || t.disk.busy.Load() {
			factor = behindFactor
		}
		for ; count < min(len(entries), factor*copyBatchRecords) && bytes < factor*copyBatchBytes; count++ {
			bytes += entries[count].recordBytes()
		}
		if err := cmp.Or(ctx.Err(), t.index.admit(freeingBacklogBytes)); err != nil {
			return err
		}
		if err := t.copyBatch(file, entries[:count], bytes); err != nil {
			return err
		}
		t.rewrittenBytes.Add(int64(bytes))
		entries = entries[count:]
	}
	return nil
}

func (t *tidier) copyBatch(file vfs.File, entries []entry, bytes int) error {
	records := recycle.Get(bytes + endBytes)
	defer recycle.Put(records)
	if err := readRecords(file, entries, records); err != nil {
		return err
	}
	rest := records
	for i, e := range entries {
		if err := t.noteDamage(e, rest[headerBytes:e.recordBytes()]); err != nil {
			return err
		}
		entries[i].from, rest = e.at, rest[e.recordBytes():]
	}
	done := make(chan error, 1)
	t.appender.add(&parcel{entries: entries, records: records, life: Enduring, done: func(err error) { done <- err }})
	return <-done
}

// readRecords lays records end to end, with one read for those that lie so already. It takes them as they are, so that damage
// stays as plain to a reader as it was. Zeros stand for what has been cut off the file.
func readRecords(file vfs.File, entries []entry, into []byte) error {
	for together := true; len(entries) > 0; {
		start, count, bytes := entries[0].at.offset, 1, entries[0].recordBytes()
		for ; together && count < len(entries) && entries[count].at.offset == start+uint32(bytes); count++ {
			bytes += entries[count].recordBytes()
		}
		if rest := into[headerBytes:bytes]; len(rest) > 0 {
			switch n, err := file.ReadAt(rest, int64(start)+headerBytes); {
			case err == nil || errors.Is(err, io.EOF):
				clear(rest[n:])
			case count == 1:
				return err
			default:
				together = false // What cannot be read may be only a header.
				continue
			}
		}
		entries, into = entries[count:], into[bytes:]
	}
	return nil
}

func (t *tidier) noteDamage(e entry, body []byte) error {
	if soundBody(e.header, body) {
		return nil
	}
	p, found, err := t.index.find(e.name)
	if found && p.trashed == 0 {
		t.disk.faults.note(e.name)
	}
	return err
}

// dropMissing removes the rows that point to segments without a file, in one walk of the index.
func (t *tidier) dropMissing(ctx context.Context) error {
	missing := map[segmentID]bool{}
	for _, a := range t.disk.accounts.all() {
		if a.missing && a.liveBytes != 0 {
			missing[a.id] = true
		}
	}
	if len(missing) == 0 {
		return nil
	}
	t.disk.log.Info("dropping the rows of segments that are gone", "dir", t.disk.dir, "segments", len(missing))
	var names []block.ShardName
	var failure error
	drop := func() {
		failure = t.index.update(names, freeingBacklogBytes, func(_ block.ShardName, p place) place {
			switch {
			case !missing[p.at.segment]:
			case p.kind == kindFile:
				p.at = position{} // whether it has a file is for a listing to find out
			default:
				p = place{}
			}
			return p
		})
		names = names[:0]
	}
	err := t.index.walk(block.ShardName{}, func(name block.ShardName, p place) bool {
		if missing[p.at.segment] {
			if names = append(names, name); len(names) == namesPerEdit {
				drop()
			}
		}
		return failure == nil && ctx.Err() == nil
	})
	if err = cmp.Or(err, failure); err == nil {
		drop()
	}
	return cmp.Or(err, failure)
}
