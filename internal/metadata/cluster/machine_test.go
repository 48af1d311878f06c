package cluster_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// root is a machine on real tables, with the node n1 in zone a as its founder.
type root struct {
	t       rapid.TB
	db      *tables.DB
	cache   *cluster.Cache
	machine *cluster.Machine
	// level is what its commands ask for.
	level uint32
}

func must(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type cleaningTB interface {
	rapid.TB
	Cleanup(func())
}

func newRoot(t cleaningTB) *root { return newRootAt(t, level.Newest) }

func newRootAt(t cleaningTB, atLevel uint32) *root {
	db, err := tables.Open(tables.Options{FS: vfs.NewMem(), Dir: "tables"})
	must(t, err)
	t.Cleanup(func() { must(t, db.Close()) })
	batch := db.Batch(cluster.RootGroup)
	defer batch.Close()
	cluster.SeedAt(batch, atLevel, "c", cluster.FirstNode(describe("n1", "a", "disk-n1")))
	must(t, batch.Commit())
	r := &root{t: t, db: db, level: atLevel}
	r.reopen()
	return r
}

func (r *root) reopen() {
	rows := r.db.View(cluster.RootGroup)
	defer rows.Close()
	r.cache = cluster.NewCache()
	var err error
	r.machine, err = cluster.Open(rows)
	must(r.t, err)
	r.cache.Merge(r.machine.Map().Since(0))
}

func (r *root) applyBytes(encoded []byte) *clusterpb.Result {
	batch := r.db.Batch(cluster.RootGroup)
	defer batch.Close()
	result := r.machine.Apply(batch, 0, encoded).(*clusterpb.Result)
	must(r.t, batch.Commit())
	r.cache.Merge(r.machine.Map().Since(r.cache.Map().Epoch()))
	return result
}

func (r *root) apply(command *clusterpb.Command) *clusterpb.Result {
	command.Level = r.level
	encoded, err := command.MarshalVT()
	must(r.t, err)
	return r.applyBytes(encoded)
}

// expect applies a command and checks its error code, and that a refusal changed nothing.
func (r *root) expect(code string, command *clusterpb.Command) *clusterpb.Result {
	r.t.Helper()
	before := r.cache.Map()
	result := r.apply(command)
	if result.Error.GetCode() != code {
		r.t.Fatalf("%v: got error %v, want code %q", command, result.Error, code)
	}
	if code != "" && r.cache.Map() != before {
		r.t.Fatalf("%v was refused, but changed the map", command)
	}
	return result
}

func describe(name, zone, disk string) *clusterpb.Node {
	return &clusterpb.Node{Name: name, Zone: zone, DiskId: disk, Address: name + ":9400", Gateway: true, Store: true, Meta: true}
}

func (r *root) join(node *clusterpb.Node) *clusterpb.Command {
	join := &clusterpb.Join{NewestLevel: level.Newest, Node: node, SeenEpoch: r.cache.Map().NodeNamed(node.Name).GetEpoch()}
	return &clusterpb.Command{Op: &clusterpb.Command_Join{Join: join}}
}

// grow adds nodes up to n<count>, round robin over the zones.
func (r *root) grow(count int, zones string) {
	for i := len(r.cache.Map().Nodes()); i < count; i++ {
		name := fmt.Sprintf("n%d", i+1)
		r.expect("", r.join(describe(name, string(zones[i%len(zones)]), "disk-"+name)))
	}
}

func (r *root) mark(id uint32, down bool) *clusterpb.Command {
	node := r.cache.Map().Node(id)
	update := &clusterpb.UpdateNode{Id: id, Incarnation: node.Incarnation, SeenEpoch: node.Epoch, Down: &down}
	return &clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: update}}
}

func create(id uint64, name string, replicas uint32) *clusterpb.Command {
	op := &clusterpb.CreateNamespace{Id: id, Name: name, Replicas: replicas}
	return &clusterpb.Command{Op: &clusterpb.Command_CreateNamespace{CreateNamespace: op}}
}

func bury(id, seal uint64, retired bool) *clusterpb.Command {
	op := &clusterpb.DeleteNamespace{Id: id, Tombstone: &clusterpb.Tombstone{SealIndex: seal, NameRetired: retired}}
	return &clusterpb.Command{Op: &clusterpb.Command_DeleteNamespace{DeleteNamespace: op}}
}

func (r *root) drawCommand(t *rapid.T, serial int) *clusterpb.Command {
	m := r.cache.Map()
	node := rapid.SampledFrom(m.Nodes()).Draw(t, "node").Id
	switch rapid.IntRange(0, 5).Draw(t, "kind") {
	case 0:
		return r.join(describe(fmt.Sprint("n", rapid.IntRange(2, 6).Draw(t, "name")), "b", fmt.Sprint("disk-", serial)))
	case 1:
		return r.mark(node, rapid.Bool().Draw(t, "down"))
	case 2:
		return create(uint64(100+serial), rapid.SampledFrom([]string{"tiles", "models", "scratch"}).Draw(t, "namespace"), 0)
	case 3:
		if len(m.Namespaces()) > 0 {
			return bury(rapid.SampledFrom(m.Namespaces()).Draw(t, "buried").Id, uint64(serial), serial%5 == 0)
		}
	case 4:
		return r.enlist(r.drawGroup(t), node)
	}
	group := r.drawGroup(t)
	replica := rapid.SampledFrom(m.ReplicaSet(group).Replicas).Draw(t, "replica")
	return r.changeReplicas(group, clusterpb.Act(rapid.Int32Range(0, int32(clusterpb.Act_ACT_REHOME)).Draw(t, "act")), replica.Id)
}

