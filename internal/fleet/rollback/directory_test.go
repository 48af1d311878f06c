package rollback

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func voter(node uint32) consensus.ReplicaID {
	return consensus.NewReplicaID(transport.Peer{Node: node, Incarnation: 1}, 1)
}

func TestAVoterHasLostItsDiskOnceItHasASuccessorAndNotWhileItIsOnlyAway(t *testing.T) {
	r := newRig(t, 4)
	l := r.start(subject, r.crash(subject))
	r.crash(2)
	r.change(2, func(node *clusterpb.Node) { node.Down, node.DeclaredDead = true, true })
	if l.LostDisk(cluster.RootGroup, voter(2)) {
		t.Fatal("a voter that is only silent counts as lost")
	}
	r.change(2, func(node *clusterpb.Node) { node.Incarnation++ })
	if !l.LostDisk(cluster.RootGroup, voter(2)) || l.LostDisk(cluster.RootGroup, voter(3)) {
		t.Fatal("just the voter that was replaced should count as lost")
	}
}

func TestSilentWatchersGetTheirTimeToFindADiskOldAndNoMore(t *testing.T) {
	r := newRig(t, 6)
	image := r.crash(subject)
	for _, watcher := range r.watchers() {
		r.mesh.Cut(watcher)
	}
	l := r.start(subject, image)
	if r.await("the disk counts as checked", l.Checked); time.Since(l.started) < stragglerTime {
		t.Fatal("the watchers were not waited for")
	}
}

func TestADiskThatWasFoundOldNeverCountsAsChecked(t *testing.T) {
	r := newRig(t, 4)
	image := r.lives[subject].image()
	r.write()
	r.crash(subject)
	old := r.start(subject, image)
	r.expectRolledBack(old)
	r.throughout("it does without no voter", func() bool { return !old.Checked() })
}

func TestARestartThatHasNotReachedTheRootDoubtsEveryReplicaThatItMakes(t *testing.T) {
	r := newRig(t, 4)
	if r.lives[subject].MayHaveHad(99, voter(subject)) || !r.start(subject, r.crash(subject)).MayHaveHad(99, voter(subject)) {
		t.Fatal("only the disk that has a past should doubt")
	}
}

// The image lacks a change of members that came too soon after it for the counter to show.
func TestADiskWhoseMapIsOlderThanAWatchersWaitsForThatBeforeItDoesWithoutAVoter(t *testing.T) {
	r := newRig(t, 4)
	image, theirs, own := r.crash(subject), r.maps, cluster.NewCache()
	own.Merge(theirs.Map().Since(0))
	r.change(2, func(node *clusterpb.Node) { node.Cores++ })
	r.maps = own
	l := r.start(subject, image)
	r.await("its watchers have found nothing", func() bool { return l.Count() > 0 })
	if l.Checked() && time.Since(l.started) < stragglerTime {
		t.Fatal("it would go by its old map")
	}
	if own.Merge(theirs.Map().Since(0)); !l.Checked() {
		t.Fatal("it still waits")
	}
}
