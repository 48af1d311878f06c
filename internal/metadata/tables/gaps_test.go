package tables

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// openEmpty returns tables of which none becomes whole, so that scans ask Pebble.
func openEmpty(t testing.TB) *DB {
	db := open(t, Options{FS: disktest.New()})
	db.warming.Store(true)
	return db
}

func name(i int) []byte { return fmt.Appendf(nil, "f%07d", i) }

func write(t testing.TB, db *DB, fill func(*Batch)) {
	t.Helper()
	b := db.Batch(1)
	defer b.Close()
	fill(b)
	must(t, b.Commit())
}

// thinOut puts rows, and then deletes all but every so many.
func thinOut(t testing.TB, db *DB, rows, keepEvery int) {
	t.Helper()
	write(t, db, func(b *Batch) {
		for i := range rows {
			b.Put(name(i), row(""))
		}
	})
	write(t, db, func(b *Batch) {
		for i := range rows {
			if i%keepEvery != 0 {
				b.Delete(name(i))
			}
		}
	})
}

// keysOf takes a cursor to its end and closes it. It returns the keys, and the steps that Pebble took.
func keysOf(c *Cursor) (string, int) {
	defer c.Close()
	var keys []string
	for ; c.Valid(); c.Next() {
		keys = append(keys, string(c.Key()))
	}
	if c.cold == nil {
		return strings.Join(keys, " "), 0
	}
	return strings.Join(keys, " "), c.steps()
}

func scanAll(r *Reader) *Cursor { return r.Scan([]byte("f"), []byte("g")) }

// listingSteps checks the rows and the work of a scan, and returns its steps.
func listingSteps(t testing.TB, db *DB, want ...int) int {
	t.Helper()
	r := db.View(1)
	defer r.Close()
	got, steps := keysOf(scanAll(r))
	var names []string
	for _, i := range want {
		names = append(names, string(name(i)))
	}
	if got != strings.Join(names, " ") || r.Work() != 1+len(want) || r.Err() != nil {
		t.Errorf("listed %.200q for %d work, want %v (%v)", got, r.Work(), want, r.Err())
	}
	return steps
}

func every(step, below int) (numbers []int) {
	for i := 0; i < below; i += step {
		numbers = append(numbers, i)
	}
	return numbers
}

func TestTombstonesAreSteppedOverOnlyOnce(t *testing.T) {
	const rows = 5000
	for _, keepEvery := range []int{rows, rows / 10} {
		for _, flushed := range []string{"nothing", "the rows", "the deletions"} {
			t.Run(fmt.Sprint("one in ", keepEvery, " is left, and ", flushed, " flushed"), func(t *testing.T) {
				db := openEmpty(t)
				if thinOut(t, db, rows, 1); flushed != "nothing" {
					must(t, db.Flush(t.Context()))
				}
				for _, i := range rand.Perm(rows) {
					if i%keepEvery != 0 {
						write(t, db, func(b *Batch) { b.Delete(name(i)) })
					}
				}
				if flushed == "the deletions" {
					must(t, db.Flush(t.Context()))
				}
				left := every(keepEvery, rows)
				// Pebble may have compacted its tombstones away already, and those in memory take no steps.
				first, second := listingSteps(t, db, left...), listingSteps(t, db, left...)
				if first < rows-len(left) && flushed == "the rows" || second > 200 {
					t.Fatalf("the first scan took %d steps and the second %d", first, second)
				}
				must(t, db.Flush(t.Context()))
				listingSteps(t, db, left...)
				if steps := listingSteps(t, db, left...); steps > 200 {
					t.Fatalf("after a flush a scan took %d steps", steps)
				}
			})
		}
	}
}

func TestScanOfAQueueCostsOnlyWhatHasChangedSinceTheLast(t *testing.T) {
	const items, length, between = 3000, 10, 20
	for order, place := range map[string]func(int) int{
		"rising":    func(i int) int { return i },
		"falling":   func(i int) int { return 2*items - i },
		"scattered": func(i int) int { return i * 7919 % 10_007 },
	} {
		t.Run(order, func(t *testing.T) {
			db := openEmpty(t)
			for i := range items {
				write(t, db, func(b *Batch) {
					b.Put(name(place(i+length)), row(""))
					b.Delete(name(place(i)))
				})
				if i%between != 0 {
					continue
				}
				var queue []int
				for item := max(length, i+1); item <= i+length; item++ {
					queue = append(queue, place(item))
				}
				slices.Sort(queue)
				if steps := listingSteps(t, db, queue...); steps > 32*(length+between) {
					t.Fatalf("after %d items a scan took %d steps", i, steps)
				}
			}
		})
	}
}

