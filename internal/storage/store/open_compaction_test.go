package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble begins a compaction that is due while it is still opening. If the opening then fails, it takes its file cache
// from under the compaction, which ends the process. So damage that the compaction meets must not fail the opening.
func TestAnIndexThatIsDamagedAndDueForCompactionIsRebuiltWithoutEndingTheProcess(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	must(t, r.put(1, small))
	options := r.store.index.options()
	must(t, r.store.Close())

	// This is what a node leaves behind if it ends between a flush and the compaction that follows it.
	options.FS, options.EventListener, options.DisableAutomaticCompactions = fs, nil, true
	db, err := pebble.Open(r.store.disk.path(indexDir), options)
	must(t, err)
	for range 8 {
		must(t, errors.Join(db.Set([]byte("z"), nil, pebble.NoSync), db.Flush()))
	}
	must(t, db.Close())
	for _, name := range r.list(indexDir) {
		if strings.HasSuffix(name, ".sst") {
			r.flip(r.store.disk.path(indexDir, name), 3)
		}
	}

	// The compaction needs Pebble's lock to tell of the damage, but its read does not.
	d := newDisk(r.config)
	var met atomic.Bool
	fs.before(func(o op) error {
		if o.is("create", ".log") {
			eventually(t, "the compaction meets the damage", func() bool { return d.failure() != nil })
			met.Store(true)
		}
		return nil
	})
	x := &index{disk: d, fs: newIndexFS(d), broken: make(chan struct{})}
	if x.db, err = pebble.Open(d.path(indexDir), x.options()); err != nil || !met.Load() {
		t.Fatalf("Pebble's opening ends with %v, beside a compaction: %v", err, met.Load())
	}
	must(t, x.close())
	fs.before(nil)
	must(t, openRig(t, r.config).read(1, small))
}

func TestPebbleIsNotToldOfAFailureAtTheEndOfItsOpening(t *testing.T) {
	t.Parallel()
	d := newRig(t, vfs.NewMem()).store.disk
	if _, err := newIndexFS(d).List("/gone"); err != nil || d.failure() == nil {
		t.Fatalf("Pebble hears of %v, and the disk's failure is %v", err, d.failure())
	}
}
