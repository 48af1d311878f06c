package tables

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestTheTablesWaitOutALackOfFileDescriptors(t *testing.T) {
	t.Parallel()
	for what, use := range map[string]func(db *DB) error{
		"a read": func(db *DB) error {
			view := db.View(1)
			defer view.Close()
			list(view)
			return view.Err()
		},
		"an import": func(db *DB) error {
			im := db.Import(2)
			defer im.Close()
			return errors.Join(im.Put([]byte("a"), row("2")), im.Commit(t.Context()))
		},
		"a new manifest": func(db *DB) error {
			f, err := db.disk.Create(db.disk.PathJoin(db.dir, "marker.test"), vfs.WriteCategoryUnspecified)
			return errors.Join(err, f.Close())
		},
	} {
		t.Run(what, func(t *testing.T) {
			disk := &disktest.FewFiles{FS: vfs.NewMem()}
			db := open(t, Options{FS: disk})
			im := db.Import(1)
			defer im.Close()
			must(t, errors.Join(im.Put([]byte("a"), row("1")), im.Commit(t.Context())))
			disk.Out.Store(true)
			done := make(chan error, 1)
			go func() { done <- use(db) }()
			eventually(t, "a file is refused", func() bool { return disk.Refused.Load() > 2 || len(done) > 0 })
			if db.Full() {
				t.Error("the disk is called full")
			}
			disk.Out.Store(false)
			must(t, <-done)
			put(t, db, 1, "b=1")
			must(t, db.Flush(t.Context()))
			wantRows(t, db, 1, "a=1 b=1")
		})
	}
}
