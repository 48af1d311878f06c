package store

import (
	"errors"
	"io/fs"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// withBadFiles fails every call on a path with the error that has been stored for it.
func withBadFiles(bad *sync.Map) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		stored, _ := bad.Load(op.Path)
		err, _ := stored.(error)
		return err
	}))
}

func TestARottenInodeCostsOnlyWhatItsFileHeld(t *testing.T) {
	bothSizes(t, func(t *testing.T, size int) {
		for _, errno := range []error{syscall.EBADMSG, syscall.Errno(117)} {
			var bad sync.Map
			r, other := newRig(t, withBadFiles(&bad)), small+large-size
			must(t, r.put(1, size))
			must(t, r.put(2, other))
			path, _, _ := r.locate(1)
			temp, err := r.store.disk.createTemp()
			must(t, err)
			must(t, temp.Close())
			must(t, r.store.Close())
			bad.Store(path, errno)
			bad.Store(temp.path, errno)
			r = openRig(t, r.config)
			must(t, r.read(2, other))
			if lacking, err := r.lacks(nameOf(1)); !lacking || err != nil {
				t.Fatalf("the shard is lacking: %t, with %v", lacking, err)
			}
			must(t, r.put(3, size))
			for serial := 1; serial <= 3; serial++ {
				must(t, r.store.TrashConfirmed([]block.ShardName{nameOf(serial)}))
			}
			_, _, err = r.store.PurgeConfirmed(0, 100)
			must(t, err)
			if left, err := r.store.List(block.ShardName{}, 100); len(left) > 0 || err != nil {
				t.Fatalf("it lists %v and %v", left, err)
			}
		}
	})
}

func TestAFileThatCannotBeRemovedHoldsUpNoOtherInTheTrash(t *testing.T) {
	var bad sync.Map
	r := newRig(t, withBadFiles(&bad))
	for serial := 1; serial <= 2; serial++ {
		must(t, r.put(serial, large))
		must(t, r.store.TrashConfirmed([]block.ShardName{nameOf(serial)}))
	}
	bad.Store(r.store.disk.largePath(nameOf(1)), syscall.EIO)
	if bytes, _, err := r.store.PurgeConfirmed(0, 1); bytes != large || err == nil {
		t.Fatalf("it has purged %d bytes, with %v", bytes, err)
	}
	if left, err := r.store.List(block.ShardName{}, 100); len(left) != 1 || err != nil {
		t.Fatalf("it lists %v and %v", left, err)
	}
}

func TestAStoreStartsThoughOneSegmentsNameGivesAnErrorOfTheDiskAndHasItsShardsOnceThatPasses(t *testing.T) {
	for _, indexed := range []bool{false, true} {
		var bad sync.Map
		r := newRig(t, withBadFiles(&bad))
		if must(t, r.put(1, small)); indexed {
			must(t, r.store.index.flushAndForget())
		}
		path, _, _ := r.locate(1)
		must(t, errors.Join(r.put(2, large), r.store.Close()))
		bad.Store(path, syscall.EIO)
		r = openRig(t, r.config)
		if lacking, err := r.lacks(nameOf(1)); !lacking || err != nil || r.store.Losses() == 0 {
			t.Fatalf("the shard is lacking: %t, with %v and %d losses", lacking, err, r.store.Losses())
		}
		must(t, errors.Join(r.read(2, large), r.put(3, small), r.store.tidier.removeDead(false), r.store.index.flushAndForget()))
		bad.Delete(path)
		must(t, r.store.tidier.removeDead(false))
		for range 2 {
			r = r.restart()
			r.readAll([]int{1, 3}, small)
		}
	}
}

func TestAStoreStartsThoughTheNameOfAFileWithoutShardsGivesAnErrorOfTheDisk(t *testing.T) {
	var bad sync.Map
	r := newRig(t, withBadFiles(&bad))
	temp, err := r.store.disk.createTemp()
	must(t, errors.Join(err, temp.Close(), r.put(1, small)))
	bad.Store(temp.path, syscall.EIO)
	r = r.restart()
	must(t, r.read(1, small))

	must(t, r.store.index.flushAndForget())
	names, err := r.config.FS.List(r.store.disk.path(indexDir))
	must(t, errors.Join(err, r.store.Close()))
	for _, name := range names {
		bad.Store(r.store.disk.path(indexDir, name), syscall.EIO)
	}
	r = openRig(t, r.config)
	must(t, errors.Join(r.read(1, small), r.put(2, small)))
	bad.Clear()
	r.restart().readAll([]int{1, 2}, small)
}

