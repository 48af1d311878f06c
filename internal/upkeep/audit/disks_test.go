package audit

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestOnlyTheCellsThatANamespaceWritesToOrOnceUsedAreAsked(t *testing.T) {
	const group, stores, perCell = 7, 400, 40
	db, err := tables.Open(tables.Options{FS: vfs.NewMem(), Dir: "tables"})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	rows := db.Batch(group)
	defer rows.Close()
	delta := &clusterpb.Delta{
		Homes:      []*clusterpb.Home{{Id: 1, Cells: []uint32{3}}},
		Namespaces: []*clusterpb.Namespace{{Id: group, Name: "tiles", ReplicaSet: &clusterpb.ReplicaSet{Home: 1}}},
	}
	for id := uint32(1); id <= stores; id++ {
		delta.Nodes = append(delta.Nodes, &clusterpb.Node{Id: id, Store: true, Cell: (id - 1) / perCell})
		rows.Put(keyOf(tableStores, uint64(id)), &pb.Store{Node: id, Used: id == stores})
	}
	asked := storesOf(cluster.NewMap(delta), group, &rows.Reader)
	if len(asked) != 2*perCell || slices.ContainsFunc(asked, func(node *clusterpb.Node) bool { return node.Cell != 3 && node.Cell != 9 }) {
		t.Errorf("%d stores are asked: %v", len(asked), asked)
	}
}
