package tables

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// pebbleReads looks up some rows in a view, and returns how many of the lookups reached Pebble.
func pebbleReads(t *testing.T, db *DB, from, to int, want bool) uint64 {
	t.Helper()
	r := db.View(1)
	defer r.Close()
	for i := from; i < to; i++ {
		if r.Get(name(i), row("")) != want || r.Err() != nil {
			t.Fatalf("row %d is not as it should be (%v)", i, r.Err())
		}
	}
	return r.reads
}

// reopened returns tables whose rows are in Pebble alone.
func reopened(t *testing.T, rows, rowBytes int, memoryBytes int64) *DB {
	fs := disktest.New()
	im := open(t, Options{FS: fs}).Import(1)
	defer im.Close()
	for i := range rows {
		must(t, im.Put(name(i), row(strings.Repeat("x", rowBytes))))
	}
	must(t, im.Commit(t.Context()))
	return open(t, Options{FS: fs.PowerLoss(0, 0), MemoryBytes: memoryBytes})
}

func TestAColdRowIsReadFromPebbleOnce(t *testing.T) {
	db := reopened(t, 20, 0, 0)
	if first, second := pebbleReads(t, db, 10, 20, true), pebbleReads(t, db, 10, 20, true); first != 10 || second != 0 {
		t.Fatalf("cold rows took %d reads of Pebble, and then %d", first, second)
	}
}

func TestATableThatFitsBecomesWholeAndThenNothingAsksPebble(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T) {
		db := reopened(t, 5000, 10, 0)
		eventually(t, "the table is loaded", func() bool {
			synctest.Wait() // A filter may come first, and spares these reads too.
			return pebbleReads(t, db, 5000, 5100, false) == 0
		})
		b := db.Batch(1)
		defer b.Close()
		b.Scan(name(7), name(9)).Close()
		b.Last(nil, name(9000)).Close()
		b.ScanPrefix([]byte("z")).Close()
		if !b.Get(name(4999), row("")) || b.Get([]byte("q"), row("")) || b.reads != 0 {
			t.Fatalf("%d reads reached Pebble (%v)", b.reads, b.Err())
		}
	})
}

func TestFilterSparesPebbleAbsentKeysAndRowsThatDieYoung(t *testing.T) {
	db := reopened(t, 1000, 1000, 1<<20)
	eventually(t, "a filter is built", func() bool { return pebbleReads(t, db, 1000, 2000, false) < 20 })
	for i := 1000; i < 1300; i++ {
		write(t, db, func(b *Batch) { b.Put(name(i), row("")); b.Put(name(0), row("")) })
		write(t, db, func(b *Batch) { b.Delete(name(i)) })
	}
	db.writer.wantsAll.Store(true)
	must(t, db.Flush(t.Context()))
	if _, writes := db.Operations(); writes == 0 || writes > 6 || db.filterBytes.Load() == 0 {
		t.Fatalf("%d writes reached Pebble, behind a filter of %d bytes", writes, db.filterBytes.Load())
	}
	pebbleReads(t, db, 0, 1000, true)
}

func TestAnIdleGroupKeepsItsFilterUntilABusyOneNeedsTheRoom(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T) {
		db := reopened(t, 1000, 1000, 1<<20)
		hasFilter := func(id uint64) bool {
			synctest.Wait()
			g := db.groupOf(id)
			g.mu.RLock()
			defer g.mu.RUnlock()
			return g.filter != nil
		}
		eventually(t, "a filter is built", func() bool { return pebbleReads(t, db, 1000, 2000, false) < 20 })
		for i := range 40 {
			put(t, db, 2, fmt.Sprint("k", i, "=", strings.Repeat("x", 50_000)))
		}
		db.writer.wantsAll.Store(true)
		if must(t, db.Flush(t.Context())); !hasFilter(1) {
			t.Fatal("evictions have dropped a filter whose room nobody needs")
		}
		db.memory.maxFilterBytes = 32 << 10 // Either filter fits, but not both.
		eventually(t, "the busy group gets a filter", func() bool {
			r := db.View(2)
			for i := range 1000 {
				r.Get(fmt.Append(nil, "k-", i), row(""))
			}
			r.Close()
			return hasFilter(2)
		})
		if hasFilter(1) || db.filterBytes.Load() > db.memory.maxFilterBytes {
			t.Fatalf("the filters take %d bytes of %d", db.filterBytes.Load(), db.memory.maxFilterBytes)
		}
	})
}

