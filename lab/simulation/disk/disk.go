// Package disk is the simulation's disk: files in memory, whose changes take simulated time.
//
// It promises that a loss of power keeps all that was synced, and no more than POSIX does: any other write may be
// lost or torn, and any other name forgotten. It takes no locks, since the simulation runs one goroutine at a time.
package disk

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const capacityBytes = 64 << 30

// Op is a kind of call that takes time.
type Op uint8

// A sync takes time twice: before the disk has the bytes, and until its caller hears of that.
const (
	Name Op = iota
	Write
	Sync
	Synced
)

// Wait is called with the bytes of a write, or else nil, and returns when the time for a call has passed.
type Wait func(op Op, path string, offset int64, written []byte)

// Disk is a vfs.FS.
type Disk struct {
	wait     Wait
	root     *inode
	unsynced unsynced
	locked   map[string]bool
}

// New returns an empty disk.
func New(wait Wait) *Disk { return &Disk{wait: wait, root: newFolder(), locked: map[string]bool{}} }

// Image returns a disk that holds what programs would read from this one now, all of it synced.
func (d *Disk) Image() *Disk {
	return &Disk{wait: d.wait, root: d.root.clone(), locked: map[string]bool{}}
}

// Unlock is what the end of a process does to its disk.
func (d *Disk) Unlock() { clear(d.locked) }

// LosePower returns how many files and names had something to lose. No file that was open may be used again.
func (d *Disk) LosePower(random *rand.Rand) (unsynced int) {
	unsynced = d.unsynced.losePower(random)
	d.root.walk(func(n *inode) {
		if n.losePower(random) {
			unsynced++
		}
	})
	return unsynced
}

func failure(op, name string, err syscall.Errno) error {
	return &fs.PathError{Op: op, Path: name, Err: err}
}

func (d *Disk) find(op, name string) (*inode, error) {
	at := d.root
	for part := range strings.SplitSeq(path.Clean(name), "/") {
		if part == "" || part == "." {
			continue
		}
		if at.entries == nil {
			return nil, failure(op, name, syscall.ENOTDIR)
		}
		if at = at.entries[part]; at == nil {
			return nil, failure(op, name, syscall.ENOENT)
		}
	}
	return at, nil
}

// place returns a link that would take the name away. Its `was` is what has the name now.
func (d *Disk) place(op, name string) (link, error) {
	name = path.Clean(name)
	folder, err := d.find(op, path.Dir(name))
	if err != nil {
		return link{}, err
	}
	if folder.entries == nil {
		return link{}, failure(op, name, syscall.ENOTDIR)
	}
	return link{folder: folder, name: path.Base(name), was: folder.entries[path.Base(name)]}, nil
}

// add gives an inode a name that nothing has.
func (d *Disk) add(op, name string, n *inode) error {
	l, err := d.place(op, name)
	if err != nil {
		return err
	}
	if l.was != nil {
		return failure(op, name, syscall.EEXIST)
	}
	l.to = n
	d.unsynced.apply(l)
	return nil
}

// Create removes a file of that name first, as Pebble's does on a real disk.
func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if _, err := d.find("create", name); err == nil {
		if err := d.Remove(name); err != nil {
			return nil, err
		}
	}
	return d.OpenReadWrite(name, "")
}

// OpenReadWrite makes the file if there is none.
func (d *Disk) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	d.wait(Name, name, 0, nil)
	n, err := d.find("open", name)
	if err != nil {
		n = &inode{}
		if err := d.add("open", name, n); err != nil {
			return nil, err
		}
	}
	if n.entries != nil {
		return nil, failure("open", name, syscall.EISDIR)
	}
	return &file{disk: d, inode: n, path: name, writable: true}, nil
}

// Open opens a file for reading.
func (d *Disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	n, err := d.find("open", name)
	if err != nil {
		return nil, err
	}
	return &file{disk: d, inode: n, path: name}, nil
}

// OpenDir opens a folder, so that it can be synced.
func (d *Disk) OpenDir(name string) (vfs.File, error) { return d.Open(name) }

