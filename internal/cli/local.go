package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

// localFile is a regular file or a symbolic link on this machine, and the path that it is to have in a namespace.
type localFile struct {
	name, path string
	size       int64
	attributes
	// target is a link's content.
	target string
	// blocks is set if the file has been hashed.
	blocks []client.Block
}

// newLocalFile says why a file cannot be stored, if so. If follow is set, a link stands for what it points to.
func newLocalFile(name, path string, follow bool) (localFile, error) {
	stat := os.Lstat
	if follow {
		stat = os.Stat
	}
	info, err := stat(name)
	if err != nil {
		return localFile{}, err
	}
	file := localFile{name: name, path: path, size: info.Size(), attributes: attributesOf(info)}
	switch {
	case file.kind == kindLink:
		file.target, err = os.Readlink(name)
		file.size = int64(len(file.target))
	case info.IsDir():
		err = errors.New("it is a link to a folder, and only links to files can be followed")
	case !info.Mode().IsRegular():
		err = errors.New("it is a socket, pipe or device")
	default:
		const mayRead = 4
		err = syscall.Access(name, mayRead)
	}
	if err != nil {
		return file, err
	}
	return file, names.CheckPath(path)
}

func (f localFile) source() client.Source {
	if f.kind == kindLink {
		return client.Bytes([]byte(f.target))
	}
	name, size, modified := f.name, f.size, f.modified
	source := client.Opener(size, func() (io.ReadCloser, error) {
		// It may have become a pipe, whose opening would wait.
		file, err := os.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		return steadyFile{file, size, modified}, err
	}).Rechecked()
	if f.blocks != nil {
		return source.WithBlocks(f.blocks)
	}
	return source
}

// steadyFile fails once its size or time is not what was first seen. That finds a writer which has paused half-way,
// and so would leave two readings alike. It does not find one that keeps the time, which is left to the hashes.
type steadyFile struct {
	file     *os.File
	size     int64
	modified time.Time
}

func (f steadyFile) Read(p []byte) (int, error) { return f.check(f.file.Read(p)) }

func (f steadyFile) ReadAt(p []byte, offset int64) (int, error) {
	return f.check(f.file.ReadAt(p, offset))
}

func (f steadyFile) Seek(offset int64, whence int) (int64, error) { return f.file.Seek(offset, whence) }

func (f steadyFile) Close() error { return f.file.Close() }

func (f steadyFile) check(n int, readErr error) (int, error) {
	switch info, err := f.file.Stat(); {
	case err != nil:
		return 0, err
	case info.Size() != f.size:
		return 0, errors.New("its size changed while it was being read")
	case !info.ModTime().Equal(f.modified):
		return 0, errors.New("it changed while it was being read")
	}
	return n, readErr
}

// walkLocal visits the selected files under dir, each with its path under folder. It fails if any cannot be stored, since
// a dataset with a part left out would pass for the whole, and then names them all.
func (s *selection) walkLocal(ctx context.Context, dir, folder string, visit func(localFile)) error {
	var unusable []string
	var advice string
	err := walkFolder(dir, "", func(within string, entry fs.DirEntry, err error) error {
		name := inFolder(dir, within)
		switch {
		case ctx.Err() != nil:
			return interrupted(ctx)
		case within == "":
			return err
		case err != nil:
		case entry.IsDir() && matchesAny(s.exclude, within), isAside(entry.Name()):
			return filepath.SkipDir
		case !entry.IsDir() && s.takes(within) && !isPartial(entry.Name()):
			var file localFile
			if file, err = newLocalFile(name, folder+within, s.followLinks); err == nil && file.kind == kindLink && !s.keepLinks {
				if err = s.checkLink(ctx, dir, within, file.target); err != nil {
					advice = "\n" + linkAdvice
				}
			}
			if err == nil {
				visit(file)
			}
		case entry.Type() == fs.ModeSymlink && !s.keepLinks && s.mayTakeIn(within):
			err = s.checkLinkedFolder(ctx, dir, within)
		}
		if err != nil {
			unusable = append(unusable, fmt.Sprintf("\n  %q: %s", name, messageOf(err)))
		}
		return nil
	})
	if err == nil && len(unusable) > 0 {
		return invalid("%s cannot be published; mend them, or leave them out with --exclude:%s%s", count(len(unusable), "file"), strings.Join(unusable, ""), advice)
	}
	return err
}

// inFolder is filepath.Join without its cleaning, which takes link/.. for the folder that holds the link.
func inFolder(dir, within string) string {
	if dir == "" {
		return "" // No such file, and not the root.
	}
	return strings.TrimSuffix(dir, "/") + "/" + within
}
