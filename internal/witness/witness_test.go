package witness

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/cluster"
	"github.com/tidewater-imaging/varve/internal/consensus"
	"github.com/tidewater-imaging/varve/internal/membership"
	"github.com/tidewater-imaging/varve/internal/transport"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/witnesspb"
)

func TestTheCounterRisesWithSyncedWritesAndNotWithout(t *testing.T) {
	r := newRig(t, 4)
	r.write()
	count := r.lives[subject].Count()
	r.throughout("an idle node's counter stands", func() bool { return r.lives[subject].Count() == count })
}

func TestADiskThatLostOnlyUnsyncedWritesIsNeverBehind(t *testing.T) {
	r := newRig(t, 4)
	for range 10 {
		l := r.start(subject, r.crash(subject))
		r.expectStanding(l, Unproven)
		// The crash follows the first word of the mark at once, so a mark that was told before its sync would show.
		r.await("a watcher has the mark", func() bool { return l.Witnessed() > 0 })
	}
}

func TestAnOldImageIsFoundOutAfterAllItsWatchersLostPowerAndStaysSo(t *testing.T) {
	r := newRig(t, 4)
	image := r.lives[subject].image()
	r.write()
	r.crash(subject)
	for _, watcher := range r.watchers() {
		r.start(watcher, r.crash(watcher))
	}
	old := r.start(subject, image)
	r.expectUnfit(old)
	config := old.Config
	config.FS = old.image()
	if _, err := Open(config); !errors.As(err, &membership.Unfit{}) {
		t.Fatalf("the next start gives %v", err)
	}
}

func TestTheOneWatcherThatKnowsIsHeardHoweverLateItAnswers(t *testing.T) {
	r := newRig(t, 4)
	watchers, images := r.watchers(), map[uint32]*vfs.MemFS{}
	for id, l := range r.lives {
		images[id] = l.image()
	}
	r.write()
	r.crash(subject)
	knowing := r.crash(watchers[0])
	for _, watcher := range watchers[1:] {
		r.crash(watcher)
		r.start(watcher, images[watcher])
	}
	old := r.start(subject, images[subject])
	r.await("the others have its new mark", func() bool { return old.Witnessed() > 0 })
	r.start(watchers[0], knowing)
	r.expectUnfit(old)
}

func TestALostLedgerDoesNotMakeASoundDiskOld(t *testing.T) {
	r := newRig(t, 4)
	r.write()
	image := r.stop(subject)
	file, err := image.Create("/"+ledgerFile, vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, file.Close())
	r.expectStanding(r.open(subject, image, false), Proven)
	r.write()
}

func TestACleanStopIsProvenByAMajorityAndOnlyOnce(t *testing.T) {
	r := newRig(t, 8)
	image := r.stop(subject)
	for away := uint32(2); away <= 4; away++ {
		r.mesh.Cut(away)
	}
	r.expectStanding(r.start(subject, image), Proven)
	r.crash(subject)
	// The next majority shares one witness with the first, which has been stopped and started since.
	r.start(5, r.stop(5))
	for away := uint32(2); away <= 4; away++ {
		r.mesh.Heal(away)
		r.mesh.Cut(away + 4)
	}
	r.expectStanding(r.start(subject, image), Unproven)
}

func TestAStartIsPendingForAsLongAsAMajorityMayConfirmIt(t *testing.T) {
	r := newRig(t, 6)
	image := r.stop(subject)
	for away := uint32(2); away <= 4; away++ {
		r.mesh.Cut(away)
	}
	l := r.start(subject, image)
	r.throughout("it is pending", func() bool { return l.Standing() == Pending })
	// A stop on probation names the same witnesses again, though the two that answer could be made a majority.
	r.change(2, func(node *clusterpb.Node) { node.Down, node.WrittenOff = true, true })
	l = r.start(subject, r.stopAs(subject, false))
	r.throughout("it is pending again", func() bool { return l.Standing() == Pending })
	for away := uint32(2); away <= 4; away++ {
		r.change(away, func(node *clusterpb.Node) { node.Incarnation++ })
	}
	r.expectStanding(l, Unproven)
}

