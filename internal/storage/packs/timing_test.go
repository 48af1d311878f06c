package packs

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestALaggardRestsLongerEachTimeUntilItAnswersInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l laggards
		for i, seconds := range []time.Duration{1, 2, 4, 8, 16, 16, 1} {
			if i == 6 {
				l.acquit(7)
			}
			began := time.Now()
			for l.add(7); l.has(7); time.Sleep(time.Second / 2) {
				l.add(7)
				l.acquit(7) // A write that began before the rest proves nothing.
			}
			if rested := time.Since(began); rested != seconds*time.Second {
				t.Fatalf("rest %d took %v", i, rested)
			}
		}
	})
}

func TestAStoreThatIsMarkedSlowIsPassedOverButStillServesIfItMust(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.connect()
	r.editNode(2, func(n *clusterpb.Node) { n.Slow = uint32(cluster.SlowStoreDisk) })
	if w := (&write{Packs: r.Packs}); w.usable(2) || !w.usable(1) {
		t.Error("a small write does not pass over just the slow store")
	}
	p := r.write(copies(), small)
	r.wantWhole(p)
	for i, shard := range p.Shards {
		if shard.Node == 2 && r.newReader(namespace, p.Pack).prospect(i) == sound {
			t.Error("a read may ask it first")
		} else if shard.Node != 2 {
			r.mesh.Stop(shard.Node)
		}
	}
	must(t, r.read(p))
}

func TestAWriteDoesNotKeepSeekingItsSubstituteInAZoneThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stores = 18
		r := newRigOn(t, transporttest.InMemory(t, stores+2), stores)
		r.connect()
		var cut []uint32
		for id := uint32(1); id <= stores; id++ {
			if r.editNode(id, func(n *clusterpb.Node) { n.Zone = fmt.Sprint("z", id%3) }); id%3 == 0 {
				r.mesh.Cut(id)
				cut = append(cut, id)
			}
		}
		began := time.Now()
		if r.wantWhole(r.write(copies(), small), cut...); time.Since(began) > 3*minLag {
			t.Fatalf("it took %v", time.Since(began))
		}
	})
}
