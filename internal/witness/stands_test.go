package witness

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// fellow shares a group with the subject, and decider is the witness whose answer proves the fellow's start.
	fellow  = 2
	decider = 6
)

func (r *rig) fellowStands() bool { return r.lives[subject].Stands(voter(fellow).Peer()) }

// fellowSaid returns what the subject has heard from the fellow.
func (r *rig) fellowSaid() testimony {
	l := r.lives[subject]
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.witnessAt(voter(fellow).Peer()).testimony
}

// startBesidePendingFellow restarts both cleanly. The subject's start is proven, and the fellow's waits for the decider.
func startBesidePendingFellow(t *testing.T) *rig {
	r := newRig(t, 6)
	fellowImage := r.stop(fellow)
	r.start(3, r.stop(3))
	image := r.stop(subject)
	r.mesh.Cut(decider)
	r.start(fellow, fellowImage)
	r.expectStanding(r.start(subject, image), Proven)
	r.awaitRecorded(fellow)
	if said := r.fellowSaid(); !said.pending || !said.firsthand || said.vouches {
		t.Fatalf("the fellow said %+v", said)
	}
	return r
}

// restartFellowProven returns once the subject has heard that the fellow's next run is proven.
func (r *rig) restartFellowProven() {
	r.t.Helper()
	l := r.start(fellow, r.stop(fellow))
	r.expectStanding(l, Proven)
	r.await("the subject has heard", func() bool { said := r.fellowSaid(); return said.current && !said.pending })
}

func TestAFellowVoterStandsOnceItsOwnStartIsProvenAndNotBefore(t *testing.T) {
	r := startBesidePendingFellow(t)
	// By the end the subject has no new mark to bring, so it visits only to learn how the fellow stands.
	r.throughout("a pending start counts for nothing", func() bool { return !r.fellowStands() })
	r.mesh.Heal(decider)
	r.await("it stands", r.fellowStands)
	r.start(subject, r.stopAs(subject, false))
	r.await("it stands after a stop on probation too", r.fellowStands)
}

// The run that answered may have been an old image, which has been found out and has stopped cleanly since.
func TestAFellowVoterStandsOnlyInTheRunThatFirstAnswered(t *testing.T) {
	r := startBesidePendingFellow(t)
	if r.restartFellowProven(); r.fellowStands() {
		t.Fatal("the proof of a later run counts for what an earlier one said")
	}
}

// Such an image has heard from the subject by then, and so passes for firsthand.
func TestAStopOnProbationDoesNotLetALaterRunOfAFellowVoterStand(t *testing.T) {
	r := startBesidePendingFellow(t)
	r.restartFellowProven()
	for range 2 {
		r.expectStanding(r.start(subject, r.stopAs(subject, false)), Proven)
		if r.awaitRecorded(fellow); r.fellowStands() {
			t.Fatal("a stop has washed the doubt away")
		}
	}
	image := r.stop(subject)
	r.expectStanding(r.start(fellow, r.stop(fellow)), Proven)
	r.start(subject, image)
	r.await("it stands after a stop that was settled", r.fellowStands)
}

func TestAFellowVoterThatMayLackARunDoesNotStand(t *testing.T) {
	t.Parallel()
	// Each lacks just one of the things that it takes.
	for name, c := range map[string]struct {
		meanwhile        func(*rig)
		standing         Standing
		firsthand, saved bool
	}{
		"its start is not proven": {func(r *rig) {
			image := r.stop(fellow)
			r.start(3, r.stop(3))
			r.start(4, r.stop(4))
			r.start(5, r.stop(5))
			r.start(fellow, image)
		}, Unproven, true, true},
		"it is newborn, and no witness has proven anything": {func(*rig) {}, Proven, true, true},
		"it has crashed, and then restarted cleanly": {func(r *rig) {
			r.await("its run is on its own disk", func() bool { return r.lives[fellow].Count() > 0 })
			r.start(fellow, r.crash(fellow))
			r.start(fellow, r.stop(fellow))
		}, Proven, false, true},
		"its ledger is lost": {func(r *rig) {
			disk := r.stop(fellow)
			must(r.t, disk.Remove("/"+ledgerFile))
			r.open(fellow, disk, false)
		}, Proven, false, true},
		"it cannot save the run": {func(r *rig) {
			failed := make(chan struct{})
			close(failed)
			r.wrap = func(files vfs.FS) vfs.FS { return stuckFS{FS: files, letGo: failed} }
			r.start(fellow, r.stop(fellow))
			r.wrap = nil
		}, Proven, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 6)
			image := r.stop(subject)
			c.meanwhile(r)
			r.expectStanding(r.lives[fellow], c.standing)
			r.start(subject, image)
			r.await("it has answered", func() bool {
				return r.lives[subject].Recorded(voter(fellow).Peer()) && r.fellowSaid().current == c.saved
			})
			if said := r.fellowSaid(); r.fellowStands() || said.firsthand != c.firsthand {
				t.Fatalf("it stands: %v; it said %+v", r.fellowStands(), said)
			}
		})
	}
}
