package disktest

import (
	"errors"
	"io/fs"
	"maps"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const pageBytes = 4096

// PageCache treats a failed sync as Linux does: it marks the dirty pages clean without writing them. They read as
// they were written until the next Reboot, and a later sync succeeds without writing them.
type PageCache struct {
	vfs.FS
	mu      sync.Mutex
	failing string
	files   map[string]*cached
}

// cached holds, by offset, what the disk has in the place of the pages that programs see.
type cached struct {
	path           string
	dirty, dropped map[int64][]byte
}

// NewPageCache returns an empty disk.
func NewPageCache() *PageCache { return &PageCache{FS: vfs.NewMem(), files: map[string]*cached{}} }

// FailNextSync fails the next sync of a file that has those words in its path.
func (c *PageCache) FailNextSync(inPath string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failing = inPath
}

// Reboot shows what failed syncs have left on the disk. No file may be open.
func (c *PageCache) Reboot() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for path, pages := range c.files {
		if _, err := c.Stat(path); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		f, err := c.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		for offset, old := range pages.dropped {
			_, writeErr := f.WriteAt(old, offset)
			err = errors.Join(err, writeErr)
		}
		if err = errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
	clear(c.files)
	return nil
}

// Create implements vfs.FS.
func (c *PageCache) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.mu.Lock()
	delete(c.files, path)
	c.mu.Unlock()
	f, err := c.FS.Create(path, category)
	return c.wrap(path, f, err)
}

// OpenReadWrite implements vfs.FS.
func (c *PageCache) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.FS.OpenReadWrite(path, category, options...)
	return c.wrap(path, f, err)
}

// Rename implements vfs.FS.
func (c *PageCache) Rename(from, to string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.FS.Rename(from, to)
	if pages := c.files[from]; err == nil && pages != nil {
		delete(c.files, from)
		c.files[to], pages.path = pages, to
	}
	return err
}

func (c *PageCache) wrap(path string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.files[path] == nil {
		c.files[path] = &cached{path, map[int64][]byte{}, map[int64][]byte{}}
	}
	return &cachedFile{File: f, cache: c, pages: c.files[path]}, nil
}

type cachedFile struct {
	vfs.File
	cache   *PageCache
	pages   *cached
	written int64
}

func (f *cachedFile) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.written)
	f.written += int64(n)
	return n, err
}

func (f *cachedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	dirty, dropped := f.pages.dirty, f.pages.dropped
	for at := offset - offset%pageBytes; len(p) > 0 && at < offset+int64(len(p)); at += pageBytes {
		if dropped[at] != nil {
			dirty[at] = dropped[at]
			delete(dropped, at)
		} else if dirty[at] == nil {
			dirty[at] = make([]byte, pageBytes)
			_, _ = f.ReadAt(dirty[at], at) // Beyond the file's end there are zeros.
		}
	}
	return f.File.WriteAt(p, offset)
}

func (f *cachedFile) Sync() error { return f.SyncData() }

func (f *cachedFile) SyncData() error {
	c := f.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	defer clear(f.pages.dirty)
	if c.failing == "" || !strings.Contains(f.pages.path, c.failing) {
		return f.File.SyncData()
	}
	c.failing = ""
	maps.Copy(f.pages.dropped, f.pages.dirty)
	return syscall.EIO
}
