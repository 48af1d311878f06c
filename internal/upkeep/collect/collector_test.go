package collect

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAnUploadIsKeptWhileItsLeaseIsOpenAndCollectedOnceItEnds(t *testing.T) {
	r := newRig(t)
	ns, collectors := r.create("tiles", 1<<20), r.collectors()
	pack := r.upload(ns)
	r.collect(collectors)
	r.wantHolding(ns.Id, pack, holding{kept: 3})

	r.endLease(ns, pack)
	r.eventually("the stores learn, with no sweep, that the lease has ended", func() bool {
		for _, c := range collectors {
			c.judgeLeases(t.Context(), 0)
			c.emptyTrash(t.Context())
		}
		return r.holding(ns.Id, pack) == holding{}
	})
}

func TestTheSweepFindsWhatARestartForgotAndSparesWhatRowsName(t *testing.T) {
	r := newRig(t)
	ns, kept := r.create("tiles", 1<<20), files{"a": random(1000)}
	r.commit(ns, kept)
	named := r.packOf(ns, "", "a")
	r.endLease(ns, named)
	garbage := r.abandon(ns, 2, 3, 4)
	for _, s := range r.stores {
		s.Fresh()
	}
	r.run(firstStore, gatewayNode, nil)
	r.awaitHolding(ns.Id, garbage, holding{})
	r.wantHolding(ns.Id, named, holding{kept: 3})
	r.wantFiles(ns, kept)
}

func TestOnlyTheLossOfTwoOfItsReplicasHasANamespaceSwept(t *testing.T) {
	r := newRig(t)
	ns, d, now := r.create("tiles", 1<<20), newDoubts(r.maps.Map()), time.Now()
	mark := func(id uint32, down bool, later time.Duration, want ...uint64) {
		t.Helper()
		node := r.maps.Map().Node(id)
		r.tellRoot(&clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: &clusterpb.UpdateNode{
			Id: id, Incarnation: node.Incarnation, SeenEpoch: node.Epoch, Down: &down,
		}}})
		now = now.Add(later)
		if d.follow(r.maps.Map(), now, time.Minute); !slices.Equal(d.take(), want) {
			t.Fatalf("after node %d was marked, the namespaces in doubt are not %v", id, want)
		}
	}
	mark(firstStore, true, time.Second)
	mark(firstMeta, true, time.Second)
	mark(firstMeta, false, time.Second)
	mark(firstMeta+1, true, time.Hour)
	mark(firstMeta+2, true, time.Second, ns.Id)
	mark(firstStore, false, time.Second)
}

func TestANamespaceInDoubtIsSweptAndNoOther(t *testing.T) {
	r := newRig(t)
	doubted, other := r.create("doubted", 1<<20), r.create("other", 1<<20)
	garbage, left := r.abandon(doubted, 2, 3, 4), r.abandon(other, 2, 3, 4)
	for _, c := range r.collectors() {
		ctx, stop := context.WithCancel(t.Context())
		var settling sync.WaitGroup
		defer settling.Wait()
		defer stop()
		c.doubts.add(doubted.Id)
		settling.Go(func() { c.settleDoubts(ctx) })
	}
	r.awaitHolding(doubted.Id, garbage, holding{trashed: 3})
	r.wantHolding(other.Id, left, holding{kept: 3})
}

func TestReplicasOrdersTrashShardsWhichThenRest(t *testing.T) {
	r := newRig(t)
	ns := r.create("tiles", 1<<20)
	r.commit(ns, files{"a": random(1000)})
	old := r.packOf(ns, "", "a")
	r.endLease(ns, old)
	// With so long a life the stores ask nothing, and only an order can reach them.
	nodes := r.run(firstMeta, gatewayNode, func(c *Config) { c.LeaseLife, c.TrashFor = 1000*time.Hour, time.Hour })
	r.commit(ns, files{"a": nil})
	r.awaitHolding(ns.Id, old, holding{trashed: 3})
	for _, u := range nodes[firstStore-firstMeta:] {
		u.collector.emptyTrash(t.Context())
	}
	r.wantHolding(ns.Id, old, holding{trashed: 3})
}