func TestAStartWhoseWitnessesAreWrittenOffKeepsItsDiskAndIsProvenWhenTheyReturn(t *testing.T) {
	r := newRig(t, 4)
	image := r.stop(subject)
	for away := uint32(2); away <= 3; away++ {
		r.mesh.Cut(away)
		r.change(away, func(node *clusterpb.Node) { node.Down, node.WrittenOff = true, true })
	}
	l := r.start(subject, image)
	r.throughout("it is pending", func() bool { return l.Standing() == Pending })
	r.mesh.Heal(2)
	r.expectStanding(l, Proven)
}

func TestARunFromAnEarlierImageThatReachedOneNodeSpoilsTheProofHoweverLateThatAnswers(t *testing.T) {
	r := newRig(t, 12)
	running, first := r.lives[subject].image(), r.lives[subject]
	stopped := r.stop(subject)
	// It is a neighbour, and has no mark that would make the image unfit.
	knowing := uint32(2)
	for ; knowing < 12 && slices.Contains(first.nextWitnesses, voter(knowing).Peer()); knowing++ {
	}
	if !slices.Contains(neighbours(r.maps.Map(), subject), voter(knowing).Peer()) {
		t.Fatalf("every neighbour is among the witnesses %v", first.nextWitnesses)
	}
	r.isolate(knowing, r.mesh.Cut)
	r.start(subject, running)
	r.awaitRecorded(knowing)
	r.crash(subject)
	r.isolate(knowing, r.mesh.Heal)
	r.mesh.Cut(knowing)
	l := r.start(subject, stopped)
	r.expectStanding(l, Proven)
	r.mesh.Heal(knowing)
	r.await("the store is to be checked", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.standing == Unproven && l.owesCheck(r.maps.Map())
	})
	if <-l.ended; !errors.Is(l.err, ErrRefuted) {
		t.Fatalf("it ended with %v", l.err)
	}
	if r.start(subject, r.stop(subject)).stop != nil {
		t.Fatal("a stop has washed the doubt away")
	}
}

// isolate cuts or heals every node but the subject and one other.
func (r *rig) isolate(other uint32, do func(uint32)) {
	for id := range r.lives {
		if id != subject && id != other {
			do(id)
		}
	}
}

func TestARunTakesNoShardsUntilANeighbourHasSavedIt(t *testing.T) {
	r := newRig(t, 4)
	image := r.crash(subject)
	r.isolate(subject, r.mesh.Cut)
	l := r.start(subject, image)
	mayStore := func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.mayStore()
	}
	r.throughout("it takes none", func() bool { return !mayStore() })
	r.mesh.Heal(3)
	r.await("it may", mayStore)
	saved := &Witness{Config: Config{FS: r.crash(3), Dir: "/"}}
	if must(t, saved.load()); entryOf(saved.ledger, l.self).Run != l.run {
		t.Fatal("the neighbour's disk lacks the run")
	}
}

// stuckFS makes no file until it is let go, and then fails to.
type stuckFS struct {
	vfs.FS
	letGo chan struct{}
}

func (s stuckFS) Create(string, vfs.DiskWriteCategory) (vfs.File, error) {
	<-s.letGo
	return nil, errors.New("the disk has failed")
}

func TestAWitnessWhoseDiskFailsOrHangsHoldsUpNoGroupAndProvesNothing(t *testing.T) {
	for name, hangs := range map[string]bool{"fails": false, "hangs": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 3)
			disk := stuckFS{letGo: make(chan struct{})}
			r.wrap = func(files vfs.FS) vfs.FS { disk.FS = files; return disk }
			r.start(2, r.stop(2))
			if r.wrap = nil; hangs {
				defer close(disk.letGo)
			} else {
				close(disk.letGo)
			}
			l := r.start(subject, r.stop(subject))
			if r.awaitRecorded(2, 3); l.Proven() || l.Vouches(voter(2).Peer()) || l.Firsthand(voter(2).Peer()) {
				t.Fatal("a run that one of two witnesses could forget is proven")
			}
		})
	}
}

