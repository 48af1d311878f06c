package tables

import (
	"errors"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// A start may read rows whose sync had failed, and the log is cut on their strength. It is sound because Pebble writes a new manifest as it opens.
func TestRowsThatAStartFindsAfterAFailedSyncSurviveAReboot(t *testing.T) {
	t.Parallel()
	for _, failing := range []string{"MANIFEST", ".sst"} {
		disk := disktest.NewPageCache()
		db := open(t, Options{FS: disk})
		put(t, db, 1, "a=1")
		must(t, db.Flush(t.Context()))
		put(t, db, 1, "b=1")
		if disk.FailNextSync(failing); db.Flush(t.Context()) == nil {
			t.Fatal("a flush was believed although its sync failed")
		}
		_ = db.Close() // It may well repeat the failure.

		db = open(t, Options{FS: disk})
		view := db.View(1)
		found := list(view)
		view.Close()
		must(t, errors.Join(db.Flush(t.Context()), db.Close(), disk.Reboot()))
		wantRows(t, open(t, Options{FS: disk}), 1, found)
	}
}
