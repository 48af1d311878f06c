package rollback

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	timeout = 30 * time.Second
	// subject is the node whose disk the tests play with.
	subject = 1
	folder  = "/meta"
)

// rig is some witnesses on real links. They share a map, and their cluster's root never answers.
type rig struct {
	t     *testing.T
	mesh  *transporttest.Mesh
	maps  *cluster.Cache
	lives map[uint32]*life
}

type life struct {
	*Witness
	disk   *vfs.MemFS
	cancel context.CancelFunc
	ended  chan struct{}
	err    error
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newRig returns once every watcher of the subject has its first mark.
func newRig(t *testing.T, nodes uint32) *rig {
	t.Parallel()
	return newRigOn(t, transporttest.New(t, int(nodes)), nodes)
}

func newRigOn(t *testing.T, mesh *transporttest.Mesh, nodes uint32) *rig {
	r := &rig{t: t, mesh: mesh, maps: cluster.NewCache(), lives: map[uint32]*life{}}
	delta := &clusterpb.Delta{ClusterId: transporttest.ClusterID, Epoch: 1}
	for id := uint32(1); id <= nodes; id++ {
		delta.Nodes = append(delta.Nodes, &clusterpb.Node{Id: id, Incarnation: 1, Name: fmt.Sprint("n", id), Epoch: 1})
	}
	r.maps.Merge(delta)
	for id := uint32(1); id <= nodes; id++ {
		disk := vfs.NewCrashableMem()
		must(t, disk.MkdirAll(folder, 0o700))
		r.open(id, disk, true)
	}
	r.awaitWitnessed()
	return r
}

func (r *rig) open(id uint32, disk *vfs.MemFS, newborn bool) *life {
	r.t.Helper()
	net := r.mesh.Restart(id, r.maps.Map().Node(id).Incarnation)
	w, err := Open(Config{
		FS: disk, Dir: "/", Syncs: &Syncs{FS: disk}, Newborn: newborn, HasRun: !newborn,
		Net: net, Maps: r.maps, Addresses: membership.NewAddresses(r.maps), Meta: route.NewClient(net, r.maps),
		Log: slog.New(slog.DiscardHandler),
	})
	must(r.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	l := &life{Witness: w, disk: disk, cancel: cancel, ended: make(chan struct{})}
	go func() {
		defer close(l.ended)
		l.err = w.Run(ctx, nil, nil)
	}()
	r.t.Cleanup(func() { cancel(); <-l.ended })
	r.lives[id] = l
	return l
}

// start runs a node from a copy of an image.
func (r *rig) start(id uint32, image *vfs.MemFS) *life {
	r.t.Helper()
	return r.open(id, image.CrashClone(vfs.CrashCloneCfg{}), false)
}

func (l *life) image() *vfs.MemFS { return l.disk.CrashClone(vfs.CrashCloneCfg{}) }

// crash returns what a loss of power leaves.
func (r *rig) crash(id uint32) *vfs.MemFS {
	l := r.lives[id]
	r.mesh.Stop(id)
	image := l.image()
	l.cancel()
	<-l.ended
	return image
}

// write makes a synced write on the subject, and waits until its watchers know.
func (r *rig) write() {
	r.t.Helper()
	l := r.lives[subject]
	before := l.Count()
	file, err := l.Syncs.Create(folder+"/log", vfs.WriteCategoryUnspecified)
	must(r.t, err)
	must(r.t, errors.Join(file.SyncData(), file.Close()))
	r.await("the counter rises", func() bool { return l.Count() > before })
	r.awaitWitnessed()
}

// awaitWitnessed waits until the subject's mark is on the disk of each of its watchers.
func (r *rig) awaitWitnessed() {
	r.t.Helper()
	l := r.lives[subject]
	for _, watcher := range r.watchers() {
		r.await("a watcher has saved the mark", func() bool {
			saved := &Witness{Config: Config{FS: r.lives[watcher].image(), Dir: "/"}}
			must(r.t, saved.load())
			mark := entryOf(saved.ledger, l.self).Mark
			return mark.GetRun() == l.run && mark.Count == l.Count()
		})
	}
}

func (r *rig) watchers() []uint32 {
	return convert(membership.Watchers(r.maps.Map(), subject), (*clusterpb.Node).GetId)
}

func (r *rig) change(id uint32, edit func(*clusterpb.Node)) {
	m := r.maps.Map()
	node := m.Node(id).CloneVT()
	edit(node)
	node.Epoch = m.Epoch() + 1
	r.maps.Merge(&clusterpb.Delta{ClusterId: m.ClusterID(), Epoch: node.Epoch, Nodes: []*clusterpb.Node{node}})
}

func (r *rig) await(what string, condition func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("still waiting until %s", what)
		}
	}
}

// throughout checks for longer than a start waits for stragglers.
func (r *rig) throughout(what string, condition func() bool) {
	r.t.Helper()
	for end := time.Now().Add(stragglerTime + saveEvery); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		if !condition() {
			r.t.Fatalf("it is no longer so that %s", what)
		}
	}
}

func (r *rig) expectRolledBack(l *life) {
	r.t.Helper()
	select {
	case <-l.ended:
	case <-time.After(timeout):
		r.t.Fatal("the disk is not found rolled back")
	}
	if _, rolledBack := errors.AsType[membership.RolledBack](l.err); !rolledBack {
		r.t.Fatalf("it ended with %v", l.err)
	}
}
