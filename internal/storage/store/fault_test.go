package store

import (
	"errors"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// ledger is what writers have sent, and which of it has a receipt.
type ledger struct {
	mu        sync.Mutex
	sizes     []int
	receipted map[int]bool
}

func (l *ledger) send(r *rig, size int) error {
	l.mu.Lock()
	serial := len(l.sizes)
	l.sizes = append(l.sizes, size)
	l.mu.Unlock()
	err := r.put(serial, size)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.receipted[serial] = err == nil
	return err
}

func (l *ledger) receipts() map[int]bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.receipted)
}

func TestEveryReceiptSurvivesPowerLossUnderLoad(t *testing.T) {
	t.Parallel()
	for seed, unsyncedPercent := range []int{0, 0, 30, 60, 90, 100} {
		rng := rand.New(rand.NewPCG(uint64(seed), 0))
		fs := newFaultFS()
		l := &ledger{receipted: map[int]bool{}}
		for range 4 {
			r := newRig(t, fs)
			for serial, size := range l.sizes {
				// One without a receipt may be there or not, but is never wrong.
				if err := r.read(serial, size); err != nil && l.receipted[serial] {
					t.Fatalf("seed %d: shard %d of %d bytes had a receipt: %v", seed, serial, size, err)
				}
			}
			r.wantNoPartialFiles(len(r.list(largeDir)))
			fs = losePowerUnderLoad(t, r, fs, l, unsyncedPercent, rng)
		}
	}
}

func losePowerUnderLoad(t *testing.T, r *rig, fs *faultFS, l *ledger, unsyncedPercent int, rng *rand.Rand) *faultFS {
	var stop atomic.Bool
	var writers sync.WaitGroup
	var sent atomic.Int64
	for _, size := range []int{0, 100, 2048, 5000, small, 3 * small, SmallBytes + 1} {
		writers.Go(func() {
			for !stop.Load() {
				if err := l.send(r, size); err != nil {
					t.Error(err)
				}
				if sent.Add(1)%40 == 0 {
					_, _ = r.store.index.flush()
				}
			}
		})
	}
	target := 1 + rng.Int64N(120)
	eventually(t, "enough is written", func() bool { return sent.Load() >= target })
	receipts := l.receipts()
	after := fs.afterPowerLoss(unsyncedPercent, rng)
	stop.Store(true)
	writers.Wait()
	must(t, r.store.Close())
	l.receipted = receipts
	return after
}

func TestAShardSurvivesPowerLossTheMomentAfterItsReceipt(t *testing.T) {
	t.Parallel()
	bothSizes(t, func(t *testing.T, size int) {
		fs := newFaultFS()
		must(t, newRig(t, fs).put(1, size))
		must(t, newRig(t, fs.afterPowerLoss(0, nil)).read(1, size))
	})
}

func TestAStartReadsOnlyTheLogPastTheCheckpoint(t *testing.T) {
	t.Parallel()
	r := openRig(t, Config{FS: vfs.Default, Dir: t.TempDir()})
	data := content(0, SmallBytes)
	const shards = checkpointBytes/SmallBytes + 8
	for serial := range shards {
		must(t, <-r.start(serial, data))
	}
	eventually(t, "the index has flushed itself", func() bool { return r.store.index.db.Metrics().Flush.Count > 0 })
	must(t, r.store.Close())
	r = r.restart()
	if read := r.store.index.unflushedBytes; read == 0 || read > 16*SmallBytes {
		t.Fatalf("the start read %d bytes of records", read)
	}
	for serial := range shards {
		must(t, r.get(serial, data, serial, 100))
	}
}

func TestAFailedSyncEndsWritesForGoodButNotReads(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		op
		size int
	}{
		{op{"sync", "the log"}, small},
		{op{"sync", "the log"}, large},
		{op{"sync", tempDir}, large},
		{op{"writeBack", tempDir}, large},
		{op{"sync", largeDir}, large},
	} {
		fs := newFaultFS()
		r := newRig(t, fs)
		must(t, r.put(0, small))
		must(t, r.put(1, large))
		fs.before(failing(c.verb, c.path, syscall.EIO))
		wantCode(t, r.put(2, c.size), errs.Unavailable)
		fs.before(func(o op) error {
			if o.verb == "sync" || strings.HasPrefix(o.verb, "write") {
				t.Errorf("%v after %v had failed", o, c.op)
			}
			return nil
		})
		r.wantOutOfUse()
		must(t, r.read(0, small))
		must(t, r.read(1, large))
	}
}

func (r *rig) wantOutOfUse() {
	r.t.Helper()
	wantCode(r.t, r.put(100, small), errs.Unavailable)
	wantCode(r.t, r.put(101, large), errs.Unavailable)
	if r.store.FreeBytes() != 0 || r.store.Err() == nil {
		r.t.Fatal("a failed disk still offers room")
	}
}

func TestAFailureInTheIndexEndsWritesButNotTheProcess(t *testing.T) {
	t.Parallel()
	for _, o := range []op{{"sync", ".sst"}, {"sync", "MANIFEST"}, {"write", "MANIFEST"}, {"create", ".sst"}} {
		fs := newFaultFS()
		r := newRig(t, fs)
		must(t, r.put(0, small))
		fs.before(failing(o.verb, o.path, syscall.EIO))
		_, err := r.store.index.flush()
		must(t, err)
		eventually(t, "the failure is noticed", func() bool { return r.store.Err() != nil })
		fs.before(nil)
		r.wantOutOfUse()
		must(t, r.read(0, small))
		r = r.restart()
		must(t, r.read(0, small))
		must(t, r.put(1, small))
	}
}

