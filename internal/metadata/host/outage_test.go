package host

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestALaneOfCallsThatCarriesNothingIsNoOutage(t *testing.T) {
	t.Parallel()
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const tries = 10
	mesh, maps := transporttest.New(t, 2+tries), cluster.NewCache()
	held, release := make(chan struct{}, tries), make(chan struct{})
	mesh.Net(1).Handle(transport.KindStore, func(transport.Peer, []byte, transport.Reply) { held <- struct{}{}; <-release })
	s, err := Open(Config{FS: vfs.NewMem(), Dir: "/meta", Net: mesh.Net(1), Maps: maps, Log: slog.New(slog.DiscardHandler), MaxLogBytes: 1 << 20})
	check(s, err)
	defer s.Close()
	defer close(release)
	first := cluster.FirstNode(&clusterpb.Node{Name: "n1", Zone: "a", Address: "n1:1", DiskId: "d1", Meta: true})
	founders := []consensus.ReplicaID{cluster.Replica(first, cluster.FirstGeneration)}
	check(nil, s.host.Found(cluster.RootGroup, founders, func(batch *tables.Batch) { cluster.Seed(batch, "c", first) }))
	settings, err := namespace.FirstSettings(nil, 12)
	check(settings, err)
	client, create := route.NewClient(mesh.Net(2), maps), &clusterpb.CreateNamespace{Id: 7, Name: "tiles", Settings: settings}
	check(client.Root(t.Context(), &clusterpb.Command{Op: &clusterpb.Command_CreateNamespace{CreateNamespace: create}}))
	_, _, err = client.Query(t.Context(), maps.Map().NamespaceByID(7), &pb.Query{Op: &pb.Query_List{List: &pb.List{}}})
	check(nil, err)

	// A look has little time, so a busy machine may miss one. Each try is another node's, since a dead link is soon replaced.
	for node := uint32(3); node < 3+tries; node++ {
		pending, err := mesh.Net(node).Begin(founders[0].Peer(), transport.Calls, transport.KindStore, &metapb.Request{})
		check(pending, err)
		<-held
		led := route.NewClient(mesh.Net(node), maps).IsLed(t.Context(), 7)
		if pending.Drop(); led {
			return
		}
	}
	t.Fatal("no leader is found")
}
