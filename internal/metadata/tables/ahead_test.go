package tables

import (
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// onSimulatedTime empties Pebble's pools around a test, since their channels may not pass into a bubble or out of it.
func onSimulatedTime(t *testing.T, test func(*testing.T)) {
	emptyPools := func() { runtime.GC(); runtime.GC() }
	emptyPools()
	defer emptyPools()
	synctest.Test(t, test)
}

func TestABatchWaitsForTheDiskOnceForManyRowsThatItExpects(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T) {
		const rows, each, seek = 320, 32, time.Millisecond
		var slow atomic.Bool
		db := open(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && slow.Load() {
				time.Sleep(seek)
			}
			return nil
		}))})
		db.warming.Store(true)
		db.sharesLookups = false
		var pairs []string
		for i := range rows {
			pairs = append(pairs, string(name(i))+"="+strings.Repeat("x", 5000))
		}
		replace(t, db, 1, pairs...)
		slow.Store(true)
		began := time.Now()
		for first := 0; first < rows; first += each {
			write(t, db, func(b *Batch) {
				for i := range each {
					b.Expect(name(first + i))
				}
				for i := range each {
					if !b.Get(name(first+i), row("")) {
						t.Fatalf("row %d is missing (%v)", first+i, b.Err())
					}
				}
			})
		}
		if seeks := time.Since(began) / seek; seeks > rows/4 {
			t.Fatalf("%d rows took the time of %d seeks", rows, seeks)
		}
	})
}
