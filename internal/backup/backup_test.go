package backup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/backuppb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestABackupGivesBackEveryCommandOnceAndStaysSmall(t *testing.T) {
	r := newRig(t)
	const batches, commands, stateBytes = 40, 200, 257 << 10
	for range batches {
		r.awaitHeld(r.commit(commands), r.ranked[:2]...)
	}
	for _, node := range r.ranked[:2] {
		r.await("old files have gone", func() bool { _, bytes := r.files(node); return bytes < (2+entriesPerBase)*stateBytes+leastEntryBytes })
	}
	r.awaitQuiet()
	r.expectRestored(r.ranked[0])
	r.expectRestored(r.ranked[1])
	if sent, once := r.leader.Figures().SentBytes, uint64(batches*commands<<10); sent > 2*(stateBytes+once+once/entriesPerBase) || r.held(r.ranked[2]) != 0 {
		t.Errorf("%d bytes were sent for %d, and a third store has entry %d", sent, once, r.held(r.ranked[2]))
	}
}

// awaitQuiet returns once the leader looks at the namespace no more.
func (r *rig) awaitQuiet() {
	r.await("the leader has nothing to do", func() bool {
		quiet := make(chan bool)
		r.leader.post(func() { quiet <- len(r.leader.unsettled) == 0 && r.leader.bases == 0 })
		return <-quiet
	})
}

func TestAFollowerHearsHowFarTheBackupIsAndAsksIfItHasMissedThat(t *testing.T) {
	r := newRig(t)
	index := r.commit(1)
	r.await("the follower hears", func() bool { return r.follower.Covers(tiles, index) })
	r.awaitQuiet()
	if r.follower.Covers(tiles, index+1) || !r.backedUpWithin(timeout, r.startSource(3), index) {
		t.Error("a follower knows too much, or too little")
	}
	if r.follower.marks.raise(tiles, Mark{era.Start(1), era.Start(1)}); r.follower.Covers(tiles, index+1) {
		t.Error("a later era's backup covers an entry that it may lack")
	}
}

func TestWhatIsBackedUpOutlastsALossOfPower(t *testing.T) {
	r := newRig(t)
	for range 4 {
		r.awaitHeld(r.commit(2), r.ranked[0])
		index := r.commit(3)
		r.awaitHeld(index, r.ranked[0])
		r.awaitQuiet()
		if r.losePower(r.ranked[0]); r.held(r.ranked[0]) != index {
			t.Fatalf("the keeper had entry %d, and has %d", index, r.held(r.ranked[0]))
		}
		r.expectRestored(r.ranked[0])
	}
}

func (r *rig) offer(node uint32, h header) *backuppb.Holding {
	return deliverEach(r.t.Context(), r.mesh.Net(3), peer(node), &backuppb.Parcel{Items: []*backuppb.Item{{Group: tiles, Record: h.seal(nil)}}})[0]
}

func TestEntriesAfterAGapAndABaseThatIsNotWholeCountForNothing(t *testing.T) {
	r := newRig(t)
	for _, step := range []struct {
		header
		want uint64
	}{
		{header{someEntries, tiles, 10, 12, 1}, 0},
		{header{lastRows, tiles, 0, 5, 1}, 5},
		{header{someRows, tiles, 0, 11, 1}, 5},
		{header{lastRows, tiles, 1, 11, 1}, 12},
	} {
		if got := r.offer(r.ranked[0], step.header); got.Index != step.want || got.Failure != "" {
			t.Fatalf("after %+v the keeper says %v", step.header, got)
		}
	}
}

func TestAKeeperThatTheLogHasOutrunGetsABase(t *testing.T) {
	r := newRig(t)
	r.awaitHeld(r.commit(1), r.ranked[:2]...)
	r.mesh.Stop(r.ranked[0])
	index := r.commit(300)
	if !r.backedUpWithin(timeout, r.leader, index) {
		t.Fatal("one keeper that is away holds the backup up")
	}
	r.mu.Lock()
	r.compacted = index
	r.mu.Unlock()
	for range keptRuns {
		r.awaitHeld(r.commit(1), r.ranked[1])
	}
	r.losePower(r.ranked[0])
	r.awaitHeld(r.commit(1), r.ranked[0])
	r.awaitQuiet()
	r.expectRestored(r.ranked[0])
}

