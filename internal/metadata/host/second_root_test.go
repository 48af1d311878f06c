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
)

// foundRoot has the trio hold the root too. The first so many of its voters have a newer record of the namespace, and so has every map.
func (g *trio) foundRoot(voters, having int, newer *clusterpb.Namespace) {
	root, founders := g.ns.Replicas[:voters], []consensus.ReplicaID{}
	for _, id := range root {
		founders = append(founders, consensus.ReplicaID(id))
	}
	newer.Id, newer.Name, newer.Epoch = g.ns.Id, g.ns.Name, 2
	for i := range voters {
		head, record := &clusterpb.Delta{ClusterId: "c", Epoch: 1, Root: root}, g.ns
		if i < having {
			head.Epoch, record = newer.Epoch, newer
		}
		if err := g.hosts[i+1].Found(cluster.RootGroup, founders, func(batch *tables.Batch) {
			batch.Put([]byte("h"), head)
			batch.Put(binary.BigEndian.AppendUint64([]byte("s"), record.Id), record)
		}); err != nil {
			g.t.Fatal(err)
		}
	}
	for _, maps := range []*cluster.Cache{g.maps[1], g.maps[2], g.maps[3], g.clientMaps} {
		maps.Merge(&clusterpb.Delta{ClusterId: "c", Epoch: newer.Epoch, Root: root, Namespaces: []*clusterpb.Namespace{newer}})
	}
}

func TestNothingIsErasedOnTheWordOfOneOfTheRootsReplicas(t *testing.T) {
	for what, record := range map[string]*clusterpb.Namespace{
		"a tombstone":            {Tombstone: &clusterpb.Tombstone{SealIndex: 1}},
		"a list without anybody": {ReplicaSet: &clusterpb.ReplicaSet{Generation: cluster.FirstGeneration, Size: 3}},
	} {
		for _, root := range []struct {
			voters, having int
			believed       bool
		}{{3, 0, false}, {3, 1, false}, {2, 1, false}, {1, 0, false}, {3, 2, true}, {2, 2, true}, {1, 1, true}} {
			withTrio(t, func(g *trio) {
				g.foundRoot(root.voters, root.having, record.CloneVT())
				time.Sleep(10 * time.Second)
				for _, host := range g.hosts[1:] {
					if dropped := !slices.Contains(host.Groups(), g.ns.Id); dropped != root.believed {
						g.t.Errorf("%d of the root's %d voters have %s, and a replica was dropped: %v", root.having, root.voters, what, dropped)
					}
				}
				if erase := g.client.DeletionIsSeconded(g.t.Context(), g.ns.Id); erase != (root.believed && record.Tombstone != nil) {
					g.t.Errorf("%d of the root's %d voters have %s, and the shards may be erased: %v", root.having, root.voters, what, erase)
				}
			})
		}
	}
}
