package repair

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/internal/upkeep/collect"
	"github.com/tidewater-imaging/varve/internal/upkeep/confirm"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	leaderNode = 1
	firstStore = 2
	leaseLife  = 2 * time.Second
	ample      = 1 << 40
	fileBytes  = 3000
)

func stripe(data, parity uint32) *block.Scheme { return &block.Scheme{Data: data, Parity: parity} }

// rig is one node that leads every group and is the gateway, and stores in zones of their own, all real, over
// loopback. They share one map. Nothing repairs until a test starts it, and nothing collects.
type rig struct {
	t          testing.TB
	mesh       *transporttest.Mesh
	maps       *cluster.Cache
	log        *slog.Logger
	meta       *route.Client
	server     *host.Server
	gateway    *gateway.Gateway
	stores     map[uint32]*store.Store
	blockBytes uint32

	disk func() (vfs.FS, string)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRig(t *testing.T, stores int) *rig {
	t.Parallel()
	return newRigOn(t, stores, func() (vfs.FS, string) { return vfs.NewMem(), "disk" })
}

func newRigOn(t testing.TB, stores int, disk func() (vfs.FS, string)) *rig {
	r := &rig{
		t: t, mesh: transporttest.New(t, stores+2), maps: cluster.NewCache(), log: slog.New(slog.DiscardHandler),
		stores: map[uint32]*store.Store{}, disk: disk, blockBytes: block.MaxBytes,
	}
	net := r.mesh.Net(leaderNode)
	r.meta = route.NewClient(net, r.maps)
	fs, dir := disk()
	var err error
	r.server, err = host.Open(host.Config{FS: fs, Dir: dir, Net: net, Maps: r.maps, Log: r.log, MaxLogBytes: 16 << 20})
	must(t, err)
	t.Cleanup(func() { _ = r.server.Close() })
	t.Cleanup(confirm.Start(net, r.maps, r.meta, r.server).Close)
	founder := &membershippb.Identity{ClusterId: transporttest.ClusterID, Node: cluster.FirstNode(record(leaderNode))}
	must(t, membership.FoundRoot(r.server.Host(), founder))
	for range stores {
		r.addStore()
	}
	r.gateway = gateway.New(gateway.Config{Net: net, Maps: r.maps, Meta: r.meta, LeaseLife: leaseLife, Log: r.log})
	t.Cleanup(r.gateway.Close)
	return r
}

func record(id uint32) *clusterpb.Node {
	name := fmt.Sprint("n", id)
	return &clusterpb.Node{
		Name: name, Zone: name, Address: name + ":1", DiskId: name, FreeBytes: ample,
		Gateway: id == leaderNode, Meta: id == leaderNode, Store: id != leaderNode,
	}
}

// addStore has room in the mesh for one more than the rig began with.
func (r *rig) addStore() uint32 {
	id := uint32(firstStore + len(r.stores))
	fs, dir := r.disk()
	s, err := store.Open(store.Config{FS: roomy{fs}, Dir: dir, Log: r.log})
	must(r.t, err)
	r.t.Cleanup(func() { _ = s.Close() })
	s.Serve(r.mesh.Net(id))
	r.stores[id] = s
	_, err = r.meta.Root(r.t.Context(), &clusterpb.Command{Op: &clusterpb.Command_Join{Join: &clusterpb.Join{NewestLevel: level.Newest, Node: record(id)}}})
	must(r.t, err)
	return id
}

type roomy struct{ vfs.FS }

func (roomy) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: ample, AvailBytes: ample}, nil
}

func (r *rig) config(id uint32) Config {
	net := r.mesh.Net(id)
	return Config{Net: net, Maps: r.maps, Meta: route.NewClient(net, r.maps), LeaseLife: leaseLife, InventoryEvery: time.Hour, Log: r.log}
}

func (r *rig) start(config Config) *Repair {
	repair := Start(config)
	r.t.Cleanup(repair.Close)
	return repair
}

func (r *rig) startWorker(id uint32, bytesPerSecond int64) *Repair {
	config := r.config(id)
	config.Packs, config.BytesPerSecond = packs.New(config.Net, r.maps, block.NewBuffers(0)), bytesPerSecond
	return r.start(config)
}