func TestGarbageGoesWithNoQuestionAskedWhetherItDiesBeforeItsLeaseEndsOrAfter(t *testing.T) {
	r := newRig(t)
	ns, kept := r.create("tiles", 1<<20), files{"kept": random(1000)}
	// Now no write has a substitute for a slow store. A shard that was passed over, and came after its tally, would need a question.
	r.markTwoStores(true)
	r.run(firstMeta, firstStore, nil)
	stores := r.run(firstStore, gatewayNode, func(c *Config) {
		c.LeaseLife, c.Meta = 1000*time.Hour, nil // Any question would end the test.
	})
	r.commit(ns, kept)
	r.commit(ns, files{"early": random(1000)})
	r.commit(ns, files{"late": random(1000)})
	early, late := r.packOf(ns, "", "early"), r.packOf(ns, "", "late")
	r.commit(ns, files{"early": nil})
	r.awaitPackBytes(ns, 2000, 2000)
	r.endLease(ns, early)
	r.awaitHolding(ns.Id, early, holding{})
	r.eventually("tallies have settled every lease", func() bool {
		return !slices.ContainsFunc(stores, func(u *Upkeep) bool {
			c := u.collector
			c.fresh.count(c.Store.Fresh())
			c.fresh.mu.Lock()
			defer c.fresh.mu.Unlock()
			_, waits := c.fresh.leases[block.ShardName{Namespace: ns.Id, Lease: early.Id.Lease}]
			return waits
		})
	})
	r.commit(ns, files{"late": nil})
	r.awaitHolding(ns.Id, late, holding{})
	r.wantFiles(ns, kept)
}

func TestAShardThatWasPassedOverGoesWithNoQuestionAndNoneThatIsNamedGoesWithIt(t *testing.T) {
	r := newRig(t)
	ns := r.create("tiles", 1<<20)
	r.run(firstMeta, firstStore, nil)
	r.run(firstStore, gatewayNode, func(c *Config) { c.LeaseLife, c.Meta = 1000*time.Hour, nil })
	pack := r.upload(ns)
	// The next number would not do: a write that goes round a slow store gives it to a shard that the pack names.
	stray := &blockpb.Pack{Id: pack.Id, Shards: []*blockpb.Shard{{Node: pack.Shards[0].Node, Incarnation: 1, Send: block.MaxSends - 1}}}
	stored := make(chan error, 1)
	store.NewClient(r.mesh.Net(gatewayNode)).Start(t.Context(), transport.Peer{Node: stray.Shards[0].Node, Incarnation: stray.Shards[0].Incarnation}, block.NameOf(ns.Id, stray, stray.Shards[0]),
		random(1<<10), time.Minute, func(err error) { stored <- err })
	must(t, <-stored)
	pack.PassedOver = append(stray.Shards, pack.Shards[1]) // That one is a lie.
	put := &pb.Change{Change: &varvepb.Change{Path: "a", Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}, Blocks: pack.Blocks}
	r.propose(ns, &pb.Command{
		Request: &varvepb.RequestId{Nonce: random(16)}, AlsoEnd: []*pb.EndLease{{Lease: pack.Id.Lease}},
		Op: &pb.Command_Commit{Commit: &pb.Commit{Changes: []*pb.Change{put}, Packs: []*blockpb.Pack{pack}}},
	})
	r.awaitHolding(ns.Id, stray, holding{})
	r.wantHolding(ns.Id, pack, holding{kept: 3})
}

func TestOneReplicasOrderConfirmsNothingHoweverOftenItComes(t *testing.T) {
	r := newRig(t)
	pack, collectors := r.write(7, 1), r.collectors()
	for _, c := range collectors {
		words, o := firstWords{{}, {}}, &upkeeppb.EraseOrder{}
		for _, shard := range pack.Shards {
			o.Names = block.NameOf(7, pack, shard).Append(o.Names)
		}
		c.carryOut(order{firstMeta, o}, words)
		c.carryOut(order{firstMeta, o}, firstWords{{}, words[0]})
		c.emptyTrash(t.Context())
	}
	r.wantHolding(7, pack, holding{kept: 3})
}

func TestAStoreAsksAboutALeaseAtOnceIfItsTallyDiffers(t *testing.T) {
	fresh, agrees, differs := freshLeases{leases: map[block.ShardName]freshLease{}}, block.ShardName{Lease: 1}, block.ShardName{Lease: 2}
	fresh.count(map[block.ShardName]int{agrees: 2, differs: 2, {Lease: 3}: 1})
	fresh.settle([]*upkeeppb.Tally{{Lease: 1, Shards: 2}, {Lease: 2, Shards: 1}})
	if due := fresh.take(time.Hour); len(due) != 1 || due[differs].shards != 2 || len(fresh.leases) != 1 {
		t.Fatalf("%v are due, and %v wait", due, fresh.leases)
	}
}

func TestNothingIsErasedWithoutAnAnswerOrOnOneReplicasWord(t *testing.T) {
	r := newRig(t)
	ns, collectors := r.create("tiles", 1<<20), r.collectors()
	pack := r.abandon(ns, 2, 3, 4)
	for id := uint32(firstMeta); id < firstStore; id++ {
		r.stopServer(id)
	}
	r.collect(collectors)
	r.wantHolding(ns.Id, pack, holding{kept: 3})

	r.startServer(2)
	r.eventually("one replica's word trashes the shards", func() bool {
		r.collect(collectors)
		return r.holding(ns.Id, pack).kept == 0
	})
	r.collect(collectors)
	r.wantHolding(ns.Id, pack, holding{trashed: 3})
	var overdue time.Duration
	for _, c := range collectors {
		overdue = max(overdue, c.trashDue.age())
	}
	if overdue == 0 {
		t.Error("a trash that cannot be emptied is not overdue")
	}

	r.startServer(3)
	r.eventually("a second replica's word purges them", func() bool {
		r.collect(collectors)
		return r.holding(ns.Id, pack) == holding{}
	})
}