func TestRowsThatDieYoungAreDurableButNeverReachPebblesRows(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T) {
		fs := disktest.New()
		db := open(t, Options{FS: fs, MemoryBytes: 8 << 20})
		const life, seconds = 20, 200
		large := strings.Repeat("x", 20_000)
		for i := range seconds {
			pebbleReads(t, db, 1000, 1100, false)
			synctest.Wait()
			write(t, db, func(b *Batch) { b.Put(name(life+i), row(large)); b.Delete(name(i)) })
			must(t, db.Flush(t.Context()))
			time.Sleep(time.Second)
		}
		onDisk := func() int64 { return db.pebble.Metrics().Total().TablesSize }
		if _, writes := db.Operations(); writes != 0 || onDisk() > int64(len(large))*int64(2*youth/time.Second+10) {
			t.Fatalf("%d writes reached Pebble, which has %d bytes", writes, onDisk())
		}
		after := open(t, Options{FS: fs.PowerLoss(0, 0)})
		pebbleReads(t, after, 0, seconds, false)
		pebbleReads(t, after, seconds, seconds+life, true)

		time.Sleep(4 * youth)
		if _, writes := db.Operations(); writes != life || onDisk() > int64(len(large))*(life+1) {
			t.Fatalf("at rest %d writes have reached Pebble, which has %d bytes", writes, onDisk())
		}
	})
}

func TestMemoryAndTheRedoLogAreBoundedWithoutAFlushAndBesideAnOldView(t *testing.T) {
	const memoryBytes = 2 << 20
	db := open(t, Options{FS: disktest.New(), MemoryBytes: memoryBytes})
	var old *Reader
	for i := range 10_000 {
		write(t, db, func(b *Batch) {
			b.Put(name(i), row(strings.Repeat("x", 1000)))
			b.Put([]byte("a"), row(strings.Repeat("x", 1000)))
		})
		redoBytes, err := db.pebble.EstimateDiskUsage(redoKey(0, 0, 0), redoKey(1<<30, 0, 0))
		if bytes := db.memory.bytes.Load(); bytes > memoryBytes || redoBytes > memoryBytes*3/4 || err != nil {
			t.Fatalf("the records take %d bytes, and the redo log %d (%v)", bytes, redoBytes, err)
		}
		if i == 5000 {
			old = db.View(1)
			defer old.Close()
		}
	}
	if !old.Get(name(4900), row("")) || !old.Get(name(9), row("")) || old.Get(name(5001), row("")) {
		t.Fatal("an old view has other rows")
	}
}

func TestATableThatIsReadStaysWholeBesideOneThatIsOnlyWritten(t *testing.T) {
	db := reopened(t, 1000, 100, 2<<20)
	eventually(t, "the table is loaded", func() bool { return pebbleReads(t, db, 5000, 5100, false) == 0 })
	for i := range 300 {
		write(t, db, func(b *Batch) {
			for j := range 20 {
				b.Put(fmt.Append(nil, "v", i, j), row(strings.Repeat("x", 1000)))
			}
		})
		if reads := pebbleReads(t, db, 3*i, 3*i+3, true); reads != 0 {
			t.Fatalf("at step %d, %d rows had left memory", i, reads)
		}
	}
}

func TestAWarmRowTakesNoAllocation(t *testing.T) {
	db := reopened(t, 1000, 10, 0)
	eventually(t, "the table is loaded", func() bool { return pebbleReads(t, db, 5000, 5100, false) == 0 })
	b, value := db.Batch(1), &plain{}
	defer b.Close()
	if allocations := testing.AllocsPerRun(100, func() {
		key := append(make([]byte, 0, 16), "f0000500"...)
		if b.Expect(key); b.Get(key, value) {
			key[7]++
			b.Put(key, value)
			b.Delete(key)
		}
	}); allocations != 0 || b.Work() != 303 {
		t.Fatalf("%v allocations, for %d work", allocations, b.Work())
	}
}

