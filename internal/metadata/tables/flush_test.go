package tables

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func addToRedoLog(db *DB) error { return db.writer.alone(func() error { return db.writer.save(0) }) }

func TestAGroupThatIsMadeAsAFlushBeginsLosesNoLaterChange(t *testing.T) {
	t.Parallel()
	const leastGroups = 3000
	fs := disktest.New()
	db := open(t, Options{FS: fs})
	var flushed atomic.Bool
	var flushing sync.WaitGroup
	groups := uint64(0)
	for ; !flushed.Load() && groups < 10*leastGroups; groups++ {
		if db.View(groups).Close(); groups == leastGroups {
			flushing.Go(func() { flushed.Store(addToRedoLog(db) == nil) })
		}
	}
	flushing.Wait()
	for group := range groups {
		put(t, db, group, "a=1")
	}
	must(t, addToRedoLog(db))
	after := open(t, Options{FS: fs.PowerLoss(0, 0)})
	for group := range groups {
		wantRows(t, after, group, "a=1")
	}
}

func TestARowThatIsOverwrittenBetweenFlushesIsLoggedOnce(t *testing.T) {
	db := open(t, Options{FS: disktest.New()})
	for range 1000 {
		put(t, db, 1, "a=1")
	}
	if must(t, addToRedoLog(db)); db.writer.flushes[0].bytes > 20 {
		t.Fatalf("the log has %d bytes", db.writer.flushes[0].bytes)
	}
}

func TestALongFlushStopsRestingForThoseWhoWait(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T) {
		db, large := open(t, Options{FS: disktest.New(), MemoryBytes: 4 << 30}), row(strings.Repeat("x", sliceBytes))
		write(t, db, func(b *Batch) {
			for i := range int(maxRestfulWait / restPause * 5 / 4) {
				b.Put(name(i), large)
			}
		})
		began := time.Now()
		must(t, db.Flush(t.Context()))
		if took := time.Since(began); took < maxRestfulWait || took > maxRestfulWait+2*restPause {
			t.Fatalf("it rested for %v", took)
		}
	})
}

func TestAnImportOfManyRowsIsWrittenBackInSmallSteps(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T) {
		db := open(t, Options{FS: disktest.New(), MemoryBytes: 8 << 20})
		db.writer.stepBytes = 2 * db.writer.generationBytes
		large, before := row(strings.Repeat("x", int(db.writer.generationBytes)/4)), uint64(0)
		for i := range 100 {
			write(t, db, func(b *Batch) { b.Put(name(i), large) })
			must(t, db.Flush(t.Context()))
			_, writes := db.Operations()
			if writes-before > 2*4+1 {
				t.Fatalf("%d rows were written back at once", writes-before)
			}
			before = writes
			time.Sleep(time.Second)
		}
		if before < 50 {
			t.Fatalf("only %d rows were written back", before)
		}
	})
}
