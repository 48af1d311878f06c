package store

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

const (
	maxSpentBytes = 1 << 30
	// Spent files are wanted while two shards of their size have come within this time.
	spentWantedFor = 3 * time.Second
)

// spentFiles keeps the files of purged large shards while others of just their size are coming, as those of full blocks are.
// Writing over one spares the file system its blocks, the kernel its pages and the disk a discard.
type spentFiles struct {
	mu    sync.Mutex
	size  int          // of the shards
	came  [2]time.Time // the last two, the earlier first
	paths []string
	// reading counts who has a large shard open, since that must not be written over.
	reading map[block.ShardName]int
}

// openOwn opens a large shard's file. The shard's close counts its reader out again.
func (d *disk) openOwn(name block.ShardName, size int) (shard, error) {
	d.spent.countReader(name, +1)
	file, err := d.fs.Open(d.largePath(name))
	if err != nil {
		d.spent.countReader(name, -1)
		return shard{}, err
	}
	return shard{file: file, name: name, size: size, disk: d, own: true}, nil
}

func (s *spentFiles) countReader(name block.ShardName, change int) (readers int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reading[name] += change; s.reading[name] == 0 {
		delete(s.reading, name)
	}
	return s.reading[name]
}

// fileFor returns a file that is empty, or as long as the record of a shard of that size.
func (d *disk) fileFor(size int) (tempFile, error) {
	if path := d.spent.take(size); path != "" {
		if file, err := d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err == nil {
			return tempFile{file, path}, nil
		}
		_ = d.fs.Remove(path) // or else the next start does
	}
	return d.createTemp()
}

func (s *spentFiles) take(size int) (path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.paths) == 0 && (size > s.size || time.Since(s.came[1]) >= spentWantedFor) {
		s.size, s.came = size, [2]time.Time{}
	}
	if size != s.size {
		return ""
	}
	s.came = [2]time.Time{s.came[1], time.Now()}
	return s.pop()
}

func (s *spentFiles) wanted() bool { return time.Since(s.came[0]) < spentWantedFor }

func (s *spentFiles) pop() (path string) {
	if last := len(s.paths) - 1; last >= 0 {
		path, s.paths = s.paths[last], s.paths[:last]
	}
	return path
}

// spentFile has lost its shard's name. It may be written over only once that is synced.
type spentFile struct {
	path string
	size int
}

// retire takes a large shard's name away, and returns its file if that is worth keeping beside so many more.
func (s *Store) retire(name block.ShardName, size, others int) (kept []spentFile, err error) {
	d := s.disk
	d.readers.letGo(fileID{large: name})
	if !d.spent.wants(size, others, d.spaceBytes()/freeParts) {
		return nil, s.pacing.remove(d, d.largePath(name))
	}
	path := d.path(tempDir, fmt.Sprintf("%016x", rand.Uint64()))
	if err := d.fs.Rename(d.largePath(name), path); err != nil {
		return nil, s.pacing.remove(d, d.largePath(name))
	}
	info, err := d.fs.Stat(path)
	if err != nil || info.Size() != int64(header{kind: kindBytes, size: size}.recordBytes()) || linkedElsewhere(info) ||
		d.spent.countReader(name, 0) > 0 || d.readers.inUse(fileID{large: name}) {
		_ = s.pacing.remove(d, path) // or else the next start does
		return nil, nil
	}
	return []spentFile{{path, size}}, nil
}

func (s *spentFiles) wants(size, others int, roomBytes int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return size == s.size && s.wanted() && int64(len(s.paths)+others+1)*int64(size) <= min(roomBytes, maxSpentBytes)
}

func (d *disk) keepSpent(files []spentFile) {
	for _, f := range files {
		if !d.spent.keep(f) {
			_ = d.fs.Remove(f.path) // or else the next start does
		}
	}
}

func (s *spentFiles) keep(f spentFile) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.size == s.size {
		s.paths = append(s.paths, f.path)
	}
	return f.size == s.size
}

// dropSpent gives their room back once they are no longer wanted, or at once.
func (d *disk) dropSpent(atOnce bool) {
	var paths []string
	d.spent.mu.Lock()
	if atOnce || !d.spent.wanted() {
		paths, d.spent.paths = d.spent.paths, nil
	}
	d.spent.mu.Unlock()
	for _, path := range paths {
		_ = d.fs.Remove(path) // or else the next start does
	}
}
