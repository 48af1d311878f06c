package tables

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each batch gives all its rows one value, and replaces those of one table by other keys.
func TestRowsThatAreFrozenBesideCommitsAreThoseOfOneBatch(t *testing.T) {
	const groups, rowsEach = 3, 20
	db := open(t, Options{FS: vfs.NewMem(), MemoryBytes: 128 << 10})
	commit := func(group uint64, round int) {
		b, value := db.Batch(group), fmt.Appendf(nil, "%0200d", round)
		defer b.Close()
		b.DeleteRange([]byte("b"), []byte("c"))
		for i := range rowsEach {
			b.PutValue(fmt.Appendf(nil, "a%02d", i), value)
			b.PutValue(fmt.Appendf(nil, "b%02d-%d", i, round), value)
		}
		if err := b.Commit(); err != nil {
			t.Error(err)
		}
	}
	var writers sync.WaitGroup
	over := make(chan struct{})
	defer writers.Wait()
	defer close(over)
	for group := uint64(1); group <= groups; group++ {
		commit(group, 0)
		writers.Go(func() {
			for round := 1; !t.Failed(); round++ {
				select {
				case <-over:
					return
				default:
					commit(group, round)
				}
			}
		})
	}
	for turn := range uint64(30) {
		frozen, err := db.Freeze(t.Context(), 1+turn%groups)
		must(t, err)
		var first []byte
		alike := 0
		err = frozen.Each([]byte{1}, []byte{endOfKeys}, func(key, raw []byte) error {
			if first == nil {
				first = bytes.Clone(raw)
			}
			if !bytes.Equal(raw, first) {
				return fmt.Errorf("the row %q is of another batch than the first", key)
			}
			alike++
			return nil
		})
		frozen.Close()
		if err != nil || alike != 2*rowsEach {
			t.Fatalf("%d rows are alike: %v", alike, err)
		}
	}
}