// Link gives a file a second name.
func (d *Disk) Link(from, to string) error {
	d.wait(Name, to, 0, nil)
	n, err := d.find("link", from)
	if err != nil {
		return err
	}
	return d.add("link", to, n)
}

// Remove removes a file, or an empty folder.
func (d *Disk) Remove(name string) error {
	d.wait(Name, name, 0, nil)
	l, err := d.place("remove", name)
	switch {
	case err != nil:
		return err
	case l.was == nil:
		return failure("remove", name, syscall.ENOENT)
	case len(l.was.entries) > 0:
		return failure("remove", name, syscall.ENOTEMPTY)
	}
	d.unsynced.apply(l)
	return nil
}

// RemoveAll removes one name at a time, so a crash may leave some.
func (d *Disk) RemoveAll(name string) error {
	children, _ := d.List(name) // A file has none.
	for _, child := range children {
		if err := d.RemoveAll(path.Join(name, child)); err != nil {
			return err
		}
	}
	if err := d.Remove(name); !os.IsNotExist(err) {
		return err
	}
	return nil
}

// Rename replaces a file, but not a folder.
func (d *Disk) Rename(from, to string) error {
	d.wait(Name, to, 0, nil)
	source, err := d.place("rename", from)
	if err != nil {
		return err
	}
	target, err := d.place("rename", to)
	switch {
	case err != nil:
		return err
	case source.was == nil:
		return failure("rename", from, syscall.ENOENT)
	case target.was != nil && target.was.entries != nil:
		return failure("rename", to, syscall.EEXIST)
	}
	target.to = source.was
	d.unsynced.apply(source, target)
	return nil
}

// ReuseForWrite renames a file and opens it.
func (d *Disk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(from, to); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(to, category)
}

// MkdirAll makes a folder and those above it, and syncs none.
func (d *Disk) MkdirAll(dir string, mode os.FileMode) error {
	if n, err := d.find("mkdir", dir); err == nil && n.entries != nil {
		return nil
	}
	if err := d.MkdirAll(path.Dir(path.Clean(dir)), mode); err != nil {
		return err
	}
	d.wait(Name, dir, 0, nil)
	if n, err := d.find("mkdir", dir); err == nil && n.entries != nil {
		return nil
	}
	return d.add("mkdir", dir, newFolder())
}

// Lock makes the file if there is none, and fails if it is locked.
func (d *Disk) Lock(name string) (io.Closer, error) {
	if _, err := d.OpenReadWrite(name, ""); err != nil {
		return nil, err
	}
	if d.locked[name] {
		return nil, failure("lock", name, syscall.EAGAIN)
	}
	d.locked[name] = true
	return lock{d, name}, nil
}

type lock struct {
	disk *Disk
	name string
}

func (l lock) Close() error {
	delete(l.disk.locked, l.name)
	return nil
}

// List returns names in no order, as a real folder does.
func (d *Disk) List(dir string) ([]string, error) {
	n, err := d.find("list", dir)
	if err != nil {
		return nil, err
	}
	if n.entries == nil {
		return nil, failure("list", dir, syscall.ENOTDIR)
	}
	return slices.Collect(maps.Keys(n.entries)), nil
}

// Stat describes a file or a folder.
func (d *Disk) Stat(name string) (vfs.FileInfo, error) {
	n, err := d.find("stat", name)
	if err != nil {
		return nil, err
	}
	return describe(name, n), nil
}

// GetDiskUsage tells of a disk that never fills. Lack of room is a fault, which is laid over it.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	used := d.root.bytes()
	return vfs.DiskUsage{TotalBytes: capacityBytes, UsedBytes: used, AvailBytes: capacityBytes - used}, nil
}

func (*Disk) PathBase(name string) string     { return path.Base(name) }
func (*Disk) PathJoin(parts ...string) string { return path.Join(parts...) }
func (*Disk) PathDir(name string) string      { return path.Dir(name) }
func (*Disk) Unwrap() vfs.FS                  { return nil }
