package meta

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

func TestALaneOfCallsThatCarriesNothingIsNoOutage(t *testing.T) {
	t.Parallel()
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	mesh, maps := transporttest.New(t, 2), cluster.NewCache()
	held, release := make(chan struct{}), make(chan struct{})
	mesh.Net(1).Handle(transport.KindStore, func(transport.Peer, []byte, transport.Reply) { close(held); <-release })
	s, err := Open(Config{FS: vfs.NewMem(), Dir: "/meta", Net: mesh.Net(1), Maps: maps, Log: slog.New(slog.DiscardHandler), MaxLogBytes: 1 << 20})
	check(s, err)
	defer s.Close()
	defer close(release)
	first := cluster.FirstNode(&clusterpb.Node{Name: "n1", Zone: "a", Address: "n1:1", DiskId: "d1", Meta: true})
	founders := []consensus.ReplicaID{cluster.Replica(first, cluster.FirstGeneration)}
	check(nil, s.host.Found(cluster.RootGroup, founders, func(batch *tables.Batch) { cluster.Seed(batch, "c", first) }))
	settings, err := namespace.FirstSettings(nil, 12)
	check(settings, err)
	client, create := NewClient(mesh.Net(2), maps), &clusterpb.CreateNamespace{Id: 7, Name: "tiles", Settings: settings}
	check(client.Root(t.Context(), &clusterpb.Command{Op: &clusterpb.Command_CreateNamespace{CreateNamespace: create}}))

	pending, err := mesh.Net(2).Begin(founders[0].Peer(), transport.Calls, transport.KindStore, &metapb.Request{})
	check(pending, err)
	defer pending.Drop()
	<-held
	for deadline := time.Now().Add(30 * time.Second); !client.IsLed(t.Context(), 7); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no leader is found")
		}
	}
}
