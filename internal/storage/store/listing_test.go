package store

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

const listedShards = 3 * PromptShards

// listedRig has listedShards shards that lie in segments, and as many large ones after them. It counts the reads of their files.
func listedRig(t *testing.T) (r *rig, disk *vfs.MemFS, reads *atomic.Int64) {
	disk, reads = vfs.NewCrashableMem(), new(atomic.Int64)
	r = newRig(t, countingReads(disk, reads))
	r.store.Verify(t.Context())
	for serial := range 2 * listedShards {
		must(t, r.put(serial, []int{small, SmallBytes + 1}[serial/listedShards]))
	}
	return r, disk, reads
}

func countingReads(disk vfs.FS, reads *atomic.Int64) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && HoldsShards(op.Path) {
			reads.Add(1)
		}
		return nil
	}))
}

// lackingNow returns the serials, below some number, that a listing of this moment finds lacking.
func (r *rig) lackingNow(serials int) (lacking []int) {
	r.t.Helper()
	var names []byte
	for serial := range serials {
		names = nameOf(serial).Append(names)
	}
	found, err := r.client.LacksSince(r.t.Context(), r.to, names, time.Now(), timeout)
	must(r.t, err)
	for serial := range serials {
		for encoded := range slices.Chunk(found, block.ShardNameBytes) {
			if name, _ := block.ParseShardName(encoded); name == nameOf(serial) {
				lacking = append(lacking, serial)
			}
		}
	}
	return lacking
}

func (r *rig) zero(serial int) {
	path, record, data := r.locate(serial)
	r.edit(path, func(b []byte) []byte {
		clear(b[record : data+100])
		return b
	})
}

func TestARoutineQuestionOpensNoShardAlsoAfterACleanRestart(t *testing.T) {
	r, _, reads := listedRig(t)
	for range 3 {
		reads.Store(0)
		r.store.Verify(t.Context())
		lacking := r.lackingNow(2 * listedShards)
		shards, err := r.client.ListSince(t.Context(), r.to, block.ShardName{}, 10*listedShards, time.Now())
		must(t, err)
		if len(lacking) > 0 || len(shards) != 2*listedShards || reads.Load() > 0 {
			t.Fatalf("it lacks %v, lists %d, and has read %d times", lacking, len(shards), reads.Load())
		}
		r = r.restart()
	}
}

func TestARoutineQuestionFindsWhatHasVanishedUnderASoundIndex(t *testing.T) {
	r, disk, _ := listedRig(t)
	if lacking := r.lackingNow(2 * listedShards); len(lacking) > 0 {
		t.Fatal(lacking)
	}
	// More are gone than one answer may open, and the last was never there.
	want := []int{listedShards - 1}
	for serial := listedShards + 10; serial < 2*listedShards; serial++ {
		path, _, _ := r.locate(serial)
		must(t, disk.Remove(path))
		want = append(want, serial)
	}
	path, record, _ := r.locate(listedShards - 1)
	r.edit(path, func(b []byte) []byte { return b[:record+small/2] })
	time.Sleep(2 * time.Millisecond) // A listing's age is in whole milliseconds.
	if lacking := r.lackingNow(2*listedShards + 1); !slices.Equal(lacking, append(want, 2*listedShards)) {
		t.Errorf("it lacks %v, and not %v and the last", lacking, want)
	}
}

func TestAfterACrashWhatWasWrittenSinceTheVerifiedPointIsReadOnce(t *testing.T) {
	const later = 2 * listedShards
	r, disk, reads := listedRig(t)
	r = r.restart()
	r.store.Verify(t.Context())
	for serial := later; serial < later+10; serial++ {
		must(t, r.put(serial, []int{small, large}[serial%2]))
	}
	r.config.FS = countingReads(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}), reads)
	r = openRig(t, r.config)
	r.zero(later + 1)
	// A clean stop that comes before they are read ends no doubt.
	r.store.LossesReported(r.store.Losses())
	r = r.restart()
	reads.Store(0)
	if lacking := r.lackingNow(later + 10); !slices.Equal(lacking, []int{later + 1}) || reads.Load() > 20 {
		t.Fatalf("it lacks %v, and has read %d times", lacking, reads.Load())
	}
	r.store.FaultsReported(r.store.Faults())
	r.store.Verify(t.Context())
	if faults := r.store.Faults(); !slices.Equal(faults, []block.ShardName{nameOf(later + 1)}) {
		t.Fatalf("it has found %v", faults)
	}
	reads.Store(0)
	if lacking := r.lackingNow(later + 10); !slices.Equal(lacking, []int{later + 1}) || reads.Load() > 2 {
		t.Fatalf("once all are verified it lacks %v, and has read %d times", lacking, reads.Load())
	}
}

