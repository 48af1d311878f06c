package collect

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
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
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/internal/upkeep/confirm"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	rootNode    = 1
	firstMeta   = 2
	firstStore  = 5
	gatewayNode = 10
	leaseLife   = time.Second
)

// rig is a root, three meta nodes, five stores and a gateway, all real, over loopback. They share one map.
type rig struct {
	t       *testing.T
	mesh    *transporttest.Mesh
	maps    *cluster.Cache
	log     *slog.Logger
	meta    *route.Client
	gateway *gateway.Gateway
	packs   *packs.Packs
	disks   map[uint32]vfs.FS
	servers map[uint32]*host.Server
	stores  map[uint32]*store.Store
	dirs    map[uint32]string // of the stores
	// backsUp is for servers that start later. No store keeps a backup, so theirs stall.
	backsUp bool
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRig(t *testing.T) *rig { return newRigFounded(t, membership.FoundRoot) }

func newRigFounded(t *testing.T, found func(*consensus.Host, *membershippb.Identity) error) *rig {
	return newRigZoned(t, found, nil)
}

// newRigZoned puts each node that has no zone given in one of its own.
func newRigZoned(t *testing.T, found func(*consensus.Host, *membershippb.Identity) error, zones map[uint32]string) *rig {
	t.Parallel()
	r := &rig{
		t: t, mesh: transporttest.New(t, gatewayNode), maps: cluster.NewCache(), log: slog.New(slog.DiscardHandler),
		disks: map[uint32]vfs.FS{}, servers: map[uint32]*host.Server{}, stores: map[uint32]*store.Store{}, dirs: map[uint32]string{},
	}
	record := func(id uint32) *clusterpb.Node {
		name := fmt.Sprint("n", id)
		return &clusterpb.Node{
			Name: name, Zone: cmp.Or(zones[id], name), Address: name + ":1", DiskId: name, FreeBytes: 1 << 40,
			Gateway: id == rootNode, Meta: id >= firstMeta && id < firstStore, Store: id >= firstStore,
		}
	}
	net := r.mesh.Net(gatewayNode)
	r.meta, r.packs = route.NewClient(net, r.maps), packs.New(net, r.maps, block.NewBuffers(0))
	r.startServer(rootNode)
	founder := &membershippb.Identity{ClusterId: transporttest.ClusterID, Node: cluster.FirstNode(record(rootNode))}
	must(t, found(r.servers[rootNode].Host(), founder))
	for id := uint32(firstMeta); id < gatewayNode; id++ {
		r.tellRoot(&clusterpb.Command{Op: &clusterpb.Command_Join{Join: &clusterpb.Join{NewestLevel: level.Newest, Node: record(id)}}})
		if id < firstStore {
			r.startServer(id)
			continue
		}
		r.dirs[id] = t.TempDir()
		s, err := store.Open(store.Config{FS: vfs.Default, Dir: r.dirs[id], Log: r.log})
		must(t, err)
		t.Cleanup(func() { _ = s.Close() })
		s.Serve(r.mesh.Net(id))
		r.stores[id] = s
	}
	r.gateway = gateway.New(gateway.Config{Net: net, Maps: r.maps, Meta: r.meta, LeaseLife: 4 * leaseLife, Log: r.log})
	t.Cleanup(r.gateway.Close)
	return r
}

// startServer also brings back a node that was stopped, with its disk.
func (r *rig) startServer(id uint32) {
	if r.disks[id] == nil {
		r.disks[id] = vfs.NewMem()
	} else {
		r.mesh.Restart(id, 1)
	}
	config := host.Config{FS: r.disks[id], Dir: "meta", Net: r.mesh.Net(id), Maps: r.maps, Log: r.log, MaxLogBytes: 4 << 20}
	if r.backsUp {
		config.BackupEvery, config.CompareEvery, config.ScrubEvery = time.Second, time.Hour, time.Hour
	}
	server, err := host.Open(config)
	must(r.t, err)
	r.servers[id] = server
	r.t.Cleanup(func() { _ = server.Close() })
	r.t.Cleanup(confirm.Start(r.mesh.Net(id), r.maps, route.NewClient(r.mesh.Net(id), r.maps), server).Close)
}

func (r *rig) stopServer(id uint32) {
	r.mesh.Stop(id)
	must(r.t, r.servers[id].Close())
}

func (r *rig) tellRoot(command *clusterpb.Command) {
	r.t.Helper()
	_, err := r.meta.Root(r.t.Context(), command)
	must(r.t, err)
}

func (r *rig) config(id uint32) Config {
	net := r.mesh.Net(id)
	return Config{
		Net: net, Maps: r.maps, Meta: route.NewClient(net, r.maps), Store: r.stores[id], Server: r.servers[id],
		LeaseLife: leaseLife, TrashFor: 50 * time.Millisecond, QuietAfter: 200 * time.Millisecond, Log: r.log,
	}
}

// run starts upkeep on the nodes from `first` up to `end`.
func (r *rig) run(first, end uint32, edit func(*Config)) (all []*Upkeep) {
	for id := first; id < end; id++ {
		config := r.config(id)
		if edit != nil {
			edit(&config)
		}
		u := Start(config)
		r.t.Cleanup(u.Close)
		all = append(all, u)
	}
	return all
}

// collectors returns one for each store. They do only what the test has them do, and nothing has to rest in their trash.
func (r *rig) collectors() (all []*collector) {
	for id := range r.stores {
		config := r.config(id)
		config.TrashFor = 0
		all = append(all, newCollector(config))
	}
	return all
}

// collect has each go through every way that it has to find garbage, and then through its trash.
func (r *rig) collect(collectors []*collector) {
	var work sync.WaitGroup
	for _, c := range collectors {
		work.Go(func() {
			c.fresh.count(c.Store.Fresh())
			c.judgeLeases(r.t.Context(), 0)
			(&pass{collector: c, pace: brisk()}).over(r.t.Context(), 0, math.MaxUint64)
			c.emptyTrash(r.t.Context())
		})
	}
	work.Wait()
}

func (r *rig) eventually(what string, holds func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("never saw that %s", what)
		}
	}
}

