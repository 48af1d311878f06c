package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// constantBytes is what a quiet store may take beyond its share: ballast, slack and an empty index.
const constantBytes = 512 << 10

func diskBytes(fs vfs.FS, path string) (bytes int64) {
	info, err := fs.Stat(path)
	if err != nil {
		return 0 // it has just been removed
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := fs.List(path)
	for _, name := range names {
		bytes += diskBytes(fs, fs.PathJoin(path, name))
	}
	return bytes
}

// tidy does at once what the store would do in a quiet spell.
func (r *rig) tidy() error {
	for {
		if more, err := r.store.tidier.step(context.Background(), true); err != nil || !more {
			return err
		}
	}
}

func (r *rig) readAll(serials []int, size int) {
	r.t.Helper()
	for _, serial := range serials {
		must(r.t, r.read(serial, size))
	}
}

func everyThird(serial int) bool    { return serial%3 == 0 }
func notEveryThird(serial int) bool { return serial%3 != 0 }

func TestAQuietStoreShrinksToItsLiveShardsAndThenRests(t *testing.T) {
	t.Parallel()
	const count, size = 4500, 8000
	fs := newFaultFS()
	r := newRig(t, fs)
	for i := range 3 { // each start leaves a segment half used
		r.putAll(serialsTo(count, func(serial int) bool { return serial*3/count == i }), size)
		r = r.restart()
	}
	r.config.TidyEvery = 10 * time.Millisecond
	r = r.restart()
	r.putAll([]int{count}, large)
	r.erase(append(serialsTo(count, notEveryThird), count)...)
	eventually(t, "the space is back", func() bool {
		return diskBytes(fs, r.config.Dir) <= count/3*size*103/100+constantBytes && r.store.Overdue(0) == 0
	})
	r.readAll(serialsTo(count, everyThird), size)

	r.config.TidyEvery = 0
	r = r.restart()
	must(t, r.tidy())
	fs.before(func(o op) error {
		if o.verb == "writeAt" {
			t.Errorf("%v with nothing to gain", o)
		}
		return nil
	})
	must(t, r.tidy())
}

func TestAQuietIndexForgetsWhatWasPurged(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := openRig(t, Config{FS: fs, Dir: "/store", TidyEvery: 10 * time.Millisecond})
	serials := serialsTo(10_000, nil)
	r.putAll(serials, 1)
	must(t, r.store.Trash(namesOf(serials...)))
	must(t, r.store.index.flushAndForget())
	before := diskBytes(fs, r.store.disk.path(indexDir))
	r.erase(serials...)
	eventually(t, "the index is small", func() bool { return diskBytes(fs, r.store.disk.path(indexDir)) < before/8 })
}

func TestABusyStoreRemovesDeadSegmentsAndCopiesNothingEarly(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	r.putAll(serialsTo(150, nil), small)
	before := r.store.Usage()
	r.erase(serialsTo(140, nil)...)
	_, err := r.store.tidier.step(context.Background(), false)
	must(t, err)
	if after := r.store.Usage(); after.RewrittenBytes > 0 || after.SegmentBytes > before.SegmentBytes-3*minSegmentBytes {
		t.Fatalf("from %+v to %+v", before, after)
	}
}

func TestAReadFollowsARecordThatMovesUnderIt(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	must(t, r.put(0, small))
	path, _, _ := r.locate(0)
	var moved atomic.Bool
	fs.before(func(o op) error {
		if o.is("open", path) && !moved.Swap(true) {
			return r.tidy() // after the read has looked the row up, and before it opens the segment
		}
		return nil
	})
	must(t, r.read(0, small))
	if _, err := fs.Stat(path); err == nil {
		t.Fatal("the record did not move")
	}
}

func TestWhatHappensToAShardWhileItIsCopiedHoldsForTheCopy(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	r.putAll(serialsTo(3, nil), small)
	must(t, r.store.Trash(namesOf(2)))
	reached, release := hold(t, fs, "sync", "the log")
	tidied := make(chan error)
	go func() { tidied <- r.tidy() }()
	<-reached
	r.erase(0)
	must(t, errors.Join(r.store.Trash(namesOf(1)), r.store.Restore(namesOf(2))))
	release()
	must(t, <-tidied)
	wantCode(t, r.read(0, small), errs.NotFound)
	r.readAll([]int{1, 2}, small)
	r.wantRested(0, 1)
	if listed := r.listed(); len(listed) != 2 || !listed[1].Trashed || listed[2].Trashed {
		t.Fatalf("listed %v", listed)
	}
}

func TestShardsStayReadableThroughChurn(t *testing.T) {
	t.Parallel()
	const kept, size = 100, 5000
	r := openRig(t, Config{FS: newFaultFS(), Dir: "/store"})
	r.putAll(serialsTo(kept, nil), size)
	var stop atomic.Bool
	var others sync.WaitGroup
	repeat := func(work func() error) {
		others.Go(func() {
			for !stop.Load() {
				if err := work(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	defer others.Wait()
	defer stop.Store(true)
	repeat(r.tidy)
	for range 3 {
		repeat(func() error { return r.read(rand.IntN(kept), size) })
	}
	for serial := kept; r.store.Usage().RewrittenBytes < 30*kept*size && !t.Failed(); serial += 2 {
		r.putAll([]int{serial, serial + 1}, small)
		r.readAll([]int{serial, serial + 1}, small)
		r.erase(serial, serial+1)
	}
}

func TestDamageMovesWithItsRecordAndSpreadsNoFurther(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	for serial := range 4 {
		must(t, r.put(serial, small))
	}
	path, record, _ := r.locate(0)
	r.flip(path, record)
	_, _, data := r.locate(1)
	r.flip(path, data)
	_, _, data = r.locate(3)
	r.edit(path, func(b []byte) []byte { return b[:data+pieceBytes] })
	must(t, r.store.tidier.rewrite(context.Background(), r.store.disk.accounts.all()[0].id))
	must(t, r.tidy())
	if _, err := r.config.FS.Stat(path); err == nil {
		t.Fatal("the damaged segment stayed")
	}
	r.readAll([]int{0, 2}, small)
	wantCode(t, r.read(1, small), errs.Damaged)
	wantCode(t, r.read(3, small), errs.Damaged)
	must(t, r.get(1, content(1, small), pieceBytes, pieceBytes))
	must(t, r.get(3, content(3, small), 0, pieceBytes))
}

func TestASegmentThatCannotBeReadHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	must(t, r.put(0, 10))
	r = r.restart()
	must(t, r.put(1, small))
	bad, _, _ := r.locate(0)
	fs.before(failing("read", bad, syscall.EIO))
	if err := r.tidy(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v", err)
	}
	must(t, r.tidy())
	if u := r.store.Usage(); u.WasteBytes > minSegmentBytes || r.store.Overdue(0) == 0 {
		t.Fatalf("%+v, overdue by %v", u, r.store.Overdue(0))
	}
}

// smallDisk refuses to grow past its capacity.
type smallDisk struct {
	*faultFS
	capacity atomic.Int64
}

func newSmallDisk() *smallDisk {
	d := &smallDisk{faultFS: newFaultFS()}
	d.capacity.Store(1 << 30)
	d.before(func(o op) error {
		if strings.HasPrefix(o.verb, "write") && o.verb != "writeBack" && diskBytes(d.MemFS, "/") >= d.capacity.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	return d
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	total := d.capacity.Load()
	return vfs.DiskUsage{TotalBytes: uint64(total), AvailBytes: uint64(max(0, total-diskBytes(d.MemFS, "/")))}, nil
}

func TestADiskWithoutOneFreeByteGivesSpaceBack(t *testing.T) {
	t.Parallel()
	const count = 780
	for name, dead := range map[string]func(int) bool{
		"whole segments":   func(serial int) bool { return serial >= 70 },
		"most of each one": func(serial int) bool { return serial%10 != 0 },
	} {
		t.Run(name, func(t *testing.T) {
			disk := newSmallDisk()
			r := openRig(t, Config{FS: disk, Dir: "/store"})
			r.putAll(serialsTo(count, nil), small)
			r = r.restart() // so that there is no blank to give up
			_, err := r.store.tidier.step(context.Background(), false)
			must(t, err)
			if r.store.Pressed() {
				t.Fatal("pressed, with most of the disk free")
			}
			disk.capacity.Store(diskBytes(disk, "/"))
			_, err = r.store.index.flush()
			must(t, err)
			eventually(t, "the index waits for room", func() bool { return r.store.disk.starved.Load() > 0 })
			wantCode(t, r.put(count, small), errs.Full)
			if !r.store.Pressed() {
				t.Fatal("not pressed")
			}
			r.erase(serialsTo(count, dead)...)
			eventually(t, "the space is back", func() bool { return r.tidy() == nil && diskBytes(disk, "/") < 4<<20 })
			r.readAll(serialsTo(count, func(serial int) bool { return !dead(serial) }), small)
			eventually(t, "shards are taken again", func() bool { return r.put(count, small) == nil })
		})
	}
}

func TestAFailedSyncOfCopiesRemovesNoOriginal(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	must(t, r.put(0, small))
	original, _, _ := r.locate(0)
	fs.before(failing("sync", "the log", syscall.EIO))
	wantCode(t, r.tidy(), errs.Unavailable)
	fs.before(nil)
	_ = r.tidy()
	r = r.restart() // the copy can be read, from the cache
	if path, _, _ := r.locate(0); path != original {
		t.Fatal("the copy was believed")
	}
	must(t, r.read(0, small))
}

func TestAQuietIndexForgetsLotsThatGoAfterItHasShrunk(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := openRig(t, Config{FS: fs, Dir: "/store", TidyEvery: time.Hour})
	serials, index := serialsTo(10_000, nil), r.store.index
	shrunkBytes := func() uint64 {
		r.store.disk.quiet.Store(true)
		must(t, index.shrinkIfQuiet(t.Context()))
		return uint64(index.db.Metrics().Total().TablesSize)
	}
	r.putAll(serials, 1)
	must(t, r.store.Trash(namesOf(serials...)))
	_, err := r.store.erase(namesOf(serials...), func(block.ShardName, place) bool { return true }, new(bool))
	must(t, err)
	withLots := shrunkBytes()
	r.wantRested(0) // It finds the lots empty, and drops them.
	if without := shrunkBytes(); without > withLots/8 {
		t.Fatalf("the index had %d bytes with its lots, and has %d without", withLots, without)
	}
}

type statHook struct {
	vfs.FS
	next atomic.Pointer[func(path string)]
}

func (fs *statHook) Stat(path string) (vfs.FileInfo, error) {
	if hook := fs.next.Load(); hook != nil {
		(*hook)(path)
	}
	return fs.FS.Stat(path)
}

func TestAListingHasARecordThatMovesUnderIt(t *testing.T) {
	t.Parallel()
	fs := &statHook{FS: newFaultFS()}
	r := newRig(t, fs)
	must(t, r.put(2, large))
	must(t, r.put(1, small))
	before, _, _ := r.locate(1)
	fs.next.Store(new(func(path string) {
		if path == r.store.disk.largePath(nameOf(2)) { // The listing has its view of the rows by then.
			fs.next.Store(nil)
			must(t, r.tidy())
		}
	}))
	shards, err := r.store.List(block.ShardName{}, 10)
	must(t, err)
	if after, _, _ := r.locate(1); after == before || len(shards) != 2 {
		t.Fatalf("the record has gone from %s to %s, and the listing is %v", before, after, shards)
	}
}

func TestABusyLogWastesLessAsRoomGetsShort(t *testing.T) {
	t.Parallel()
	const liveBytes = 4 << 30
	disk := newSmallDisk()
	r := newRig(t, disk)
	for freeBytes, wantBytes := range map[int64]int64{1 << 40: liveBytes / 2, 64 << 30: liveBytes / 4, 16 << 30: liveBytes / 10} {
		disk.capacity.Store(freeBytes + diskBytes(disk, "/"))
		if a := r.store.tidier.allow(liveBytes, false, false); liveBytes/a.parts+a.slackBytes != wantBytes+maxSegmentBytes {
			t.Errorf("with %d bytes free it allows %+v", freeBytes, a)
		}
	}
}

func TestALogWhoseShardsDieFastMayWasteMoreOfWhatIsFree(t *testing.T) {
	t.Parallel()
	const liveBytes, recentBytes = 8 << 30, 512 << 20
	disk := newSmallDisk()
	busy := &tidier{disk: newRig(t, disk).store.disk, recentBytes: recentBytes}
	for freeBytes, wantBytes := range map[int64]int64{64 << 30: 2 << 30, 8 << 30: 1 << 30, 1 << 30: liveBytes/10 + recentBytes/4} {
		disk.capacity.Store(freeBytes + diskBytes(disk, "/"))
		if a := busy.allow(liveBytes, false, false); liveBytes/a.parts+a.slackBytes != wantBytes+maxSegmentBytes {
			t.Errorf("with %d bytes free it allows %+v", freeBytes, a)
		}
	}
}
