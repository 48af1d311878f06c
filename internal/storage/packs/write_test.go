package packs

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestPacksOfAnySizeAndSchemeAreStoredWhole(t *testing.T) {
	t.Parallel()
	r := newRig(t, 12)
	for _, s := range []*block.Scheme{stripe(), copies(), {Data: 1}, {Data: 4}, {Data: 2, Parity: 1}, {Data: 8, Parity: 4}} {
		for _, size := range []int{1, 5, 7, small, large} {
			p := r.write(s, size)
			r.wantWhole(p)
			must(t, r.read(p))
		}
	}
}

// killTwoInMidWrite kills two of the nine chosen stores, either before their receipts or after them, while
// the other seven have yet to give theirs.
func killTwoInMidWrite(r *rig, p sample, afterReceipts bool) (killed []uint32, err error) {
	var order arrivals
	release := r.holdDisks(func(node uint32, op errorfs.Op) bool {
		return isShardSync(op) && (order.rank(node) >= 2 || !afterReceipts)
	})
	done := r.writeLater(p)
	killed = order.await(r.t, 9)[:2]
	for _, node := range killed {
		if afterReceipts {
			r.awaitShardOn(node, p)
		}
		r.kill(node)
	}
	eventually(r.t, "the gateway's links, if it has any, are broken", func() bool {
		return len(p.data) > small || r.net.Suspect(killed[0]) && r.net.Suspect(killed[1])
	})
	release()
	return killed, <-done
}

// awaitShardOn asks from the store's own node, so as to give the gateway no link that it would not have.
func (r *rig) awaitShardOn(node uint32, p sample) {
	net := r.mesh.Net(node)
	local := New(net, r.maps, r.buffers)
	eventually(r.t, "the store has its shard", func() bool {
		for send := range uint32(9) {
			if local.stores.Get(r.t.Context(), net.Self(), block.NameShard(namespace, p.Id, send), 0, make([]byte, 1)) == nil {
				return true
			}
		}
		return false
	})
}

func TestTwoStoresDyingInMidWriteGiveNineLivingShardsOrAnError(t *testing.T) {
	t.Parallel()
	for _, size := range []int{small, large} {
		for _, afterReceipts := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d/after receipts %v/with substitutes", size, afterReceipts), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, 12)
				p := r.newSample(stripe(), size)
				killed, err := killTwoInMidWrite(r, p, afterReceipts)
				must(t, err)
				r.wantWhole(p, killed...)
			})
			t.Run(fmt.Sprintf("%d/after receipts %v/one substitute short", size, afterReceipts), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, 10)
				p := r.newSample(stripe(), size)
				_, err := killTwoInMidWrite(r, p, afterReceipts)
				if wantCode(t, err, errs.Unavailable); p.Shards != nil {
					t.Errorf("a failed write left receipts: %v", p.Shards)
				}
			})
		}
	}
}

func TestTheLargestBlockSurvivesTwoDeathsWhileWrittenAndThreeAfter(t *testing.T) {
	r := newRig(t, 12)
	p := r.newSample(stripe(), block.MaxBytes)
	killed, err := killTwoInMidWrite(r, p, true)
	must(t, err)
	r.wantWhole(p, killed...)
	for _, shard := range []int{0, 3, 5} {
		r.mesh.Stop(p.Shards[shard].Node)
	}
	must(t, r.read(p))
}

func TestAReceiptIsReplacedWhenTheMapOvertakesIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 12)
	r.connect()
	var order arrivals
	release := r.holdDisks(func(node uint32, op errorfs.Op) bool { return isShardSync(op) && order.rank(node) >= 0 })
	p := r.newSample(stripe(), small)
	done := r.writeLater(p)
	chosen := order.await(t, 9)
	r.editNode(chosen[0], func(n *clusterpb.Node) { n.Down = true })
	r.editNode(chosen[1], func(n *clusterpb.Node) { n.Incarnation++ })
	release()
	must(t, <-done)
	r.wantWhole(p, chosen[:2]...)
}

func TestASilentStoreGetsASubstitute(t *testing.T) {
	t.Parallel()
	everyKindOfPack(t, func(t *testing.T, s *block.Scheme, size int) {
		r := newRig(t, 12)
		silent := r.write(s, size).Shards[0].Node
		r.mesh.Cut(silent)
		eventually(t, "a write has met the silent store", func() bool {
			r.wantWhole(r.write(s, size), silent)
			_, lagged := r.laggards.rests.Load(silent)
			return lagged || r.net.Suspect(silent)
		})
	})
}

