package sets

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
)

func TestAnOrderedSetAgreesWithASortedListAndKeepsItsRunsShort(t *testing.T) {
	t.Parallel()
	var set Ordered
	var list []uint64
	dice := rand.New(rand.NewPCG(3, 4))
	for i := range 40_000 {
		value, member := dice.Uint64N(2000), dice.IntN(10_000) < 12_000-i%20_000
		set.Set(Rank{Value: value}, member)
		if at, found := slices.BinarySearch(list, value); member && !found {
			list = slices.Insert(list, at, value)
		} else if !member && found {
			list = slices.Delete(list, at, at+1)
		}
		from, first, last := dice.Uint64N(2001), uint64(schema.Never), uint64(0)
		if at, _ := slices.BinarySearch(list, from); at < len(list) {
			first = list[at]
		}
		if len(list) > 0 {
			last = list[len(list)-1]
		}
		if set.FirstFrom(from) != first || set.Last() != last || slices.ContainsFunc(set.runs, func(run []Rank) bool { return len(run) > maxRun }) {
			t.Fatalf("from %d, after %d changes, it has %v, want %v", from, i, set.runs, list)
		}
	}
}
