package tables

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func contentsOf(rows *Reader) map[string]string {
	all, cursor := map[string]string{}, rows.ScanPrefix([]byte("k"))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		all[string(cursor.Key())] = string(cursor.Value())
	}
	return all
}

func TestWritesThatAreRedoneGiveTheRowsOfTheirPointAndShowOnlyOnceCommitted(t *testing.T) {
	db, err := Open(Options{FS: vfs.NewMem(), Dir: "/tables"})
	must(t, err)
	defer func() { must(t, db.Close()) }()
	random, committed := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	key := func() []byte { return fmt.Appendf(nil, "k%02d", random.IntN(30)) }
	var aside []Writes
	var wanted []map[string]string
	for step := range 2000 {
		batch := db.Batch(1)
		if random.IntN(2) == 0 && len(aside) > 0 {
			count := 1 + random.IntN(len(aside))
			for _, writes := range aside[:count] {
				batch.Redo(writes)
				writes.Release()
			}
			must(t, batch.Commit())
			committed, aside, wanted = wanted[count-1], aside[count:], wanted[count:]
		} else {
			for _, writes := range aside {
				batch.Redo(writes)
			}
			point := batch.Point()
			for range 6 {
				switch random.IntN(8) {
				case 0:
					batch.DeleteRange(key(), key())
				case 1:
					batch.Delete(key())
				default:
					batch.PutValue(key(), fmt.Append(nil, step))
				}
			}
			aside, wanted = append(aside, batch.Since(point)), append(wanted, contentsOf(&batch.Reader))
		}
		batch.Close()
		view := db.View(1)
		if has := contentsOf(view); !maps.Equal(has, committed) {
			t.Fatalf("after step %d the rows are %v, want %v", step, has, committed)
		}
		view.Close()
	}
}
