package admin

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/internal/upkeep/repair"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	firstMeta = lastNode + 1
	metas     = 3
	// A node's packs are found by the rows of their layouts.
	tableLayouts, tablePacks, tableStores = "L", "p", "n"
	// Replicas compare with this period only when an answer has differed, and with 0 never.
	onlyIfUrged = 1_000_000 * time.Hour
)

// oddRig has three replicas of the namespace. One of them leads, and its rows lack the only pack.
type oddRig struct {
	*rig
	compareEvery time.Duration
	disks        map[uint32]vfs.FS
	servers      map[uint32]*host.Server
	odd          uint32
	pack         *blockpb.Pack
}

func newOddRig(t *testing.T, compareEvery time.Duration) *oddRig {
	return newOddRigWithout(t, compareEvery, tableLayouts)
}

func newOddRigWithout(t *testing.T, compareEvery time.Duration, table string) *oddRig {
	return newSpoiledRig(t, compareEvery, func(rows *tables.Reader, batch *tables.Batch) {
		cursor := rows.ScanPrefix([]byte(table))
		defer cursor.Close()
		if !cursor.Valid() {
			t.Fatal("the replica has no such row to lose")
		}
		batch.Delete(bytes.Clone(cursor.Key()))
	})
}

func newSpoiledRig(t *testing.T, compareEvery time.Duration, spoil func(*tables.Reader, *tables.Batch)) *oddRig {
	r := &oddRig{compareEvery: compareEvery, disks: map[uint32]vfs.FS{}, servers: map[uint32]*host.Server{}}
	newRigWith(t, metas-1, func(inner *rig) {
		r.rig, r.servers[headNode] = inner, inner.server
		for id := uint32(firstMeta); id < firstMeta+metas-1; id++ {
			name := nameOf(id)
			node := &clusterpb.Node{Name: name, Zone: name, Address: name + ":1", DiskId: name, Meta: true}
			must(t, r.order(t.Context(), &clusterpb.Command{Op: &clusterpb.Command_Join{Join: &clusterpb.Join{Node: node, NewestLevel: level.Newest}}}))
			r.disks[id] = vfs.NewMem()
			r.startServer(id)
		}
	})
	r.odd, r.pack = firstMeta, r.publish("cited")
	r.awaitSameEntry()
	r.mesh.Stop(r.odd)
	must(t, r.servers[r.odd].Close())
	r.editRows(r.disks[r.odd], spoil)
	r.mesh.Restart(r.odd, 1)
	r.startServer(r.odd)
	r.letOddLead()
	return r
}

func (r *oddRig) letOddLead() {
	r.eventually("the odd replica leads", func() bool {
		odd, _ := r.servers[r.odd].Host().Status(r.ns.Id)
		if odd.Leader != 0 && odd.Leader != odd.Self {
			r.servers[odd.Leader.Peer().Node].Host().Transfer(r.ns.Id, odd.Self)
		}
		_, node, _ := r.meta.Query(r.t.Context(), r.ns, &pb.Query{Op: &pb.Query_Find{Find: &pb.Find{}}})
		return node == r.odd
	})
}

func (r *oddRig) startServer(id uint32) {
	net := r.mesh.Net(id)
	server, err := host.Open(host.Config{
		FS: r.disks[id], Dir: "meta", Net: net, Maps: r.maps, Log: slog.New(slog.DiscardHandler), MaxLogBytes: 4 << 20, CompareEvery: r.compareEvery,
	})
	must(r.t, err)
	r.servers[id] = server
	r.t.Cleanup(func() { _ = server.Close() })
	Serve(net, server, func() bool { return false }, func() bool { return false }, func() *fleetpb.Report { return &fleetpb.Report{} })
}

func (r *oddRig) editRows(disk vfs.FS, edit func(*tables.Reader, *tables.Batch)) {
	db, err := tables.Open(tables.Options{FS: disk, Dir: "meta/tables", Parts: schema.Parts()})
	must(r.t, err)
	rows, batch := db.View(r.ns.Id), db.Batch(r.ns.Id)
	edit(rows, batch)
	rows.Close()
	must(r.t, batch.Commit())
	batch.Close()
	must(r.t, db.Flush(r.t.Context()))
	must(r.t, db.Close())
}

// awaitSameEntry returns once every replica has applied the same entries, the latest news of nodes among them.
func (r *oddRig) awaitSameEntry() {
	r.eventually("the replicas are at the same entry", func() bool {
		var applied []uint64
		for _, replica := range r.ns.Replicas {
			if answer, err := r.meta.QueryReplica(r.t.Context(), r.ns, replica, census{}.query()); err == nil && answer.Counted.NodesEpoch >= r.maps.Map().FatesEpoch() {
				applied = append(applied, answer.Counted.Applied)
			}
		}
		return len(applied) == metas && slices.Min(applied) == slices.Max(applied)
	})
}

func (r *oddRig) update(node uint32, update *clusterpb.UpdateNode) {
	update.Id, update.Incarnation, update.SeenEpoch, update.SeenFatesEpoch = node, 1, r.maps.Map().Node(node).Epoch, r.maps.Map().FatesEpoch()
	must(r.t, r.order(r.t.Context(), &clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: update}}))
}