// create makes a namespace that keeps only its newest version.
func (r *rig) create(name string, blockBytes uint32) *clusterpb.Namespace {
	_, err := r.gateway.CreateNamespace(r.t.Context(), &varvepb.CreateNamespaceRequest{
		Name: name, Settings: &varvepb.Settings{KeepVersions: new(uint64(1)), BlockSize: &blockBytes, Stripe: &block.Scheme{Data: 2, Parity: 2}},
	})
	must(r.t, err)
	return r.maps.Map().Namespace(name)
}

func random(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.Read(data)
	return data
}

// files has the content of each path, or nil to delete it.
type files map[string][]byte

func (r *rig) publish(to commit.Destination, changes files) {
	r.t.Helper()
	p, err := r.gateway.Commits.Begin(r.t.Context(), to, upload.UnknownSize)
	must(r.t, err)
	defer p.Close()
	for path, data := range changes {
		change := &varvepb.Change{Path: path, Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}
		if data == nil {
			change.Op = &varvepb.Change_Delete{Delete: &varvepb.Delete{}}
		}
		must(r.t, p.Add(change, upload.Whole{Reader: bytes.NewReader(data)}))
	}
	_, err = p.Commit(&varvepb.CommitOptions{})
	must(r.t, err)
}

func (r *rig) commit(ns *clusterpb.Namespace, changes files) {
	r.t.Helper()
	r.publish(commit.Destination{Namespace: ns.Name}, changes)
}

func (r *rig) wantFiles(ns *clusterpb.Namespace, want files) {
	r.t.Helper()
	for path, data := range want {
		d, err := r.gateway.Reads.Open(r.t.Context(), read.Address{Namespace: ns.Name, Path: path, Range: read.Range{Length: math.MaxUint64}})
		must(r.t, err)
		var got bytes.Buffer
		err = d.Send(r.t.Context(), &got)
		if d.Close(); err != nil || !bytes.Equal(got.Bytes(), data) {
			r.t.Fatalf("%q reads as %d bytes and %v, want its %d bytes", path, got.Len(), err, len(data))
		}
	}
}

// packOf returns the pack of a file's first block.
func (r *rig) packOf(ns *clusterpb.Namespace, ref, path string) *blockpb.Pack {
	r.t.Helper()
	answer, _, err := r.meta.Query(r.t.Context(), ns, &pb.Query{Ref: ref, Op: &pb.Query_Locate{Locate: &pb.Locate{Path: path, Length: 1}}})
	must(r.t, err)
	return answer.Located.Places[0].Pack
}

