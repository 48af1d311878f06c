package tables

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

func largestLeaf(m *memtable) (most int) {
	for _, l := range m.changed.leaves {
		most = max(most, len(l.keys))
	}
	return most
}

func TestKeysAreSortedOnlyWhereCursorsGoAndAllComeOutInOrder(t *testing.T) {
	t.Parallel()
	m, random, all := &memtable{}, rand.New(rand.NewPCG(1, 2)), map[string]bool{}
	path := func() []byte { return fmt.Appendf(nil, "a/long/folder/%d/file-%d", random.IntN(3), random.IntN(1<<20)) }
	for range 10 {
		then, keys := m.now(), slices.Sorted(maps.Keys(all))
		for range 2 * leafKeys {
			key := path()
			m.set(key, hashOf(key), key)
			all[string(key)] = true
		}
		from, c := path(), layerCursor{layer: then, upper: []byte{endOfKeys}}
		at, _ := slices.BinarySearch(keys, string(from))
		if last := then.lastRow(span{upper: from}, func([]byte) bool { return true }); at > 0 && string(last) != keys[at-1] {
			t.Fatalf("before %q is %q, want %q", from, last, keys[at-1])
		}
		c.seek(from)
		for _, want := range keys[at:min(at+100, len(keys))] {
			if !c.valid || string(c.key) != want {
				t.Fatalf("from %q a cursor came to %q, want %q", from, c.key, want)
			}
			c.next()
		}
	}
	sorted := 0
	for _, l := range m.changed.leaves {
		sorted += int(l.sorted)
	}
	if sorted > len(all)/8 || largestLeaf(m) >= leafKeys {
		t.Errorf("%d of %d keys were sorted, and the largest leaf has %d", sorted, len(all), largestLeaf(m))
	}
	// Cursors go on splitting leaves under a write-back.
	var got []string
	for key := range m.inOrder(new(sync.Mutex)) {
		if got = append(got, string(key)); len(got)%500 == 0 {
			m.changed.search(m, key)
			m.changed.search(m, path())
		}
	}
	if !slices.Equal(got, slices.Sorted(maps.Keys(all))) {
		t.Errorf("%d keys came out for %d, or in another order", len(got), len(all))
	}
}