func TestALargePartGetsAFileOfItsOwnAndASmallOneDoesNot(t *testing.T) {
	db := open(t, Options{FS: disktest.New(), Parts: []string{"b", "c", "d"}})
	large := strings.Repeat("x", int(db.writer.generationBytes)/leastPartShare)
	put(t, db, 1, "a1="+large, "a2=1", "b=1", "c="+large, "d=1")
	must(t, db.Flush(t.Context()))
	files, err := db.tableFiles()
	must(t, err)
	var got []string
	for _, file := range files {
		got = append(got, fmt.Sprintf("%s-%s", file.first[prefixBytes:], file.last[prefixBytes:]))
	}
	if slices.Sort(got); !slices.Equal(got, []string{"a1-a2", "b-c", "d-d"}) {
		t.Fatalf("the files have %q", got)
	}
}

func TestAScanOfColdRowsIsOneSeek(t *testing.T) {
	db := reopened(t, 20, 0, 0)
	readsBefore, _ := db.Operations()
	seeksBefore := db.Seeks()
	r := db.View(1)
	c := r.Scan(name(0), name(20))
	for c.Valid() {
		c.Next()
	}
	c.Close()
	r.Close()
	if reads, _ := db.Operations(); reads-readsBefore < 20 || db.Seeks()-seeksBefore != 1 {
		t.Fatalf("%d reads, of which %d seeks", reads-readsBefore, db.Seeks()-seeksBefore)
	}
}

func TestAFlushThatHasNoRoomToWriteBackStillAddsToTheRedoLog(t *testing.T) {
	t.Parallel()
	fs := disktest.New()
	db := open(t, Options{FS: fs, MemoryBytes: 64 << 20})
	large := "a=" + strings.Repeat("x", 4*sliceBytes)
	put(t, db, 1, large, "b"+large[1:], "c"+large[1:])
	must(t, db.Flush(t.Context()))
	var written sync.Map
	fs.SetHook(func(op disktest.Op, path string) error {
		if op != disktest.Write || !isTable(path) {
			return nil
		}
		if _, again := written.LoadOrStore(path, true); again {
			return syscall.ENOSPC
		}
		return nil
	})
	put(t, db, 2, "small=1")
	db.writer.wantsAll.Store(true)
	must(t, db.Flush(t.Context()))
	if _, writes := db.Operations(); writes != 0 {
		t.Fatalf("%d rows were written back, so the disk was not full", writes)
	}
	wantRows(t, open(t, Options{FS: fs.PowerLoss(0, 0)}), 2, "small=1")
}

func TestADigestIsNoReasonToLoadATable(t *testing.T) {
	db, rows := reopened(t, 20, 0, 0), 0
	must(t, db.writer.alone(func() error { _, err := db.groupOf(1).findPartial(); return err }))
	r := db.View(1)
	defer r.Close()
	for range r.Unsorted(1) {
		rows++
	}
	if rows != 20 || r.rows.demand.wasScanned(tableOf(name(0))) {
		t.Fatalf("it has read %d rows, or counts as a scan", rows)
	}
}

func TestATableThatIsSoughtTakesThePlaceOfRowsThatNobodyReads(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T) {
		db := reopened(t, 1000, 100, 2<<20)
		for i := range 150 {
			write(t, db, func(b *Batch) {
				for j := range 20 {
					b.Put(fmt.Append(nil, "v", i, j), row(strings.Repeat("x", 1000)))
				}
			})
		}
		db.writer.wantsAll.Store(true)
		if must(t, db.Flush(t.Context())); db.memory.hasRoomFor(100_000, false) {
			t.Fatal("memory is not full")
		}
		pebbleReads(t, db, 0, 200, true)
		time.Sleep(time.Second)
		if reads := pebbleReads(t, db, 200, 1000, true); reads != 0 || db.memory.exceeded() {
			t.Fatalf("%d rows were read from Pebble, and the records take %d bytes", reads, db.memory.bytes.Load())
		}
	})
}
