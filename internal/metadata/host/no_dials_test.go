package host

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

// The gateway talks to one of many other nodes, and that one to the leader, but neither has ever asked a question there.
func TestALeaderIsFoundOverTheLinksThatAreOpenWhenNoneCanBeDialled(t *testing.T) {
	const gateway, between, leader, nodes, group = 1, 2, 3, 30, 1 << 40
	mesh, maps := transporttest.New(t, nodes), cluster.NewCache()
	replicas := []uint64{uint64(consensus.NewReplicaID(mesh.Net(leader).Self(), 1))}
	first := &clusterpb.Delta{
		ClusterId: transporttest.ClusterID, Epoch: 1, Namespaces: []*clusterpb.Namespace{{Id: group, Name: "tiles", Replicas: replicas, Epoch: 1}},
	}
	for id := uint32(1); id <= nodes; id++ {
		first.Nodes = append(first.Nodes, &clusterpb.Node{Id: id, Meta: true, Incarnation: 1, Epoch: 1})
	}
	maps.Merge(first)
	server, err := Open(Config{FS: vfs.NewMem(), Dir: "meta", Net: mesh.Net(between), Maps: maps, Log: slog.New(slog.DiscardHandler), MaxLogBytes: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	mesh.Net(leader).Handle(route.KindQuery, func(_ transport.Peer, _ []byte, reply transport.Reply) { reply(&metapb.Reply{}, nil) })
	for from, kind := range map[uint32]transport.Kind{gateway: route.KindLook, between: route.KindQuery} {
		if _, err := mesh.Net(from).Call(t.Context(), mesh.Net(from+1).Self(), transport.Control, kind, &metapb.Request{Group: group + 1}); err != nil {
			t.Fatal(err)
		}
	}
	mesh.StopDials()
	for began := time.Now(); !route.NewClient(mesh.Net(gateway), maps).IsLed(t.Context(), group); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatal("it is taken for an outage, in which a removed snapshot would be read")
		}
	}
}
