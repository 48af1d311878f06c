package commit

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/internal/upkeep/confirm"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	tiles       = "tiles"
	stores      = 12
	gatewayNode = stores + 4
)

// rig is a gateway's parts, 12 stores and three meta nodes, all real, over loopback. There is no root: the test writes the map.
type rig struct {
	*Pipeline
	*read.Reader
	maps *cluster.Cache
	t    *testing.T
	mesh *transporttest.Mesh
	// disks and dirs are the stores', by node.
	disks map[uint32]*store.Store
	dirs  map[uint32]string
	// metaServers are by node too.
	metaServers map[uint32]*host.Server
}

func newRig(t *testing.T, settings *varvepb.Settings, leaseLife time.Duration) *rig {
	return newRigOn(t, vfs.Default, settings, leaseLife)
}

func newRigOn(t *testing.T, storeFS vfs.FS, settings *varvepb.Settings, leaseLife time.Duration) *rig {
	return newRigAt(t, level.Newest, storeFS, settings, leaseLife)
}

func newRigAt(t *testing.T, atLevel uint32, storeFS vfs.FS, settings *varvepb.Settings, leaseLife time.Duration) *rig {
	mesh, maps, log := transporttest.New(t, gatewayNode), cluster.NewCache(), slog.New(slog.DiscardHandler)
	settings, err := namespace.FirstSettings(settings, stores)
	must(t, err)
	ns := &clusterpb.Namespace{Id: 1 << 40, Name: tiles, FirstSettings: settings, Epoch: 1}
	first := &clusterpb.Delta{ClusterId: transporttest.ClusterID, Epoch: 1, Level: atLevel, Namespaces: []*clusterpb.Namespace{ns}}
	disks, dirs, servers := map[uint32]*store.Store{}, map[uint32]string{}, map[uint32]*host.Server{}
	for id := uint32(1); id < gatewayNode; id++ {
		first.Nodes = append(first.Nodes, &clusterpb.Node{
			Id: id, Name: fmt.Sprint(id), Zone: fmt.Sprint(id % 4), Store: id <= stores, Incarnation: 1, FreeBytes: 1 << 40, Epoch: 1,
		})
		var role io.Closer
		if id <= stores {
			dirs[id] = t.TempDir()
			s, err := store.Open(store.Config{FS: storeFS, Dir: dirs[id], Log: log})
			must(t, err)
			s.Serve(mesh.Net(id))
			role, disks[id] = s, s
		} else {
			ns.Founders = append(ns.Founders, uint64(consensus.NewReplicaID(mesh.Net(id).Self(), 1)))
			servers[id], err = host.Open(host.Config{FS: vfs.NewMem(), Dir: "meta", Net: mesh.Net(id), Maps: maps, Log: log, MaxLogBytes: 64 << 20})
			must(t, err)
			role = servers[id]
		}
		t.Cleanup(func() { _ = role.Close() })
	}
	for id, server := range servers {
		t.Cleanup(confirm.Start(mesh.Net(id), maps, route.NewClient(mesh.Net(id), maps), server).Close)
	}
	ns.Replicas = ns.Founders
	maps.Merge(first)
	net := mesh.Net(gatewayNode)
	spool := &upload.Spool{FS: vfs.Default, Path: filepath.Join(t.TempDir(), "spool")}
	meta, limits, records := route.NewClient(net, maps), admit.NewLimits(0, 0), admit.NewRecords(log, nil)
	leaseLife = cmp.Or(leaseLife, time.Minute)
	namespaces, stored := bind.New(maps, meta, leaseLife, func(uint64) {}), packs.New(net, maps, limits.Buffers)
	pl := New(Config{Net: net, Meta: meta, Packs: stored, Namespaces: namespaces, Limits: limits, Records: records, Log: log, Spool: spool, LeaseLife: leaseLife})
	t.Cleanup(pl.Close)
	return &rig{pl, read.New(namespaces, meta, stored, limits, records), maps, t, mesh, disks, dirs, servers}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (r *rig) eventually(what string, holds func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("never saw that %s", what)
		}
	}
}

func (r *rig) editNode(id uint32, edit func(*clusterpb.Node)) {
	m := r.maps.Map()
	node := m.Node(id).CloneVT()
	node.Epoch = m.Epoch() + 1
	edit(node)
	r.maps.Merge(&clusterpb.Delta{ClusterId: m.ClusterID(), Since: m.Epoch(), Epoch: node.Epoch, Nodes: []*clusterpb.Node{node}})
}

func random(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(rand.Int()), byte(rand.Int()), byte(rand.Int()), byte(rand.Int())}).Read(data)
	return data
}

func putOf(path string) *varvepb.Change {
	return &varvepb.Change{Path: path, Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}
}

// begin uploads one file, and returns once its large blocks have all their receipts.
func (r *rig) begin(path string, data []byte) *Publish {
	p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles}, upload.UnknownSize)
	must(r.t, err)
	r.t.Cleanup(p.Close)
	must(r.t, p.Add(putOf(path), upload.Whole{Reader: bytes.NewReader(data)}))
	r.written(p)
	return p
}

func (r *rig) written(p *Publish) []*blockpb.Pack {
	written, err := p.upload.Drain()
	must(r.t, err)
	return written
}

func (r *rig) read(path string, part read.Range) ([]byte, error) {
	d, err := r.Open(r.t.Context(), read.Address{Namespace: tiles, Path: path, Range: part})
	if err != nil {
		return nil, err
	}
	defer d.Close()
	var got bytes.Buffer
	err = d.Send(r.t.Context(), &got)
	return got.Bytes(), err
}

func (r *rig) wantFile(path string, want []byte) {
	r.t.Helper()
	if got, err := r.read(path, read.Range{Length: math.MaxUint64}); err != nil || !bytes.Equal(got, want) {
		r.t.Fatalf("%q reads as %d bytes and %v, want its %d bytes", path, len(got), err, len(want))
	}
}

func (r *rig) describe() *varvepb.Namespace {
	ns, err := r.namespaces.GetNamespace(r.t.Context(), &varvepb.GetNamespaceRequest{Name: tiles})
	must(r.t, err)
	return ns
}
