package tables

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// A commit's check calls Last for each of its paths, and each new iterator opens the tables again.
func TestLastOpensOneIteratorHoweverOftenItIsCalled(t *testing.T) {
	const rows = 50
	db := open(t, Options{FS: disktest.New()})
	for i := range rows {
		put(t, db, 1, fmt.Sprintf("%02d/a=", i), fmt.Sprintf("%02d/b=", i))
	}
	must(t, db.Flush(t.Context()))
	view, batch := db.View(1), db.Batch(1)
	for name, r := range map[string]*Reader{"view": view, "batch": &batch.Reader} {
		// Pebble pools the iterators that are closed, so another cursor takes any that was.
		used, others := map[*pebble.Iterator]bool{}, []*Cursor(nil)
		for i := range rows {
			prefix := fmt.Appendf(nil, "%02d/", i*7%rows)
			last := r.Last(prefix, After(prefix))
			if want := string(prefix) + "b"; !last.Valid() || string(last.Key()) != want {
				t.Fatalf("the %s did not find %s: %v", name, want, r.Err())
			}
			used[last.iter] = true
			last.Close()
			others = append(others, r.ScanPrefix(prefix))
		}
		for _, other := range others {
			other.Close()
		}
		if r.Close(); len(used) != 1 {
			t.Errorf("the %s opened %d iterators", name, len(used))
		}
	}
	must(t, db.Close()) // It fails if an iterator is left open.
}
