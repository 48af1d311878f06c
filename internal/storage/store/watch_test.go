package store

import (
	"context"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// watch has the store probe its disk many times over, on a clock of its own.
func (r *rig) watch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*deadlyProbes*probeEvery)
		defer cancel()
		r.store.Watch(ctx)
	})
}

func TestADiskThatKeepsFailingIsDeadAndOneThatLacksRoomOrFilesIsNot(t *testing.T) {
	for name, c := range map[string]struct {
		hook func(op) error
		dead bool
	}{
		"nothing opens":        {failing("open", "", syscall.ENXIO), true},
		"nothing reads":        {failing("read", "", syscall.EIO), true},
		"it is read-only":      {failing("create", tempDir, syscall.EROFS), true},
		"a sync fails":         {failing("sync", "", syscall.EIO), true},
		"a sync finds no room": {failing("sync", "", syscall.ENOSPC), false},
		"it is full":           {failing("write", tempDir, syscall.ENOSPC), false},
		"too many open files":  {failing("open", segmentsDir, syscall.EMFILE), false},
		"segments do not read": {failing("read", segmentsDir, syscall.EIO), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs := newFaultFS()
			r := newRig(t, fs)
			must(t, r.put(1, small))
			fs.before(c.hook)
			if r.read(1, small) == nil && r.put(2, large) == nil {
				t.Fatal("the fault was not met")
			}
			if r.watch(t); r.store.Dead() != c.dead {
				t.Fatalf("want it dead: %v; its error is %v", c.dead, r.store.Err())
			}
			fs.before(nil)
			must(t, r.read(1, small))
			_, listErr := r.store.List(block.ShardName{}, 1)
			if _, err := r.lacks(nameOf(1)); (err != nil) != c.dead || (listErr != nil) != c.dead {
				t.Errorf("asked what it has, it gives the errors %v and %v", err, listErr)
			}
		})
	}
}

func TestAShardThatTheDiskCannotReadIsAFaultUnlessTheErrorPasses(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	must(t, r.put(1, small))
	fs.before(failing("open", segmentSuffix, syscall.EMFILE))
	r.scrubPass()
	r.wantFaults()
	fs.before(failing("read", segmentSuffix, syscall.ENXIO))
	r.scrubPass()
	r.wantFaults(1)
	fs.before(failing("read", segmentSuffix, syscall.EIO))
	wantCode(t, r.read(1, small), errs.Damaged)
}

// An index that cannot be read while a batch enters it stops the store. Nobody would mend a store that had stopped and was not dead.
func TestAStoreThatStopsForAnUnreadableIndexIsDead(t *testing.T) {
	d := &disk{log: slog.New(slog.DiscardHandler)}
	if d.fail(errs.New(errs.Unavailable, "the store cannot read its index: %v", syscall.EIO)); !d.dead.Load() {
		t.Fatal("it takes no shards, and passes for sound")
	}
}
