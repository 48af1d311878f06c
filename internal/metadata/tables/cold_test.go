package tables

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFileWithoutAFilterMayHaveAnyKey(t *testing.T) {
	filter := noFilter{}.Finish(nil)
	for i := range 1000 {
		if key := fmt.Append(nil, i); !bloom.FilterPolicy(bloomBitsPerKey).MayContain(pebble.TableFilter, filter, key) {
			t.Fatalf("it cannot have %q", key)
		}
	}
}

func TestTablesThatOutgrowMemoryAreCompressedAndReadAsBefore(t *testing.T) {
	const rows, rowBytes = 1500, 64 << 10
	options := Options{FS: vfs.NewMem(), MemoryBytes: 1 << 30, History: []byte{'v'}}
	db := open(t, options)
	db.layout.filteredBytes = 0
	value := func(i int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%08d", i), rowBytes/8) }
	write := func(from int) {
		for i := from; i < from+rows; i++ {
			b := db.Batch(1)
			b.PutValue(fmt.Appendf(nil, "v%08d", i), value(i))
			b.PutValue(fmt.Appendf(nil, "w%08d", i), value(i)[:8])
			must(t, b.Commit())
			b.Close()
		}
		frozen, err := db.Freeze(t.Context(), 1)
		must(t, err)
		frozen.Close()
	}
	write(0)
	write(rows)
	diskBytes, err := db.groupOf(1).diskBytes(span{fmt.Appendf(nil, "v%08d", rows), []byte("w")})
	if must(t, err); diskBytes > rows*rowBytes/10 {
		t.Errorf("the later history takes %d bytes", diskBytes)
	}
	must(t, db.Close())
	view := open(t, options).View(1)
	defer view.Close()
	for i := 0; i < 2*rows; i += 7 {
		if got, _ := view.Value(fmt.Appendf(nil, "v%08d", i)); !bytes.Equal(got, value(i)) {
			t.Fatalf("row %d has changed: %v", i, view.Err())
		}
		if _, found := view.Value(fmt.Appendf(nil, "w%08d", i)); !found {
			t.Fatalf("row %d is gone: %v", i, view.Err())
		}
	}
}
