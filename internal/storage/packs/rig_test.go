package packs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	namespace = 77
	// As 6+3, a small pack's shards travel as calls and a large one's as streams.
	small = 40_001
	large = 2<<20 + 12_345
)

func stripe() *block.Scheme { return &block.Scheme{Data: 6, Parity: 3} }
func copies() *block.Scheme { return &block.Scheme{Data: 1, Parity: 2} }

type packTest func(t *testing.T, s *block.Scheme, size int)

func everyKindOfPack(t *testing.T, test packTest) {
	runForEveryKind(t, func(t *testing.T, s *block.Scheme, size int) {
		t.Parallel()
		test(t, s, size)
	})
}

func everyKindOfPackOnSimulatedTime(t *testing.T, test packTest) {
	runForEveryKind(t, func(t *testing.T, s *block.Scheme, size int) {
		synctest.Test(t, func(t *testing.T) { test(t, s, size) })
	})
}

func runForEveryKind(t *testing.T, test packTest) {
	for _, s := range []*block.Scheme{stripe(), copies()} {
		for _, size := range []int{small, large} {
			t.Run(fmt.Sprint(block.FormatScheme(s), "/", size), func(t *testing.T) { test(t, s, size) })
		}
	}
}

// disk is in memory, and can be filled up.
type disk struct {
	vfs.FS
	full atomic.Bool
}

