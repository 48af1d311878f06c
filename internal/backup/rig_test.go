package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	tiles   = 77
	round   = 10 * time.Millisecond
	timeout = 30 * time.Second
	nodes   = 7
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func peer(node uint32) transport.Peer { return transport.Peer{Node: node, Incarnation: 1} }

func replicaOn(node uint32) consensus.ReplicaID { return consensus.NewReplicaID(peer(node), 1) }

// state is that of a machine whose commands each overwrite the row that their first byte names, and count in another.
type state map[string]string

func (s state) apply(command consensus.Command) {
	s[string(command.Data[:1])] = string(command.Data)
	s["order"] = fmt.Sprint(checksum(binary.AppendUvarint([]byte(s["order"]), command.Index)))
}

// history is a group whose leader is on node 1.
type history struct {
	leastBase atomic.Uint64
	// rowsBytes is what it says that its rows take, and frozen counts the exports of frozen ones.
	rowsBytes, frozen atomic.Int64

	mu        sync.Mutex
	rows      state
	applied   uint64
	log       map[uint64][]byte
	compacted uint64
	exports   int
	logged    Logged
}

type replicaOf struct {
	*rig
	node uint32
}

func (h *history) Logged(uint64) (Logged, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.logged, true
}

func (h *history) LeastBase(uint64) uint64 { return h.leastBase.Load() }

// Note counts as part of the last entry.
func (h *history) Note(_, backedUp, keepersEpoch uint64, done func(error)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.logged.BackedUp = backedUp; keepersEpoch != 0 {
		h.logged.KeepersEpoch, h.logged.KeepersIndex = keepersEpoch, h.applied
	}
	done(nil)
}

func (r *rig) ChangeKeepers(_ context.Context, changes []*clusterpb.KeepersChange) error {
	if r.rootDown.Load() {
		return errors.New("the root is down")
	}
	r.changeMap(func(m *clusterpb.Delta) {
		if ns := m.Namespaces[0]; changes[0].SeenEpoch+1 == ns.Epoch {
			ns.Keepers = cluster.NextKeepers(ns.Keepers, changes[0])
		}
	})
	return nil
}

func (r *rig) record() *clusterpb.Keepers { return r.maps.Map().NamespaceByID(tiles).Keepers }

func (r replicaOf) Status(uint64) (consensus.Status, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	voters := []consensus.ReplicaID{replicaOn(1), replicaOn(2), replicaOn(3)}
	return consensus.Status{Self: replicaOn(r.node), Leader: replicaOn(1 + r.handOvers.Load()), Applied: r.applied, Voters: voters}, true
}

func (h *history) ReadApplied(_, after, upTo uint64, maxBytes int, visit func(consensus.Command)) (consensus.Position, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if after < h.compacted {
		return consensus.Position{}, errors.New("compacted")
	}
	for ; after < upTo && maxBytes > 0; after++ {
		visit(consensus.Command{Index: after + 1, Data: h.log[after+1]})
		maxBytes -= len(h.log[after+1])
	}
	return consensus.Position{Index: after, Term: 1}, nil
}

func (h *history) Export(uint64) (consensus.Export, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.exports++
	rows := maps.Clone(h.rows)
	each := func(visit func(key, value []byte) error) error {
		for _, key := range slices.Sorted(maps.Keys(rows)) {
			if err := visit([]byte(key), []byte(rows[key])); err != nil {
				return err
			}
		}
		return nil
	}
	return consensus.Export{Position: consensus.Position{Index: h.applied, Term: 1}, Each: each, Close: func() {}}, nil
}

func (h *history) ExportFrozen(_ context.Context, group uint64) (consensus.Export, error) {
	h.frozen.Add(1)
	return h.Export(group)
}

func (h *history) RowsBytes(uint64) int64 { return h.rowsBytes.Load() }

type disk struct {
	*vfs.MemFS
	full atomic.Bool
	// badFile lies on a sector that cannot be read.
	badFile atomic.Value
}

func (d *disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.MemFS.Open(name, options...)
	if err == nil && d.badFile.Load() == name {
		file = unreadable{file}
	}
	return file, err
}

type unreadable struct{ vfs.File }

func (unreadable) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (d *disk) GetDiskUsage(string) (usage vfs.DiskUsage, _ error) {
	if !d.full.Load() {
		usage.AvailBytes = 1 << 30
	}
	return usage, nil
}

// rig has the namespace's replicas on nodes 1 to 3, and keepers on the rest. Those tidy and scrub only when a test says.
type rig struct {
	*history
	standInAfter time.Duration

	t                *testing.T
	mesh             *transporttest.Mesh
	maps             *cluster.Cache
	changingMap      sync.Mutex
	handOvers        atomic.Uint32
	rootDown         atomic.Bool
	leader, follower *Source
	noted            [2]atomic.Bool
	keepers          map[uint32]*Keeper
	disks            map[uint32]*disk
	// ranked are the keepers' nodes, best first.
	ranked []uint32
}

func newRig(t *testing.T) *rig { return newRigWaiting(t, time.Hour) }

