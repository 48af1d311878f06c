package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/storage/store"
)

const (
	// NAME.rotten is an empty file, which says that NAME.anew stands in for NAME, and that NAME is absent if that is.
	rottenSuffix, standInSuffix = ".rotten", ".anew"
	// anyRottenFile, in the node's directory, says that there may be such marks. Without it nobody looks for them.
	anyRottenFile = "inodes" + rottenSuffix
	// rottenContent is what a stand-in holds at first. No checksum passes it.
	rottenContent = "The inode of this file had rotted, and what it held is lost.\n"
)

// standInFS makes a file whose inode has rotted look like one whose bytes have, which each part of a node knows how to bear.
// Until an fsck such a name can be neither opened, removed nor replaced, so all calls go to another name in its place.
// They still do after the fsck, which may bring the old file back, unless the stand-in has never been changed.
type standInFS struct {
	vfs.FS
	dir string
	log *slog.Logger

	marked atomic.Bool
	mu     sync.Mutex // held while marks are read or changed
}

// withStandIns must lie over the operating system's files, since only that can tell a rotten file from a rotten folder.
func withStandIns(files vfs.FS, dir string, log *slog.Logger) vfs.FS {
	s := &standInFS{FS: files, dir: dir, log: log}
	_, err := files.Stat(files.PathJoin(dir, anyRottenFile))
	s.marked.Store(!errors.Is(err, fs.ErrNotExist))
	return s
}

// locate returns the name under which a path's file lies, and gives it a stand-in if its error counts as rot.
func (s *standInFS) locate(path string, isRot func(error) bool) (string, error) {
	if store.HoldsShards(path) {
		return path, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.FS.Stat(path)
	_, markErr := s.FS.Stat(path + rottenSuffix)
	switch standIn := path + standInSuffix; {
	case markErr == nil && err == nil && s.isUnchanged(standIn):
		return path, errors.Join(s.FS.Remove(path+rottenSuffix), syncDirectory(s.FS, s.PathDir(path)))
	case !errors.Is(markErr, fs.ErrNotExist):
		return standIn, markErr
	case isRot(err) && s.isFile(path):
		s.log.Error("a file's inode has rotted, so it counts as damaged; only fsck frees its room", "error", err)
		return standIn, s.makeStandIn(path)
	}
	return path, nil
}

// countsAsRotten takes an I/O error for rot only if the file's loss costs no data, since such an error may pass.
func (s *standInFS) countsAsRotten(path string, err error) bool {
	return errs.RottenInode(err) || errors.Is(err, syscall.EIO) && slices.Contains([]string{lockFile, "LOCK", "MADE", "ledger"}, s.PathBase(path))
}

// isFile goes by the folder's entry, which has the type too.
func (s *standInFS) isFile(path string) bool {
	entries, _ := os.ReadDir(s.PathDir(path)) // Then it is not known to be one.
	return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == s.PathBase(path) && e.Type().IsRegular() })
}

func (s *standInFS) isUnchanged(standIn string) bool {
	if info, err := s.FS.Stat(standIn); err != nil || info.Size() != int64(len(rottenContent)) {
		return false
	}
	content, _ := os.ReadFile(standIn) // Then it is not known to be.
	return string(content) == rottenContent
}

func (s *standInFS) makeStandIn(path string) error {
	s.marked.Store(true)
	for _, each := range [...]struct{ path, content string }{
		{s.PathJoin(s.dir, anyRottenFile), ""}, {path + standInSuffix, rottenContent}, {path + rottenSuffix, ""},
	} {
		file, err := s.FS.OpenReadWrite(each.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.Write([]byte(each.content))
		if err := errors.Join(err, file.Sync(), file.Close(), syncDirectory(s.FS, s.PathDir(each.path))); err != nil {
			return err
		}
	}
	return nil
}

// onFile runs a call on the name under which a path's file lies. On a sound disk it adds no other.
func onFile[T any](s *standInFS, path string, call func(string) (T, error)) (result T, err error) {
	isRot := func(err error) bool { return s.countsAsRotten(path, err) }
	if !s.marked.Load() {
		if result, err = call(path); !isRot(err) {
			return result, err
		}
	}
	if path, err = s.locate(path, isRot); err != nil {
		return result, err
	}
	return call(path)
}

// onFiles is onFile for a call with two names. It never takes an I/O error for rot: a ledger that was saved to a stand-in
// would go on there in the same lineage, and leave a stale one under the name that an older build reads.
func (s *standInFS) onFiles(from, to string, call func(from, to string) error) error {
	if !s.marked.Load() {
		if err := call(from, to); !errs.RottenInode(err) {
			return err
		}
	}
	from, fromErr := s.locate(from, errs.RottenInode)
	to, toErr := s.locate(to, errs.RottenInode)
	if err := errors.Join(fromErr, toErr); err != nil {
		return err
	}
	return call(from, to)
}

func (s *standInFS) Stat(path string) (vfs.FileInfo, error) { return onFile(s, path, s.FS.Stat) }
func (s *standInFS) Link(from, to string) error             { return s.onFiles(from, to, s.FS.Link) }
func (s *standInFS) Rename(from, to string) error           { return s.onFiles(from, to, s.FS.Rename) }
func (s *standInFS) Unwrap() vfs.FS                         { return s.FS }

// Lock locks the file's folder too. Else one process could hold the file, and another, to which that gives an error, its stand-in.
func (s *standInFS) Lock(path string) (io.Closer, error) {
	release, err := lockFolder(s.PathDir(path))
	if err != nil {
		return nil, err
	}
	file, err := onFile(s, path, s.FS.Lock)
	if err != nil {
		return nil, errors.Join(err, release())
	}
	return heldLock{file, release}, nil
}

type heldLock struct {
	file          io.Closer
	releaseFolder func() error
}

func (h heldLock) Close() error { return errors.Join(h.file.Close(), h.releaseFolder()) }

func (s *standInFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return onFile(s, path, func(path string) (vfs.File, error) { return s.FS.Create(path, category) })
}

func (s *standInFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return onFile(s, path, func(path string) (vfs.File, error) { return s.FS.Open(path, options...) })
}

func (s *standInFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return onFile(s, path, func(path string) (vfs.File, error) { return s.FS.OpenReadWrite(path, category, options...) })
}

func (s *standInFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	err = s.onFiles(from, to, func(from, to string) (err error) {
		file, err = s.FS.ReuseForWrite(from, to, category)
		return err
	})
	return file, err
}

func (s *standInFS) Remove(path string) error {
	_, err := onFile(s, path, func(path string) (any, error) { return nil, s.FS.Remove(path) })
	return err
}

// RemoveAll hides a folder that a rotten file keeps from being emptied.
func (s *standInFS) RemoveAll(path string) error {
	_, err := onFile(s, path, func(path string) (any, error) { return nil, s.FS.RemoveAll(path) })
	if errs.RottenInode(err) {
		return s.FS.Rename(path, fmt.Sprintf("%s.%08x%s", path, rand.Uint32(), rottenSuffix))
	}
	return err
}

func (s *standInFS) List(dir string) ([]string, error) {
	names, err := s.FS.List(dir)
	var replaced, standing []string
	for _, name := range names {
		if file, isMark := strings.CutSuffix(name, rottenSuffix); isMark {
			if replaced = append(replaced, file); slices.Contains(names, file+standInSuffix) {
				standing = append(standing, file)
			}
		}
	}
	return append(slices.DeleteFunc(names, func(name string) bool {
		return strings.HasSuffix(name, rottenSuffix) || strings.HasSuffix(name, standInSuffix) || slices.Contains(replaced, name)
	}), standing...), err
}
