package tables

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/recycle"
)

const readThroughBytes = 128 << 10

// readThrough is a file that one goroutine goes through once. It has one call of the system serve many of Pebble's small blocks.
type readThrough struct {
	vfs.File
	held   []byte
	heldAt int64
}

func newReadThrough(f vfs.File) *readThrough {
	return &readThrough{File: f, held: recycle.Get(readThroughBytes)[:0]}
}

// ReadAt leaves errors to a read of just what is asked for, since they may lie beyond that.
func (f *readThrough) ReadAt(into []byte, offset int64) (int, error) {
	if !f.holds(offset, len(into)) && len(into) < readThroughBytes/4 {
		f.fetch(offset)
	}
	if !f.holds(offset, len(into)) {
		return f.File.ReadAt(into, offset)
	}
	return copy(into, f.held[offset-f.heldAt:]), nil
}

func (f *readThrough) fetch(offset int64) {
	f.held, f.heldAt = f.held[:0], offset
	if info, err := f.Stat(); err == nil && offset >= 0 && offset < info.Size() {
		if n, err := f.File.ReadAt(f.held[:min(readThroughBytes, info.Size()-offset)], offset); err == nil {
			f.held = f.held[:n]
		}
	}
}

func (f *readThrough) holds(offset int64, bytes int) bool {
	return offset >= f.heldAt && offset+int64(bytes) <= f.heldAt+int64(len(f.held))
}

func (f *readThrough) Close() error {
	recycle.Put(f.held)
	f.held = nil
	return f.File.Close()
}
