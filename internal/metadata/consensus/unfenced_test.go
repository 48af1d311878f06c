package consensus

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

func TestNotariesAloneCanTellWhetherAFenceWouldHoldAlsoAfterAPowerCut(t *testing.T) {
	onStrictStage(t, 3, 10, 3, func(s strictStage) {
		sets := notary.EncodeSets([][]uint64{quorum.Notaries(s.status(1, 1).Notaries).ToWire()})
		for _, o := range s.offices {
			o.tell(&consensuspb.Note{Group: 2, Term: 2, LastTerm: 2, LastIndex: 2, Sets: sets}) // The file has those once.
			o.losePower()
		}
		for _, c := range []struct {
			group  uint64
			silent int
			holds  bool
		}{{1, 3, true}, {2, 3, true}, {1, 4, false}, {3, 0, false}} {
			if notary.FenceWouldHold(s.t.Context(), s.mesh.Net(10), c.group, peersOf(upTo(10)[c.silent:]), nil) != c.holds {
				s.t.Errorf("want %+v", c)
			}
		}
	})
}

func itself(peer transport.Peer) transport.Peer { return peer }

// Between the removal of node 4 and the joining of node 5 there were three machines.
func TestASetThatHasDwindledBelowFourConfirmsNoReplica(t *testing.T) {
	onStrictStage(t, 3, 5, 0, func(s strictStage) {
		ctx := s.t.Context()
		must(s.t, s.host(1).NameNotaries(ctx, 1, strictSet("abcd", quorum.Silence{})))
		s.commit(1, 1, 0)
		if _, known := s.host(1).MissedRemovals(ctx, peersOf(upTo(4)), itself, 1); !known {
			s.t.Error("the whole set is not believed")
		}
		if _, known := s.host(1).MissedRemovals(ctx, peersOf([]int{1, 2, 3, 5}), itself, 1); known {
			s.t.Error("machines are believed that may have been too few to record a removal")
		}
	})
}

func TestMachinesThatHaveJoinedSinceARemovalConfirmNoReplica(t *testing.T) {
	onStrictStage(t, 3, 12, 3, func(s strictStage) {
		ctx := s.t.Context()
		must(s.t, s.host(1).NameNotaries(ctx, 1, strictSet("abcdefgh", quorum.Silence{Nodes: 1})))
		s.commit(1, 1, 0)
		for n := 4; n <= 8; n++ {
			s.stop(n)
		}
		if _, known := s.host(1).MissedRemovals(ctx, peersOf(upTo(12)), itself, 1); known {
			s.t.Error("three of the set and four newcomers are believed")
		}
	})
}

func TestARemovalThatIsRecordedOutlastsTwoOldNotaries(t *testing.T) {
	const unapplied = 1000
	onStrictStage(t, 3, 7, 1, func(s strictStage) {
		ctx, machines, goBack := s.t.Context(), peersOf(upTo(7)), s.imageWhole(1, 4)
		s.stop(6)
		s.stop(7)
		if unheard := notary.RecordRemoval(ctx, s.mesh.Net(1), machines, 1, unapplied, "draft"); len(unheard) != 2 {
			s.t.Fatalf("without two of seven, %v are unheard", unheard)
		}
		s.bringBack(6)
		s.eventually("six are enough", func() bool { return notary.RecordRemoval(ctx, s.mesh.Net(1), machines, 1, unapplied, "draft") == nil })
		s.stop(2)
		s.stop(3)
		s.stop(5)
		s.bringBack(7)
		goBack()
		s.eventually("four can tell", func() bool {
			missed, known := s.host(1).MissedRemovals(ctx, machines, itself, 1)
			if known && !slices.Equal(missed, []string{"draft"}) {
				s.t.Fatalf("they tell of %q", missed)
			}
			return known
		})
		s.offices[6].losePower()
		if _, known := s.host(1).MissedRemovals(ctx, machines, itself, 1); known {
			s.t.Error("the one that has the removal, and no longer its name, confirms a replica that lacks it")
		}
		s.stop(6)
		if _, known := s.host(1).MissedRemovals(ctx, machines, itself, 1); known {
			s.t.Error("three that lack it are believed")
		}
	})
}

func TestARenewedNoteHasItsGroupsRemovals(t *testing.T) {
	onStrictStage(t, 3, 5, 0, func(s strictStage) {
		ctx := s.t.Context()
		if unheard := notary.RecordRemoval(ctx, s.mesh.Net(1), peersOf(upTo(5)), 1, 4, ""); unheard != nil {
			s.t.Fatalf("%v are unheard", unheard)
		}
		s.offices[4].loseNotes()
		s.offices[4].tell(&consensuspb.Note{Group: 1, Term: 2, LastTerm: 2, LastIndex: 5}) // as for a commit
		must(s.t, s.host(1).RenewNotes(ctx))
		if note := s.offices[4].tell(&consensuspb.Note{Group: 1}); note.LastTerm == notary.CannotTell || note.Removed != 4 {
			s.t.Errorf("the notary says %v", note)
		}
	})
}
