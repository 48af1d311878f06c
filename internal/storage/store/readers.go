package store

import (
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxIdleFiles bounds the segments that stay open between reads. That is 8 GiB of them.
const maxIdleFiles = 256

// segmentReaders lets the reads of a segment share one open file. It also knows who may still be reading one that
// has been taken away, so that it is not written over meanwhile.
type segmentReaders struct {
	mu   sync.Mutex
	open map[segmentID]*openSegment
}

type openSegment struct {
	id    segmentID
	users int // guarded by segmentReaders.mu

	opening sync.Once
	path    string
	file    vfs.File
	err     error

	identifying sync.Once
	identity    os.FileInfo
}

// stillNamed reports whether the segment's name is sure to lead to the file that is open. That is cheaper than to open it again.
func (d *disk) stillNamed(s *openSegment) bool {
	s.identifying.Do(func() { s.identity, _ = s.file.Stat() }) // Without one it is never sure.
	now, err := d.fs.Stat(s.path)
	return err == nil && s.identity != nil && sameFile(s.identity, now)
}

// openSegment counts its caller in before it opens the file. Give the segment back with closeSegment.
func (d *disk) openSegment(id segmentID) (*openSegment, error) {
	r := &d.readers
	r.mu.Lock()
	s := r.open[id]
	if s == nil {
		s = &openSegment{id: id}
		r.open[id] = s
	}
	s.users++
	r.mu.Unlock()
	s.opening.Do(func() {
		s.path = d.segmentPath(id)
		s.file, s.err = d.fs.Open(s.path)
	})
	if s.err != nil {
		d.closeSegment(s)
		return nil, s.err
	}
	return s, nil
}

func (d *disk) closeSegment(s *openSegment) {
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

func (r *segmentReaders) inUse(id segmentID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.open[id] != nil
}

// closeIdle comes at every tick of the tidier, so that a file which has been removed or replaced is soon let go.
func (r *segmentReaders) closeIdle() { r.closeIdleIf(func(segmentID) bool { return true }) }

func (r *segmentReaders) closeIdleIf(chosen func(segmentID) bool) {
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