func TestAStandInKeepsItsCopyUntilThePreferredKeepersHaveAsMuch(t *testing.T) {
	r := newRig(t)
	index, standIn := r.commit(1), r.ranked[2]
	r.awaitHeld(index, r.ranked[:2]...)
	r.mesh.Stop(r.ranked[0])
	r.mesh.Stop(r.ranked[1])
	if index = r.commit(1); !r.backedUpWithin(timeout, r.leader, index) || r.held(standIn) != index {
		t.Fatal("the next store does not stand in")
	}
	r.losePower(r.ranked[0])
	r.losePower(r.ranked[1])
	r.awaitHeld(index, r.ranked[:2]...)
	r.awaitQuiet()

	r.offer(standIn, header{someEntries, tiles, index, index + 1, 1})
	if r.keepers[standIn].tidy(t.Context()); r.held(standIn) != index+1 {
		t.Fatal("the stand-in has given up the newest copy")
	}
	r.awaitHeld(r.commit(1), r.ranked[:2]...)
	r.keepers[standIn].tidy(t.Context())
	if paths, _ := r.files(standIn); len(paths) > 0 {
		t.Errorf("the stand-in still has %v", paths)
	}
}

func TestKeepersWhoseMapsDifferDoNotGiveUpTheirCopiesForEachOther(t *testing.T) {
	r := newRig(t)
	for _, node := range r.ranked {
		r.offer(node, header{lastRows, tiles, 0, 5, 1})
	}
	drain := func(nodes []uint32) *cluster.Map {
		r.changeMap(func(m *clusterpb.Delta) {
			for _, node := range m.Nodes {
				node.Draining = slices.Contains(nodes, node.Id)
			}
		})
		return r.maps.Map()
	}
	stale := cluster.NewCache()
	stale.Merge(drain(r.ranked[:2]).Since(0))
	before := drain(nil)
	drain(nil)
	slow := r.keepers[r.ranked[2]]
	if slow.handOver(t.Context(), before, slow.allChains()); r.held(r.ranked[2]) != 5 {
		t.Error("a keeper has given its copy up, although it may have been preferred meanwhile")
	}

	config := r.keepers[r.ranked[0]].KeeperConfig
	config.Maps = stale
	behind := Keep(config)
	must(t, behind.open())
	if behind.tidy(t.Context()); r.held(r.ranked[0]) != 5 {
		t.Error("a keeper has given its copy up for those of stores that are about to do the same")
	}
}

func TestNothingCountsAsBackedUpWhileTheStoresAreOnlySilent(t *testing.T) {
	r := newRig(t)
	r.awaitHeld(r.commit(1), r.ranked[:2]...)
	for _, node := range r.ranked {
		r.mesh.Stop(node)
	}
	index := r.commit(1)
	r.await("the lag shows", func() bool { return slices.Contains(r.leader.Figures().Behind, tiles) })
	if r.passesWithin(10*round, r.leader, Mark{Removed: index}) {
		t.Fatal("an entry that no store has counts as backed up")
	}
	r.changeMap(func(m *clusterpb.Delta) {
		for _, node := range m.Nodes {
			node.Down = node.Id > 3
		}
	})
	if r.passesWithin(30*round, r.leader, Mark{Removed: index}) {
		t.Fatal("replicas that are cut off together with the root would do without their backup")
	}
	r.changeMap(func(m *clusterpb.Delta) {
		for _, node := range m.Nodes {
			node.Zone = fmt.Sprint(node.Down)
		}
	})
	if !r.backedUpWithin(timeout, r.follower, index) || r.leader.Figures().Lag < behindRounds*round {
		t.Errorf("with just one zone down, something still waits, or the figures are %+v", r.leader.Figures())
	}
}

