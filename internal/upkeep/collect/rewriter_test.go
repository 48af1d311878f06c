package collect

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// thinOut commits files together, and deletes all but `live` of them, which it returns.
func (r *rig) thinOut(to commit.Destination, prefix string, count, live, size int) files {
	all, dead := files{}, files{}
	for i := range count {
		path := fmt.Sprint(prefix, i)
		if all[path] = random(size); i >= live {
			dead[path] = nil
		}
	}
	r.publish(to, all)
	r.publish(to, dead)
	maps.DeleteFunc(all, func(path string, _ []byte) bool { _, gone := dead[path]; return gone })
	return all
}

func (r *rig) progress(ns *clusterpb.Namespace) (p namespace.Progress) {
	for _, server := range r.servers {
		for _, led := range server.Led() {
			if led.Group == ns.Id {
				p = led.Progress
			}
		}
	}
	return p
}

func (r *rig) awaitPackBytes(ns *clusterpb.Namespace, stored, packed uint64) {
	r.t.Helper()
	r.eventually(fmt.Sprintf("%d of %d bytes in packs are live", stored, packed), func() bool {
		p := r.progress(ns)
		return p.StoredBytes == stored && p.PackBytes == packed
	})
}

func TestAQuietNamespaceIsPackedTightlyAndEachBlockKeepsItsScheme(t *testing.T) {
	r := newRig(t)
	ns, want := r.create("tiles", 64<<10), files{}
	for i := range 6 {
		protection := []string{block.Replicated, block.Erasure}[i%2]
		maps.Copy(want, r.thinOut(commit.Destination{Namespace: ns.Name, Protection: protection}, fmt.Sprint(protection, i, "-"), 10, 8, 4000))
	}
	live := uint64(len(want) * 4000)
	r.awaitPackBytes(ns, live, 60*4000)
	schemes := map[string]string{}
	for path := range want {
		schemes[path] = block.FormatScheme(r.packOf(ns, "", path).Scheme)
	}
	nodes := r.run(firstMeta, gatewayNode, nil)
	r.awaitPackBytes(ns, live, live)
	packs := map[packKey]*blockpb.Pack{}
	for path := range want {
		pack := r.packOf(ns, "", path)
		if packs[keyOf(&blockpb.Place{Pack: pack})] = pack; block.FormatScheme(pack.Scheme) != schemes[path] {
			t.Errorf("%s was %s and is %s", path, schemes[path], block.FormatScheme(pack.Scheme))
		}
	}
	if len(packs) != 4 {
		t.Errorf("the blocks lie in %d packs, want two of each scheme", len(packs))
	}
	needed := 0
	for _, pack := range packs {
		needed += block.ShardBytes(pack.Scheme, int(pack.Size)) * len(pack.Shards)
	}
	r.eventually("the stores hold just the new packs", func() bool { return r.shardBytes() == needed })
	r.wantFiles(ns, want)
	r.eventually("the figures show it, and nothing overdue", func() bool {
		var sum Figures
		for _, u := range nodes {
			f := u.Figures()
			sum = Figures{CollectedBytes: sum.CollectedBytes + f.CollectedBytes, RewrittenBytes: sum.RewrittenBytes + f.RewrittenBytes, Overdue: sum.Overdue + f.Overdue}
		}
		return sum.RewrittenBytes == live && sum.CollectedBytes > uint64(needed) && sum.Overdue == 0
	})
}

func TestABusyNamespaceHasOnlyItsMostlyDeadPacksRewritten(t *testing.T) {
	r := newRig(t)
	ns := r.create("tiles", 1<<20)
	to := commit.Destination{Namespace: ns.Name, Protection: block.Replicated}
	sparse, full := r.thinOut(to, "sparse", 10, 2, 50_000), r.thinOut(to, "full", 10, 6, 50_000)
	r.awaitPackBytes(ns, 400_000, 1_000_000)
	r.run(firstMeta, gatewayNode, func(c *Config) { c.QuietAfter = time.Hour })
	r.awaitPackBytes(ns, 400_000, 600_000)
	r.wantFiles(ns, sparse)
	r.wantFiles(ns, full)
}

func TestPacksThatCannotBeReadStarveNoOther(t *testing.T) {
	r := newRig(t)
	ns := r.create("tiles", 1<<20)
	to := commit.Destination{Namespace: ns.Name, Protection: block.Replicated}
	// These are the emptiest, and their blocks more than fill a survey.
	for _, prefix := range []string{"a", "b", "c"} {
		r.thinOut(to, prefix, 900, 350, 20)
		lost := r.packOf(ns, "", prefix+"0")
		r.eachShard(ns.Id, lost, (*store.Store).Trash)
		r.eachShard(ns.Id, lost, func(s *store.Store, names []block.ShardName) error { _, err := s.Purge(names); return err })
	}
	const lostLive, lostBytes = 3 * 350 * 20, 3 * 900 * 20
	want := r.thinOut(to, "sound", 10, 5, 1000)
	r.run(firstMeta, gatewayNode, nil)
	r.awaitPackBytes(ns, lostLive+5000, lostBytes+5000)
	maps.Copy(want, r.thinOut(to, "later", 10, 5, 1000))
	r.awaitPackBytes(ns, lostLive+10_000, lostBytes+10_000)
	r.wantFiles(ns, want)
}

func TestACommitThatWaitsForDegradedPacksHasThemMended(t *testing.T) {
	r := newRig(t)
	ns := r.create("tiles", block.MaxBytes)
	r.run(firstMeta, gatewayNode, func(c *Config) { c.LeaseLife = time.Minute })
	begun, err := r.gateway.Commits.BeginTransaction(t.Context(), &varvepb.BeginTransactionRequest{Namespace: ns.Name})
	must(t, err)
	ref, want := begun.Transaction, files{"a": random(1000), "b": random(2000), "c": random(3000), "large": random(5 << 20)}
	r.publish(commit.Destination{Namespace: ns.Name, Transaction: ref}, want)

	large := r.packOf(ns, ref, "large")
	var victim *clusterpb.Node
	for _, shard := range r.packOf(ns, ref, "a").Shards {
		if slices.ContainsFunc(large.Shards, func(s *blockpb.Shard) bool { return s.Node == shard.Node }) {
			victim = r.maps.Map().Node(shard.Node)
		}
	}
	r.mesh.Stop(victim.Id)
	r.tellRoot(&clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: &clusterpb.UpdateNode{
		Id: victim.Id, Incarnation: victim.Incarnation, SeenEpoch: victim.Epoch, Down: new(true),
	}}})
	_, err = r.gateway.Commits.CommitTransaction(t.Context(), &varvepb.CommitTransactionRequest{Namespace: ns.Name, Transaction: ref})
	must(t, err)
	for path := range want {
		if slices.ContainsFunc(r.packOf(ns, "", path).Shards, func(s *blockpb.Shard) bool { return s.Node == victim.Id }) {
			t.Errorf("%s was committed with a shard on the node that is down", path)
		}
	}
	r.wantFiles(ns, want)
}
