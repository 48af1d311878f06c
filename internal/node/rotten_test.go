package node

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/witnesspb"
)

// rottenDisk answers as ext4 does while the inode of one path is corrupt.
type rottenDisk struct {
	*testing.T
	dir    string
	rotten atomic.Pointer[string]
	errno  syscall.Errno // if it is another
}

func (d *rottenDisk) path(name string) string { return filepath.Join(d.dir, name) }

func (d *rottenDisk) must(failures ...error) {
	d.Helper()
	if err := errors.Join(failures...); err != nil {
		d.Fatal(err)
	}
}

func (d *rottenDisk) mount() vfs.FS {
	return withStandIns(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if bad := d.rotten.Load(); bad != nil && (op.Path == *bad || op.Kind == errorfs.OpRemoveAll && strings.HasPrefix(*bad, op.Path+"/")) {
			return cmp.Or(d.errno, syscall.EBADMSG)
		}
		return nil
	})), d.dir, slog.New(slog.DiscardHandler))
}

func (d *rottenDisk) write(files vfs.FS, name, content string) {
	file, err := files.Create(d.path(name), vfs.WriteCategoryUnspecified)
	d.must(err)
	_, err = file.Write([]byte(content))
	d.must(err, file.Close())
}

func (d *rottenDisk) want(files vfs.FS, want ...string) {
	d.Helper()
	got, err := files.List(d.dir)
	d.must(err)
	for i, name := range got {
		file, err := files.Open(d.path(name))
		d.must(err)
		content, err := io.ReadAll(file)
		d.must(err, file.Close())
		got[i] += "=" + string(content)
	}
	if !slices.Equal(got, want) {
		d.Fatalf("the folder has %q, want %q", got, want)
	}
}

func TestAFileWithARottenInodeReadsAsDamagedAndWhatIsDoneToItOutlastsAnFsck(t *testing.T) {
	for _, c := range []struct {
		change     func(*rottenDisk, vfs.FS)
		now, later []string
	}{
		{func(*rottenDisk, vfs.FS) {}, []string{"a=" + rottenContent}, []string{"a=old"}},
		{func(d *rottenDisk, files vfs.FS) { d.write(files, "a", "new") }, []string{"a=new"}, []string{"a=new"}},
		{func(d *rottenDisk, files vfs.FS) { d.must(files.Remove(d.path("a"))) }, nil, nil},
		{func(d *rottenDisk, files vfs.FS) {
			d.write(files, "b", "new")
			d.must(files.Rename(d.path("b"), d.path("a")))
		}, []string{"a=new"}, []string{"a=new"}},
	} {
		d := &rottenDisk{T: t, dir: t.TempDir()}
		d.write(vfs.Default, "a", "old")
		d.rotten.Store(new(d.path("a")))
		files := d.mount()
		d.want(files, "a="+rottenContent)
		c.change(d, files)
		d.want(d.mount(), c.now...)
		d.rotten.Store(nil)
		d.want(d.mount(), c.later...)
	}
}

func TestAFolderWithARottenFileCanBeRemovedAndARottenFolderIsLeftAlone(t *testing.T) {
	d := &rottenDisk{T: t, dir: t.TempDir()}
	d.must(os.Mkdir(d.path("d"), 0o700))
	d.write(vfs.Default, "d/a", "old")
	d.rotten.Store(new(d.path("d")))
	if _, err := d.mount().Stat(d.path("d")); !errs.RottenInode(err) {
		t.Fatalf("the folder gives %v", err)
	}
	d.rotten.Store(new(d.path("d/a")))
	d.must(d.mount().RemoveAll(d.path("d")))
	d.want(d.mount())
}

func TestAStoreOpensWhicheverOfItsInodesHasRotted(t *testing.T) {
	d := &rottenDisk{T: t}
	start := func() {
		s, err := store.Open(store.Config{FS: d.mount(), Dir: d.path(storeFolder), Log: slog.New(slog.DiscardHandler)})
		d.must(err)
		d.must(s.Close())
	}
	made := t.TempDir()
	d.dir = made
	start()
	d.must(fs.WalkDir(os.DirFS(made), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			d.dir = t.TempDir()
			d.must(os.CopyFS(d.dir, os.DirFS(made)))
			d.rotten.Store(new(d.path(name)))
			start()
			start()
		}
		return err
	}))
}

func TestALockWhoseNameGivesAnErrorOfTheDiskIsStillHeldByOnlyOne(t *testing.T) {
	d := &rottenDisk{T: t, dir: t.TempDir(), errno: syscall.EIO}
	for _, badFirst := range []bool{false, true} {
		var badAt [2]*string
		if badFirst {
			badAt[0] = new(d.path(lockFile))
		} else {
			badAt[1] = new(d.path(lockFile))
		}
		first, second := d.mount(), d.mount()
		d.rotten.Store(badAt[0])
		lock, err := lockDirectory(first, d.dir)
		d.must(err)
		d.rotten.Store(badAt[1])
		if _, err := lockDirectory(second, d.dir); err == nil {
			t.Fatalf("two hold the lock; the first met the error: %t", badFirst)
		}
		d.must(lock.Close())
	}
}

// checksTargets also fails a renaming whose target gives an error, which errorfs does not look at.
type checksTargets struct{ vfs.FS }

func (c checksTargets) Rename(from, to string) error {
	if _, err := c.Stat(to); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return c.FS.Rename(from, to)
}

func TestAnErrorThatPassesWhileTheLedgerIsSavedLeavesItUnderItsOwnName(t *testing.T) {
	for _, othersHaveStandIns := range []bool{false, true} {
		d := &rottenDisk{T: t, dir: t.TempDir(), errno: syscall.EIO}
		if othersHaveStandIns {
			d.write(vfs.Default, anyRottenFile, "")
		}
		files := WithStandIns(checksTargets{d.mount().Unwrap()}, d.dir)
		save := func(floor uint64) error {
			return membership.SaveRecord(files, d.dir, "ledger", &witnesspb.Ledger{Floor: floor})
		}
		d.must(save(1))
		d.rotten.Store(new(d.path("ledger")))
		if err := save(2); !errors.Is(err, syscall.EIO) {
			t.Errorf("the save that meets the error gives %v", err)
		}
		d.rotten.Store(nil)
		d.must(save(3))
		for _, reader := range []vfs.FS{files, vfs.Default} {
			ledger := &witnesspb.Ledger{}
			d.must(membership.LoadRecord(reader, d.dir, "ledger", ledger))
			if ledger.Floor != 3 {
				t.Errorf("%T reads save %d; others have stand-ins: %t", reader, ledger.Floor, othersHaveStandIns)
			}
		}
	}
}
