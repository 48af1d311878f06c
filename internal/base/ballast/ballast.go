// Package ballast keeps room on a disk from other programs, in files that are allocated in advance and hold nothing.
//
// Leaving room free keeps it only from Varve's own shards. A backup job or a runaway log takes it, and then the metadata has nowhere
// to write the entries that would make room. So the ballast is given up a piece at a time, and only for a write that has just
// found the disk full. That write is made again at once, before whatever has filled the disk can take the piece too.
package ballast

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	// A piece is this share of the whole, so that 100 GB take under 200 files, and one write gives little away.
	pieceParts     = 16
	leastPiece     = 1 << 20
	statBlockBytes = 512
)

// ErrUnsupported says that a file system cannot allocate room in advance.
var ErrUnsupported = errors.New("the file system allocates no room in advance")

// Ballast is a folder of pieces. Nothing in it is synced: a piece that a crash loses is laid again.
type Ballast struct {
	files vfs.FS
	dir   string
	bytes atomic.Uint64

	mu sync.Mutex
	// pieces are in the order of their laying, and the last is given up first.
	pieces []piece
	listed bool
	serial uint64
}

type piece struct {
	path  string
	bytes uint64
}

// New does not touch the disk. The pieces that are there are found when they are first needed.
func New(files vfs.FS, dir string) *Ballast { return &Ballast{files: files, dir: dir} }

// Bytes is the room that is held. It never waits for the disk.
func (b *Ballast) Bytes() uint64 { return b.bytes.Load() }

// Grow lays pieces until wantedBytes are held, and takes no more than spareBytes for that.
func (b *Ballast) Grow(wantedBytes, spareBytes uint64) error {
	b.noticeRemoval()
	for {
		laid, err := b.layOne(wantedBytes, spareBytes)
		if laid == 0 {
			return err
		}
		spareBytes -= min(spareBytes, laid)
	}
}

// Shrink gives up the pieces without which wantedBytes are still held.
func (b *Ballast) Shrink(wantedBytes uint64) {
	for b.dropOne(wantedBytes) {
	}
}

// yields reports whether a call has failed for lack of room, and there is now more.
func (b *Ballast) yields(err error) bool { return err != nil && errs.NoRoom(err) && b.dropOne(0) }

func (b *Ballast) layOne(wantedBytes, spareBytes uint64) (laidBytes uint64, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.list(); err != nil {
		return 0, err
	}
	bytes := max(leastPiece, wantedBytes/pieceParts)
	if b.Bytes() >= wantedBytes || bytes > spareBytes {
		return 0, nil
	}
	b.serial++
	path := b.files.PathJoin(b.dir, fmt.Sprintf("%016x", b.serial))
	if err := b.allocate(path, bytes); err != nil {
		_ = b.files.Remove(path) // If it stays, the next start finds it.
		return 0, err
	}
	b.add(piece{path, bytes})
	return bytes, nil
}

func (b *Ballast) allocate(path string, bytes uint64) error {
	if err := b.files.MkdirAll(b.dir, 0o700); err != nil {
		return err
	}
	file, err := b.files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = errors.Join(file.Preallocate(0, int64(bytes)), file.Close())
	if errors.Is(err, errors.ErrUnsupported) {
		return ErrUnsupported
	}
	if err != nil {
		return err
	}
	// Some file systems say that they have allocated, and have not.
	allocated, err := b.allocatedBytes(path)
	if err == nil && allocated < bytes {
		return ErrUnsupported
	}
	return err
}

func (b *Ballast) allocatedBytes(path string) (uint64, error) {
	info, err := b.files.Stat(path)
	if err != nil {
		return 0, err
	}
	if system, ok := info.Sys().(*syscall.Stat_t); ok {
		return uint64(system.Blocks) * statBlockBytes, nil
	}
	return 0, nil
}

func (b *Ballast) add(p piece) {
	b.pieces = append(b.pieces, p)
	b.bytes.Add(p.bytes)
}

func (b *Ballast) dropOne(leftBytes uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.list() != nil || len(b.pieces) == 0 {
		return false
	}
	last := b.pieces[len(b.pieces)-1]
	if b.Bytes()-last.bytes < leftBytes {
		return false
	}
	// An operator who is short of room may have removed it already.
	if err := b.files.Remove(last.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	b.pieces = b.pieces[:len(b.pieces)-1]
	b.bytes.Add(-last.bytes)
	return true
}

// noticeRemoval has the pieces listed anew if somebody has emptied the folder.
func (b *Ballast) noticeRemoval() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.pieces) == 0 {
		return
	}
	if _, err := b.files.Stat(b.pieces[0].path); errors.Is(err, fs.ErrNotExist) {
		b.pieces, b.listed = nil, false
		b.bytes.Store(0)
	}
}

// list takes up the pieces of an earlier process. Those of a directory that has been copied have lost their room, and are removed.
func (b *Ballast) list() error {
	if b.listed {
		return nil
	}
	names, err := b.files.List(b.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		var serial uint64
		if _, err := fmt.Sscanf(name, "%x", &serial); err != nil || name != fmt.Sprintf("%016x", serial) {
			continue
		}
		b.serial = serial
		path := b.files.PathJoin(b.dir, name)
		if bytes, _ := b.allocatedBytes(path); bytes > 0 {
			b.add(piece{path, bytes})
		} else {
			_ = b.files.Remove(path) // It takes no room if it stays.
		}
	}
	b.listed = true
	return nil
}
