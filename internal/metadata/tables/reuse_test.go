package tables

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// A batch keeps its iterators while Pebble takes in generations, and memory lets go of them.
func TestALongBatchReadsRightWhileItsRowsAreWrittenBack(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			db, random := open(t, Options{FS: disktest.New(), MemoryBytes: 16 << 10 << (seed / 2 * 4)}), rand.New(rand.NewPCG(seed, 0))
			db.sharesLookups = seed%2 == 0
			h := &history{states: []model{{}}}
			for round := 0; round < 4 && !t.Failed(); round++ {
				for range 5 {
					h.commit(t, db, 0, random)
				}
				b, m := db.Batch(0), maps.Clone(h.states[h.newest()])
				for i := range 80 {
					if m.check(t, &b.Reader, random, nil); random.IntN(4) == 0 {
						m.change(b, random)
					}
					if i%10 == 9 {
						put(t, db, 1, fmt.Sprintf("other=%d", i))
						must(t, db.Flush(t.Context()))
					}
				}
				h.add(m)
				must(t, b.Commit())
				b.Close()
			}
			must(t, db.Close()) // It fails if an iterator is left open.
		})
	}
}