func (r *rig) startWorkers(bytesPerSecond int64) (all []*Repair) {
	for id := range r.stores {
		all = append(all, r.startWorker(id, bytesPerSecond))
	}
	return all
}

func (r *rig) startUpkeep(id uint32) *collect.Upkeep {
	c := r.config(id)
	config := collect.Config{Net: c.Net, Maps: c.Maps, Meta: c.Meta, Store: r.stores[id], LeaseLife: time.Hour, QuietAfter: time.Hour, Log: r.log}
	if id == leaderNode {
		config.Server = r.server
	}
	u := collect.Start(config)
	r.t.Cleanup(u.Close)
	return u
}

// startMovers lets the stores do their part of a swap.
func (r *rig) startMovers() {
	for id := range r.stores {
		r.startUpkeep(id)
	}
}

func (r *rig) startLeader(inventoryEvery time.Duration) *Repair {
	config := r.config(leaderNode)
	config.Server, config.InventoryEvery, config.Salvage = r.server, inventoryEvery, r.startUpkeep(leaderNode).Move
	return r.start(config)
}

func (r *rig) eventually(what string, holds func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(60 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("never saw that %s", what)
		}
	}
}

// update changes a node's record, and returns once every namespace has been told.
func (r *rig) update(id uint32, update *clusterpb.UpdateNode) {
	r.t.Helper()
	node := r.maps.Map().Node(id)
	update.Id, update.Incarnation, update.SeenEpoch = id, node.Incarnation, node.Epoch
	_, err := r.meta.Root(r.t.Context(), &clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: update}})
	must(r.t, err)
	r.awaitTold()
}

// awaitTold does not wait for the namespaces that the news does not concern.
func (r *rig) awaitTold() {
	r.eventually("the namespaces have been told", func() bool {
		return !slices.ContainsFunc(r.server.Led(), func(led host.Led) bool {
			var news []*pb.Store
			for _, node := range r.maps.Map().Nodes() {
				if cluster.FateEpoch(node) > led.NodesEpoch {
					news = append(news, route.StoreOf(node))
				}
			}
			rows, err := r.server.Host().View(led.Group)
			must(r.t, err)
			defer rows.Close()
			// Rows that are ahead of the progress would make the news seem old.
			return blocks.Concerns(rows, news) || namespace.Answer(rows, &pb.Query{Op: &pb.Query_Census{}}, 0).Counted.NodesEpoch != led.NodesEpoch
		})
	})
}

// destroy stops a store, and declares it dead.
func (r *rig) destroy(id uint32) {
	r.mesh.Stop(id)
	r.update(id, &clusterpb.UpdateNode{Down: new(true)})
	r.update(id, &clusterpb.UpdateNode{DeclaredDead: new(true)})
}

// forget makes a store lose the shard in one place of a pack.
func (r *rig) forget(ns *space, pack *blockpb.Pack, place int) {
	s, names := r.stores[pack.Shards[place].Node], []block.ShardName{block.NameOf(ns.Id, pack, pack.Shards[place])}
	must(r.t, s.Trash(names))
	_, err := s.Purge(names)
	must(r.t, err)
}

func (r *rig) report(ns *space, pack *blockpb.Pack, places ...int) {
	var names []byte
	for _, place := range places {
		names = block.NameOf(ns.Id, pack, pack.Shards[place]).Append(names)
	}
	_, err := r.config(leaderNode).propose(r.t.Context(), ns.Id, &pb.Command{Op: &pb.Command_Report{Report: &pb.Report{Names: names}}})
	must(r.t, err)
}

// space is a namespace, and what was written to it.
type space struct {
	*clusterpb.Namespace
	files map[string][]byte
}

// create makes a namespace of one scheme, with some files that have a pack each.
func (r *rig) create(name string, scheme *block.Scheme, files int) *space {
	settings := &varvepb.Settings{Protection: new(block.Erasure), Stripe: scheme, BlockSize: new(r.blockBytes)}
	if scheme.Data == 1 {
		settings.Protection, settings.Stripe, settings.Copies = new(block.Replicated), nil, scheme
	}
	_, err := r.gateway.CreateNamespace(r.t.Context(), &varvepb.CreateNamespaceRequest{Name: name, Settings: settings})
	must(r.t, err)
	ns := &space{r.maps.Map().Namespace(name), map[string][]byte{}}
	for i := range files {
		r.publish(ns, fileBytes, fmt.Sprint(i))
	}
	return ns
}