// The tests wait for a refusal, since on a busy machine an objection can come too late. The leader's rows alone would never give one.

func TestTheLastCopyOfAPackThatTheLeadersRowsLackIsNotRemoved(t *testing.T) {
	r := newOddRig(t, 0)
	r.lose(r.pack, 1, 2)
	r.markDown(r.pack.Shards[0].Node)
	r.eventually("the node is still needed", func() bool {
		m := r.maps.Map()
		_, err := r.checkDown(t.Context(), m, leavers{m.Node(r.pack.Shards[0].Node)}, r.callOut(m), nil, false)
		return errs.Is(err, errs.Conflict)
	})
}

func TestANodeIsNotDrainedWhileItHoldsAPackThatTheLeadersRowsLack(t *testing.T) {
	r := newOddRig(t, 0)
	node := r.pack.Shards[0].Node
	r.update(node, &clusterpb.UpdateNode{Draining: new(true)})
	r.awaitSameEntry()
	r.eventually("the drain is not over", func() bool {
		drain, err := r.GetDrain(t.Context(), &varvepb.GetDrainRequest{Name: nameOf(node)})
		return err == nil && !drain.Drained
	})
}

func TestTheLastCopiesOfAPackThatTheLeadersRowsLackMayNotStop(t *testing.T) {
	r := newOddRig(t, onlyIfUrged)
	r.eventually("the pack is the reason", func() bool { return strings.Contains(r.whyNotStop(r.pack.Shards...), "packs would become unreadable") })
}

func TestAGroupThatWaitsKeepsANodeForAPackThatOnlyOneReplicaLists(t *testing.T) {
	r := newOddRig(t, 0)
	r.lose(r.pack, 1, 2)
	answered := map[uint32]bool{firstMeta: true, firstMeta + 1: true, r.pack.Shards[1].Node: true, r.pack.Shards[2].Node: true}
	r.awaitSameEntry()
	r.eventually("the pack needs the node", func() bool {
		packs, _ := removal{Fleet: r.Fleet, nodes: []uint32{r.pack.Shards[0].Node}, answered: answered, waiting: []uint64{r.ns.Id}}.needing(t.Context(), r.ns)
		return packs == 1
	})
}

func TestStatusCountsAPackThatTheLeadersRowsLack(t *testing.T) {
	r := newOddRig(t, onlyIfUrged)
	r.markDown(r.pack.Shards[0].Node)
	r.awaitSameEntry()
	r.eventually("the pack counts as degraded", func() bool {
		status, err := r.Status(t.Context(), &varvepb.StatusRequest{})
		return err == nil && status.PacksDegraded == 1
	})
}

func (r *oddRig) startRepair() {
	start := func(id uint32, config repair.Config) {
		config.Net, config.Maps, config.Meta = r.mesh.Net(id), r.maps, route.NewClient(r.mesh.Net(id), r.maps)
		config.LeaseLife, config.InventoryEvery, config.BytesPerSecond, config.Log = time.Minute, time.Hour, 1<<30, slog.New(slog.DiscardHandler)
		r.t.Cleanup(repair.Start(config).Close)
	}
	for id, server := range r.servers {
		start(id, repair.Config{Server: server})
	}
	for id := range r.stores {
		start(id, repair.Config{Packs: packs.New(r.mesh.Net(id), r.maps, block.NewBuffers(0))})
	}
}

func TestAPackThatTheLeadersRowsLackIsMended(t *testing.T) {
	r := newOddRig(t, onlyIfUrged)
	gone := r.pack.Shards[0].Node
	r.markDown(gone)
	r.update(gone, &clusterpb.UpdateNode{DeclaredDead: new(true)})
	r.awaitSameEntry()
	r.startRepair()
	r.eventually("the shard is rebuilt", func() bool {
		// After an objection that came too late, it takes new trouble to make the leader count again.
		for _, led := range r.servers[r.odd].Led() {
			if other := r.maps.Map().Node(r.pack.Shards[1].Node); led.MendedIndex == led.TroubleIndex && led.NodesEpoch >= r.maps.Map().FatesEpoch() {
				r.update(other.Id, &clusterpb.UpdateNode{Down: new(!other.Down)})
			}
		}
		answer, _, err := r.meta.Query(t.Context(), r.ns, &pb.Query{Op: &pb.Query_Locate{Locate: &pb.Locate{Path: "cited", Length: 1}}})
		return err == nil && !slices.ContainsFunc(answer.Located.Places[0].Pack.Shards, func(shard *blockpb.Shard) bool { return shard.Node == gone })
	})
}