func TestAProvenStartHasItsStoreCheckedIfTheRootKnowsOfACrashSinceItsStop(t *testing.T) {
	r := newRig(t, 4)
	l := r.start(subject, r.stop(subject))
	r.expectStanding(l, Proven)
	owes := func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.owesCheck(r.maps.Map())
	}
	if owes() {
		t.Fatal("a proven start owes a check")
	}
	r.change(subject, func(node *clusterpb.Node) { node.Crashes++ })
	if l = r.start(subject, r.stop(subject)); !owes() {
		t.Fatal("a stop has washed the debt away")
	}
}

func TestWitnessesThatCrashedSinceAStopConfirmNothing(t *testing.T) {
	r := newRig(t, 4)
	image := r.stop(subject)
	for witness := uint32(2); witness <= 3; witness++ {
		r.start(witness, r.crash(witness))
	}
	r.expectStanding(r.start(subject, image), Unproven)
	r.awaitRecorded(2, 3)
	// They have now heard from it, but a stop on probation gains nothing by that.
	r.expectStanding(r.start(subject, r.stopAs(subject, false)), Unproven)
}

func TestWithHalfOfTheOthersDeadACleanRestartIsProven(t *testing.T) {
	for _, nodes := range []uint32{3, 7} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			r := newRig(t, nodes)
			for dead := nodes/2 + 2; dead <= nodes; dead++ {
				r.crash(dead)
			}
			r.expectStanding(r.start(subject, r.stop(subject)), Proven)
		})
	}
}

func TestAFolderFromAnotherStopSpoilsTheProof(t *testing.T) {
	r := newRig(t, 4)
	image := r.stop(subject)
	must(t, membership.SaveRecord(image, folder, stopFile, &pb.Stop{Mark: &pb.Mark{Run: 1, Count: 1}}))
	r.expectStanding(r.open(subject, image, false), Unproven)
}

func TestAnUnprovenStartThatHasNotReachedTheRootLeavesItsDoubtsToTheNext(t *testing.T) {
	r := newRig(t, 4)
	r.start(subject, r.crash(subject))
	r.awaitWitnessed()
	l := r.start(subject, r.stop(subject))
	r.expectStanding(l, Proven)
	unsure := l.Unsure(99, consensus.NewReplicaID(l.self, 1))
	l.mu.Lock()
	defer l.mu.Unlock()
	if owes := l.owesCheck(r.maps.Map()); !owes || !unsure {
		t.Fatalf("it owes a check: %v; it doubts a new replica: %v", owes, unsure)
	}
}

func TestNobodyIsExcusedUntilTheWatchersHaveFoundNothing(t *testing.T) {
	r := newRig(t, 6)
	gone := consensus.NewReplicaID(transport.Peer{Node: r.watchers()[0], Incarnation: 1}, 1)
	present := consensus.NewReplicaID(transport.Peer{Node: r.watchers()[1], Incarnation: 1}, 1)
	image := r.crash(subject)
	r.crash(gone.Peer().Node)
	r.change(gone.Peer().Node, func(node *clusterpb.Node) { node.Incarnation, node.GivenUp = 2, 1 })
	for _, watcher := range r.watchers() {
		r.mesh.Cut(watcher)
	}
	l := r.start(subject, image)
	r.throughout("a voter that was given up is waited for", func() bool { return !l.Excused(consensus.Absence{Group: cluster.RootGroup, Voter: gone}) })
	for _, watcher := range r.watchers() {
		r.mesh.Heal(watcher)
	}
	r.await("it is excused", func() bool { return l.Excused(consensus.Absence{Group: cluster.RootGroup, Voter: gone}) })
	if l.Excused(consensus.Absence{Group: cluster.RootGroup, Voter: present}) {
		t.Fatal("a voter that is there is excused")
	}
}
