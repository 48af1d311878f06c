package admin

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/backup"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/gateway"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	headNode = 1
	lastNode = 7
)

// rig is one node that leads every group and is the gateway, and six stores, all real, over loopback. They share one map.
// Nothing repairs, collects, or reports a fault of a store's own accord. Its namespace keeps three copies of each file.
type rig struct {
	*Fleet
	t       testing.TB
	mesh    *transporttest.Mesh
	gateway *gateway.Gateway
	stores  map[uint32]*store.Store
	ns      *clusterpb.Namespace
	server  *host.Server
	// onRead, if set, comes before each of a store's reads of a segment.
	onRead atomic.Pointer[func(node uint32)]
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func nameOf(node uint32) string { return fmt.Sprint("n", node) }

func newRig(t *testing.T) *rig { return newRigWith(t, 0, func(*rig) {}) }

// newRigWith has room for more nodes, which may join before the namespace is made.
func newRigWith(t *testing.T, more int, join func(*rig)) *rig {
	t.Parallel()
	return newRigOf(t, lastNode, more, 4<<20, join)
}

// newRigOf has stores up to some node.
func newRigOf(t testing.TB, last uint32, more int, logBytes int64, join func(*rig)) *rig {
	mesh, maps, log := transporttest.New(t, int(last)+more), cluster.NewCache(), slog.New(slog.DiscardHandler)
	net := mesh.Net(headNode)
	r := &rig{Fleet: New(net, maps, route.NewClient(net, maps), time.Minute), t: t, mesh: mesh, stores: map[uint32]*store.Store{}}
	server, err := host.Open(host.Config{
		FS: vfs.NewMem(), Dir: "meta", Net: net, Maps: maps, Log: log, MaxLogBytes: logBytes,
		BackupEvery: backup.DefaultEvery / 10, CompareEvery: time.Hour, ScrubEvery: time.Hour,
	})
	must(t, err)
	t.Cleanup(func() { _ = server.Close() })
	r.server = server
	record := func(id uint32) *clusterpb.Node {
		name, head := nameOf(id), id == headNode
		return &clusterpb.Node{Name: name, Zone: name, Address: name + ":1", DiskId: name, FreeBytes: 1 << 40, Gateway: head, Meta: head, Store: !head}
	}
	sure, report := func() bool { return false }, func() *fleetpb.Report { return &fleetpb.Report{} }
	Serve(net, server, sure, sure, report)
	membership.NewMember(membership.Config{Log: log}, membership.Parts{Net: net, Maps: maps}) // It gives its map to those who ask.
	must(t, membership.FoundRoot(server.Host(), &membershippb.Identity{ClusterId: transporttest.ClusterID, Node: cluster.FirstNode(record(headNode))}))
	for id := uint32(headNode + 1); id <= last; id++ {
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if hook := r.onRead.Load(); hook != nil && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".segment") {
				(*hook)(id)
			}
			return nil
		}))
		s, err := store.Open(store.Config{FS: disk, Dir: "store", Log: log})
		must(t, err)
		t.Cleanup(func() { _ = s.Close() })
		s.Serve(mesh.Net(id))
		backup.Keep(backup.KeeperConfig{FS: vfs.NewMem(), Dir: "/backup", Net: mesh.Net(id), Maps: maps, Log: log})
		Serve(mesh.Net(id), nil, sure, s.Dead, report)
		r.stores[id] = s
		must(t, r.order(t.Context(), &clusterpb.Command{Op: &clusterpb.Command_Join{Join: &clusterpb.Join{NewestLevel: level.Newest, Node: record(id)}}}))
	}
	join(r)
	r.gateway = gateway.New(gateway.Config{Net: net, Maps: maps, Meta: r.meta, LeaseLife: time.Minute, Log: log})
	t.Cleanup(r.gateway.Close)
	_, err = r.gateway.CreateNamespace(t.Context(), &varvepb.CreateNamespaceRequest{Name: "tiles", Settings: &varvepb.Settings{Protection: new(block.Replicated)}})
	must(t, err)
	r.ns = maps.Map().Namespace("tiles")
	return r
}

func (r *rig) eventually(what string, holds func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("never saw that %s", what)
		}
	}
}

// publish writes a file that holds its own path, and returns its pack.
func (r *rig) publish(path string) *blockpb.Pack {
	r.t.Helper()
	p, err := r.gateway.Commits.Begin(r.t.Context(), commit.Destination{Namespace: r.ns.Name}, upload.UnknownSize)
	must(r.t, err)
	defer p.Close()
	must(r.t, p.Add(&varvepb.Change{Path: path, Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}, upload.Whole{Reader: strings.NewReader(path)}))
	_, err = p.Commit(&varvepb.CommitOptions{})
	must(r.t, err)
	answer, _, err := r.meta.Query(r.t.Context(), r.ns, &pb.Query{Op: &pb.Query_Locate{Locate: &pb.Locate{Path: path, Length: 1}}})
	must(r.t, err)
	return answer.Located.Places[0].Pack
}

