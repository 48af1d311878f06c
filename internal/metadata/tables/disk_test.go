package tables

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestTablesOpenAgainAfterAnImportWhoseManifestDidNotSync(t *testing.T) {
	fs := disktest.New()
	db := open(t, Options{FS: fs})
	put(t, db, 1, "a=old")
	put(t, db, 2, "neighbour=kept")
	must(t, db.Flush(t.Context()))
	fs.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Sync && strings.Contains(path, "MANIFEST") {
			return syscall.EIO
		}
		return nil
	})
	im := db.Import(1)
	must(t, im.Put([]byte("a"), row("new")))
	if im.Commit(t.Context()) == nil {
		t.Fatal("the import was believed")
	}
	im.Close()
	_ = db.Close() // It may well repeat the failure.
	fs.SetHook(nil)
	// The manifest's record was written, so it names the imported table.
	after := open(t, Options{FS: fs})
	wantRows(t, after, 1, "a=new")
	wantRows(t, after, 2, "neighbour=kept")
}

func TestAStartThatCannotWriteItsManifestFailsWithoutBlamingTheFiles(t *testing.T) {
	for _, failing := range []disktest.Op{disktest.Create, disktest.Write, disktest.Sync} {
		for _, cause := range []syscall.Errno{syscall.ENOSPC, syscall.EIO} {
			fs := disktest.New()
			db := open(t, Options{FS: fs})
			put(t, db, 1, "a=1")
			must(t, errors.Join(db.Flush(t.Context()), db.Close()))
			fs.SetHook(func(op disktest.Op, path string) error {
				if op == failing && strings.Contains(path, "MANIFEST") {
					return cause
				}
				return nil
			})
			ended := make(chan error, 1)
			go func() { _, err := Open(Options{FS: fs, Dir: db.dir}); ended <- err }()
			select {
			case err := <-ended:
				if err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), cause.Error()) {
					t.Fatalf("a start with %v at step %d gave %v", cause, failing, err)
				}
			case <-time.After(30 * time.Second):
				t.Fatalf("a start with %v at step %d does not end", cause, failing)
			}
			fs.SetHook(nil)
			wantRows(t, open(t, Options{FS: fs}), 1, "a=1")
		}
	}
}

func TestPebbleIsNotToldThatItCouldNotNameANewManifest(t *testing.T) {
	t.Parallel()
	fs := disktest.New()
	db := open(t, Options{FS: fs})
	fs.SetHook(func(disktest.Op, string) error { return syscall.EIO })
	marker, err := db.disk.Create(fs.PathJoin(db.dir, "marker.manifest.000009.MANIFEST-000009"), vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, marker.Close())
	if err := db.disk.failure(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the tables' failure is %v", err)
	}
}

// unreadableFS cannot read its tables, and notes when it was asked to.
type unreadableFS struct {
	vfs.FS
	broken atomic.Bool
	asked  chan time.Time
}

type unreadableFile struct {
	vfs.File
	fs *unreadableFS
}

func (fs *unreadableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	if err != nil || !isTable(name) || fs.PathDir(name) != "tables" {
		return f, err
	}
	return unreadableFile{f, fs}, nil
}

func (f unreadableFile) ReadAt(p []byte, offset int64) (int, error) {
	if !f.fs.broken.Load() {
		return f.File.ReadAt(p, offset)
	}
	select {
	case f.fs.asked <- time.Now():
	default:
	}
	return 0, syscall.EIO
}

func TestACompactionThatCannotReadIsNotRepeatedAtOnce(t *testing.T) {
	t.Parallel()
	const enough = 64
	fs := &unreadableFS{FS: vfs.NewMem(), asked: make(chan time.Time, enough)}
	db := open(t, Options{FS: fs})
	fs.broken.Store(true)
	defer fs.broken.Store(false)
	// Tables that overlap call for a compaction, and all its inputs lie in level 0.
	for range db.options.L0CompactionThreshold / 2 {
		must(t, errors.Join(db.pebble.Set(appendKey(nil, 1, []byte("a")), nil, pebble.NoSync), db.pebble.Flush()))
	}
	var times []time.Time
	for len(times) < enough && (len(times) == 0 || times[len(times)-1].Sub(times[0]) < 3*retryPause) {
		times = append(times, <-fs.asked)
	}
	if len(times) == enough {
		t.Fatalf("%d reads failed within %v", enough, times[enough-1].Sub(times[0]))
	}
}
