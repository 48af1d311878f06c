package mount

import (
	"context"
	"errors"
	"io/fs"
	"syscall"

	gofuse "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/zeebo/xxh3"
)

// This file answers the kernel.

const (
	// maxLinkBytes is Linux's limit on what a link says.
	maxLinkBytes = 4095
	// A program that goes by a file's block size reads this much at a time.
	advisedBytes, sectorBytes = 128 << 10, 512
)

func (e *entry) kind() uint32 {
	switch e.mode.Type() {
	case fs.ModeDir:
		return syscall.S_IFDIR
	case fs.ModeSymlink:
		return syscall.S_IFLNK
	}
	return syscall.S_IFREG
}

// identity is the same for a path at each look-up. The library tells nodes apart by both its numbers.
func (e *entry) identity() gofuse.StableAttr {
	hash := xxh3.HashString128(e.path)
	return gofuse.StableAttr{Mode: e.kind(), Ino: hash.Lo>>1 | 2, Gen: hash.Hi}
}

func (m *Mount) describe(e *entry, out *fuse.Attr) {
	permissions := e.mode.Perm()
	if e.mode.Type() != fs.ModeSymlink {
		permissions &^= m.umask
	}
	// A folder with one link tells `find` that its subfolders have not been counted.
	out.Mode, out.Nlink = e.kind()|uint32(permissions), 1
	out.Size, out.Blocks, out.Blksize = uint64(e.size), uint64(e.size+sectorBytes-1)/sectorBytes, advisedBytes
	out.SetTimes(&e.modified, &e.modified, &e.modified)
}

type folderNode struct {
	gofuse.Inode
	mount *Mount
	path  string
}

func (n *folderNode) Getattr(_ context.Context, _ gofuse.FileHandle, out *fuse.AttrOut) syscall.Errno {
	n.mount.describe(&entry{mode: fs.ModeDir | fs.ModePerm, modified: n.mount.began}, &out.Attr)
	return 0
}

func (n *folderNode) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*gofuse.Inode, syscall.Errno) {
	l, place, err := n.mount.listings.find(n.path, name)
	if err != nil {
		return nil, n.mount.failed(n.path+name, err)
	} else if place < 0 {
		return nil, syscall.ENOENT
	}
	e := &l.entries[place]
	n.mount.describe(e, &out.Attr)
	if e.mode.IsDir() {
		return n.NewInode(ctx, &folderNode{mount: n.mount, path: e.path}, e.identity()), 0
	}
	return n.NewInode(ctx, &fileNode{mount: n.mount, entry: *e, folder: n.path}, e.identity()), 0
}

// Readdir has the whole listing before it gives any of it, so that a part never passes for all.
func (n *folderNode) Readdir(context.Context) (gofuse.DirStream, syscall.Errno) {
	l, err := n.mount.listings.whole(n.path)
	if err != nil {
		return nil, n.mount.failed(n.path, err)
	}
	all := append(make([]fuse.DirEntry, 0, 2+len(l.entries)), fuse.DirEntry{Name: ".", Mode: syscall.S_IFDIR}, fuse.DirEntry{Name: "..", Mode: syscall.S_IFDIR})
	for i := range l.entries {
		e := &l.entries[i]
		all = append(all, fuse.DirEntry{Name: e.name, Mode: e.kind(), Ino: e.identity().Ino})
	}
	return gofuse.NewListDirStream(all), 0
}

func (n *folderNode) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	out.Bsize, out.Frsize, out.NameLen = advisedBytes, advisedBytes, 255
	return 0
}

// fileNode is a file or a link. It has a copy of its entry, since the kernel may keep it for longer than the listing is kept.
type fileNode struct {
	gofuse.Inode
	mount  *Mount
	entry  entry
	folder string
}

func (n *fileNode) Getattr(_ context.Context, _ gofuse.FileHandle, out *fuse.AttrOut) syscall.Errno {
	n.mount.describe(&n.entry, &out.Attr)
	return 0
}

func (n *fileNode) Open(context.Context, uint32) (gofuse.FileHandle, uint32, syscall.Errno) {
	n.mount.noteOpened(n.folder, &n.entry)
	return &openFile{mount: n.mount, entry: &n.entry}, fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH, 0
}

func (n *fileNode) Readlink(context.Context) ([]byte, syscall.Errno) {
	if n.entry.size > maxLinkBytes {
		return nil, n.mount.failed(n.entry.path, errors.New("it is marked as a link, but is too long for one"))
	}
	target, err := (&openFile{mount: n.mount, entry: &n.entry}).read(make([]byte, n.entry.size), 0)
	if err != nil {
		return nil, n.mount.failed(n.entry.path, err)
	}
	return target, 0
}

// Read gives all that was asked for, up to the file's end. The kernel would take less for that end.
func (f *openFile) Read(_ context.Context, into []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	data, err := f.read(into, offset)
	if err != nil {
		return nil, f.mount.failed(f.entry.path, err)
	}
	return fuse.ReadResultData(data), 0
}
