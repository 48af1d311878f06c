package collect

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
)

func soon(c *Config) { c.RecodeAfter, c.LeaseLife = 100*time.Millisecond, time.Minute }

func total(nodes []*Upkeep) (sum Figures) {
	for _, u := range nodes {
		f := u.Figures()
		sum.RecodedBytes, sum.RewrittenBytes = sum.RecodedBytes+f.RecodedBytes, sum.RewrittenBytes+f.RewrittenBytes
		sum.Overdue = max(sum.Overdue, f.Overdue)
	}
	return sum
}

func (r *rig) awaitRecodable(ns *clusterpb.Namespace, bytes uint64) {
	r.t.Helper()
	r.eventually(fmt.Sprint(bytes, " bytes wait to be re-coded"), func() bool {
		p := r.progress(ns)
		return p.Head > 0 && p.RecodableBytes == bytes
	})
}

// stripes counts the packs that some files lie in, and wants each to be a stripe.
func (r *rig) stripes(ns *clusterpb.Namespace, of files) int {
	r.t.Helper()
	packs := map[packKey]bool{}
	for path := range of {
		pack := r.packOf(ns, "", path)
		if packs[keyOf(&blockpb.Place{Pack: pack})] = true; pack.Scheme.Data == 1 {
			r.t.Fatalf("%s is %s", path, block.FormatScheme(pack.Scheme))
		}
	}
	r.wantFiles(ns, of)
	return len(packs)
}

func (r *rig) erase(ns *clusterpb.Namespace, pack *blockpb.Pack) {
	r.eachShard(ns.Id, pack, (*store.Store).Trash)
	r.eachShard(ns.Id, pack, func(s *store.Store, names []block.ShardName) error { _, err := s.Purge(names); return err })
}

func TestOldCopiesBecomeFullStripesEachBlockOnceAndWithoutTheDead(t *testing.T) {
	for _, c := range []struct {
		blockBytes               uint32
		packs, live, size, wants int
	}{
		{32 << 10, 80, 8, 4096, 80},      // many swaps
		{block.MaxBytes, 1, 2500, 16, 3}, // one pack that outlasts a survey
	} {
		t.Run(fmt.Sprint(c.blockBytes), func(t *testing.T) {
			r := newRig(t)
			ns, want := r.create("tiles", c.blockBytes), files{}
			for i := range c.packs {
				maps.Copy(want, r.thinOut(commit.Destination{Namespace: ns.Name}, fmt.Sprint(i, "-"), c.live+3, c.live, c.size))
			}
			r.publish(commit.Destination{Namespace: ns.Name, Protection: block.Replicated}, files{"asked": random(100)})
			live := uint64(len(want) * c.size)
			r.awaitRecodable(ns, live)
			nodes := r.run(firstMeta, gatewayNode, soon)
			r.awaitPackBytes(ns, live+100, live+100)
			r.awaitRecodable(ns, 0)
			if stripes := r.stripes(ns, want); stripes > c.wants+1 || r.packOf(ns, "", "asked").Scheme.Data != 1 {
				t.Errorf("there are %d stripes, want about %d, and copies that were asked for must stay", stripes, c.wants)
			}
			r.eventually("the figures count each byte once", func() bool {
				sum := total(nodes)
				return sum.RecodedBytes == live && sum.RewrittenBytes < live+block.RuntBytes && sum.Overdue == 0
			})
		})
	}
}

func TestYoungCopiesAreNeitherRecodedNorCompactedNorOverdue(t *testing.T) {
	r := newRig(t)
	ns := r.create("tiles", 1<<20)
	r.thinOut(commit.Destination{Namespace: ns.Name}, "young", 10, 1, 50_000)
	before := r.packOf(ns, "", "young0")
	nodes := r.run(firstMeta, gatewayNode, nil)
	// This one is less sparse, so compaction would have come to the other first.
	r.thinOut(commit.Destination{Namespace: ns.Name, Protection: block.Replicated}, "asked", 10, 5, 50_000)
	r.awaitPackBytes(ns, 300_000, 750_000)
	r.eventually("nothing is overdue", func() bool { return total(nodes).Overdue == 0 })
	if after := r.packOf(ns, "", "young0"); after.Id.String() != before.Id.String() {
		t.Errorf("the young pack has become %v", after)
	}
}

