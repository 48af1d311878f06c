package store

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestAnIndexWithABadSectorIsRebuilt(t *testing.T) {
	t.Parallel()
	r, table := flushed(t, newFaultFS())
	disk := &disktest.BadSector{FS: r.config.FS}
	r.config.FS = disk
	r = r.restartCold()
	disk.Spoil(table, 10_000)
	if len(r.unavailable()) == 0 {
		t.Fatal("no lookup met the sector")
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	go r.store.Watch(ctx)
	if err := r.store.AwaitDamage(ctx); !errors.Is(err, ErrReopen) {
		t.Fatalf("shards cannot be found, and the store has the error %v", r.store.Err())
	}
	cancel()
	disk.Spoil("", 0) // The new index may have a table of the same name.
	r.restart().wantWholeIndex()
}

func TestAnIndexIsKeptIfItsErrorPasses(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r, _ := flushed(t, fs)
	r = r.restartCold()
	fs.before(failing("read", indexDir, syscall.EIO))
	if len(r.unavailable()) == 0 {
		t.Fatal("no lookup went to the disk")
	}
	fs.before(nil)
	r.watch(t)
	r.wantWholeIndex()
}

func TestABadSectorThatAStartMeetsInTheIndexHasItRebuilt(t *testing.T) {
	t.Parallel()
	r, table := flushed(t, newFaultFS())
	// Replaying these looks into every block of the table.
	for serial := range indexedShards {
		must(t, r.put(indexedShards+1+serial, 100))
	}
	must(t, r.put(2*indexedShards+1, large))
	disk := &disktest.BadSector{FS: r.config.FS}
	disk.Spoil(table, 10_000)
	r.config.FS = disk
	r = r.restart()
	disk.Spoil("", 0)
	if r.wantWholeIndex(); r.store.Losses() == 0 {
		t.Error("the index was not rebuilt")
	}
}

func TestABadSectorInTheLogCostsItsShardAndNotTheStart(t *testing.T) {
	t.Parallel()
	disk := &disktest.BadSector{FS: vfs.NewMem()}
	r := newRig(t, disk)
	for serial := range 3 {
		must(t, r.put(serial, small))
	}
	segment, _, data := r.locate(1)
	disk.Spoil(segment, int64(data+small/2))
	r = r.restart()
	r.readAll([]int{0, 2}, small)
	if r.wantFaults(1); r.store.Losses() == 0 {
		t.Error("the store does not own up")
	}
}

func TestASegmentWithABadSectorIsGivenBackOnceItsShardIsErased(t *testing.T) {
	t.Parallel()
	disk := &disktest.BadSector{FS: vfs.NewMem()}
	r := newRig(t, disk)
	for serial := range 3 {
		must(t, r.put(serial, small))
	}
	segment, record, _ := r.locate(1)
	disk.Spoil(segment, int64(record))
	bad := []block.ShardName{nameOf(1)}
	must(t, r.store.Trash(bad))
	_, err := r.store.Purge(bad)
	must(t, errors.Join(err, r.tidy()))
	if _, err := disk.Stat(segment); err == nil {
		t.Error("the segment is still there")
	}
	r.readAll([]int{0, 2}, small)
}

// Were it to go on, the segments would count as dead, and be removed once the disk worked again.
func TestAStartThatCanReadNothingOfItsLogFailsAndLosesNothing(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	must(t, errors.Join(r.put(1, small), r.store.Close()))
	fs.before(failing("read", segmentSuffix, syscall.EIO))
	if _, err := Open(r.config); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the start gave %v", err)
	}
	fs.before(nil)
	must(t, openRig(t, r.config).read(1, small))
}

func TestABadSectorThatACopyMeetsHasTheIndexRebuiltAndLeavesTheStoreAlive(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	must(t, r.put(0, small))
	p, _, err := r.store.lookUp(nameOf(0))
	fs.before(failing("read", ".sst", syscall.EIO))
	must(t, errors.Join(err, r.store.index.flushAndForget()))
	done := r.startCopy(0, p)
	if <-done == nil || r.store.Dead() || !r.store.disk.failedByIndex() {
		t.Fatalf("the store is dead: %v; its error is %v", r.store.Dead(), r.store.Err())
	}
	fs.before(nil)
	must(t, r.restart().read(0, small))
}

func TestAReadErrorThatAStartMeetsInTheLogErasesNothingAndTheShardsAreBackOnceItPasses(t *testing.T) {
	t.Parallel()
	for _, hidden := range []int{0, 1, 2} {
		disk := &disktest.BadSector{FS: vfs.NewMem()}
		r := newRig(t, disk)
		for serial := range 3 {
			must(t, r.put(serial, small))
		}
		segment, record, _ := r.locate(hidden)
		disk.Spoil(segment, int64(record))
		for range 2 {
			r = r.restart()
			if lacking, err := r.lacks(nameOf(hidden)); !lacking || err != nil || r.store.couldOpenWithMore() {
				t.Fatalf("the shard is lacking: %t, with %v", lacking, err)
			}
			must(t, errors.Join(r.store.index.flushAndForget(), r.tidy()))
		}
		disk.Spoil("", 0)
		if must(t, r.tidy()); !r.store.couldOpenWithMore() {
			t.Error("the store does not ask to be opened again")
		}
		for range 2 {
			r = r.restart()
			must(t, r.tidy())
			if r.readAll([]int{0, 1, 2}, small); r.store.couldOpenWithMore() {
				t.Error("the store still asks to be opened again")
			}
		}
	}
}

func TestAKeptSegmentThatNoLongerReadsAtAllStopsNoStart(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	disk := &disktest.BadSector{FS: fs}
	r := newRig(t, disk)
	must(t, errors.Join(r.put(0, small), r.put(1, small)))
	segment, record, _ := r.locate(0)
	disk.Spoil(segment, int64(record))
	r = r.restart()
	must(t, errors.Join(r.put(2, small), r.store.index.flushAndForget()))
	fs.before(failing("read", segment, syscall.EIO))
	r = r.restart()
	must(t, errors.Join(r.read(2, small), r.tidy()))
	fs.before(nil)
	disk.Spoil("", 0)
	r.restart().readAll([]int{0, 1, 2}, small)
}

func TestAStoreWhoseFolderCannotBeReadOpensDeadAndLosesNothing(t *testing.T) {
	t.Parallel()
	for folder, errno := range map[string]syscall.Errno{"": syscall.EBADMSG, segmentsDir: syscall.EIO, largeDir: syscall.EIO} {
		var bad sync.Map
		r := newRig(t, withBadFiles(&bad))
		must(t, errors.Join(r.put(1, small), r.put(2, large), r.store.Close()))
		bad.Store(r.config.FS.PathJoin(r.config.Dir, folder), errno)
		r.config.MustExist = true
		r = openRig(t, r.config)
		_, asked := r.lacks(nameOf(1))
		_, listed := r.store.List(block.ShardName{}, 10)
		for i, err := range []error{asked, listed, r.read(1, small), r.read(2, large), r.put(3, small), r.put(4, large)} {
			if !errs.Is(err, errs.Unavailable) {
				t.Errorf("without %q, call %d gives %v", folder, i, err)
			}
		}
		if !r.store.Dead() || r.store.couldOpenWithMore() {
			t.Fatalf("without %q it is not dead, or asks to be opened again", folder)
		}
		if bad.Clear(); !r.store.couldOpenWithMore() {
			t.Errorf("with %q back it does not ask to be opened again", folder)
		}
		r = r.restart()
		must(t, errors.Join(r.read(1, small), r.read(2, large)))
	}
}
