package collect

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// foundNearlyFull leaves room in the directory for two namespaces.
func foundNearlyFull(host *consensus.Host, founder *membershippb.Identity) error {
	return host.Found(cluster.RootGroup, []consensus.ReplicaID{cluster.Replica(founder.Node, cluster.FirstGeneration)}, func(batch *tables.Batch) {
		cluster.Seed(batch, founder.ClusterId, founder.Node)
		for id := uint64(2); id < 15_000; id++ {
			batch.Put(binary.BigEndian.AppendUint64([]byte("s"), id), &clusterpb.Namespace{Id: id, Name: fmt.Sprint("filler-", id), Epoch: 1})
		}
	})
}

func TestNodesThatMissedATombstoneLetGoOfItsNamespaceAndOfNoOther(t *testing.T) {
	r := newRigFounded(t, foundNearlyFull)
	gone, other := r.create("gone", 4096), r.create("other", 4096)
	r.commit(gone, files{"a": random(1000)})
	r.commit(other, files{"a": random(1000)})
	gonePack, otherPack := r.packOf(gone, "", "a"), r.packOf(other, "", "a")
	r.stopServer(firstMeta)
	r.eventually("the namespace is deleted", func() bool {
		_, err := r.gateway.DeleteNamespace(t.Context(), &varvepb.DeleteNamespaceRequest{Name: "gone", Id: gone.Id})
		return errs.Is(err, errs.Unknown) && r.maps.Map().NamespaceByID(gone.Id).Tombstone != nil // The stopped replica cannot be told.
	})
	r.tellRoot(&clusterpb.Command{Op: &clusterpb.Command_CreateNamespace{CreateNamespace: &clusterpb.CreateNamespace{Id: 1 << 40, Name: "next", Settings: other.FirstSettings}}})
	if r.maps.Map().NamespaceByID(gone.Id) != nil {
		t.Fatal("the tombstone is still in the map")
	}
	r.startServer(firstMeta)
	r.eventually("its replica is dropped", func() bool { return !slices.Contains(r.servers[firstMeta].Host().Groups(), gone.Id) })

	t.Log("The stores' map lacks both, as one from before the other's creation would.")
	behind := r.maps.Map().Since(0)
	behind.Namespaces = nil
	r.maps = cluster.NewCache()
	r.maps.Merge(behind)
	r.eventually("the shards are purged", func() bool {
		r.collect(r.collectors())
		return !slices.ContainsFunc(r.shards(), func(shard store.Shard) bool { return shard.Name.Namespace == gone.Id })
	})
	r.wantHolding(gone.Id, gonePack, holding{})
	r.wantHolding(other.Id, otherPack, holding{kept: 3})
}
