package tables

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func sumOf(rows func(yield func(key, raw []byte) bool)) (sum Sum) {
	var hasher Hasher
	for key, raw := range rows {
		sum = sum.Plus(hasher.Of(key, raw))
	}
	return sum
}

// changeAtRandom commits a batch, and returns what it says that it adds to the sum.
func changeAtRandom(t *testing.T, db *DB, random *rand.Rand) (added Sum) {
	anyKey := func() []byte { return fmt.Appendf(nil, "%c%03d", 'a'+random.IntN(3), random.IntN(300)) }
	b := db.Batch(1)
	defer b.Close()
	b.ExpectChanges()
	for range random.IntN(40) {
		switch key := anyKey(); random.IntN(40) {
		case 0:
			b.DeleteRange(key, append(key[:3:3], '9'))
		case 1, 2, 3, 4:
			b.Delete(key)
		case 5, 6, 7, 8:
			b.Value(key)
		default:
			b.PutValue(key, fmt.Append(make([]byte, random.IntN(300)), random.Uint64()))
		}
	}
	work := b.Work()
	if all := b.Changes(func(_ []byte, sum Sum) { added = added.Plus(sum) }); !all || b.Work() != work {
		t.Fatalf("it has left changes out, or has counted %d of work", b.Work()-work)
	}
	must(t, b.Commit())
	return added
}

func TestTheChangesOfBatchesAddUpToTheRowsWhereverThoseLie(t *testing.T) {
	db, random := open(t, Options{FS: vfs.NewMem(), MemoryBytes: 128 << 10}), rand.New(rand.NewPCG(1, 2))
	var kept Sum
	for round := range 600 {
		kept = kept.Plus(changeAtRandom(t, db, random))
		if round%20 != 0 {
			continue
		}
		must(t, db.Flush(t.Context()))
		rows, cut := db.View(1), fmt.Appendf(nil, "b%03d", random.IntN(300))
		counted := sumOf(rows.Reachable([]byte{1}, cut)).Plus(sumOf(rows.Reachable(cut, []byte{endOfKeys})))
		rows.Close()
		if counted != kept {
			t.Fatalf("after %d batches the rows add up to %v, and the changes to %v", round, counted, kept)
		}
	}
	if db.Seeks() == 0 {
		t.Error("memory has had every row")
	}
}

func TestFrozenRowsStayAsTheyWereAndArriveWholeInPieces(t *testing.T) {
	db, random := open(t, Options{FS: vfs.NewMem(), MemoryBytes: 128 << 10}), rand.New(rand.NewPCG(3, 4))
	var kept Sum
	for range 200 {
		kept = kept.Plus(changeAtRandom(t, db, random))
	}
	frozen, err := db.Freeze(t.Context(), 1)
	must(t, err)
	defer frozen.Close()
	for range 200 {
		changeAtRandom(t, db, random)
	}
	view := frozen.View()
	if counted := sumOf(view.Unsorted(1)); counted != kept {
		t.Errorf("its view adds up to %v, want %v", counted, kept)
	}
	view.Close()

	other, c := open(t, Options{FS: vfs.NewMem()}), Copy{Group: 1, Number: 7}
	put(t, other, 1, "old=1")
	bounds := []string{"\x01", "a", "b1", "b2", "\xff"} // The first piece is empty.
	for _, number := range []int{2, 0, 3, 1, 2} {
		piece := other.Piece(c, number)
		must(t, frozen.Each([]byte(bounds[number]), []byte(bounds[number+1]), piece.PutRaw))
		must(t, piece.Keep())
		piece.Close()
	}
	pieces, err := other.Pieces(c)
	must(t, err)
	rows := other.Import(1)
	defer rows.Close()
	must(t, rows.Take(c, pieces))
	must(t, rows.Commit(t.Context()))
	view = other.View(1)
	defer view.Close()
	if counted := sumOf(view.Unsorted(1)); counted != kept || len(pieces) != 4 {
		t.Errorf("%d pieces add up to %v, want %v", len(pieces), counted, kept)
	}
}

func TestScrubsOfAShareEachComeToEveryFileInTurn(t *testing.T) {
	db, files := &DB{}, map[string]tableFile{}
	for i := range 40 {
		files[fmt.Sprint(i)] = tableFile{first: []byte{byte(i / 3)}, bytes: 100}
	}
	var read []string
	for range 4 {
		due := db.dueForScrub(files, 0.25, 1)
		if len(due) > 12 {
			t.Errorf("%d files are due at once", len(due))
		}
		read = append(read, due...)
	}
	slices.Sort(read)
	if read = slices.Compact(read); len(read) != len(files) {
		t.Errorf("only %v have been read", read)
	}
}
