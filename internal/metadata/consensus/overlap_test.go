package consensus

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/backing"
)

// countUnanswered has commands meet the notaries' syncs at every phase.
func (s strictStage) countUnanswered(sync time.Duration) (failed int) {
	for _, o := range s.offices {
		o.fs.SetHook(slowSyncs("/notes", sync))
		defer o.fs.SetHook(nil)
	}
	var answers []<-chan error
	for range 30 {
		answers = append(answers, s.begin(1, 1, 0))
		time.Sleep(sync / 7)
	}
	for _, answer := range answers {
		if <-answer != nil {
			failed++
		}
	}
	return failed
}

func TestCommandsAreAnsweredWhileTheNotariesSyncsTakeOverFourSeconds(t *testing.T) {
	for silent := 1; silent <= 3; silent++ {
		onStrictStage(t, 3, 7+silent, silent, func(s strictStage) {
			if failed := s.countUnanswered(4500 * time.Millisecond); failed > 0 {
				s.t.Errorf("%d commands had no answer", failed)
			}
			s.verify(1, 1, 2, 3)
		})
	}
}

// A command waits for two syncs of the log, and then for two of the notaries.
func TestCommandsAreAnsweredWhileTheVotersSyncsAreSlowToo(t *testing.T) {
	for _, sync := range []time.Duration{2200 * time.Millisecond, 4 * time.Second, 4900 * time.Millisecond} {
		onStrictStage(t, 3, 8, 1, func(s strictStage) {
			for _, n := range upTo(3) {
				s.nodes[n].fs.SetHook(slowSyncs("/log", sync))
				defer s.nodes[n].fs.SetHook(nil)
			}
			if failed := s.countUnanswered(sync); failed > 0 {
				s.t.Errorf("%d commands had no answer", failed)
			}
		})
	}
}

func TestNoOverlappingNoteCountsBeforeItsNotariesHaveIt(t *testing.T) {
	onStrictStage(t, 3, 8, 1, func(s strictStage) {
		defer s.stallANote()()
		s.passTicks(1, backing.OverlapTicks)
		answer := s.begin(1, 1, 0)
		s.passTicks(1, 2*backing.OverlapTicks)
		s.inside(1, func(r *replica) {
			if r.backing.LaterNotes() != 1 || len(answer) > 0 {
				s.t.Errorf("%d notes overlap, and %d commands are answered", r.backing.LaterNotes(), len(answer))
			}
		})
	})
}
