package host

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestAnIdleNamespaceRisesWithItsCluster(t *testing.T) {
	t.Parallel()
	maps := cluster.NewCache()
	s, err := Open(Config{FS: vfs.NewMem(), Dir: "/meta", Net: transporttest.New(t, 1).Net(1), Maps: maps, Log: slog.New(slog.DiscardHandler), MaxLogBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	await := func(what string, holds func(*replica) bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); !s.leads(7) || s.replica(7) == nil || !holds(s.replica(7)); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the namespace never %s", what)
			}
		}
	}
	first := cluster.FirstNode(&clusterpb.Node{Name: "n1", Zone: "a", Address: "n1:1", DiskId: "d1", Meta: true})
	founders := []consensus.ReplicaID{cluster.Replica(first, cluster.FirstGeneration)}
	settings, err := namespace.FirstSettings(nil, 12)
	if err != nil {
		t.Fatal(err)
	}
	if err := s.host.Found(7, founders, func(batch *tables.Batch) { namespace.Seed(batch, settings) }); err != nil {
		t.Fatal(err)
	}
	await("has a leader", func(*replica) bool { return true })
	s.host.Propose(7, s.replica(7).stamp(route.Encode(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})), func(any, error) {})
	await("comes to rest at level 1", func(r *replica) bool { return r.now().Level == level.One && !r.onAgenda.Load() })

	maps.Merge(cluster.NewMap(&clusterpb.Delta{ClusterId: "c", Epoch: 1, Level: level.Two}).Since(0))
	await("rises", func(r *replica) bool { return r.now().Level == level.Two })
}