func TestARottenFolderCostsOnlyWhatItHeldAndItsSuccessorOutlastsAnFsck(t *testing.T) {
	for folder, kept := range map[string][]int{indexDir: {small, large}, tempDir: {small, large}, largeDir: {small}, segmentsDir: nil} {
		var bad sync.Map
		r := newRig(t, withBadFiles(&bad))
		must(t, errors.Join(r.put(small, small), r.put(large, large), r.store.Close()))
		bad.Store(r.store.disk.path(folder), syscall.EBADMSG)
		config := r.config
		if config.MustExist = true; len(kept) < 2 {
			if _, err := Open(config); !errs.Is(err, errs.Damaged) {
				t.Fatalf("without %s, and with no loss accepted, a start gives %v", folder, err)
			}
			config.AcceptLoss = true
		}
		r = openRig(t, config)
		if len(kept) < 2 && r.store.Losses() == 0 {
			t.Fatalf("without %s it has lost nothing", folder)
		}
		must(t, errors.Join(r.put(1, small), r.put(2, large)))
		r.config.AcceptLoss = false
		for range 2 {
			r = r.restart()
			must(t, errors.Join(r.read(1, small), r.read(2, large)))
			for _, size := range kept {
				must(t, r.read(size, size))
			}
			bad.Clear()
		}
	}
}

func TestADeadSegmentThatCannotBeRemovedHoldsUpNoOther(t *testing.T) {
	var bad sync.Map
	r := newRig(t, withBadFiles(&bad))
	r.store.tidier.stop()
	const stuck, other = 1000, 1001
	for _, id := range []segmentID{stuck, other} {
		file, err := r.config.FS.Create(r.store.disk.segmentPath(id), vfs.WriteCategoryUnspecified)
		must(t, err)
		must(t, file.Close())
		r.store.disk.accounts.change(id, func(a *account) { a.fileBytes = 1 << 30 })
	}
	bad.Store(r.store.disk.segmentPath(stuck), syscall.EIO)
	if _, err := r.store.tidier.step(t.Context(), true); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the first step gives %v", err)
	}
	if _, err := r.config.FS.Stat(r.store.disk.segmentPath(other)); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the other segment gives %v", err)
	}
	if more, err := r.store.tidier.step(t.Context(), true); more || err != nil {
		t.Fatalf("the next step gives %t and %v", more, err)
	}
}

func TestASegmentThatIsBackAfterItsRowsWereDroppedHasItsShardsAgain(t *testing.T) {
	for _, rotten := range []bool{true, false} {
		var bad sync.Map
		r := newRig(t, withBadFiles(&bad))
		must(t, r.put(1, small))
		path, _, _ := r.locate(1)
		r = r.restart()
		must(t, errors.Join(r.put(2, small), r.store.index.flushAndForget(), r.store.Close()))
		if rotten {
			bad.Store(path, syscall.EBADMSG)
		} else {
			must(t, r.config.FS.Rename(path, "/found"))
		}
		r = openRig(t, r.config)
		must(t, errors.Join(r.tidy(), r.put(3, small), r.store.index.flushAndForget(), r.store.Close()))
		if bad.Clear(); !rotten {
			must(t, r.config.FS.Rename("/found", path))
		}
		r = openRig(t, r.config)
		for range 2 {
			must(t, r.tidy())
			r.readAll([]int{1, 2, 3}, small)
			r = r.restart()
		}
	}
}

func TestTheShardsOfAFolderThatWasGivenUpAreBackAfterAnFsck(t *testing.T) {
	for _, folder := range []string{segmentsDir, largeDir} {
		var bad sync.Map
		r := newRig(t, withBadFiles(&bad))
		must(t, errors.Join(r.put(small, small), r.put(large, large), r.store.index.flushAndForget(), r.store.Close()))
		bad.Store(r.store.disk.path(folder), syscall.EBADMSG)
		r.config.MustExist, r.config.AcceptLoss = true, true
		r = openRig(t, r.config)
		_, err := r.store.List(block.ShardName{}, 100) // It drops the rows of large shards that are gone.
		must(t, errors.Join(err, r.put(1, small), r.put(2, large), r.tidy(), r.store.index.flushAndForget()))
		bad.Clear()
		r.config.AcceptLoss = false
		for range 2 {
			r = r.restart()
			must(t, errors.Join(r.tidy(), r.read(1, small), r.read(2, large), r.read(small, small), r.read(large, large)))
		}
	}
}
