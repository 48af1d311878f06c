package host

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Nobody tells such a replica of a removal, and a gateway whose map is old still asks it.
func TestAReplicaThatIsKeptForWantOfTheRootServesNoVersion(t *testing.T) {
	for what, record := range map[string]*clusterpb.Namespace{
		"deleted": {Tombstone: &clusterpb.Tombstone{SealIndex: 1}},
		"struck":  {ReplicaSet: &clusterpb.ReplicaSet{Generation: cluster.FirstGeneration, Size: 3}},
	} {
		withTrio(t, func(g *trio) {
			defer g.openNotaries()()
			ask := func(led bool) *pb.Answer {
				return g.client.QueryStale(g.t.Context(), g.ns, &pb.Query{Ref: "v0", Op: &pb.Query_List{List: &pb.List{}}}, led)
			}
			if time.Sleep(10 * time.Second); ask(false) == nil {
				g.t.Fatal("a living namespace is not served")
			}
			record.Id, record.Name, record.Epoch = g.ns.Id, g.ns.Name, 2
			for _, maps := range g.maps[1:] {
				maps.Merge(&clusterpb.Delta{ClusterId: "c", Epoch: 2, Namespaces: []*clusterpb.Namespace{record}})
			}
			time.Sleep(10 * time.Second)
			for _, led := range []bool{false, true} {
				if answer := ask(led); answer != nil && answer.Error == nil {
					g.t.Errorf("replicas that know that they are %s gave %v", what, answer)
				}
			}
		})
	}
}

// Each of two voters has the tombstone alone in its turn, so that the leader is among them.
func TestATombstoneInOneReplicasArchiveErasesNothing(t *testing.T) {
	for _, having := range [][]int{{1}, {2}, {1, 2}} {
		withTrio(t, func(g *trio) {
			root := g.ns.Replicas[:2]
			head := &clusterpb.Delta{ClusterId: "c", Epoch: 3, ArchivedEpoch: 2, Root: root}
			for node := 1; node <= len(root); node++ {
				if err := g.hosts[node].Found(cluster.RootGroup, []consensus.ReplicaID{consensus.ReplicaID(root[0]), consensus.ReplicaID(root[1])}, func(batch *tables.Batch) {
					if batch.Put([]byte("h"), head); slices.Contains(having, node) {
						batch.Put(binary.BigEndian.AppendUint64([]byte("a"), g.ns.Id), &clusterpb.Namespace{Id: g.ns.Id, Epoch: 2, Tombstone: &clusterpb.Tombstone{SealIndex: 1}})
					}
				}); err != nil {
					g.t.Fatal(err)
				}
			}
			for _, maps := range []*cluster.Cache{g.maps[1], g.maps[2], g.maps[3], g.clientMaps} {
				maps.Merge(head)
			}
			time.Sleep(20 * time.Second)
			for _, host := range g.hosts[1:] {
				if dropped := !slices.Contains(host.Groups(), g.ns.Id); dropped != (len(having) == 2) {
					g.t.Errorf("the archives of %v have the tombstone, and a replica was dropped: %v", having, dropped)
				}
			}
			if erase := g.client.DeletionIsSeconded(g.t.Context(), g.ns.Id); erase != (len(having) == 2) {
				g.t.Errorf("the archives of %v have the tombstone, and the shards may be erased: %v", having, erase)
			}
		})
	}
}