func TestTheReserveIsKeptAndWritesReturnWithTheRoom(t *testing.T) {
	t.Parallel()
	const reserve = 10 << 20
	fs := newFaultFS()
	room := func(bytes uint64) { fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: bytes, TotalBytes: 1 << 30}) }
	r := openRig(t, Config{FS: fs, Dir: "/store", ReserveBytes: reserve})
	room(reserve + large - 1)
	must(t, r.put(0, small))
	wantCode(t, r.put(1, large), errs.Full)
	if free := r.store.FreeBytes(); free != large-1 {
		t.Fatalf("%d bytes are free", free)
	}
	room(reserve - 1)
	wantCode(t, r.put(2, 1), errs.Full)
	if free := r.store.FreeBytes(); free != 0 {
		t.Fatalf("%d bytes are free", free)
	}
	r = r.restart()
	must(t, r.read(0, small))
	r.wantNoPartialFiles(0)
	room(2 * reserve)
	must(t, r.put(1, large))
	must(t, r.put(2, 1))
}

func TestRunningOutOfSpaceLeavesNothingAndPasses(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		op
		size int
	}{
		{op{"create", tempDir}, small},
		{op{"write", tempDir}, small},
		{op{"writeAt", ""}, small},
		{op{"create", tempDir}, large},
		{op{"write", tempDir}, large},
		{op{"writeAt", ""}, large},
		{op{"link", ""}, large},
	} {
		fs := newFaultFS()
		r := newRig(t, fs)
		must(t, r.put(0, small))
		r = r.restart() // so that the next record needs a new segment
		fs.before(failing(c.verb, c.path, syscall.ENOSPC))
		wantCode(t, r.put(1, c.size), errs.Full)
		wantCode(t, r.read(1, c.size), errs.NotFound)
		must(t, r.read(0, small))
		r.wantNoPartialFiles(0)
		fs.before(nil)
		must(t, r.put(2, c.size))
		r = newRig(t, fs.afterPowerLoss(0, nil))
		must(t, r.read(0, small))
		must(t, r.read(2, c.size))
	}
}

func TestAnIndexWithoutRoomWaitsForIt(t *testing.T) {
	t.Parallel()
	for _, o := range []op{{"create", ".sst"}, {"write", ".sst"}, {"write", "MANIFEST"}} {
		fs := newFaultFS()
		r := newRig(t, fs)
		must(t, r.put(0, small))
		fs.before(failing(o.verb, o.path, syscall.ENOSPC))
		flushed, err := r.store.index.flush()
		must(t, err)
		eventually(t, "the store is full", func() bool { return r.store.FreeBytes() == 0 })
		wantCode(t, r.put(1, small), errs.Full)
		must(t, r.read(0, small))
		fs.before(nil)
		<-flushed
		must(t, r.put(1, small))
		r = r.restart()
		must(t, errors.Join(r.read(0, small), r.read(1, small)))
		if r.store.index.checkpoint == (checkpoint{}) {
			t.Fatalf("the index that waited at %v was not kept", o)
		}
	}
}

func TestAStoreClosesWhileItsIndexWaitsForRoom(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	must(t, r.put(0, small))
	fs.before(failing("write", "MANIFEST", syscall.ENOSPC))
	_, err := r.store.index.flush()
	must(t, err)
	eventually(t, "the store is full", func() bool { return r.store.FreeBytes() == 0 })
	must(t, r.store.Close())
	fs.before(nil)
	must(t, r.restart().read(0, small))
}

func TestAStartThatCannotWriteItsIndexFailsAndLosesNothing(t *testing.T) {
	t.Parallel()
	for _, o := range []op{{"create", "MANIFEST"}, {"write", "MANIFEST"}, {"sync", "MANIFEST"}, {"create", "marker.manifest"}} {
		for _, cause := range []syscall.Errno{syscall.ENOSPC, syscall.EIO} {
			fs := newFaultFS()
			r := newRig(t, fs)
			must(t, errors.Join(r.put(0, small), r.store.Close()))
			fs.before(failing(o.verb, o.path, cause))
			var failure atomic.Pointer[error]
			go func() { _, err := Open(r.config); failure.Store(&err) }()
			eventually(t, "the start ends", func() bool { return failure.Load() != nil })
			if err := *failure.Load(); err == nil || !strings.Contains(err.Error(), cause.Error()) {
				t.Fatalf("a start with %v at %v gave %v", cause, o, err)
			}
			fs.before(nil)
			must(t, openRig(t, r.config).read(0, small))
		}
	}
}

func TestAFailedSyncOfANewManifestsNameEndsTheStoreButNotTheProcess(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	var named atomic.Bool
	fs.before(func(o op) error {
		if named.Load() && o.is("sync", indexDir) && strings.HasSuffix(o.path, indexDir) {
			return syscall.EIO
		}
		named.CompareAndSwap(false, o.is("create", "marker.manifest"))
		return nil
	})
	// Flushes make the manifest grow until Pebble begins a new one.
	stored := 0
	for ; r.put(stored, 1) == nil; stored++ {
		flushed, err := r.store.index.flush()
		must(t, err)
		select {
		case <-flushed:
		case <-time.After(time.Millisecond):
		}
	}
	_ = r.store.Close() // It repeats the failure.
	fs.before(nil)
	must(t, openRig(t, r.config).read(stored-1, 1))
}