func TestRowPutInAGapIsSeenWheneverTheGapWasFound(t *testing.T) {
	putRow := func(b *Batch) { b.Put(name(50), row("")) }
	for how, add := range map[string]func(*testing.T, *DB){
		"by a batch":   func(t *testing.T, db *DB) { write(t, db, putRow) },
		"by an import": func(t *testing.T, db *DB) { replace(t, db, 1, string(name(0)), string(name(50))) },
		"by a replay": func(t *testing.T, db *DB) {
			earlier := db.Batch(1)
			defer earlier.Close()
			putRow(earlier)
			write(t, db, func(b *Batch) { b.Replay(earlier.Writes()) })
		},
		"and flushed": func(t *testing.T, db *DB) {
			write(t, db, putRow)
			must(t, db.Flush(t.Context()))
		},
	} {
		for _, foundFirst := range []bool{true, false} {
			t.Run(fmt.Sprint(how, ", found first: ", foundFirst), func(t *testing.T) {
				db := openEmpty(t)
				thinOut(t, db, 100, 100)
				old := db.View(1)
				defer old.Close()
				if foundFirst {
					keysOf(scanAll(old))
				}
				add(t, db)
				if !foundFirst {
					keysOf(scanAll(old))
				}
				listingSteps(t, db, 0, 50)
				must(t, db.Flush(t.Context()))
				listingSteps(t, db, 0, 50)
			})
		}
	}
}

func TestGapHidesNothingFromAnOlderViewOrABatch(t *testing.T) {
	db := openEmpty(t)
	thinOut(t, db, 100, 50)
	old, b := db.View(1), db.Batch(1)
	defer old.Close()
	defer b.Close()
	write(t, db, func(b *Batch) { b.Delete(name(50)) })
	listingSteps(t, db, 0)
	b.Put(name(50), row(""))
	for _, r := range []*Reader{old, &b.Reader} {
		if got, _ := keysOf(scanAll(r)); got != "f0000000 f0000050" {
			t.Errorf("listed %q", got)
		}
	}
}

func TestDeletionThatWasNeverCommittedLeavesNoGap(t *testing.T) {
	db := openEmpty(t)
	thinOut(t, db, 100, 50)
	b := db.Batch(1)
	b.Delete(name(50))
	keysOf(scanAll(&b.Reader))
	b.Close()
	listingSteps(t, db, 0, 50)
}

// withGaps returns tables with a written-back row before each of so many stretches of deletions.
func withGaps(t *testing.T, gaps int) *DB {
	db := openEmpty(t)
	thinOut(t, db, gaps*2*gapSteps, 1)
	must(t, db.Flush(t.Context()))
	write(t, db, func(b *Batch) {
		for i := range gaps * 2 * gapSteps {
			if i%(2*gapSteps) != 0 {
				b.Delete(name(i))
			}
		}
	})
	return db
}

func TestScanThatFailedLeavesNoGap(t *testing.T) {
	for _, fails := range []bool{false, true} {
		db := withGaps(t, 3)
		r := db.View(1)
		defer r.Close()
		c := scanAll(r)
		c.Next()
		c.Next()
		if fails {
			r.Fail(fmt.Errorf("a block could not be read"))
		}
		c.Close()
		if kept := len(db.groupOf(1).cleared); (kept == 0) != fails {
			t.Fatalf("%d gaps are kept, and the scan failed: %v", kept, fails)
		}
	}
}

func TestGapsAreBounded(t *testing.T) {
	const gaps = 2 * maxGaps
	db := withGaps(t, gaps)
	for range 3 {
		listingSteps(t, db, every(2*gapSteps, gaps*2*gapSteps)...)
	}
	if kept := len(db.groupOf(1).cleared); kept == 0 || kept > maxGaps {
		t.Fatalf("the scans left %d gaps", kept)
	}
}

func TestOverwrittenRowsCostAScanNothing(t *testing.T) {
	db := openEmpty(t)
	for i := range 5000 {
		write(t, db, func(b *Batch) { b.Put(name(i%10), row("")) })
	}
	for range 2 {
		if steps := listingSteps(t, db, every(1, 10)...); steps > 200 {
			t.Fatalf("a scan took %d steps", steps)
		}
		must(t, db.Flush(t.Context()))
	}
}
