package tables

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/tables/disktest"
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
	if im.Commit() == nil {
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
