package store

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestShardsThatComeMoveAndGoAreNoFaultsAndThoseThatStayAreAlwaysSeen(t *testing.T) {
	t.Parallel()
	r := newRig(t, vfs.NewMem())
	const kept, each, rounds = 10, 20, 10
	r.putAll(serialsTo(kept, nil), small)
	var stopped atomic.Bool
	var newest atomic.Int64
	var askers sync.WaitGroup
	for _, ask := range questions() {
		askers.Go(func() {
			for i := 0; !stopped.Load(); i++ {
				if has, err := ask(r, i%kept); !has || err != nil {
					t.Errorf("of a shard that stays it says %v, %v", has, err)
					return
				}
				if _, err := ask(r, int(newest.Load())-i%3); err != nil {
					t.Errorf("of a shard that comes or goes it says %v", err)
					return
				}
			}
		})
	}
	defer askers.Wait()
	defer stopped.Store(true)
	for round := 1; round <= rounds; round++ {
		for serial := round * each; serial < (round+1)*each; serial++ {
			newest.Store(int64(serial + 1))
			must(t, r.put(serial, []int{small, small, large}[serial%3]))
			r.erase(serial)
		}
		must(t, r.tidy())
	}
	r.wantFaults()
}
