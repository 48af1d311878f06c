package packs

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// stallAtRandom has each node's messages held for up to 40 ms at a time. The stores of the first node's zone stall most.
func (r *rig) stallAtRandom() (end func()) {
	var stalling sync.WaitGroup
	ended := make(chan struct{})
	for node := range r.opened {
		random, longestCalm := rand.New(rand.NewPCG(1, uint64(node))), 150
		if r.maps.Map().Node(node).Zone == r.maps.Map().Node(1).Zone {
			longestCalm = 15
		}
		stalling.Go(func() {
			for {
				select {
				case <-ended:
					return
				case <-time.After(time.Duration(1+random.IntN(longestCalm)) * time.Millisecond):
				}
				r.mesh.Cut(node)
				time.Sleep(time.Duration(1+random.IntN(40)) * time.Millisecond)
				r.mesh.Heal(node)
			}
		})
	}
	return func() {
		close(ended)
		stalling.Wait()
	}
}

// wantEveryShardNamed wants each of a pack's shards on the stores to be either a receipt or passed over, which has it erased.
func (r *rig) wantEveryShardNamed(samples []sample) {
	named, ids := map[string]bool{}, map[block.ShardName]bool{}
	for _, p := range samples {
		for _, shard := range slices.Concat(p.Shards, p.PassedOver) {
			name := block.NameOf(namespace, p.Pack, shard)
			if ids[name] {
				r.t.Fatalf("%v is named twice, among %v and %v", name, p.Shards, p.PassedOver)
			}
			ids[name], named[fmt.Sprint(shard.Node, name)] = true, true
		}
	}
	for node, s := range r.opened {
		shards, err := s.List(block.NameShard(namespace, samples[0].Id, 0), 10_000)
		must(r.t, err)
		for _, shard := range shards {
			if !named[fmt.Sprint(node, shard.Name)] {
				r.t.Fatalf("node %d has %v, which no pack names", node, shard.Name)
			}
		}
	}
}

func TestWritesThatGoRoundStallsKeepTheirZonesAndNameEveryShardThatTheySent(t *testing.T) {
	for _, scheme := range []*block.Scheme{copies(), stripe()} {
		synctest.Test(t, func(t *testing.T) {
			r, _ := newHastyRig(t, scheme)
			end, passedOver := r.stallAtRandom(), 0
			samples := make([]sample, 120)
			var calls sync.WaitGroup
			for i := range samples {
				p := r.newSample(scheme, 3000)
				samples[i] = p
				calls.Go(func() {
					err := r.tryWrite(p)
					if err == nil {
						err = r.read(p)
					}
					if err != nil {
						t.Error(err)
					} else {
						r.RangesRead(namespace, []*blockpb.Pack{p.Pack}, []uint32{0, p.Size})
					}
				})
				time.Sleep(5 * time.Millisecond)
			}
			calls.Wait()
			end()
			time.Sleep(time.Second)
			for _, p := range samples {
				r.wantWhole(p)
				passedOver += len(p.PassedOver)
			}
			r.wantEveryShardNamed(samples)
			if passedOver == 0 {
				t.Error("no write was repeated")
			}
		})
	}
}

// The store's second answer is sound, so all stores have answered. Its first never comes.
func TestALateVerificationIsNotReplacedByOneThatTooFewStoresConfirm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, p := newHastyRig(t, stripe())
		var reads atomic.Int64
		defer r.holdDisks(func(node uint32, op errorfs.Op) bool {
			return node == p.Shards[0].Node && op.Kind == errorfs.OpFileReadAt && reads.Add(1) == 1
		})()
		lacking := p.without(only(1) | only(2) | only(3) | only(4))
		if r.RangesRead(namespace, []*blockpb.Pack{lacking.Pack}, []uint32{0, 100}) || reads.Load() < 2 {
			t.Errorf("five shards have passed for a stripe of six, or %d reads show no second question", reads.Load())
		}
	})
}