func TestAStoreThatCannotReadItsIndexAtFirstAddsUpItsShardsLater(t *testing.T) {
	disk := newFaultFS()
	r := newRig(t, disk)
	must(t, r.put(0, small))
	must(t, r.put(1, large))
	must(t, r.store.index.flushAndForget())
	r = r.restartCold()
	holdings := &r.store.disk.holdings
	holdings.counted.Store(false)
	holdings.held.Store(0)
	var failures atomic.Int32
	disk.before(func(o op) error {
		if o.is("read", ".sst") && failures.Add(1) <= 2 {
			return syscall.EIO
		}
		return nil
	})
	r.store.index.learnHoldings()
	if room := r.store.Room(); failures.Load() <= 2 || room.HeldBytes != small+large || room.CapacityBytes == 0 {
		t.Errorf("after %d reads of its index it reports %+v", failures.Load(), room)
	}
}

func TestAStoreAddsUpWhatItHoldsAndKeepsRoomFromClientsAlone(t *testing.T) {
	r := newRig(t, vfs.NewMem())
	holds := func(bytes uint64) {
		t.Helper()
		eventually(t, "the store knows what it holds", func() bool { return r.store.Room().CapacityBytes > 0 && r.store.Room().HeldBytes == bytes })
	}
	must(t, r.put(0, small))
	must(t, r.put(1, large))
	holds(small + large)
	must(t, r.store.Trash([]block.ShardName{nameOf(1)}))
	holds(small)
	r = r.restart()
	must(t, r.store.Restore([]block.ShardName{nameOf(1)}))
	holds(small + large)

	r.client.TellLeaving(r.to, nameOf(1).Append(nameOf(2).Append(nameOf(1).Append(nil))))
	holds(small)
	must(t, r.store.Trash([]block.ShardName{nameOf(1)}))
	must(t, r.store.Restore([]block.ShardName{nameOf(1)}))
	holds(small + large)

	r.store.KeepForRepair(func(int64) int64 { return unmeasuredBytes })
	wantCode(t, r.put(2, small), errs.Full)
	wantCode(t, r.put(3, large), errs.Full)
	if room := r.store.Room(); room.FreeBytes != 0 || room.KeptBytes == 0 {
		t.Errorf("its room is %+v", room)
	}
	r.client = r.client.Repairing()
	must(t, r.put(4, small))
	must(t, r.put(5, large))
	holds(2 * (small + large))
}

func TestALongReadingReadsEachShardOnceWhoeverAsksAndAnotherReadsItAgain(t *testing.T) {
	r, _, reads := listedRig(t)
	ask := func(askedIndex uint64, serials ...int) (unsound []byte, read int64) {
		var names []byte
		var spans []*storepb.Span
		for _, serial := range serials {
			names, spans = nameOf(serial).Append(names), append(spans, &storepb.Span{Length: uint32([]int{small, SmallBytes + 1}[serial/listedShards])})
		}
		reads.Store(0)
		unsound, err := r.client.UnsoundIn(t.Context(), r.to, &storepb.LongReading{Lease: 1, AskedIndex: askedIndex, Paced: true}, names, spans)
		must(t, err)
		return unsound, reads.Load()
	}
	r.zero(listedShards + 1)
	for _, c := range []struct {
		askedIndex uint64
		reads      bool
	}{{7, true}, {7, false}, {8, true}} {
		if unsound, read := ask(c.askedIndex, 0, listedShards); len(unsound) > 0 || read > 0 != c.reads {
			t.Errorf("for %+v it has read %d times, and names %x", c, read, unsound)
		}
		if unsound, _ := ask(c.askedIndex, listedShards+1); len(unsound) == 0 {
			t.Errorf("for %+v a spoiled shard is sound", c)
		}
	}
	must(t, r.store.Trash([]block.ShardName{nameOf(0)}))
	_, err := r.store.Purge([]block.ShardName{nameOf(0)})
	must(t, err)
	if unsound, _ := ask(7, 0); len(unsound) == 0 {
		t.Error("a shard that has been erased since it was read is sound")
	}
}
