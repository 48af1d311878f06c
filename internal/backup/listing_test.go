package backup

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/backuppb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func (r *rig) changeNodes(nodes []uint32, change func(*clusterpb.Node)) {
	r.changeMap(func(m *clusterpb.Delta) {
		for _, node := range m.Nodes {
			if slices.Contains(nodes, node.Id) {
				change(node)
			}
		}
	})
}

func TestNothingGoesPastTheBackupUntilTheRootHasGivenItUp(t *testing.T) {
	r := newRig(t)
	r.awaitHeld(r.commit(1), r.ranked[:2]...)
	r.rootDown.Store(true)
	for _, node := range r.ranked {
		r.mesh.Stop(node)
	}
	r.changeNodes(r.ranked, func(node *clusterpb.Node) { node.Down, node.Zone = true, "lost" })
	index := r.commit(1)
	if r.passesWithin(30*round, r.leader, Mark{Removed: index}) {
		t.Fatal("shards may be erased that a backup names, on which a recovery would count")
	}
	if r.rootDown.Store(false); !r.backedUpWithin(timeout, r.follower, index) || !r.record().Incomplete {
		t.Fatalf("something still waits, or the record is %v", r.record())
	}
	r.changeNodes(r.ranked, func(node *clusterpb.Node) { node.Down = false })
	r.await("the lack has ended", func() bool { return r.record().Lack == clusterpb.Lack_LACK_NONE })
	r.await("the log knows", func() bool { logged, _ := r.Logged(tiles); return logged.KeepersEpoch > 0 })
	if r.backedUpWithin(10*round, r.leader, r.commit(1)) || !r.record().Incomplete {
		t.Errorf("no store has caught up, and yet nothing waits, or the record is %v", r.record())
	}
}

func TestTheLogIsToldOfASnapshotOnceThatIsBackedUp(t *testing.T) {
	r := newRig(t)
	r.awaitHeld(r.commit(1), r.ranked[:2]...)
	for _, node := range r.ranked {
		r.mesh.Stop(node)
	}
	index := r.commit(1)
	r.mu.Lock()
	r.logged.SnapshotsIndex = index
	r.mu.Unlock()
	told := func() bool { logged, _ := r.Logged(tiles); return logged.BackedUp >= index }
	if r.backedUpWithin(10*round, r.leader, index) || told() {
		t.Fatal("the snapshot reads, and no store has it")
	}
	r.losePower(r.ranked[0])
	r.await("the log is told", told)
}

func TestAStoreCountsOnlyOnceTheRootListsIt(t *testing.T) {
	r := newRig(t)
	r.rootDown.Store(true)
	r.changeMap(func(m *clusterpb.Delta) { m.Namespaces[0].Keepers = nil })
	index := r.commit(1)
	if r.backedUpWithin(30*round, r.leader, index) {
		t.Fatal("a store counts that a recovery would not miss")
	}
	if r.rootDown.Store(false); !r.backedUpWithin(timeout, r.leader, index) {
		t.Fatal("no store is ever listed")
	}
}

func TestAMapThatIsOlderThanTheLogCountsForNothing(t *testing.T) {
	r := newRig(t)
	r.Note(tiles, 0, r.maps.Map().Epoch()+1, func(error) {})
	index := r.commit(1)
	if r.awaitHeld(index, r.ranked[0]); r.backedUpWithin(10*round, r.leader, index) {
		t.Fatal("a store counts that the root may have forgotten")
	}
	if r.changeMap(func(*clusterpb.Delta) {}); !r.backedUpWithin(timeout, r.leader, index) {
		t.Fatal("the newer map does not count either")
	}
}

func TestTheRootForgetsAKeeperOnlyOnceAnotherHasAsMuch(t *testing.T) {
	r := newRig(t)
	for _, node := range r.ranked[1:] {
		r.mesh.Stop(node)
	}
	index, old := r.commit(1), cluster.DiskNumber(peer(r.ranked[0]))
	r.awaitHeld(index, r.ranked[0])
	r.mesh.Stop(r.ranked[0])
	r.changeNodes(r.ranked[:1], func(node *clusterpb.Node) { node.Incarnation++ })
	r.await("the log knows", func() bool { logged, _ := r.Logged(tiles); return logged.KeepersEpoch > 0 })
	if r.backedUpWithin(10*round, r.leader, r.commit(1)) || !slices.Contains(r.record().Former, old) {
		t.Fatalf("the only backup is gone, and the record is %v", r.record())
	}
	r.losePower(r.ranked[1])
	if r.await("it is forgotten", func() bool { return len(r.record().Former) == 0 }); r.held(r.ranked[1]) < index {
		t.Error("that was too soon")
	}
}

func TestBackupsGetTheirShareOfAReserveThatDeletingHasUsed(t *testing.T) {
	full := &disk{}
	full.full.Store(true)
	k, parcel := &Keeper{KeeperConfig: KeeperConfig{FS: full, ReserveBytes: 250 * reserveParts}}, &backuppb.Parcel{Items: []*backuppb.Item{{Record: make([]byte, 100)}}}
	for i, want := range []bool{true, true, false} {
		if err := k.takeRoom(parcel); (err == nil) != want {
			t.Errorf("parcel %d gives %v", i, err)
		}
	}
}
