package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/background"
)

// The backup of a namespace that keeps its history grows for ever, so a keeper never reads all of it while a leader waits.
// A start reads only the two ends of a large file. Each record was synced before the next, so a sound one at the end shows that all
// before it were written. What has rotted in between is found as any rot is, by the scrub, which begins at once and takes no lock.
const (
	// skimmedBytes at the end of a large file hold several records.
	skimmedBytes = 4 * runBytes
	// A large backup is scrubbed at leastScrubRate, or as much faster as takes a quarter of ScrubEvery.
	leastScrubRate = 16 << 20
)

// skim counts a large file of an earlier process in by its first record and its last few. It reports false, and has changed
// nothing, unless those are sound and reach to the file's very end.
func (c *chain) skim(p *part, file vfs.File) bool {
	info, err := file.Stat()
	if err != nil || info.Size() <= c.largeBytes {
		return false
	}
	first, record, err := readRecord(file, 0, c.group, nil)
	skimmed := *p
	if err != nil || !skimmed.add(first, len(record)) {
		return false
	}
	at, h, found := recordFrom(file, max(info.Size()-min(skimmedBytes, c.largeBytes/2), skimmed.bytes), c.group)
	if !found || !mayFollow(first, h) {
		return false
	}
	// It goes on as if the records before that one had been counted.
	skimmed.bytes, skimmed.index = at, h.after
	if h.kind != someEntries {
		skimmed.after, skimmed.index = h.after-1, h.index
	}
	for skimmed.bytes < info.Size() {
		h, record, err = readRecord(file, skimmed.bytes, c.group, record)
		if err != nil || !skimmed.add(h, len(record)) {
			return false
		}
	}
	*p, c.skimmed = skimmed, true
	return true
}

// mayFollow reports whether one file can have both records.
func mayFollow(first, later header) bool {
	if first.kind == someEntries {
		return later.kind == someEntries && later.index > first.index
	}
	return first.kind == someRows && later.kind != someEntries && later.index == first.index && later.after > 0
}

// recordFrom finds the first sound record that begins at an offset or within skimmedBytes after it.
func recordFrom(file io.ReaderAt, offset int64, group uint64) (at int64, h header, found bool) {
	window := make([]byte, skimmedBytes)
	n, err := file.ReadAt(window, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, h, false
	}
	mark := binary.LittleEndian.AppendUint64(nil, group)
	for from := groupAt; from < n; from++ {
		skipped := bytes.Index(window[from:n], mark)
		if skipped < 0 {
			break
		}
		from += skipped
		if h, _, err := firstRecord(window[from-groupAt:n], group); err == nil {
			return offset + int64(from-groupAt), h, true
		}
	}
	return 0, h, false
}

// isSound reads a large backup without its lock, and reports whether that has found nothing. Of a small one it reports false.
func (k *Keeper) isSound(ctx context.Context, c *chain) bool {
	c.mu.Lock()
	var parts []part
	var allBytes int64
	for _, p := range c.parts {
		parts, allBytes = append(parts, *p), allBytes+p.bytes
	}
	isLarge := c.read && c.unread == nil && allBytes > c.largeBytes
	c.skimmed = false
	c.mu.Unlock()
	if !isLarge {
		return false
	}
	rate := max(leastScrubRate, float64(allBytes)/(k.ScrubEvery/4).Seconds())
	rest := func(bytes int) { background.Sleep(ctx, time.Duration(float64(bytes)/rate*float64(time.Second))) }
	return !slices.ContainsFunc(parts, func(p part) bool { return !c.readsAs(ctx, p, rest) && c.has(p.serial) })
}

// readsAs reports whether a file still begins with the records that a part has counted.
func (c *chain) readsAs(ctx context.Context, want part, rest func(bytes int)) bool {
	file, err := c.fs.Open(c.path(&want))
	if err != nil {
		return false
	}
	defer file.Close()
	var found part
	for room := []byte(nil); found.bytes < want.bytes && ctx.Err() == nil; rest(len(room)) {
		var h header
		h, room, err = readRecord(file, found.bytes, c.group, room)
		if err != nil || !found.add(h, len(room)) {
			return false
		}
	}
	return ctx.Err() != nil || found.header == want.header
}

func (c *chain) has(serial uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.parts, func(p *part) bool { return p.serial == serial })
}

func (c *chain) wasSkimmed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.skimmed
}