func (r *root) drawGroup(t *rapid.T) uint64 {
	var groups []uint64
	for group := range r.cache.Map().ReplicaSets {
		groups = append(groups, group)
	}
	return rapid.SampledFrom(groups).Draw(t, "group")
}

func sameMap(t rapid.TB, what string, got, want *cluster.Map) {
	t.Helper()
	if !proto.Equal(got.Since(0), want.Since(0)) || got.NodesEpoch() != want.NodesEpoch() {
		t.Fatalf("%s:\n got %v\nwant %v", what, got.Since(0), want.Since(0))
	}
	for _, namespace := range want.Namespaces() {
		if live := got.Namespace(namespace.Name).GetId() == namespace.Id; live != (namespace.Tombstone == nil) {
			t.Fatalf("%s: the name %s leads to %v, beside %v", what, namespace.Name, got.Namespace(namespace.Name), namespace)
		}
	}
}

func TestRepeatsChangeNothingAndEveryRouteLeadsToTheSameMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRoot(t)
		history := []*cluster.Map{r.cache.Map()}
		var applied []*clusterpb.Command
		for serial := range rapid.IntRange(10, 60).Draw(t, "commands") {
			if command := r.drawCommand(t, serial); r.apply(command).Error == nil {
				applied = append(applied, command)
			}
			history = append(history, r.cache.Map())
			if len(applied) > 0 {
				r.apply(rapid.SampledFrom(applied).Draw(t, "repeat"))
				sameMap(t, "after a repeat", r.cache.Map(), history[len(history)-1])
			}
		}
		last := r.cache.Map()
		for _, old := range history {
			follower := cluster.NewCache()
			if !follower.Merge(old.Since(0)) || !follower.Merge(last.Since(old.Epoch())) || !follower.Merge(old.Since(0)) {
				t.Fatalf("a delta from epoch %d was refused", old.Epoch())
			}
			sameMap(t, "by deltas", follower.Map(), last)
		}
		r.reopen()
		sameMap(t, "from the rows", r.cache.Map(), last)
	})
}

func TestACacheRefusesGapsAndOtherClustersAndAnnouncesChanges(t *testing.T) {
	r := newRoot(t)
	first := r.cache.Map()
	r.grow(3, "abc")
	follower := cluster.NewCache()
	if follower.Merge(r.cache.Map().Since(1)) || !follower.Merge(first.Since(0)) {
		t.Fatal("an empty cache must take a whole map, and nothing else")
	}
	changed := follower.Changed()
	foreign := r.cache.Map().Since(0)
	foreign.ClusterId = "other"
	if follower.Merge(r.cache.Map().Since(2)) || follower.Merge(foreign) {
		t.Fatal("took a delta that leaves a gap, or is of another cluster")
	}
	select {
	case <-changed:
		t.Fatal("announced a change that was refused")
	default:
	}
	if delta := r.cache.Map().Since(1); len(delta.Nodes) != 2 || !follower.Merge(delta) {
		t.Fatalf("the delta should hold just the two new nodes, and fit: %v", delta)
	}
	<-changed
	if len(first.Nodes()) != 1 || follower.Map().StoresByZone()["c"] != 1 {
		t.Fatal("an old map changed, or the new one did not")
	}
}

func TestNonsenseIsRefused(t *testing.T) {
	r := newRoot(t)
	if result := r.applyBytes([]byte{0xff}); result.Error.GetCode() != errs.Invalid {
		t.Fatalf("got %v", result)
	}
	r.expect(errs.Invalid, &clusterpb.Command{})
	r.expect(errs.Invalid, &clusterpb.Command{Op: &clusterpb.Command_Join{Join: &clusterpb.Join{}}})
	r.expect(errs.Invalid, r.join(describe("two words", "a", "disk")))
	r.expect(errs.Invalid, create(cluster.RootGroup, "tiles", 0))
	r.expect(errs.Invalid, create(100, "a--b", 0))
	r.expect(errs.NotFound, bury(100, 1, false))
}

func TestAnotherDiskUnderTheSameNameIsTheNextIncarnation(t *testing.T) {
	r := newRoot(t)
	lost := r.join(describe("n2", "b", "never-applied"))
	first := r.join(describe("n2", "b", "first"))
	r.expect("", first)
	if disk := r.expect("", r.join(describe("n2", "c", "second"))).Disk; disk.Node != 2 || disk.Incarnation != 2 {
		t.Fatalf("the second disk became %v", disk)
	}
	r.reopen()
	if disk := r.expect("", first).Disk; disk.Node != 2 || disk.Incarnation != 1 {
		t.Fatalf("the first disk is told that it is %v", disk)
	}
	r.expect(errs.Unavailable, lost)
	if node := r.cache.Map().Node(2); node.DiskId != "second" || node.Zone != "c" {
		t.Fatalf("a late join displaced the newer disk: %v", node)
	}
}

func TestAnotherMachineGetsANameOnlyOnceItsHolderIsDown(t *testing.T) {
	r := newRoot(t)
	r.grow(2, "ab")
	other := describe("n2", "b", "other")
	other.Address = "elsewhere:9400"
	refused := r.join(other)
	r.expect(errs.Conflict, refused)
	r.expect("", r.mark(2, true))
	r.expect(errs.Unavailable, refused)
	staleMark := r.mark(2, true)
	r.expect("", r.join(other))
	r.expect(errs.Conflict, staleMark)
	if node := r.cache.Map().Node(2); node.Down || node.Incarnation != 2 || node.Address != other.Address {
		t.Fatalf("got %v", node)
	}
}
