package tables

import (
	"fmt"
	"slices"
	"strings"
	"testing"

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

// age makes generations pass in which another group is busy.
func age(t *testing.T, db *DB, generations int, each func()) {
	for range generations {
		put(t, db, 2, "a=1")
		must(t, db.Flush(t.Context()))
		each()
	}
}

func TestRowsStayInMemoryForAsLongAsTheyAreRead(t *testing.T) {
	db := openEmpty(t)
	thinOut(t, db, 20, 1)
	age(t, db, 3*keptGenerations, func() {
		if reads := pebbleReads(t, db, 0, 10, true); reads != 0 {
			t.Fatalf("%d hot rows were read from Pebble", reads)
		}
	})
	if first, second := pebbleReads(t, db, 10, 20, true), pebbleReads(t, db, 10, 20, true); first != 10 || second != 0 {
		t.Fatalf("cold rows took %d reads of Pebble, and then %d", first, second)
	}
}

func TestFilterSparesPebbleAbsentKeysAndRowsThatDieYoung(t *testing.T) {
	fs := disktest.New()
	db := open(t, Options{FS: fs})
	thinOut(t, db, 1000, 1)
	must(t, db.Flush(t.Context()))
	db = open(t, Options{FS: fs.PowerLoss(0, 0)})
	eventually(t, "a filter is built", func() bool { return pebbleReads(t, db, 1000, 2000, false) < 20 })
	pebbleReads(t, db, 0, 1000, true)

	for i := 1000; i < 2000; i++ {
		write(t, db, func(b *Batch) { b.Put(name(i), row("")); b.Put(name(0), row("")) })
		write(t, db, func(b *Batch) { b.Delete(name(i)) })
	}
	must(t, db.Flush(t.Context()))
	if _, writes := db.Operations(); writes > 20 {
		t.Fatalf("%d writes reached Pebble", writes)
	}

	age(t, db, keptGenerations, func() {})
	if bytes := db.filterBytes.Load(); bytes != 0 {
		t.Fatalf("an idle group keeps a filter of %d bytes", bytes)
	}
}

func TestMemoryIsBoundedWithoutAFlushAndBesideAnOldView(t *testing.T) {
	const generation = 256 << 10
	db := open(t, Options{FS: disktest.New(), GenerationBytes: generation})
	held := func(m *memtable) (bytes int) {
		db.groupOf(1).mu.Lock()
		defer db.groupOf(1).mu.Unlock()
		for ; m != nil; m = m.below.Load() {
			bytes += m.sizeBytes()
		}
		return bytes
	}
	var old *Reader
	for i := range 10_000 {
		write(t, db, func(b *Batch) { b.Put(name(i), row(strings.Repeat("x", 1000))) })
		now := db.View(1)
		if bytes := held(now.active); bytes > (keptGenerations+3)*generation {
			t.Fatalf("the memtables hold %d bytes", bytes)
		}
		if i == 5000 {
			old = now
			defer old.Close()
		} else {
			now.Close()
		}
	}
	if old.active.below.Load() != nil || !old.Get(name(4900), row("")) || old.Get(name(5001), row("")) {
		t.Fatal("an old view keeps earlier generations, or has other rows")
	}
}

func TestALargePartGetsAFileOfItsOwnAndASmallOneDoesNot(t *testing.T) {
	db := open(t, Options{FS: disktest.New(), Parts: []string{"b", "c", "d"}})
	large := strings.Repeat("x", generationBytes/leastPartShare)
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
	db := openEmpty(t)
	thinOut(t, db, 20, 1)
	age(t, db, 3*keptGenerations, func() {})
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