func (d *disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, UsedBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

// rig is real stores on nodes 1 to n, in four zones, then a gateway, and then an onlooker.
type rig struct {
	*Packs
	t      testing.TB
	mesh   *transporttest.Mesh
	disks  map[uint32]*disk
	opened map[uint32]*store.Store
	hook   atomic.Pointer[func(node uint32, op errorfs.Op)]
	packs  atomic.Uint64
}

func newRig(t testing.TB, stores int, fullAtStart ...uint32) *rig {
	return newRigOn(t, transporttest.New(t, stores+2), stores, fullAtStart...)
}

func newRigOn(t testing.TB, mesh *transporttest.Mesh, stores int, fullAtStart ...uint32) *rig {
	r := &rig{t: t, mesh: mesh, disks: map[uint32]*disk{}, opened: map[uint32]*store.Store{}}
	delta := &clusterpb.Delta{ClusterId: transporttest.ClusterID, Epoch: 1}
	for id := uint32(1); id <= uint32(stores); id++ {
		r.disks[id] = &disk{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if hook := r.hook.Load(); hook != nil {
				(*hook)(id, op)
			}
			return nil
		}))}
		r.disks[id].full.Store(slices.Contains(fullAtStart, id))
		s, err := store.Open(store.Config{FS: r.disks[id], Dir: "/store", ReserveBytes: 1 << 20, Log: slog.New(slog.DiscardHandler)})
		must(t, err)
		t.Cleanup(func() { _ = s.Close() })
		s.Serve(r.mesh.Net(id))
		r.opened[id] = s
		delta.Nodes = append(delta.Nodes, &clusterpb.Node{
			Id: id, Name: fmt.Sprint("n", id), Zone: fmt.Sprint("z", id%4), Store: true, Incarnation: 1, FreeBytes: 1 << 40,
		})
	}
	maps := cluster.NewCache()
	maps.Merge(delta)
	r.Packs = New(r.mesh.Net(uint32(stores+1)), maps, block.NewBuffers(64<<20))
	t.Cleanup(func() {
		if lent := r.scratch.InUseBytes() + r.buffers.InUseBytes(); lent > 0 {
			t.Errorf("%d bytes of buffers were never returned", lent)
		}
	})
	return r
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantCode(t testing.TB, err error, code string) {
	t.Helper()
	if !errs.Is(err, code) {
		t.Fatalf("got %v (code %q), want %s", err, errs.Code(err), code)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

// kill returns once the node refuses connections. Unlike Stop, it does not wait for a disk that is held.
func (r *rig) kill(node uint32) {
	go r.mesh.Stop(node)
	onlooker := store.NewClient(r.mesh.Net(r.net.Self().Node + 1))
	eventually(r.t, "the node is dead", func() bool {
		// A stream, because a link that is up says nothing of new connections.
		err := onlooker.Get(r.t.Context(), r.mesh.Net(node).Self(), block.ShardName{}, 0, make([]byte, store.SmallBytes+1))
		return errors.Is(err, transport.ErrNotSent)
	})
}

// connect is for a test whose one write must reach all its stores. On a crowded machine a first dial can time out.
func (r *rig) connect() {
	for node := range r.opened {
		eventually(r.t, "the gateway has a link to each store", func() bool {
			return errs.Is(r.stores.Get(r.t.Context(), r.mesh.Net(node).Self(), block.ShardName{}, 0, make([]byte, 1)), errs.NotFound)
		})
	}
}

// editNode changes a node's record in the gateway's map.
func (r *rig) editNode(id uint32, edit func(*clusterpb.Node)) {
	m := r.maps.Map()
	node := m.Node(id).CloneVT()
	edit(node)
	r.maps.Merge(&clusterpb.Delta{ClusterId: m.ClusterID(), Since: m.Epoch(), Epoch: m.Epoch() + 1, Nodes: []*clusterpb.Node{node}})
}

// holdDisks stalls each operation that `which` picks, until release is called.
func (r *rig) holdDisks(which func(node uint32, op errorfs.Op) bool) (release func()) {
	gate := make(chan struct{})
	r.hook.Store(new(func(node uint32, op errorfs.Op) {
		if which(node, op) {
			<-gate
		}
	}))
	release = sync.OnceFunc(func() { close(gate) })
	r.t.Cleanup(release)
	return release
}

func isShardSync(op errorfs.Op) bool {
	return (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && !strings.Contains(op.Path, "index")
}

// arrivals numbers the stores in the order that they first sync, which is how a test learns the chosen ones.
type arrivals struct {
	mu    sync.Mutex
	nodes []uint32
}

func (a *arrivals) rank(node uint32) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !slices.Contains(a.nodes, node) {
		a.nodes = append(a.nodes, node)
	}
	return slices.Index(a.nodes, node)
}

func (a *arrivals) await(t testing.TB, n int) (nodes []uint32) {
	eventually(t, fmt.Sprint(n, " stores have their shards"), func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		nodes = slices.Clone(a.nodes)
		return len(nodes) >= n
	})
	return nodes[:n]
}

// sample is a pack and its bytes.
type sample struct {
	*blockpb.Pack
	data []byte
}

func (r *rig) newID() *blockpb.PackId {
	return &blockpb.PackId{Lease: 3, Writer: 5, Number: r.packs.Add(1)}
}

func (r *rig) newSample(s *block.Scheme, blockSizes ...int) sample {
	p, size := sample{Pack: &blockpb.Pack{Id: r.newID(), Scheme: s}}, 0
	for _, n := range blockSizes {
		size += n
	}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], p.Id.Number)
	p.data = make([]byte, size, block.CodedBytes(s, size))
	_, _ = rand.NewChaCha8(seed).Read(p.data)
	rest := p.data
	for _, n := range blockSizes {
		p.Blocks, rest = append(p.Blocks, block.Describe(rest[:n])), rest[n:]
	}
	return p
}

// tryWrite overwrites its buffer afterwards, so that the race detector sees any send that still reads it.
func (r *rig) tryWrite(p sample) error {
	buffer := append(make([]byte, 0, cap(p.data)), p.data...)
	defer copy(buffer, p.data)
	return r.Write(r.t.Context(), namespace, p.Pack, buffer)
}

func (r *rig) writeLater(p sample) <-chan error {
	done := make(chan error, 1)
	go func() { done <- r.tryWrite(p) }()
	return done
}

func (r *rig) write(s *block.Scheme, blockSizes ...int) sample {
	r.t.Helper()
	p := r.newSample(s, blockSizes...)
	must(r.t, r.tryWrite(p))
	return p
}