func TestACommitsStoresAreAskedAboutAPackThatTheLeadersRowsLack(t *testing.T) {
	r := newOddRigWithout(t, onlyIfUrged, tablePacks)
	r.eventually("the pack is listed", func() bool {
		answer, _, err := r.meta.Query(t.Context(), r.ns, &pb.Query{Op: &pb.Query_ListReferences{ListReferences: &pb.ListReferences{Of: pb.ListReferences_OF_ALL}}})
		if err == nil && len(answer.GetReferences().GetPacks()) != 1 {
			t.Fatalf("the answer lacks the pack: %v", answer)
		}
		return err == nil
	})
}

func (r *oddRig) endLeases() {
	r.eventually("no lease is open", func() bool {
		rows, err := r.server.Host().View(r.ns.Id)
		must(r.t, err)
		open := leases.ReadOpen(rows)
		rows.Close()
		for _, lease := range open {
			_, _ = r.meta.Propose(r.t.Context(), r.ns, &pb.Command{Op: &pb.Command_EndLease{EndLease: &pb.EndLease{Lease: lease.Id}}}, new(route.Doubt))
		}
		return len(open) == 0
	})
}

func TestACrashedStoreIsAskedAboutAPackThatTheLeadersRowsLack(t *testing.T) {
	r := newOddRigWithout(t, onlyIfUrged, tablePacks)
	r.lose(r.pack, 0)
	r.endLeases()
	r.startRepair()
	locate := &pb.Query{Op: &pb.Query_Locate{Locate: &pb.Locate{Path: "cited", Length: 1}}}
	r.eventually("the shard is rebuilt", func() bool {
		// After an objection that came too late, it takes another crash to make the leader check again.
		for _, led := range r.servers[r.odd].Led() {
			if led.CrashIndex == 0 && led.NodesEpoch >= r.maps.Map().FatesEpoch() {
				r.update(r.pack.Shards[0].Node, &clusterpb.UpdateNode{Crashed: true})
			}
		}
		answer, err := r.servers[headNode].Ask(r.ns.Id, locate)
		return err == nil && slices.ContainsFunc(answer.Located.Places[0].Pack.Shards, func(shard *blockpb.Shard) bool { return shard.Replacement != nil })
	})
}

func TestAStopIsNotJudgedBySettingsThatOnlyTheLeaderHas(t *testing.T) {
	r := newSpoiledRig(t, onlyIfUrged, func(rows *tables.Reader, batch *tables.Batch) {
		header := &pb.Header{}
		rows.Get([]byte("a"), header)
		header.Settings.Copies.Parity = 1
		batch.Put([]byte("a"), header)
	})
	r.eventually("the settings are the voters'", func() bool {
		settings, _ := r.settings(t.Context(), r.ns)
		return settings.GetCopies().GetParity() == 2
	})
}

func TestAPackIsMendedThoughItsIdleLeadersRowsHaveNothingOnTheStoreThatIsDeclaredDead(t *testing.T) {
	r := newSpoiledRig(t, onlyIfUrged, forgetLayouts)
	r.endLeases()
	r.awaitSameEntry()
	r.startRepair()
	gone, locate := r.pack.Shards[0].Node, &pb.Query{Op: &pb.Query_Locate{Locate: &pb.Locate{Path: "cited", Length: 1}}}
	r.markDown(gone)
	r.update(gone, &clusterpb.UpdateNode{DeclaredDead: new(true)})
	r.eventually("the shard is rebuilt", func() bool {
		// If the other replicas were busy, it takes more news of the store to have them asked again.
		for _, led := range r.servers[r.odd].Led() {
			if led.Group == r.ns.Id {
				r.update(gone, &clusterpb.UpdateNode{Crashed: true})
			}
		}
		answer, err := r.server.Ask(r.ns.Id, locate)
		return err == nil && !slices.ContainsFunc(answer.Located.Places[0].Pack.Shards, func(shard *blockpb.Shard) bool { return shard.Node == gone })
	})
}

// The rows of the stores say which nodes' news an idle namespace is woken for.
func TestAnIdleLeaderWhoseRowsHaveNothingOnAStoreHearsOfItsCrash(t *testing.T) {
	r := newSpoiledRig(t, onlyIfUrged, forgetLayouts)
	r.lose(r.pack, 0)
	r.endLeases()
	r.awaitSameEntry()
	r.startRepair()
	locate := &pb.Query{Op: &pb.Query_Locate{Locate: &pb.Locate{Path: "cited", Length: 1}}}
	r.eventually("the shard is rebuilt", func() bool {
		// Repair may have started after the first crash.
		for _, led := range r.servers[r.odd].Led() {
			if led.Group == r.ns.Id {
				r.update(r.pack.Shards[0].Node, &clusterpb.UpdateNode{Crashed: true})
			}
		}
		answer, err := r.server.Ask(r.ns.Id, locate)
		return err == nil && slices.ContainsFunc(answer.Located.Places[0].Pack.Shards, func(shard *blockpb.Shard) bool { return shard.Replacement != nil })
	})
}

func forgetLayouts(rows *tables.Reader, batch *tables.Batch) {
	cursor := rows.ScanPrefix([]byte(tableStores))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		store := &pb.Store{}
		cursor.Read(store)
		store.Layouts = 0
		batch.Put(bytes.Clone(cursor.Key()), store)
	}
}