func TestFullStoresHoldUpOnlyNewSnapshotsAndCatchUpOnceTheyHaveRoom(t *testing.T) {
	r := newRig(t)
	r.awaitHeld(r.commit(1), r.ranked[:2]...)
	for _, d := range r.disks {
		d.full.Store(true)
	}
	index := r.commit(1)
	if !r.passesWithin(timeout, r.leader, Mark{Removed: index}) {
		t.Fatal("a full cluster could not collect")
	}
	if r.backedUpWithin(10*round, r.leader, index) || !r.record().Incomplete {
		t.Fatalf("a snapshot would be made without a backup, or a recovery would trust the record %v", r.record())
	}
	r.await("the lag shows", func() bool { return r.leader.Figures().Lag > 0 })
	r.disks[r.ranked[3]].full.Store(false)
	r.awaitHeld(index, r.ranked[3])
	r.await("the lag ends", func() bool { return r.leader.Figures().Lag == 0 })
	r.await("the root knows", func() bool { return !r.record().Incomplete })
	if !r.backedUpWithin(timeout, r.follower, index) {
		t.Error("snapshots still wait")
	}
}

func TestOneFullStoreIsNoExcuseWhileTheOthersAreOnlyMarkedDown(t *testing.T) {
	r := newRig(t)
	r.awaitHeld(r.commit(1), r.ranked[:2]...)
	r.disks[r.ranked[0]].full.Store(true)
	for _, node := range r.ranked[1:] {
		r.mesh.Stop(node)
	}
	r.changeMap(func(m *clusterpb.Delta) {
		for _, node := range m.Nodes {
			node.Down = slices.Contains(r.ranked[1:], node.Id)
		}
	})
	index := r.commit(1)
	if r.passesWithin(30*round, r.leader, Mark{Removed: index}) {
		t.Fatal("replicas that are cut off with the root and a full store would do without their backup")
	}
	r.changeMap(func(m *clusterpb.Delta) {
		for _, node := range m.Nodes {
			node.Zone = fmt.Sprint(node.Down)
		}
	})
	if !r.passesWithin(timeout, r.leader, Mark{Removed: index}) {
		t.Error("a full cluster with one zone down could not collect")
	}
}

func TestAKeeperTakesNothingFromAnEraThatHasEnded(t *testing.T) {
	r := newRig(t)
	r.offer(r.ranked[0], header{lastRows, tiles, 0, 5, 1})
	r.changeMap(func(m *clusterpb.Delta) { m.Namespaces[0].Era = 1 })
	if got := r.offer(r.ranked[0], header{someEntries, tiles, 5, 6, 1}); got.Failure == "" || got.Full || r.held(r.ranked[0]) != 5 {
		t.Errorf("an entry of the old era gives %v", got)
	}
	if got := r.offer(r.ranked[0], header{lastRows, tiles, 0, era.Start(1), 1}); got.Index != era.Start(1) {
		t.Errorf("a base of the new era gives %v", got)
	}
}

func TestRotInAnIdleBackupIsFoundAndMended(t *testing.T) {
	r := newRig(t)
	node := r.ranked[0]
	for file := range 2 {
		r.awaitHeld(r.commit(1), node)
		index := r.commit(1)
		r.awaitHeld(index, node)
		r.awaitQuiet()
		paths, _ := r.files(node)
		rotten, err := r.disks[node].OpenReadWrite(paths[file], "")
		must(t, err)
		_, err = rotten.WriteAt([]byte("rot"), headerBytes+9)
		must(t, err)
		must(t, rotten.Close())
		r.keepers[node].scrub(t.Context(), r.keepers[node].allChains())
		if got := r.offer(node, header{someEntries, tiles, 0, 0, 1}); got.Index >= index {
			t.Fatalf("after the scrub the keeper says %v", got)
		}
		r.leader.post(r.leader.recheck)
		r.awaitHeld(index, node)
		r.awaitQuiet()
		r.expectRestored(node)
	}
}

func TestABackupWithABadSectorCanBeRecoveredFromOnceItIsMended(t *testing.T) {
	r := newRig(t)
	node := r.ranked[0]
	for file := range 2 {
		r.awaitHeld(r.commit(1), node)
		index := r.commit(1)
		r.awaitHeld(index, node)
		r.awaitQuiet()
		paths, _ := r.files(node)
		r.disks[node].badFile.Store(paths[file])
		r.keepers[node].scrub(t.Context(), r.keepers[node].allChains())
		r.leader.post(r.leader.recheck)
		r.awaitHeld(index, node)
		r.awaitQuiet()
		r.expectRestored(node)
	}
}