func (p sample) place(i int) *blockpb.Place {
	place := &blockpb.Place{Block: p.Blocks[i], Pack: p.Pack}
	for _, b := range p.Blocks[:i] {
		place.Offset += b.Size
	}
	return place
}

// readRange turns wrong bytes into an error without a code, which no test accepts.
func (r *rig) readRange(p sample, i, offset, length int) error {
	into, place := make([]byte, length), p.place(i)
	defer copy(into, p.data) // as in tryWrite
	err := r.Read(r.t.Context(), namespace, place, offset, into)
	if err == nil && !bytes.Equal(into, p.data[int(place.Offset)+offset:][:length]) {
		return fmt.Errorf("wrong bytes for %d at %d of block %d", length, offset, i)
	}
	return err
}

func (r *rig) read(p sample) error {
	for i, b := range p.Blocks {
		if err := r.readRange(p, i, 0, int(b.Size)); err != nil {
			return err
		}
	}
	return nil
}

// wantWhole checks a layout as the gate does, and that each store really has its shard.
func (r *rig) wantWhole(p sample, notOn ...uint32) {
	r.t.Helper()
	shards, err := r.coder.Encode(p.Scheme, p.data)
	must(r.t, err)
	if len(p.Shards) != len(shards) || int(p.Size) != len(p.data) {
		r.t.Fatalf("%d receipts, for %d bytes", len(p.Shards), p.Size)
	}
	m, nodes, sends, zones := r.maps.Map(), map[uint32]bool{}, map[uint32]bool{}, map[string]int{}
	for i, shard := range p.Shards {
		node := m.Node(shard.Node)
		if zones[node.Zone]++; nodes[shard.Node] || sends[shard.Send] || slices.Contains(notOn, shard.Node) || node.Down ||
			node.Incarnation != shard.Incarnation || zones[node.Zone] > block.ZoneLimit(p.Scheme, m.StoresByZone()) {
			r.t.Fatalf("shard %d of %v is misplaced; to avoid: %v", i, p.Shards, notOn)
		}
		nodes[shard.Node], sends[shard.Send] = true, true
		got := make([]byte, len(shards[i]))
		must(r.t, r.stores.Get(r.t.Context(), holder(shard), block.NameShard(namespace, p.Id, shard.Send), 0, got))
		if !bytes.Equal(got, shards[i]) {
			r.t.Fatalf("shard %d has other bytes", i)
		}
	}
}

// without returns the pack with those shards under names that their stores never had.
func (p sample) without(shards shardSet) sample {
	p.Pack = p.CloneVT()
	for i, shard := range p.Shards {
		if shards.has(i) {
			shard.Send = block.MaxSends - 1
		}
	}
	return p
}

// falsified returns the pack with those shards replaced by ones that have sound checksums and a wrong byte.
func (r *rig) falsified(p sample, which shardSet) sample {
	shards, err := r.coder.Encode(p.Scheme, p.data)
	must(r.t, err)
	p.Pack = p.CloneVT()
	for i, shard := range p.Shards {
		if which.has(i) {
			wrong, done := slices.Clone(shards[i]), make(chan error, 1)
			wrong[i]++
			shard.Send += block.MaxSends / 2
			r.stores.Start(r.t.Context(), holder(shard), block.NameShard(namespace, p.Id, shard.Send), wrong, time.Minute,
				func(err error) { done <- err })
			must(r.t, <-done)
		}
	}
	return p
}

// rot flips a bit in the middle of a large shard's file.
func (r *rig) rot(p sample, shard int) {
	fs, path := r.disks[p.Shards[shard].Node], "/store/large/"+block.NameShard(namespace, p.Id, p.Shards[shard].Send).String()
	file, err := fs.Open(path)
	must(r.t, err)
	content, err := io.ReadAll(file)
	must(r.t, err)
	must(r.t, file.Close())
	content[len(content)/2] ^= 1
	file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	must(r.t, err)
	_, err = file.Write(content)
	must(r.t, err)
	must(r.t, file.Close())
}
