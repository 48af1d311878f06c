package store

import (
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

// maxIdleFiles bounds the files that stay open between reads.
const maxIdleFiles = 256

// fileID names a segment, or else a large shard's file.
type fileID struct {
	segment segmentID
	large   block.ShardName
}

func (d *disk) pathOf(id fileID) string {
	if id.segment == 0 {
		return d.largePath(id.large)
	}
	return d.segmentPath(id.segment)
}

// sharedFiles lets the small reads of a file share one descriptor. It also knows who may still be reading one that
// has been taken away, so that it is not written over meanwhile.
type sharedFiles struct {
	mu   sync.Mutex
	open map[fileID]*sharedFile
}

type sharedFile struct {
	id    fileID
	users int // guarded by sharedFiles.mu

	opening sync.Once
	path    string
	file    vfs.File
	err     error

	identifying sync.Once
	identity    os.FileInfo
}

// stillNamed reports whether the segment's name is sure to lead to the file that is open. That is cheaper than to open it again.
func (d *disk) stillNamed(s *sharedFile) bool {
	s.identifying.Do(func() { s.identity, _ = s.file.Stat() }) // Without one it is never sure.
	now, err := d.fs.Stat(s.path)
	return err == nil && s.identity != nil && sameFile(s.identity, now)
}

// openShared counts its caller in before it opens the file. Give it back with closeShared.
func (d *disk) openShared(id fileID) (*sharedFile, error) {
	r := &d.readers
	r.mu.Lock()
	s := r.open[id]
	if s == nil {
		s = &sharedFile{id: id}
		r.open[id] = s
	}
	s.users++
	r.mu.Unlock()
	s.opening.Do(func() {
		s.path = d.pathOf(id)
		s.file, s.err = d.fs.Open(s.path)
	})
	if s.err != nil {
		d.closeShared(s)
		return nil, s.err
	}
	return s, nil
}

func (d *disk) closeShared(s *sharedFile) {
	r := &d.readers
	r.mu.Lock()
	s.users--
	last := s.users == 0 && (s.err != nil || len(r.open) > maxIdleFiles)
	if last {
		delete(r.open, s.id)
	}
	r.mu.Unlock()
	if last && s.err == nil {
		_ = s.file.Close() // it was only read
	}
}

func (r *sharedFiles) inUse(id fileID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.open[id] != nil
}

// closeIdle is called by the tidier, so that a file which has been removed or replaced is soon let go.
func (r *sharedFiles) closeIdle() { r.closeIdleIf(func(fileID) bool { return true }) }

func (r *sharedFiles) letGo(id fileID) { r.closeIdleIf(func(open fileID) bool { return open == id }) }

func (r *sharedFiles) closeIdleIf(chosen func(fileID) bool) {
	var idle []vfs.File
	r.mu.Lock()
	for id, s := range r.open {
		if s.users == 0 && chosen(id) {
			idle = append(idle, s.file)
			delete(r.open, id)
		}
	}
	r.mu.Unlock()
	for _, file := range idle {
		_ = file.Close() // it was only read
	}
}