func TestAHomesKeepersAreInTwoZonesAndOnNoMachineOfAReplica(t *testing.T) {
	whole := &clusterpb.Delta{Epoch: 1}
	for node := uint32(1); node <= 40; node++ {
		machine := (node + 1) / 2
		whole.Nodes = append(whole.Nodes, &clusterpb.Node{Id: node, Incarnation: 1, Store: true, Machine: fmt.Sprint(machine), Zone: fmt.Sprint(machine % 4)})
	}
	for home := uint32(1); home <= 30; home++ {
		replicas := []*clusterpb.Replica{{Id: uint64(replicaOn(home))}}
		whole.Namespaces = append(whole.Namespaces, &clusterpb.Namespace{Id: tiles + uint64(home), ReplicaSet: &clusterpb.ReplicaSet{Home: home, Replicas: replicas}})
	}
	m := cluster.NewMap(whole)
	var known placements
	for _, ns := range whole.Namespaces {
		keepers, replica := known.preferred(m, ns.Id), m.Node(ns.ReplicaSet.Home)
		if keepers[0].Zone == keepers[1].Zone || cluster.SameMachine(keepers[0], replica) || cluster.SameMachine(keepers[1], replica) {
			t.Errorf("beside a replica on %v, the keepers are %v", replica, keepers)
		}
	}
}

func TestANewLeaderOwnsUpToTheLagThatItTakesOver(t *testing.T) {
	r := newRig(t)
	r.awaitHeld(r.commit(1), r.ranked[:2]...)
	for _, node := range r.ranked {
		r.mesh.Stop(node)
	}
	index := r.commit(1)
	r.await("the follower has seen the entry", func() bool {
		seen := make(chan bool)
		r.follower.post(func() { seen <- r.follower.unsettle(tiles).goal == index })
		return <-seen
	})
	handedOver := time.Now()
	r.handOvers.Add(1)
	r.await("the new leader has a lag", func() bool { return r.follower.Figures().Lag > 0 })
	if since := r.follower.Figures().oldest; since.After(handedOver) {
		t.Errorf("the lag began again, %v after the hand-over", since.Sub(handedOver))
	}
}

// cite returns once a new snapshot may be shown, with the number of keepers that have it then.
func (r *rig) cite(up []uint32) (keepers int) {
	r.mu.Lock()
	r.logged.SnapshotsIndex = r.applied + 1
	r.mu.Unlock()
	index := r.commit(1)
	if !r.backedUpWithin(timeout, r.leader, index) {
		r.t.Fatal("the snapshot is never shown")
	}
	return len(slices.DeleteFunc(slices.Clone(up), func(node uint32) bool { return r.held(node) < index }))
}

func TestASnapshotIsShownOnlyOnceTwoKeepersHaveIt(t *testing.T) {
	r := newRig(t)
	r.awaitHeld(r.commit(1), r.ranked[:2]...)
	if r.mesh.Stop(r.ranked[0]); r.cite(r.ranked[1:]) < 2 {
		t.Error("beside a keeper that is away, one disk has the snapshot")
	}
	r.mesh.Stop(r.ranked[2])
	r.mesh.Stop(r.ranked[3])
	r.rootDown.Store(true)
	r.mu.Lock()
	r.logged.SnapshotsIndex = r.applied + 1
	r.mu.Unlock()
	if index := r.commit(1); r.backedUpWithin(20*round, r.leader, index) || r.leader.Covers(tiles, index) {
		t.Error("one keeper's word shows a snapshot, or its removal, while the root is down")
	}
	r.rootDown.Store(false)
	if r.cite(r.ranked[1:2]); r.record().ReachedAlone != r.held(r.ranked[1]) {
		t.Error("a snapshot rests on one disk, and a recovery would not know if that went back")
	}
}

func TestAKeeperThatHasRestartedMayBeOldUntilItHasCaughtUpWithALeader(t *testing.T) {
	r := newRig(t)
	keeper := r.ranked[0]
	mayBeOld := func() bool {
		holding, err := r.keepers[keeper].take(&backuppb.Item{Group: tiles}, true, nil)
		must(t, err)
		return holding.MayBeOld
	}
	r.losePower(keeper)
	if r.awaitHeld(r.commit(1), keeper); mayBeOld() {
		t.Error("it is doubted though it has all")
	}
	r.mesh.Stop(1)
	if r.losePower(keeper); !mayBeOld() {
		t.Error("it is not doubted after a restart")
	}
}
