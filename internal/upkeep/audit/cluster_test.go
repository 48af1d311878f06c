package audit_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/gateway"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/internal/upkeep/audit"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	tiles       = "tiles"
	stores      = 4
	gatewayNode = stores + 4
)

// rig is a gateway, four stores and three meta nodes, all real, over loopback. Nothing collects but the test.
type rig struct {
	t       *testing.T
	mesh    *transporttest.Mesh
	gateway *gateway.Gateway
	meta    *route.Client
	ns      *clusterpb.Namespace
	stores  map[uint32]*store.Store
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRig(t *testing.T) *rig { return newRigOn(t, vfs.Default) }

func newRigOn(t *testing.T, disk vfs.FS) *rig {
	t.Parallel()
	maps, log := cluster.NewCache(), slog.New(slog.DiscardHandler)
	settings, err := namespace.FirstSettings(&varvepb.Settings{
		Stripe: &block.Scheme{Data: 1, Parity: 3}, KeepVersions: new(uint64(1)), KeepForMs: new(uint64(0)),
	}, stores)
	must(t, err)
	r := &rig{t: t, mesh: transporttest.New(t, gatewayNode), stores: map[uint32]*store.Store{}}
	r.ns = &clusterpb.Namespace{Id: 1 << 40, Name: tiles, FirstSettings: settings, Epoch: 1}
	first := &clusterpb.Delta{ClusterId: transporttest.ClusterID, Epoch: 1, Namespaces: []*clusterpb.Namespace{r.ns}}
	for id := uint32(1); id < gatewayNode; id++ {
		first.Nodes = append(first.Nodes, &clusterpb.Node{
			Id: id, Name: fmt.Sprint("n", id), Zone: fmt.Sprint(id), Store: id <= stores, Incarnation: 1, FreeBytes: 1 << 40, Epoch: 1,
		})
		var role io.Closer
		if net := r.mesh.Net(id); id <= stores {
			r.stores[id], err = store.Open(store.Config{FS: disk, Dir: t.TempDir(), Log: log})
			must(t, err)
			r.stores[id].Serve(net)
			role = r.stores[id]
		} else {
			r.ns.Founders = append(r.ns.Founders, uint64(consensus.NewReplicaID(net.Self(), 1)))
			server, err := host.Open(host.Config{FS: vfs.NewMem(), Dir: "meta", Net: net, Maps: maps, Log: log, MaxLogBytes: 16 << 20})
			must(t, err)
			audit.Serve(net, server.Host(), maps)
			role = server
		}
		t.Cleanup(func() { _ = role.Close() })
	}
	r.ns.Replicas = r.ns.Founders
	maps.Merge(first)
	net := r.mesh.Net(gatewayNode)
	r.meta = route.NewClient(net, maps)
	// The tests erase the pack of a file by hand, so no two files may share one.
	r.gateway = gateway.New(gateway.Config{Net: net, Maps: maps, Meta: r.meta, Beat: time.Nanosecond, Log: log})
	t.Cleanup(r.gateway.Close)
	return r
}

func (r *rig) put(path, content string) error {
	p, err := r.gateway.Commits.Begin(r.t.Context(), commit.Destination{Namespace: tiles}, int64(len(content)))
	if err != nil {
		return err
	}
	defer p.Close()
	if err := p.Add(&varvepb.Change{Path: path, Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}, upload.Whole{Reader: strings.NewReader(content)}); err != nil {
		return err
	}
	_, err = p.Commit(&varvepb.CommitOptions{})
	return err
}

// shardsOf returns the names of the shards of a small file, by their nodes.
func (r *rig) shardsOf(path string) (map[uint32]block.ShardName, error) {
	answer, _, err := r.meta.Query(r.t.Context(), r.ns, &pb.Query{Op: &pb.Query_Locate{Locate: &pb.Locate{Path: path, Length: 1}}})
	if err != nil {
		return nil, err
	}
	pack, names := answer.Located.Places[0].Pack, map[uint32]block.ShardName{}
	for _, shard := range pack.Shards {
		names[shard.Node] = block.NameShard(r.ns.Id, pack.Id, shard.Send)
	}
	return names, nil
}

func (r *rig) erase(node uint32, name block.ShardName) error {
	if err := r.stores[node].Trash([]block.ShardName{name}); err != nil {
		return err
	}
	_, err := r.stores[node].Purge([]block.ShardName{name})
	return err
}

func (r *rig) send(node uint32, name block.ShardName, size int) {
	done := make(chan error, 1)
	to := transport.Peer{Node: node, Incarnation: 1}
	store.NewClient(r.mesh.Net(gatewayNode)).Start(r.t.Context(), to, name, bytes.Repeat([]byte{1}, size), time.Minute, func(err error) { done <- err })
	must(r.t, <-done)
}

// want audits, and expects a fault with those words, or with none a clean result.
func (r *rig) want(fault string) *varvepb.AuditResponse {
	r.t.Helper()
	got, err := r.gateway.Audit(r.t.Context(), &varvepb.AuditRequest{Namespace: tiles})
	must(r.t, err)
	if got.Clean != (fault == "") || !strings.Contains(strings.Join(got.Faults, "\n"), fault) {
		r.t.Fatalf("want the fault %q, got %v", fault, got)
	}
	return got
}

func TestAShardThatIsNotAsItsRowSaysIsAFault(t *testing.T) {
	r := newRig(t)
	must(t, r.put("a", "ten bytes!"))
	if got := r.want(""); got.Files != 1 || got.Blocks != 1 || got.Packs != 1 || got.Shards != 3 || got.ShardBytes != 30 {
		t.Fatalf("counted %v", got)
	}
	shards, err := r.shardsOf("a")
	must(t, err)
	for node, name := range shards {
		must(t, r.stores[node].Trash([]block.ShardName{name}))
		r.want(fmt.Sprintf("on node n%d is in the trash", node))
		must(t, r.erase(node, name))
		if got := r.want(fmt.Sprintf("on node n%d is absent", node)); got.MissingShards != 1 {
			t.Fatalf("counted %v", got)
		}
		r.send(node, name, 9)
		r.want("has 9 bytes, not 10")
		must(t, r.erase(node, name))
		r.send(node, name, 10)
		r.want("")
	}
}

func TestGarbageIsANoteAndStays(t *testing.T) {
	r := newRig(t)
	must(t, r.put("a", "named"))
	before := r.want("").GarbageShards
	// They lie before the named shard and after it, and in the namespaces on either side.
	for serial := range uint64(3) {
		r.send(1, block.ShardName{Namespace: r.ns.Id, Serial: serial}, 7)
		r.send(2, block.ShardName{Namespace: r.ns.Id, Lease: 1 << 30, Serial: serial}, 7)
		r.send(2, block.ShardName{Namespace: r.ns.Id + 1, Serial: serial}, 7)
		r.send(2, block.ShardName{Namespace: r.ns.Id - 1, Serial: serial}, 7)
	}
	for range 2 {
		if got := r.want(""); got.GarbageShards < before+6 || got.GarbageShards > 6+stores || len(got.Notes) != 1 {
			t.Fatalf("counted %v", got)
		}
	}
}

func TestASilentNodeIsAFaultOnlyIfARowNamesIt(t *testing.T) {
	r := newRig(t)
	must(t, r.put("a", "on three nodes of four"))
	shards, err := r.shardsOf("a")
	must(t, err)
	for node := range r.stores {
		if _, named := shards[node]; !named {
			r.mesh.Stop(node)
			if got := r.want(""); !strings.Contains(strings.Join(got.Notes, "\n"), fmt.Sprintf("node n%d does not answer", node)) {
				t.Fatalf("noted %q", got.Notes)
			}
		}
	}
	for node := range shards {
		r.mesh.Restart(node, 2)
		r.want(fmt.Sprintf("node n%d does not answer for 1 shards", node))
	}
}

// overwrite replaces a file, has its old version expire, and erases its shards at the first moment that it may.
func (r *rig) overwrite(path, content string) error {
	old, err := r.shardsOf(path)
	if err == nil {
		err = r.put(path, content)
	}
	for more := true; more && err == nil; {
		var result *pb.Result
		result, err = r.meta.Propose(r.t.Context(), r.ns, &pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}, new(route.Doubt))
		more = result.GetMore()
	}
	for node, name := range old {
		if err == nil {
			err = r.erase(node, name)
		}
	}
	return err
}

func TestChurnAndEagerErasingRaiseNoAlarm(t *testing.T) {
	r := newRig(t)
	var writers sync.WaitGroup
	var stop atomic.Bool
	var overwrites atomic.Int64
	defer writers.Wait()
	defer stop.Store(true)
	for i := range 8 {
		path := fmt.Sprint("f", i)
		must(t, r.put(path, path))
		writers.Go(func() {
			for !stop.Load() {
				if err := r.overwrite(path, fmt.Sprint(overwrites.Add(1))); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	deadline := time.Now().Add(15 * time.Second)
	for audits := 0; (audits < 100 || overwrites.Load() < 200) && time.Now().Before(deadline) && !t.Failed(); audits++ {
		if got := r.want(""); got.Files != 8 {
			t.Fatalf("counted %v", got)
		}
	}
}
