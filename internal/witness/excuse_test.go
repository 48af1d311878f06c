package witness

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/cluster"
	"github.com/tidewater-imaging/varve/internal/consensus"
	"github.com/tidewater-imaging/varve/internal/membership"
	"github.com/tidewater-imaging/varve/internal/transport"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/witnesspb"
)

func voter(node uint32) consensus.ReplicaID {
	return consensus.NewReplicaID(transport.Peer{Node: node, Incarnation: 1}, 1)
}

func lostVoter() consensus.Absence {
	return consensus.Absence{Group: cluster.RootGroup, Voter: voter(2), Lost: true}
}

func (l *life) doesWithout(a consensus.Absence) bool { return l.Excused(a) || l.Forgoes(a) }

func (r *rig) expectNoExcuse(l *life) {
	r.t.Helper()
	r.await("the watchers have found nothing", func() bool { return l.Count() > 0 })
	r.throughout("a lost voter is waited for", func() bool { return !l.doesWithout(lostVoter()) })
}

func TestALostVoterIsExcusedAfterACleanStopButNotAfterTheCrashThatFollows(t *testing.T) {
	r := newRig(t, 4)
	l := r.start(subject, r.stop(subject))
	r.await("it is excused", func() bool { return l.doesWithout(lostVoter()) })
	if l.doesWithout(consensus.Absence{Group: cluster.RootGroup, Voter: voter(2)}) {
		t.Fatal("a voter that is only silent is excused")
	}
	r.change(2, func(node *clusterpb.Node) { node.Incarnation++ })
	l = r.start(subject, r.crash(subject))
	r.expectNoExcuse(l)
	r.change(2, func(node *clusterpb.Node) { node.GivenUp = 1 })
	r.await("the operator's word counts", func() bool { return l.Excused(lostVoter()) })
}

func TestAStopOnProbationIsNotClean(t *testing.T) {
	r := newRig(t, 4)
	r.start(subject, r.crash(subject))
	r.awaitWitnessed()
	r.expectNoExcuse(r.start(subject, r.stopAs(subject, false)))
}

func TestAFolderFromAnotherTimeMakesAStopUnclean(t *testing.T) {
	r := newRig(t, 4)
	image := r.stop(subject)
	must(t, membership.SaveRecord(image, folder, stopFile, &pb.Stop{Mark: &pb.Mark{Run: 1, Count: 1}}))
	r.expectNoExcuse(r.open(subject, image, false))
}

func TestWitnessesThatLostTheirDisksCountAgainstACleanStop(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		witnesses uint32
		wiped     []uint32
	}{{4, []uint32{2, 3}}, {4, []uint32{2, 3, 5}}, {5, []uint32{2, 3, 5}}, {2, []uint32{2, 3}}} {
		t.Run(fmt.Sprint(len(c.wiped), " of ", c.witnesses), func(t *testing.T) {
			r := newRig(t, c.witnesses+1)
			image := r.stop(subject)
			for _, wiped := range c.wiped {
				r.crash(wiped)
				r.change(wiped, func(node *clusterpb.Node) { node.Incarnation++ })
				blank := vfs.NewCrashableMem()
				must(t, blank.MkdirAll(folder, 0o700))
				r.open(wiped, blank, true)
			}
			r.expectNoExcuse(r.start(subject, image))
		})
	}
}

func TestWitnessesOfAStopKnowOfTheNextRunThoughTheyAreNoWatchers(t *testing.T) {
	r := newRig(t, 12)
	image := r.stop(subject)
	l := r.start(subject, image)
	for _, peer := range l.candidates(r.maps.Map()) {
		r.await("a witness has saved the run", func() bool {
			saved := &Witness{Config: Config{FS: r.lives[peer.Node].image(), Dir: "/"}}
			must(t, saved.load())
			return entryOf(saved.ledger, l.self).Mark.GetRun() == l.run
		})
	}
	r.crash(subject)
	for _, watcher := range r.watchers() {
		r.crash(watcher)
	}
	r.expectUnfit(r.start(subject, image))
}

func TestAVoterThatHasLeftIsExcusedByOneWhoKnowsAllThatRemain(t *testing.T) {
	r := newRig(t, 4)
	l := r.start(subject, r.crash(subject))
	seating, delta := &clusterpb.Seating{Generation: 1, Epoch: 2}, &clusterpb.Delta{ClusterId: r.maps.Map().ClusterID(), Epoch: 2}
	for _, node := range []uint32{1, 3, 4} {
		seating.Seats, delta.Root = append(seating.Seats, &clusterpb.Seat{Replica: uint64(voter(node))}), append(delta.Root, uint64(voter(node)))
	}
	delta.RootSeating = seating
	r.maps.Merge(delta)
	all := []consensus.ReplicaID{voter(1), voter(2), voter(3), voter(4)}
	if !l.Excused(consensus.Absence{Group: cluster.RootGroup, Voter: voter(2), Voters: all}) {
		t.Error("a voter that has left is waited for")
	}
	if l.Excused(consensus.Absence{Group: cluster.RootGroup, Voter: voter(2), Voters: all[:3]}) {
		t.Error("it is excused by an image that does not know its successor")
	}
	if l.Excused(consensus.Absence{Group: cluster.RootGroup, Voter: voter(3), Voters: all}) {
		t.Error("a voter that has a seat is excused")
	}
}
