package witness

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/witnesspb"
)

func TestWitnessesThatHaveRestartedProveNothingButExcuseALostVoter(t *testing.T) {
	r := newRig(t, 4)
	image := r.stop(subject)
	for witness := uint32(2); witness <= 3; witness++ {
		r.start(witness, r.stop(witness))
	}
	// The second start follows a stop on probation, which they have seen.
	for range 2 {
		l := r.start(subject, image)
		r.expectStanding(l, Unproven)
		r.awaitRecorded(2, 3, 4)
		r.await("a lost voter is excused", func() bool { return l.Forgoes(lostVoter()) })
		if l.Vouches(voter(2).Peer()) || !l.Vouches(voter(4).Peer()) {
			t.Fatal("only the witness that has run ever since should vouch")
		}
		image = r.stopAs(subject, false)
	}
}

func TestAWitnessThatMayHaveForgottenARunIsNotFirsthandAfterACleanRestart(t *testing.T) {
	t.Parallel()
	const witness = 3
	for name, forget := range map[string]func(r *rig, running, stopped *vfs.MemFS){
		"its ledger is lost": func(r *rig, _, _ *vfs.MemFS) {
			disk := r.stop(witness)
			must(r.t, disk.Remove("/"+ledgerFile))
			r.open(witness, disk, false)
		},
		"it is an image of itself running": func(r *rig, running, _ *vfs.MemFS) {
			r.crash(witness)
			r.start(witness, running)
		},
		"it is an image of itself stopped, and is told so": func(r *rig, _, stopped *vfs.MemFS) {
			r.crash(witness)
			l := r.start(witness, stopped)
			l.mu.Lock()
			defer l.mu.Unlock()
			l.takeTestimony(voter(2).Peer(), &pb.Memory{LastRun: l.run + 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 4)
			image := r.stop(subject)
			stopped := r.stop(witness)
			// No other node hears of either from here on, and neither is cleared to leave a mark.
			r.isolate(witness, r.mesh.Cut)
			running := r.start(witness, stopped).image()
			r.start(subject, image)
			r.awaitRecorded(witness)
			r.crash(subject)
			forget(r, running, stopped)
			r.start(witness, r.stop(witness))
			l := r.start(subject, image)
			if r.awaitRecorded(witness); l.Firsthand(voter(witness).Peer()) {
				t.Fatal("it passes for firsthand")
			}
		})
	}
}

func TestAFellowVoterHearsOfARunAndSeesItsStopThoughItIsNoWitness(t *testing.T) {
	r := newRig(t, 20)
	l, fellow := r.start(subject, r.stop(subject)), uint32(20)
	l.mu.Lock()
	for l.witnesses[voter(fellow).Peer()] != nil {
		fellow--
	}
	l.mu.Unlock()
	other := r.start(fellow, r.crash(fellow))
	seats := []*clusterpb.Seat{{Replica: uint64(voter(subject))}, {Replica: uint64(voter(fellow))}}
	r.maps.Merge(&clusterpb.Delta{
		ClusterId: r.maps.Map().ClusterID(), Epoch: 2,
		Root: convert(seats, (*clusterpb.Seat).GetReplica), RootSeating: &clusterpb.Seating{Generation: 1, Epoch: 2, Seats: seats},
	})
	r.await("it has heard of the run", func() bool {
		other.mu.Lock()
		defer other.mu.Unlock()
		return entryOf(other.ledger, l.self).Run == l.run
	})
	l = r.start(subject, r.stop(subject))
	r.await("it vouches", func() bool { return l.Vouches(voter(fellow).Peer()) && l.Firsthand(voter(fellow).Peer()) })
}