func TestATrickleOfFilesEndsInOneStripe(t *testing.T) {
	r := newRig(t)
	ns, want := r.create("tiles", block.MaxBytes), files{}
	r.run(firstMeta, gatewayNode, soon)
	const count = 12
	for i := range count {
		one := files{fmt.Sprint(i): random(100)}
		r.commit(ns, one)
		maps.Copy(want, one)
		r.eventually("the file is re-coded", func() bool { return r.packOf(ns, "", fmt.Sprint(i)).Scheme.Data > 1 })
	}
	// Each change of leader may leave one more.
	if stripes := r.stripes(ns, want); stripes > count/4 {
		t.Errorf("%d files lie in %d stripes", count, stripes)
	}
}

func TestTheStripeOfACopyThatIsDueTakesYoungerOnesWithIt(t *testing.T) {
	r := newRig(t)
	const recodeAfter = 4 * time.Second
	ns, old, young := r.create("tiles", block.MaxBytes), files{"old": random(1000)}, files{"young": random(1000)}
	r.commit(ns, old)
	time.Sleep(recodeAfter / 2)
	r.commit(ns, young)
	time.Sleep(2 * recodeAfter / youngShare) // However long that commit took, its copy is now old enough to fill a stripe.
	nodes := r.run(firstMeta, gatewayNode, func(c *Config) { c.RecodeAfter, c.LeaseLife = recodeAfter, time.Minute })
	r.awaitRecodable(ns, 0)
	maps.Copy(old, young)
	if r.stripes(ns, old) != 1 || total(nodes).RewrittenBytes > 2000 {
		t.Errorf("two files have taken %d stripes, and %d bytes of moves", r.stripes(ns, old), total(nodes).RewrittenBytes)
	}
}

func TestNamespacesThatTrickleShareOneBatch(t *testing.T) {
	r := newRig(t)
	config := r.config(firstMeta)
	m := newMover(config)
	defer m.leases.Close()
	r.run(firstStore, gatewayNode, nil)
	var loads []*upkeeppb.Move_Load
	var shared *batch
	for i := range 4 {
		ns, data := r.create(fmt.Sprint("tiles", i), 1<<20), random(1000)
		r.commit(ns, files{"a": data})
		pack := r.packOf(ns, "", "a")
		// No row will name the stripe, so it is garbage as soon as its lease has ended.
		lease := r.propose(ns, &pb.Command{Op: &pb.Command_Reserve{Reserve: &pb.Reserve{LifeMs: 600_000, NeedBytes: 1 << 10}}}).Lease
		loads = append(loads, &upkeeppb.Move_Load{
			Namespace: ns.Id, Id: &blockpb.PackId{Lease: lease.Id, Writer: 1, Number: 1}, Scheme: &block.Scheme{Data: 2, Parity: 2},
			Places: []*blockpb.Place{{Block: block.Describe(data), Pack: pack}},
		})
		shared, _ = m.batcher.join(loads[i:])
	}
	must(t, m.batcher.send(t.Context(), shared))
	for i, l := range loads {
		shards, got := shared.moved.Loads[i].Shards, make([]byte, 1000)
		if !slices.EqualFunc(shards, shared.moved.Loads[0].Shards, func(a, b *blockpb.Shard) bool { return a.Node == b.Node }) {
			t.Errorf("stripe %d lies on %v, and the first on %v", i, shards, shared.moved.Loads[0].Shards)
		}
		place := &blockpb.Place{Block: l.Places[0].Block, Pack: &blockpb.Pack{Id: l.Id, Scheme: l.Scheme, Size: 1000, Shards: shards}}
		must(t, r.packs.Read(t.Context(), l.Namespace, place, 0, got))
	}
}

