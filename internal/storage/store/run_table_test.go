package store

import (
	"math/rand/v2"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

func TestTheTableOfRunsAgreesWithAMap(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 2))
	for _, names := range []uint64{50, 5000} {
		table, want := newRunTable(), map[block.ShardName]*run{}
		for range 100_000 {
			n := rng.Uint64N(names)
			first := block.ShardName{Namespace: n % 3, Serial: n / 3 * serialsPerRun}
			table.expect([]block.ShardName{first})
			switch r := table.find(first); {
			case r != want[first] || table.count != len(want):
				t.Fatalf("%v has %v among %d, and not %v among %d", first, r, table.count, want[first], len(want))
			case r == nil:
				want[first] = &run{first: first}
				table.add(want[first])
			default:
				delete(want, first)
				table.remove(r)
			}
		}
	}
}