func TestAStaleReplicaCondemnsNothingThatItHasNotHeardOf(t *testing.T) {
	r := newRig(t)
	ns, collectors := r.create("tiles", 1<<20), r.collectors()
	r.abandon(ns, 2, 3, 4)
	r.stopServer(4)
	r.commit(ns, files{"a": random(1000)})
	pack := r.packOf(ns, "", "a")
	r.endLease(ns, pack)
	r.stopServer(2)
	r.stopServer(3)
	r.startServer(4)
	r.awaitVerdict(ns, pack, verdictWait, 4)
	for _, c := range collectors {
		r.eventually("a store hears the stale replica", func() bool {
			return c.judges.firstWord(t.Context(), []block.ShardName{{Namespace: ns.Id}}) != nil
		})
	}
	r.collect(collectors)
	r.wantHolding(ns.Id, pack, holding{kept: 3})

	r.eachShard(ns.Id, pack, (*store.Store).Trash)
	r.collect(collectors)
	r.wantHolding(ns.Id, pack, holding{trashed: 3})
}

func TestAWrongFirstWordIsUndoneByTheSecond(t *testing.T) {
	r := newRig(t)
	ns, want := r.create("tiles", 1<<20), files{"a": random(1000)}
	r.commit(ns, want)
	pack := r.packOf(ns, "", "a")
	r.endLease(ns, pack)
	r.awaitVerdict(ns, pack, verdictKeep, 2, 3, 4)
	r.eachShard(ns.Id, pack, (*store.Store).Trash)
	var logged bytes.Buffer
	r.log = slog.New(slog.NewTextHandler(&logged, nil))
	collectors := r.collectors()
	r.eventually("the shards are restored", func() bool {
		r.collect(collectors)
		return r.holding(ns.Id, pack).trashed == 0
	})
	r.wantHolding(ns.Id, pack, holding{kept: 3})
	r.wantFiles(ns, want)
	if !strings.Contains(logged.String(), "level=ERROR") {
		t.Errorf("no error was logged, but only %q", logged.String())
	}
}

func TestAnUnknownNamespaceKeepsItsShardsAndHoldsUpNoOther(t *testing.T) {
	r := newRig(t)
	const unknown = 7
	stray, trashed := r.write(unknown, 1), r.write(unknown, 2)
	r.eachShard(unknown, trashed, (*store.Store).Trash)
	ns := r.create("tiles", 1<<20)
	garbage := r.abandon(ns, 2, 3, 4)
	collectors := r.collectors()
	r.eventually("the other namespace's garbage goes", func() bool {
		r.collect(collectors)
		return r.holding(ns.Id, garbage) == holding{}
	})
	r.wantHolding(unknown, stray, holding{kept: 3})
	r.wantHolding(unknown, trashed, holding{trashed: 3})
}

func TestADeletedNamespaceLosesEveryShard(t *testing.T) {
	r := newRig(t)
	r.runNotaries()
	gone, other, kept := r.create("gone", 4096), r.create("other", 4096), files{"a": random(1000)}
	// More shards on each store than a listing's first page has.
	r.commit(gone, files{"a": random(4096 * 3 * firstPageShards)})
	r.commit(other, kept)
	r.upload(gone)
	r.run(firstStore, gatewayNode, func(c *Config) { c.LeaseLife = 1000 * time.Hour })
	_, err := r.gateway.DeleteNamespace(t.Context(), &varvepb.DeleteNamespaceRequest{Name: "gone"})
	must(t, err)
	r.eventually("only the other namespace has shards", func() bool { return r.shardBytes() < 4096*2 })
	r.wantHolding(other.Id, r.packOf(other, "", "a"), holding{kept: 3})
	r.wantFiles(other, kept)
}

func TestATombstoneThatTheRootDoesNotConfirmPurgesNothing(t *testing.T) {
	r := newRig(t)
	ns := r.create("tiles", 1<<20)
	r.commit(ns, files{"a": random(1000)})
	pack := r.packOf(ns, "", "a")
	wrong := r.maps.Map().Since(0).CloneVT()
	wrong.Namespaces[0].Tombstone = &clusterpb.Tombstone{SealIndex: 1}
	r.maps = cluster.NewCache()
	r.maps.Merge(wrong)
	r.collect(r.collectors())
	r.wantHolding(ns.Id, pack, holding{trashed: 3})
}
