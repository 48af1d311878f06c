// Package mount shows one version of a namespace as a folder of this machine, through FUSE.
//
// A listing gives each file's blocks, so its hashes are known before any of its bytes are asked for. A file is read in pieces that
// each have a hash (pieces.go), and no byte reaches a program before its piece has been checked, whether it came from a gateway or
// from the cache on the disk. Any failure is EIO: never "no such file", a short file or zeros. It reaches the cluster only through
// the public client.
package mount

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	// forever is how long the kernel may keep what it has been told, since a version never changes.
	forever = 365 * 24 * time.Hour
	// requestBytes is the most that the kernel asks for at a time, and requestsAtOnce bounds its own reading ahead.
	requestBytes, requestsAtOnce = 1 << 20, 64
)

// Config says what to mount, and how its files are to look.
type Config struct {
	Client *client.Client
	// Folder has a path that is "" or ends in "/".
	Folder client.Address
	Dir    string
	// CacheDir keeps at most CacheBytes of what has been read. Several mounts may share it.
	CacheDir   string
	CacheBytes int64
	// Author is for those who list the namespace's transactions, and find the mount's hold.
	Author string
	// Attributes returns a file's mode, and its time or zero.
	Attributes func(metadata map[string]string) (fs.FileMode, time.Time)
	// Rename is given paths in byte order, and returns other ones for the files that have a folder's name.
	Rename func(paths []string) map[string]string
	// Log is told why a call has failed, which EIO cannot say.
	Log *log.Logger
}

// Mount is a folder that is being served.
type Mount struct {
	// Version is the one that it shows.
	Version uint64

	config Config
	// ctx ends with the mount, and not with a call: a program that gets a signal while it touches a mapped file must not get EINTR.
	ctx  context.Context
	stop context.CancelFunc
	// at stays at the version.
	at       client.Address
	began    time.Time
	umask    fs.FileMode
	listings *listings
	pieces   *pieces
	server   *fuse.Server
	holding  sync.WaitGroup
}

// Start returns once programs can read the folder. The mount must then be waited for.
func Start(ctx context.Context, config Config) (*Mount, error) {
	dir, err := settleDir(config)
	if err != nil {
		return nil, err
	}
	disk, err := openDisk(config.CacheDir, config.CacheBytes)
	if err != nil {
		return nil, errs.New(errs.Invalid, "cannot use the cache (%v); give another with --cache", err)
	}
	config.Dir = dir
	m := &Mount{config: config, began: time.Now(), umask: fs.FileMode(syscall.Umask(0))}
	syscall.Umask(int(m.umask))
	m.ctx, m.stop = context.WithCancel(client.WithSameNamespaces(ctx))
	m.listings, m.pieces = newListings(m), newPieces(m, disk)
	if err := m.serve(); err != nil {
		m.end()
		return nil, err
	}
	return m, nil
}

// settleDir makes the folder if it is absent, and returns its absolute path.
func settleDir(config Config) (string, error) {
	dir, err := filepath.Abs(config.Dir)
	if err != nil {
		return "", errs.From(err, errs.Invalid)
	}
	cache, _ := filepath.Abs(config.CacheDir) // It fails only where the first does.
	if strings.HasPrefix(cache+"/", dir+"/") {
		return "", errs.New(errs.Invalid, "the cache cannot lie in %s, which will be read-only", dir)
	}
	entries, err := os.ReadDir(dir)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = os.MkdirAll(dir, 0o777)
	case errors.Is(err, syscall.ENOTCONN):
		err = fmt.Errorf("%s is still mounted by a program that has ended; run `umount` or `fusermount3 -u` on it", dir)
	case len(entries) > 0:
		err = fmt.Errorf("%s is not empty, and a mount would hide what is in it", dir)
	}
	if err != nil {
		return "", errs.From(err, errs.Invalid)
	}
	return dir, nil
}

func (m *Mount) serve() (err error) {
	if err := m.pin(); err != nil {
		return err
	}
	options := &gofuse.Options{
		MountOptions: fuse.MountOptions{
			FsName: m.config.Folder.Namespace, Name: "varve", Options: []string{"ro"}, DirectMount: true, Logger: m.config.Log,
			MaxWrite: requestBytes, MaxReadAhead: requestBytes, MaxBackground: requestsAtOnce,
			// What is read lies in memory, and in no file that could be spliced.
			DisableSplice: true,
			// A listing of a million names would otherwise make a node for each.
			DisableReadDirPlus: true, DisableXAttrs: true, EnableSymlinkCaching: true,
		},
		EntryTimeout: new(forever), AttrTimeout: new(forever), NegativeTimeout: new(forever),
		UID: uint32(os.Getuid()), GID: uint32(os.Getgid()), RootStableAttr: &gofuse.StableAttr{Ino: 1},
	}
	m.server, err = gofuse.Mount(m.config.Dir, &folderNode{mount: m, path: m.at.Path}, options)
	if err != nil {
		return errs.New(errs.Invalid, "cannot mount %s (%s); that needs /dev/fuse, and either root or the program fusermount3", m.config.Dir, strings.TrimSpace(err.Error()))
	}
	return nil
}

// Wait serves until the context of Start ends, or somebody unmounts the folder. Files that are still open then give errors.
func (m *Mount) Wait() error {
	defer m.end()
	unmounted := make(chan struct{})
	go func() {
		defer close(unmounted)
		m.server.Wait()
	}()
	select {
	case <-unmounted:
		return nil
	case <-m.ctx.Done():
	}
	if err := detach(m.config.Dir); err != nil {
		return errs.New(errs.Invalid, "cannot unmount %s: %v", m.config.Dir, err)
	}
	return nil
}

func (m *Mount) end() {
	m.stop()
	m.holding.Wait()
}

// failed turns any error into the one that no program takes for an answer.
func (m *Mount) failed(path string, err error) syscall.Errno {
	if m.ctx.Err() == nil {
		m.config.Log.Printf("cannot read %q: %v", m.at.WithPath(path), err)
	}
	return syscall.EIO
}
