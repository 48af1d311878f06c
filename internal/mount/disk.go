package mount

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// diskFolder is the cache's own, within the one that it is given. It deletes nothing outside.
	diskFolder = "varve-pieces-1"
	// Each file counts as at least this, which also bounds how many a sweep has to look at.
	leastFileBytes = 16 << 10
	// A sweep leaves one part in so many of the cache free, and the next begins when half of that has been written.
	freeParts = 5
	// A piece that is read has its time renewed, but not at every read.
	touchAfter = time.Minute
)

// disk keeps pieces as files that are named by their hashes. Nothing in it is trusted or synced, and any file may go at any time.
// So it needs no index, and several mounts may share it. Its failures cost only time.
type disk struct {
	dir        string
	limitBytes int64
	// writtenBytes counts all that this mount has had to fetch.
	writtenBytes atomic.Int64

	mu sync.Mutex
	// roomBytes may be written before the next sweep has ended.
	roomBytes int64
	sweeping  bool
}

func openDisk(dir string, limitBytes int64) (*disk, error) {
	d := &disk{dir: filepath.Join(dir, diskFolder), limitBytes: limitBytes}
	if limitBytes == 0 {
		return d, nil
	}
	if err := os.MkdirAll(d.dir, 0o700); err != nil {
		return nil, err
	}
	d.sweep(0)
	return d, nil
}

func weightOf(size int64) int64 { return max(size, leastFileBytes) }

func (d *disk) pathOf(id pieceID) string {
	name := id.fileName()
	return filepath.Join(d.dir, name[:2], name)
}

// hasRoomForGuesses reports whether what is fetched now is likely to be there still when it is wanted.
func (d *disk) hasRoomForGuesses() bool {
	return d.writtenBytes.Load() < max(d.limitBytes, memoryBytes)/2
}

func (d *disk) has(id pieceID) bool {
	if d.limitBytes == 0 {
		return false
	}
	_, err := os.Lstat(d.pathOf(id))
	return err == nil
}

// read returns nil unless it has the very bytes.
func (d *disk) read(id pieceID) []byte {
	if d.limitBytes == 0 {
		return nil
	}
	file, err := os.Open(d.pathOf(id))
	if err != nil {
		return nil
	}
	defer file.Close()
	data := make([]byte, id.size)
	_, err = io.ReadFull(file, data)
	if err != nil || !id.matches(data) {
		return nil // The fetch that follows replaces it.
	}
	info, err := file.Stat()
	if err == nil && time.Since(info.ModTime()) > touchAfter {
		_ = os.Chtimes(file.Name(), time.Time{}, time.Now())
	}
	return data
}

// write needs no temporary name, since half a piece fails its hash.
func (d *disk) write(id pieceID, data []byte) {
	d.writtenBytes.Add(weightOf(id.size))
	if !d.takeRoom(weightOf(id.size)) {
		return
	}
	path := d.pathOf(id)
	err := os.WriteFile(path, data, 0o600)
	if errors.Is(err, fs.ErrNotExist) && os.MkdirAll(filepath.Dir(path), 0o700) == nil {
		err = os.WriteFile(path, data, 0o600)
	}
	if err != nil {
		_ = os.Remove(path)
	}
}

func (d *disk) takeRoom(bytes int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if bytes > d.limitBytes/freeParts {
		return false
	}
	fits := bytes <= d.roomBytes
	if fits {
		d.roomBytes -= bytes
	}
	if !d.sweeping && (!fits || d.roomBytes < d.limitBytes/freeParts/2) {
		d.sweeping = true
		go d.sweep(d.roomBytes)
	}
	return fits
}

type cachedFile struct {
	path           string
	weight, usedAt int64
}

// sweep deletes the files that were used longest ago, until a part of the cache is free. It may miss what is written
// meanwhile, which is the room that there was at its start, less the room at its end.
func (d *disk) sweep(roomAtStart int64) {
	var files []cachedFile
	var total int64
	_ = filepath.WalkDir(d.dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil //nolint:nilerr // Another mount may just have deleted it.
		}
		if info, err := entry.Info(); err == nil {
			files, total = append(files, cachedFile{path, weightOf(info.Size()), info.ModTime().UnixNano()}), total+weightOf(info.Size())
		}
		return nil
	})
	slices.SortFunc(files, func(a, b cachedFile) int { return cmp.Compare(a.usedAt, b.usedAt) })
	free := d.limitBytes / freeParts
	for ; total > d.limitBytes-free && len(files) > 0; files = files[1:] {
		if err := os.Remove(files[0].path); err == nil || errors.Is(err, fs.ErrNotExist) {
			total -= files[0].weight
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.roomBytes, d.sweeping = min(free, d.limitBytes-total)-(roomAtStart-d.roomBytes), false
}