// markTwoStores says that they are down or up. Without them no stripe fits.
func (r *rig) markTwoStores(down bool) {
	for id := uint32(firstStore); id < firstStore+2; id++ {
		node := r.maps.Map().Node(id)
		r.tellRoot(&clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: &clusterpb.UpdateNode{
			Id: id, Incarnation: node.Incarnation, SeenEpoch: node.Epoch, Down: &down,
		}}})
	}
}

func TestMostlyDeadCopiesAreCompactedWhileNoStripeFits(t *testing.T) {
	r := newRig(t)
	ns := r.create("tiles", 1<<20)
	to := commit.Destination{Namespace: ns.Name}
	sparse, full := r.thinOut(to, "sparse", 10, 2, 50_000), r.thinOut(to, "full", 10, 6, 50_000)
	r.awaitPackBytes(ns, 400_000, 1_000_000)
	r.markTwoStores(true)
	r.run(firstMeta, gatewayNode, func(c *Config) { soon(c); c.QuietAfter = time.Hour })
	r.awaitPackBytes(ns, 400_000, 600_000)
	r.awaitRecodable(ns, 400_000)
	r.wantFiles(ns, sparse)
	r.wantFiles(ns, full)
}

func TestCopiesStayAndAreOverdueWhileNoStripeFitsAndUnreadableOnesHoldUpNoOther(t *testing.T) {
	r := newRig(t)
	ns, want := r.create("tiles", 32<<10), files{"a": random(1000), "b": random(2000)}
	r.commit(ns, files{"lost": random(500)})
	r.erase(ns, r.packOf(ns, "", "lost"))
	r.commit(ns, want)
	r.markTwoStores(true)
	lost, a, b := r.packOf(ns, "", "lost"), r.packOf(ns, "", "a"), r.packOf(ns, "", "b")
	leaders := r.run(firstMeta, gatewayNode, soon)[:firstStore-firstMeta]
	r.eventually("re-coding is overdue", func() bool { return total(leaders).Overdue > time.Second })
	r.awaitRecodable(ns, 3500)
	r.wantHolding(ns.Id, a, holding{kept: len(a.Shards)})
	r.wantHolding(ns.Id, b, holding{kept: len(b.Shards)})
	// A sum of bytes would not do: a publish may have passed over a slow store, whose shard comes late and then goes.
	for _, shard := range r.shards() {
		if !slices.Contains([]uint64{lost.Id.Writer, a.Id.Writer, b.Id.Writer}, shard.Name.Writer) {
			t.Errorf("%v was written although no stripe fits", shard.Name)
		}
	}
	r.markTwoStores(false)
	r.awaitRecodable(ns, 500)
	r.stripes(ns, want)
}

func TestAMissingShardIsReportedByItsReaderAndACollectedOneCostsNoEntry(t *testing.T) {
	r := newRig(t)
	ns, want := r.create("tiles", 1<<20), files{"a": random(1000)}
	r.publish(commit.Destination{Namespace: ns.Name, Protection: block.Erasure}, want)
	garbage := r.abandon(ns, firstMeta, firstMeta+1, firstMeta+2)
	reported, err := r.packs.Report(t.Context(), ns.Id, []block.ShardName{block.NameOf(ns.Id, garbage, garbage.Shards[0])})
	if reported.Shards != 0 || err != nil {
		t.Fatalf("%d shards of garbage were reported, and %v", reported.Shards, err)
	}
	pack := r.packOf(ns, "", "a")
	pack.Shards = pack.Shards[:1]
	r.erase(ns, pack)
	r.eventually("the shard is marked", func() bool {
		r.wantFiles(ns, want)
		return r.packOf(ns, "", "a").Shards[0].Faulty
	})
	if slices.ContainsFunc(r.packOf(ns, "", "a").Shards[1:], (*blockpb.Shard).GetFaulty) {
		t.Error("a sound shard is marked too")
	}
}