func (r *rig) publish(ns *space, size int, paths ...string) {
	r.t.Helper()
	p, err := r.gateway.Commits.Begin(r.t.Context(), commit.Destination{Namespace: ns.Name}, upload.UnknownSize)
	must(r.t, err)
	defer p.Close()
	for _, path := range paths {
		ns.files[path] = make([]byte, size)
		_, _ = rand.Read(ns.files[path])
		must(r.t, p.Add(&varvepb.Change{Path: path, Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}, upload.Whole{Reader: bytes.NewReader(ns.files[path])}))
	}
	_, err = p.Commit(&varvepb.CommitOptions{})
	must(r.t, err)
}

func (r *rig) wantFile(ns *space, path string) {
	r.t.Helper()
	d, err := r.gateway.Reads.Open(r.t.Context(), read.Address{Namespace: ns.Name, Path: path, Range: read.Range{Length: math.MaxUint64}})
	must(r.t, err)
	var got bytes.Buffer
	err = d.Send(r.t.Context(), &got)
	if d.Close(); err != nil || !bytes.Equal(got.Bytes(), ns.files[path]) {
		r.t.Fatalf("%q reads as %d bytes and %v, want its %d bytes", path, got.Len(), err, len(ns.files[path]))
	}
}

func (r *rig) placeOf(ns *space, path string) *blockpb.Place {
	r.t.Helper()
	answer, _, err := r.meta.Query(r.t.Context(), ns.Namespace, &pb.Query{Op: &pb.Query_Locate{Locate: &pb.Locate{Path: path, Length: 1}}})
	must(r.t, err)
	return answer.Located.Places[0]
}

// packOf returns the pack of a file that has one to itself.
func (r *rig) packOf(ns *space, path string) *blockpb.Pack {
	place := r.placeOf(ns, path)
	place.Pack.Blocks = []*blockpb.Block{place.Block}
	return place.Pack
}

// heldBy counts the files with a shard on a node.
func (r *rig) heldBy(ns *space, node uint32) (files int) {
	for path := range ns.files {
		if placeOn(r.packOf(ns, path), node) >= 0 {
			files++
		}
	}
	return files
}

// replacements counts the shards that repair has put in. A leader's own count misses an entry whose answer was lost.
func (r *rig) replacements(ns *space) (shards int) {
	for path := range ns.files {
		for _, shard := range r.packOf(ns, path).Shards {
			if shard.Replacement != nil {
				shards++
			}
		}
	}
	return shards
}

func placeOn(pack *blockpb.Pack, node uint32) int {
	return slices.IndexFunc(pack.Shards, func(shard *blockpb.Shard) bool { return shard.Node == node })
}

func (r *rig) progress(ns *space) namespace.Progress {
	led := r.server.Led()
	return led[slices.IndexFunc(led, func(led host.Led) bool { return led.Group == ns.Id })].Progress
}

func (r *rig) awaitMended(ns *space) {
	r.t.Helper()
	r.eventually(ns.Name+" is mended", func() bool {
		p := r.progress(ns)
		return p.TroubleIndex == p.MendedIndex && p.FaultyPacks == 0 && p.CrashIndex == 0
	})
}

// wantWhole reads every shard of every file from its store, and compares it with the file coded anew.
func (r *rig) wantWhole(ns *space) {
	r.t.Helper()
	for path, data := range ns.files {
		pack := r.packOf(ns, path)
		shards, err := new(block.Coder).Encode(pack.Scheme, append(make([]byte, 0, block.CodedBytes(pack.Scheme, len(data))), data...))
		must(r.t, err)
		for i, shard := range pack.Shards {
			got, node := make([]byte, len(shards[i])), r.maps.Map().Node(shard.Node)
			err := store.NewClient(r.mesh.Net(leaderNode)).Get(r.t.Context(), cluster.Peer(node), block.NameOf(ns.Id, pack, shard), 0, got)
			if err != nil || !bytes.Equal(got, shards[i]) || shard.Faulty || node.Down || node.Draining || placeOn(pack, shard.Node) != i {
				r.t.Fatalf("shard %d of %s is not sound: %v in %v", i, path, err, pack.Shards)
			}
		}
	}
}
