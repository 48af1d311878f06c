package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Told of the failure, Pebble would roll the compaction back with the other table's place in level 0 already changed.
// Under the race detector, which turns its own checks on, that is a panic.
func TestACompactionWhoseManifestFailsEndsTheStoreButNotTheProcess(t *testing.T) {
	t.Parallel()
	for _, verb := range []string{"write", "sync"} {
		fs := newFaultFS()
		r := newRig(t, fs)
		db := r.store.index.db
		must(t, r.put(0, small))
		must(t, errors.Join(db.Flush(), db.Set([]byte("a"), nil, pebble.NoSync), db.Flush()))
		fs.before(failing(verb, "MANIFEST", syscall.EIO))
		must(t, db.Compact(t.Context(), []byte("a"), []byte("b"), false))
		r.wantOutOfUse()
		must(t, r.read(0, small))
		must(t, r.store.Close())
		fs.before(nil)
		must(t, openRig(t, r.config).read(0, small))
	}
}

func TestPebbleIsNotToldThatItCouldNotNameANewManifest(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	fs.before(failing("create", "marker", syscall.EIO))
	marker, err := r.store.index.fs.Create(r.store.disk.path(indexDir, "marker.manifest.000009.MANIFEST-000009"), vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, marker.Close())
	r.wantOutOfUse()
}
