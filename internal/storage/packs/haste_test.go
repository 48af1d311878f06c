package packs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

func TestHasteWaitsLongerWhileManyCallsAreRepeated(t *testing.T) {
	var h haste
	after := func(oneIn int) time.Duration {
		for range 1000 {
			h.note(1)
			for range oneIn - 1 {
				h.note(0)
			}
		}
		return h.wait(time.Millisecond)
	}
	least := h.wait(time.Millisecond)
	if rare, often, again := after(2*hasteShare), after(hasteShare/2), after(2*hasteShare); rare != least || often < 3*least || again != least {
		t.Errorf("it waits %v while they are rare, %v while frequent, and then %v", rare, often, again)
	}
}

func TestOnlyAStoreThatOftenStallsRestsLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s stallers
		for _, c := range []struct {
			oneIn int
			want  time.Duration
		}{{30, leastStallRest}, {3, longestStallRest}, {30, leastStallRest}} {
			var rested time.Duration
			for range 10 {
				for range c.oneIn - 1 {
					s.pardon(7)
				}
				began := time.Now()
				for s.add(7); s.has(7); time.Sleep(leastStallRest) {
					s.add(7)
				}
				rested = time.Since(began)
			}
			if rested != c.want {
				t.Errorf("one that loses one write in %d rests for %v", c.oneIn, rested)
			}
		}
	})
}

// newHastyRig has a node that is busy with small reads and writes, and has cores to spare.
func newHastyRig(t *testing.T, scheme *block.Scheme) (*rig, sample) {
	r := newRigOn(t, transporttest.InMemory(t, 14), 12)
	r.mesh.SpareCores()
	r.connect()
	time.Sleep(time.Second)
	var p sample
	for range 40 {
		p = r.write(scheme, small)
		must(t, r.readRange(p, 0, 0, 100))
	}
	return r, p
}

func TestABusyNodeGoesRoundAStalledStoreWithinAFewMilliseconds(t *testing.T) {
	calls := map[string]func(*rig, sample){
		"a read":  func(r *rig, p sample) { must(r.t, r.readRange(p, 0, 0, 100)) },
		"a write": func(r *rig, _ sample) { r.write(copies(), small) },
		"a verification": func(r *rig, p sample) {
			var verification Verification
			if !r.RangesReadInto(&verification, namespace, []*blockpb.Pack{p.Pack}, []uint32{0, 100}, []string{"copied"}) || verification.Heard().IsZero() {
				r.t.Fatal("the range was not read")
			}
		},
	}
	for name, call := range calls {
		for _, scheme := range []*block.Scheme{copies(), stripe()} {
			synctest.Test(t, func(t *testing.T) {
				r, p := newHastyRig(t, scheme)
				r.mesh.Cut(p.Shards[0].Node)
				for range 3 {
					began := time.Now()
					call(r, p)
					if took := time.Since(began); took >= minSmallLag {
						t.Errorf("%s beside a %s pack took %v", name, block.FormatScheme(scheme), took)
					}
				}
			})
		}
	}
}

func TestOtherStoresDoNotVerifyInPlaceOfAStalledOneWhatTheyLack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, p := newHastyRig(t, stripe())
		r.mesh.Cut(p.Shards[0].Node)
		for i, shard := range p.Shards[1:4] {
			shard.Send = uint32(90 + i) // No store has this name.
		}
		if r.RangesRead(namespace, []*blockpb.Pack{p.Pack}, []uint32{0, 100}) {
			t.Error("five shards of a stripe of six have passed for it")
		}
	})
}
