package tables

import (
	"errors"
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errAbandoned = errors.New("the tables could not be closed, and were abandoned")

// fence can cut a Pebble that will not close off from its folder, as the end of its process would. A user may
// never leave, and new tables must be able to take the place of the old all the same.
// Files that are open already are no business of the fence: a failed disk refuses writes to those.
type fence struct {
	vfs.FS
	mu     sync.RWMutex
	raised bool
	unlock func() error
}

// raise returns once nothing more will be opened, made, moved or removed, and the folder's lock is free.
func (f *fence) raise() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.raised = true
	return f.unlock()
}

// pass makes a refusal slow, since Pebble tries again at once.
func (f *fence) pass(step func() error) error {
	f.mu.RLock()
	if !f.raised {
		defer f.mu.RUnlock()
		return step()
	}
	f.mu.RUnlock()
	time.Sleep(retryPause)
	return errAbandoned
}

func (f *fence) open(step func() (vfs.File, error)) (file vfs.File, err error) {
	err = f.pass(func() error {
		file, err = step()
		return err
	})
	return file, err
}

type closerFunc func() error

func (c closerFunc) Close() error { return c() }

func (f *fence) Lock(name string) (io.Closer, error) {
	lock, err := f.FS.Lock(name)
	if err != nil {
		return nil, err
	}
	f.unlock = sync.OnceValue(lock.Close)
	return closerFunc(f.unlock), nil
}

func (f *fence) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.open(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *fence) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.open(func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

func (f *fence) Link(from, to string) error {
	return f.pass(func() error { return f.FS.Link(from, to) })
}
func (f *fence) Rename(from, to string) error {
	return f.pass(func() error { return f.FS.Rename(from, to) })
}
func (f *fence) Remove(name string) error { return f.pass(func() error { return f.FS.Remove(name) }) }
func (f *fence) RemoveAll(name string) error {
	return f.pass(func() error { return f.FS.RemoveAll(name) })
}
func (f *fence) Unwrap() vfs.FS { return f.FS }