func (r *rig) read(path string) error {
	d, err := r.gateway.Reads.Open(r.t.Context(), read.Address{Namespace: r.ns.Name, Path: path, Range: read.Range{Length: math.MaxUint64}})
	must(r.t, err)
	defer d.Close()
	var got bytes.Buffer
	if err = d.Send(r.t.Context(), &got); err == nil && got.String() != path {
		r.t.Fatalf("%q reads as %q", path, got.String())
	}
	return err
}

func (r *rig) propose(command *pb.Command) *pb.Result {
	r.t.Helper()
	result, err := r.meta.Propose(r.t.Context(), r.ns, command, new(route.Doubt))
	if must(r.t, err); result.Error != nil {
		r.t.Fatal(result.Error)
	}
	return result
}

// supersede swaps a file's block into a pack on the three other stores, which leaves the old one as a previous copy.
func (r *rig) supersede(path string, old *blockpb.Pack) *blockpb.Pack {
	lease := r.propose(&pb.Command{Op: &pb.Command_Reserve{Reserve: &pb.Reserve{LifeMs: 600_000, NeedBytes: 1 << 10}}}).Lease
	fresh := &blockpb.Pack{
		Id: &blockpb.PackId{Lease: lease.Id, Writer: 1, Number: 1}, Scheme: old.Scheme, Size: uint32(len(path)), Blocks: []*blockpb.Block{block.Describe([]byte(path))},
	}
	for node := uint32(headNode + 1); node <= lastNode; node++ {
		if countFunc(old.Shards, func(shard *blockpb.Shard) bool { return shard.Node == node }) == 0 {
			fresh.Shards = append(fresh.Shards, &blockpb.Shard{Node: node, Incarnation: 1, Send: uint32(len(fresh.Shards)), Replacement: fresh.Id})
		}
	}
	data := []byte(path)
	for i, err := range packs.New(r.net, r.maps, block.NewBuffers(0)).Send(r.t.Context(), r.ns.Id, fresh.Shards, [][]byte{data, data, data}) {
		must(r.t, err)
		fresh.Shards[i].Replacement = nil // It only gave the shard its name.
	}
	r.propose(&pb.Command{Op: &pb.Command_Swap{Swap: &pb.Swap{Packs: []*blockpb.Pack{fresh}, From: []*blockpb.PackId{old.Id}}}})
	return fresh
}

// lose takes shards from their stores, and tells nobody.
func (r *rig) lose(pack *blockpb.Pack, places ...int) {
	for _, place := range places {
		s, names := r.stores[pack.Shards[place].Node], []block.ShardName{block.NameOf(r.ns.Id, pack, pack.Shards[place])}
		must(r.t, s.Trash(names))
		_, err := s.Purge(names)
		must(r.t, err)
	}
}

func (r *rig) reportAll(pack *blockpb.Pack) {
	report := &pb.Report{}
	for _, shard := range pack.Shards {
		report.Names = block.NameOf(r.ns.Id, pack, shard).Append(report.Names)
	}
	r.propose(&pb.Command{Op: &pb.Command_Report{Report: report}})
}

func (r *rig) markDown(node uint32) {
	r.mesh.Stop(node)
	update := &clusterpb.UpdateNode{Id: node, Incarnation: 1, SeenEpoch: r.maps.Map().Node(node).Epoch, Down: new(true)}
	must(r.t, r.order(r.t.Context(), &clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: update}}))
}

func (r *rig) remove(node uint32) error {
	_, err := r.RemoveNode(r.t.Context(), &varvepb.RemoveNodeRequest{Name: nameOf(node)})
	return err
}

// whyNotStop returns "" if the nodes may stop.
func (r *rig) whyNotStop(shards ...*blockpb.Shard) string {
	r.t.Helper()
	request := &varvepb.OkToStopRequest{}
	for _, shard := range shards {
		request.Names = append(request.Names, nameOf(shard.Node))
	}
	verdict, err := r.OkToStop(r.t.Context(), request)
	if must(r.t, err); verdict.Ok != (len(verdict.Reasons) == 0) {
		r.t.Fatalf("the verdict is %v", verdict)
	}
	return reasons(verdict.Reasons).String()
}

func (r *rig) wantWords(got any, words string) {
	r.t.Helper()
	if !strings.Contains(fmt.Sprint(got), words) {
		r.t.Fatalf("got %q, want a refusal with %q", fmt.Sprint(got), words)
	}
}

func (r *rig) wantLeaveToStop(shards ...*blockpb.Shard) {
	r.t.Helper()
	r.eventually("the nodes may stop", func() bool { return r.whyNotStop(shards...) == "" })
}