func newRigWaiting(t *testing.T, standInAfter time.Duration) *rig {
	t.Parallel()
	r := &rig{
		history: &history{rows: state{}, applied: 1, compacted: 1, log: map[uint64][]byte{}},
		t:       t, mesh: transporttest.New(t, nodes), maps: cluster.NewCache(), keepers: map[uint32]*Keeper{}, disks: map[uint32]*disk{},
	}
	r.standInAfter = standInAfter
	first := &clusterpb.Delta{Epoch: 1, Namespaces: []*clusterpb.Namespace{{Id: tiles, Name: "tiles", Epoch: 1, ReplicaSet: &clusterpb.ReplicaSet{}}}}
	record := &clusterpb.Keepers{}
	first.Namespaces[0].Keepers = record
	for node := uint32(1); node <= nodes; node++ {
		first.Nodes = append(first.Nodes, &clusterpb.Node{Id: node, Name: fmt.Sprint("n", node), Incarnation: 1, Store: true, Epoch: 1})
		if set := first.Namespaces[0].ReplicaSet; node <= 3 {
			set.Replicas = append(set.Replicas, &clusterpb.Replica{Id: uint64(replicaOn(node))})
		} else {
			record.Current = append(record.Current, cluster.DiskNumber(peer(node)))
		}
	}
	r.maps.Merge(first)
	for _, node := range r.maps.Map().KeeperCandidates(tiles) {
		r.ranked = append(r.ranked, node.Id)
		r.keep(node.Id, vfs.NewCrashableMem())
	}
	r.leader, r.follower = r.startSource(1), r.startSource(2)
	return r
}

func (r *rig) keep(node uint32, files *vfs.MemFS) {
	r.disks[node] = &disk{MemFS: files}
	r.keepers[node] = Keep(KeeperConfig{FS: r.disks[node], Dir: "/backup", Net: r.mesh.Net(node), Maps: r.maps, Log: slog.New(slog.DiscardHandler)})
}

func (r *rig) losePower(node uint32) {
	image := r.disks[node].CrashClone(vfs.CrashCloneCfg{})
	r.mesh.Restart(node, 1)
	r.keep(node, image)
}

func (r *rig) startSource(node uint32) *Source {
	s := NewSource(SourceConfig{
		Net: r.mesh.Net(node), Maps: r.maps, Log: slog.New(slog.DiscardHandler), Every: round, RecheckEvery: time.Hour, StandInAfter: r.standInAfter,
	})
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx, replicaOf{r, node}) })
	r.t.Cleanup(func() { stop(); running.Wait() })
	return s
}

func (r *rig) changeMap(change func(*clusterpb.Delta)) {
	r.changingMap.Lock()
	defer r.changingMap.Unlock()
	next := r.maps.Map().Since(0).CloneVT()
	next.Epoch++
	next.Namespaces[0].Epoch = next.Epoch
	for _, node := range next.Nodes {
		node.Epoch = next.Epoch
	}
	change(next)
	r.maps.Merge(next)
}

// commit applies so many commands of a KiB, and returns the last one's index.
func (r *rig) commit(commands int) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range commands {
		r.applied++
		data := make([]byte, 1<<10)
		_, _ = rand.NewChaCha8([32]byte{byte(r.applied), byte(r.applied >> 8)}).Read(data)
		r.log[r.applied] = data
		r.rows.apply(consensus.Command{Index: r.applied, Data: data})
	}
	r.leader.Changed(tiles, &r.noted[0])
	r.follower.Changed(tiles, &r.noted[1])
	return r.applied
}

func (r *rig) await(what string, condition func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(round) {
		if time.Now().After(deadline) {
			r.t.Fatalf("still waiting until %s", what)
		}
	}
}

func (r *rig) backedUpWithin(wait time.Duration, on *Source, index uint64) bool {
	return r.passesWithin(wait, on, Mark{index, index})
}

func (r *rig) passesWithin(wait time.Duration, on *Source, mark Mark) bool {
	done := make(chan bool, 1)
	on.Await(tiles, mark, wait, func(backedUp bool) { done <- backedUp })
	return <-done
}

func (r *rig) held(node uint32) (index uint64) {
	r.t.Helper()
	r.await("the keeper answers", func() bool {
		holding, err := Ask(r.t.Context(), r.mesh.Net(3), peer(node), tiles)
		index = holding.GetIndex()
		return err == nil
	})
	return index
}

func (r *rig) awaitHeld(index uint64, keepers ...uint32) {
	r.t.Helper()
	for _, node := range keepers {
		r.await(fmt.Sprintf("node %d has entry %d", node, index), func() bool { return r.held(node) == index })
	}
}

func (r *rig) expectRestored(node uint32) {
	r.t.Helper()
	reader, restored := &Reader{Net: r.mesh.Net(3), Store: peer(node), Group: tiles}, state{}
	must(r.t, reader.Open(r.t.Context()))
	must(r.t, reader.Rows(r.t.Context(), func(rows []consensus.Row) error {
		for _, row := range rows {
			restored[string(row.Key)] = string(row.Value)
		}
		return nil
	}))
	last, err := reader.Commands(r.t.Context(), func(commands []consensus.Command) error {
		for _, command := range commands {
			restored.apply(command)
		}
		return nil
	})
	if must(r.t, err); last != r.applied || !maps.Equal(restored, r.rows) {
		r.t.Fatalf("node %d gives %d rows at entry %d, which are not the %d at entry %d", node, len(restored), last, len(r.rows), r.applied)
	}
}

func (r *rig) files(node uint32) (paths []string, bytes int64) {
	names, _ := r.disks[node].List("/backup")
	for _, name := range names {
		if info, err := r.disks[node].Stat("/backup/" + name); err == nil {
			paths, bytes = append(paths, "/backup/"+name), bytes+info.Size()
		}
	}
	slices.Sort(paths)
	return paths, bytes
}
