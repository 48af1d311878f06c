package packs

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestAWriterOfALargeClusterStaysWithACopysetButNotForLongNorWithALaggard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		maps, whole := cluster.NewCache(), &clusterpb.Delta{ClusterId: "c", Epoch: 1}
		for i := range uint32(64) {
			whole.Nodes = append(whole.Nodes, &clusterpb.Node{
				Id: i + 1, Name: fmt.Sprint(i), Incarnation: 1, Epoch: 1, Store: true, Zone: fmt.Sprint(i % 4), Cell: i / 32, FreeBytes: 1 << 40,
			})
		}
		maps.Merge(whole)
		p := New(transporttest.InMemory(t, 1).Net(1), maps, nil)
		place := func(cell uint32, bytes int) (stores [3]uint32) {
			w := &write{Packs: p, packs: []*Unwritten{{Pack: &blockpb.Pack{Scheme: copies()}}}, cells: []uint32{cell}, shardBytes: bytes}
			must(t, w.placeSteadily())
			for i, store := range w.placement.Chosen {
				if stores[i] = store.Id; store.Cell != cell || p.laggards.has(store.Id) {
					t.Fatalf("a pack for cell %d goes to %v", cell, store)
				}
			}
			slices.Sort(stores[:])
			return stores
		}
		copysetsOf := func(bytes int, between func(stores [3]uint32)) int {
			used := map[[3]uint32]bool{}
			for range 100 {
				stores := place(0, bytes)
				used[stores] = true
				between(stores)
			}
			return len(used)
		}
		if used := copysetsOf(4096, func([3]uint32) { place(1, 4096) }); used != 1 {
			t.Errorf("a run of small packs goes to %d copysets", used)
		}
		if used := copysetsOf(maxStayBytes/4, func([3]uint32) {}); used < 10 {
			t.Errorf("a run of larger ones goes to %d", used)
		}
		if used := copysetsOf(1, func([3]uint32) { time.Sleep(longestStay / 2) }); used < 10 {
			t.Errorf("a long run goes to %d", used)
		}
		for range 5 {
			p.laggards.add(place(0, 1)[0])
		}
	})
}
