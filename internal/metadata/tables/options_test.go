package tables

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRotInPebblesNoteOfItsOptionsCostsNoRow(t *testing.T) {
	fs := vfs.NewMem()
	db := open(t, Options{FS: fs})
	put(t, db, 1, "a=1")
	must(t, errors.Join(db.Flush(t.Context()), db.Close()))
	names, err := fs.List(db.dir)
	must(t, err)
	rotten := 0
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			file, err := fs.Create(fs.PathJoin(db.dir, name), vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = file.Write([]byte("[Options]\n  block_size_threshold<90\n"))
			must(t, errors.Join(err, file.Close()))
			rotten++
		}
	}
	if rotten == 0 {
		t.Fatalf("there is no such note among %v", names)
	}
	wantRows(t, open(t, Options{FS: fs}), 1, "a=1")
}