// Its node answers all along, so nothing but the lag tells on it.
func TestAStoreWithAStalledDiskGetsASubstitute(t *testing.T) {
	t.Parallel()
	everyKindOfPack(t, func(t *testing.T, s *block.Scheme, size int) {
		r := newRig(t, 12)
		var order arrivals
		r.holdDisks(func(node uint32, op errorfs.Op) bool { return isShardSync(op) && order.rank(node) == 0 })
		p := r.write(s, size)
		stalled := order.await(t, 1)[0]
		if _, lagged := r.laggards.rests.Load(stalled); !lagged {
			t.Error("the next write will try the store again")
		}
		r.wantWhole(p, stalled)
	})
}

func TestASlowStoreWinsWhenItsOnlySubstituteDies(t *testing.T) {
	everyKindOfPackOnSimulatedTime(t, func(t *testing.T, s *block.Scheme, size int) {
		width := block.Width(s)
		r := newRigOn(t, transporttest.InMemory(t, width+3), width+1)
		var order arrivals
		release := r.holdDisks(func(node uint32, op errorfs.Op) bool { return isShardSync(op) && order.rank(node) >= width-1 })
		p := r.newSample(s, size)
		done := r.writeLater(p)
		substitute := order.await(t, width+1)[width]
		r.kill(substitute)
		eventually(t, "the gateway knows", func() bool { return size == large || r.net.Suspect(substitute) })
		release()
		must(t, <-done)
		r.wantWhole(p, substitute)
	})
}

func TestStoresThatLoseARaceStandInForDeadOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRigOn(t, transporttest.InMemory(t, 14), 12)
		var order arrivals
		release := r.holdDisks(func(node uint32, op errorfs.Op) bool { return isShardSync(op) && order.rank(node) >= 0 })
		p := r.newSample(stripe(), small)
		done := r.writeLater(p)
		killed := order.await(t, 12)[:3] // every send lags, so all three substitutes are taken
		for _, node := range killed {
			r.kill(node)
			eventually(t, "the gateway knows", func() bool { return r.net.Suspect(node) })
		}
		release()
		must(t, <-done)
		r.wantWhole(p, killed...)
	})
}

func TestFullStoresGetSubstitutesUntilNoneIsLeft(t *testing.T) {
	t.Parallel()
	everyKindOfPack(t, func(t *testing.T, s *block.Scheme, size int) {
		r := newRig(t, block.Width(s)+2, 1, 2)
		for range 3 {
			r.wantWhole(r.write(s, size), 1, 2)
		}
		r = newRig(t, block.Width(s)+1, 1, 2)
		wantCode(t, r.tryWrite(r.newSample(s, size)), errs.Full)
	})
}

func TestASuspectIsTriedWhenThereIsNoOtherStore(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.write(copies(), small)
	r.mesh.Cut(1)
	eventually(t, "a call times out in silence", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		return r.stores.Get(ctx, r.mesh.Net(1).Self(), block.ShardName{}, 0, nil) != nil && r.net.Suspect(1)
	})
	var order arrivals
	r.holdDisks(func(node uint32, op errorfs.Op) bool { return isShardSync(op) && order.rank(node) < 0 })
	p := r.newSample(copies(), small)
	done := r.writeLater(p)
	order.await(t, 2)
	r.mesh.Heal(1)
	must(t, <-done)
	r.wantWhole(p)
}

func TestAWriteThatCannotFinishFailsInBoundedTime(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*rig){
		"cut off":      func(r *rig) { r.mesh.Cut(r.net.Self().Node) },
		"stalled disk": func(r *rig) { r.holdDisks(func(n uint32, op errorfs.Op) bool { return n == 1 && isShardSync(op) }) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 9)
			fault(r)
			began := time.Now()
			for _, done := range []<-chan error{r.writeLater(r.newSample(stripe(), small)), r.writeLater(r.newSample(stripe(), large))} {
				wantCode(t, <-done, errs.Unavailable)
			}
			if took := time.Since(began); took > 15*time.Second {
				t.Errorf("it took %v", took)
			}
		})
	}
}

