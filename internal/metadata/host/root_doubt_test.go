package host

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// The first copy of a command is held up on its way, and the second is refused. The refusal says that nothing was
// applied, so the first must not apply when it arrives.
func TestACommandToTheRootThatWasRefusedIsNotAppliedLater(t *testing.T) {
	mesh, maps := transporttest.New(t, 2), cluster.NewCache()
	s, err := Open(Config{FS: vfs.NewMem(), Dir: "/meta", Net: mesh.Net(1), Maps: maps, Log: slog.New(slog.DiscardHandler), MaxLogBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	first := cluster.FirstNode(&clusterpb.Node{Name: "n1", Zone: "a", Address: "n1:1", DiskId: "d1", Meta: true})
	founders := []consensus.ReplicaID{cluster.Replica(first, cluster.FirstGeneration)}
	if err := s.host.Found(cluster.RootGroup, founders, func(batch *tables.Batch) { cluster.Seed(batch, "c", first) }); err != nil {
		t.Fatal(err)
	}
	client := route.NewClient(mesh.Net(2), maps)
	create := func(id uint64) error {
		_, err := client.Root(t.Context(), &clusterpb.Command{Op: &clusterpb.Command_CreateNamespace{CreateNamespace: &clusterpb.CreateNamespace{Id: id, Name: "tiles"}}})
		return err
	}
	if err := create(7); err != nil {
		t.Fatal(err)
	}

	var held atomic.Pointer[call]
	s.handle(route.KindPropose, func(c call) {
		if !held.CompareAndSwap(nil, &c) {
			s.propose(c)
		}
	})
	refusal := create(8)
	deletion := &clusterpb.DeleteNamespace{Id: 7, Tombstone: &clusterpb.Tombstone{SealIndex: 1}}
	if _, err := client.Root(t.Context(), &clusterpb.Command{Op: &clusterpb.Command_DeleteNamespace{DeleteNamespace: deletion}}); err != nil {
		t.Fatal(err)
	}
	late, arrived := *held.Load(), make(chan struct{})
	late.reply = func(transport.Message, error) { close(arrived) }
	s.propose(late)
	select {
	case <-arrived:
	case <-time.After(10 * time.Second):
	}
	if made := maps.Map().NamespaceByID(8); made != nil && !errs.Is(refusal, errs.Unknown) {
		t.Fatalf("the caller was told %s (%v), and the namespace was made afterwards", errs.Code(refusal), refusal)
	}
}
