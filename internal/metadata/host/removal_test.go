package host

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The gateway dies after the seal. With `restart`, so does the replica's node.
func TestASealedNamespaceLeavesTheDirectoryWithoutItsGateway(t *testing.T) {
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check := func(_ any, err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			mesh, maps := transporttest.New(t, 2), cluster.NewCache()
			config := Config{FS: vfs.NewMem(), Dir: "/meta", Net: mesh.Net(1), Maps: maps, Log: slog.New(slog.DiscardHandler), MaxLogBytes: 1 << 20}
			s, err := Open(config)
			check(s, err)
			defer func() { _ = s.Close() }()
			first := cluster.FirstNode(&clusterpb.Node{Name: "n1", Zone: "a", Address: "n1:1", DiskId: "d1", Meta: true})
			founders := []consensus.ReplicaID{cluster.Replica(first, cluster.FirstGeneration)}
			check(nil, s.host.Found(cluster.RootGroup, founders, func(batch *tables.Batch) { cluster.Seed(batch, "c", first) }))
			settings, err := namespace.FirstSettings(nil, 12)
			check(settings, err)
			client, create := route.NewClient(mesh.Net(2), maps), &clusterpb.CreateNamespace{Id: 7, Name: "tiles", Settings: settings}
			check(client.Root(t.Context(), &clusterpb.Command{Op: &clusterpb.Command_CreateNamespace{CreateNamespace: create}}))
			put := &pb.Change{Change: &varvepb.Change{Path: "a", Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}}
			id := &varvepb.RequestId{Nonce: make([]byte, requests.NonceBytes)}
			commit := &pb.Command{Request: id, Op: &pb.Command_Commit{Commit: &pb.Commit{Changes: []*pb.Change{put}}}}
			check(client.Propose(t.Context(), maps.Map().NamespaceByID(7), commit, new(route.Doubt)))
			sealed, err := client.Propose(t.Context(), maps.Map().NamespaceByID(7), &pb.Command{Op: &pb.Command_Seal{Seal: &pb.Seal{}}}, new(route.Doubt))
			if check(sealed, err); restart {
				check(nil, s.Close())
				config.Net = transporttest.New(t, 1).Net(1)
				s, err = Open(config)
				check(s, err)
			}
			for deadline := time.Now().Add(30 * time.Second); maps.Map().Namespace("tiles") != nil; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the namespace is sealed, and stays in the directory")
				}
			}
			if tombstone := maps.Map().NamespaceByID(7).Tombstone; tombstone.SealIndex != sealed.Header.SealIndex || tombstone.NameRetired {
				t.Errorf("the tombstone is %v, and the seal at %d", tombstone, sealed.Header.SealIndex)
			}
			create.Id, create.Reuse = 8, true
			check(route.NewClient(config.Net, maps).Root(t.Context(), &clusterpb.Command{Op: &clusterpb.Command_CreateNamespace{CreateNamespace: create}}))
			if origin := maps.Map().NamespaceByID(8).GetOrigin(); origin != 2 {
				t.Errorf("it ended at version %d, and its successor begins at %d", sealed.Header.Head, origin)
			}
		})
	}
}