func TestWritesAndReadsGoOnWhileStoresFail(t *testing.T) {
	t.Parallel()
	r := newRig(t, 12)
	var jobs sync.WaitGroup
	for job := range 8 {
		jobs.Go(func() {
			var written []sample
			for n := range 25 {
				p := r.newSample([]*block.Scheme{stripe(), copies()}[job%2], 1+n*n*(1+job*100))
				if err := r.tryWrite(p); err != nil {
					t.Error(err)
					return
				}
				written = append(written, p)
				for _, p := range []sample{p, written[n/2]} {
					if err := r.read(p); err != nil {
						t.Error(err)
					}
				}
			}
		})
	}
	eventually(t, "work is under way", func() bool { return r.packs.Load() > 40 })
	r.mesh.Stop(1)
	eventually(t, "work goes on", func() bool { return r.packs.Load() > 80 })
	r.mesh.Cut(2)
	jobs.Wait()
}

func TestAMalformedPackIsNotWritten(t *testing.T) {
	t.Parallel()
	r := newRig(t, 9)
	for _, spoil := range []func(*blockpb.Pack){
		func(p *blockpb.Pack) { p.Id = nil },
		func(p *blockpb.Pack) { p.Scheme = nil },
		func(p *blockpb.Pack) { p.Scheme.Parity = 40 },
		func(p *blockpb.Pack) { p.Scheme.Data = 2 }, // the buffer has no room for that much parity
		func(p *blockpb.Pack) { p.Blocks[0].Size++ },
		func(p *blockpb.Pack) { p.Blocks[0] = nil },
	} {
		p := r.newSample(stripe(), small)
		spoil(p.Pack)
		wantCode(t, r.tryWrite(p), errs.Invalid)
	}
}

func TestRewriteMakesAWholePackFromADegradedOne(t *testing.T) {
	t.Parallel()
	r := newRig(t, 12)
	old := r.write(stripe(), 1, small, 300, small)
	degraded := r.falsified(old, only(2)).without(only(0) | only(7))
	for _, s := range []*block.Scheme{stripe(), copies()} {
		id := r.newID()
		pack, err := r.Rewrite(t.Context(), namespace, degraded.Pack, id, s)
		must(t, err)
		if pack.Id != id || pack.Scheme != s || !slices.Equal(pack.Blocks, degraded.Blocks) {
			t.Fatalf("it became %v", pack)
		}
		r.wantWhole(sample{pack, old.data})
	}
	_, err := r.Rewrite(t.Context(), namespace, degraded.without(only(8)).Pack, r.newID(), stripe())
	wantCode(t, err, errs.Damaged)
}

// With nine stores there is no substitute, so a receipt that is voided in error fails the write.
func TestAStoreThatIsSlowToAnswerTheRollCallKeepsItsReceipt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 9)
	r.write(stripe(), small) // The links are up, so the roll call is all that could be heard on them.
	var called [2]atomic.Bool
	r.holdDisks(func(node uint32, op errorfs.Op) bool {
		// A store that has been quiet for a while reads its index, and that is no roll call.
		if node <= 2 && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/large/") {
			r.mesh.Cut(node)
			called[node-1].Store(true)
		}
		return false
	})
	for i, shard := range r.write(stripe(), large).Shards {
		if shard.Send != uint32(i) {
			t.Errorf("shard %d was sent again, to node %d", i, shard.Node)
		}
	}
	eventually(t, "both stores have heard the roll call", func() bool { return called[0].Load() && called[1].Load() })
}

// inTwoCells puts the first twelve stores in a cell of their own, which is that of the namespace's home.
func (r *rig) inTwoCells() {
	m := r.maps.Map()
	delta := &clusterpb.Delta{
		ClusterId: m.ClusterID(), Epoch: m.Epoch() + 1, Homes: []*clusterpb.Home{{Id: 1, Cells: []uint32{1}}},
		Namespaces: []*clusterpb.Namespace{{Id: namespace, ReplicaSet: &clusterpb.ReplicaSet{Home: 1}}},
	}
	for _, node := range m.Nodes()[:12] {
		node = node.CloneVT()
		node.Cell, delta.Nodes = 1, append(delta.Nodes, node)
	}
	r.maps.Merge(delta)
}

func TestAWriteLeavesItsHomesCellOnlyForStoresThatFail(t *testing.T) {
	t.Parallel()
	r := newRig(t, 24)
	r.inTwoCells()
	strangers := func() (count int) {
		p := r.write(stripe(), small)
		for _, shard := range p.Shards {
			if shard.Node > 12 {
				count++
			}
		}
		return count
	}
	for range 10 {
		for node := range uint32(12) {
			r.laggards.add(node + 1)
		}
		if strangers() > 0 {
			t.Fatal("it left a cell that only lags")
		}
	}
	for node := range uint32(4) {
		r.kill(node + 1)
	}
	for range 3 {
		if strangers() == 0 {
			t.Fatal("nine shards lie on eight stores")
		}
	}
}