func (r *rig) propose(ns *clusterpb.Namespace, command *pb.Command) *pb.Result {
	r.t.Helper()
	result, err := r.meta.Propose(r.t.Context(), ns, command, new(route.Doubt))
	must(r.t, err)
	if result.Error != nil {
		r.t.Fatal(result.Error)
	}
	return result
}

// upload writes three copies under a new lease, which stays open, and commits nothing.
func (r *rig) upload(ns *clusterpb.Namespace) *blockpb.Pack {
	lease := r.propose(ns, &pb.Command{Op: &pb.Command_Reserve{Reserve: &pb.Reserve{LifeMs: 600_000, NeedBytes: 1 << 10}}}).Lease
	return r.write(ns.Id, lease.Id)
}

func (r *rig) write(namespace, lease uint64) *blockpb.Pack {
	data := random(1 << 10)
	pack := &blockpb.Pack{
		Id: &blockpb.PackId{Lease: lease, Writer: 1, Number: 1}, Scheme: &block.Scheme{Data: 1, Parity: 2}, Blocks: []*blockpb.Block{block.Describe(data)},
	}
	must(r.t, r.packs.Write(r.t.Context(), namespace, pack, data))
	return pack
}

func (r *rig) endLease(ns *clusterpb.Namespace, pack *blockpb.Pack) {
	r.propose(ns, &pb.Command{Op: &pb.Command_EndLease{EndLease: &pb.EndLease{Lease: pack.Id.Lease}}})
}

// abandon leaves garbage, and returns once these replicas all say so.
func (r *rig) abandon(ns *clusterpb.Namespace, nodes ...uint32) *blockpb.Pack {
	pack := r.upload(ns)
	r.endLease(ns, pack)
	r.awaitVerdict(ns, pack, verdictErase, nodes...)
	return pack
}

func (r *rig) awaitVerdict(ns *clusterpb.Namespace, pack *blockpb.Pack, want pb.Verdict, nodes ...uint32) {
	r.t.Helper()
	query := &pb.Query{Op: &pb.Query_Judge{Judge: &pb.Judge{Names: block.NameShard(ns.Id, pack.Id, pack.Shards[0].Send).Append(nil)}}}
	for _, replica := range ns.Replicas {
		if slices.Contains(nodes, consensus.ReplicaID(replica).Peer().Node) {
			r.eventually(fmt.Sprint("a replica says ", want), func() bool {
				answer, err := r.meta.QueryReplica(r.t.Context(), ns, replica, query)
				return err == nil && answer.Verdicts[0] == want
			})
		}
	}
}

// holding counts a pack's shards.
type holding struct{ kept, trashed int }

func (r *rig) holding(namespace uint64, pack *blockpb.Pack) (h holding) {
	for _, receipt := range pack.Shards {
		name := block.NameShard(namespace, pack.Id, receipt.Send)
		shards, err := r.stores[receipt.Node].List(name, 1)
		must(r.t, err)
		switch {
		case len(shards) == 0 || shards[0].Name != name:
		case shards[0].Trashed:
			h.trashed++
		default:
			h.kept++
		}
	}
	return h
}

func (r *rig) wantHolding(namespace uint64, pack *blockpb.Pack, want holding) {
	r.t.Helper()
	if got := r.holding(namespace, pack); got != want {
		r.t.Fatalf("the pack's shards are %+v, want %+v", got, want)
	}
}

func (r *rig) awaitHolding(namespace uint64, pack *blockpb.Pack, want holding) {
	r.t.Helper()
	r.eventually(fmt.Sprintf("the pack's shards are %+v", want), func() bool { return r.holding(namespace, pack) == want })
}

// eachShard visits the shards that a pack's receipts name.
func (r *rig) eachShard(namespace uint64, pack *blockpb.Pack, visit func(*store.Store, []block.ShardName) error) {
	for _, receipt := range pack.Shards {
		must(r.t, visit(r.stores[receipt.Node], []block.ShardName{block.NameShard(namespace, pack.Id, receipt.Send)}))
	}
}

func (r *rig) shards() (all []store.Shard) {
	for _, s := range r.stores {
		shards, err := s.List(block.ShardName{}, 4096)
		must(r.t, err)
		all = append(all, shards...)
	}
	return all
}

func (r *rig) shardBytes() (sum int) {
	for _, shard := range r.shards() {
		sum += int(shard.Bytes)
	}
	return sum
}
