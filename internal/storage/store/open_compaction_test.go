package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// dueForCompaction returns a closed store with shard 1, as a node leaves it that ends between a flush and the compaction that follows.
// Pebble begins that while it is still opening. If the opening then fails, it takes its file cache from under the compaction, which ends the process.
func dueForCompaction(t *testing.T, fs *faultFS) *rig {
	r := newRig(t, fs)
	must(t, r.put(1, small))
	options := r.store.index.options()
	must(t, r.store.Close())
	options.FS, options.EventListener, options.DisableAutomaticCompactions = fs, nil, true
	db, err := pebble.Open(r.store.disk.path(indexDir), options)
	must(t, err)
	for range 8 {
		must(t, errors.Join(db.Set([]byte("z"), nil, pebble.NoSync), db.Flush()))
	}
	must(t, db.Close())
	return r
}

// Damage that the compaction meets fails the disk just as this error does, but only if it wins a race.
func TestAStartThatFailsBesideACompactionDoesNotEndTheProcess(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := dueForCompaction(t, fs)
	fs.before(failing("create", ".log", syscall.EIO))
	if _, err := Open(r.config); err == nil || !strings.Contains(err.Error(), syscall.EIO.Error()) {
		t.Fatalf("the start gave %v", err)
	}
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
