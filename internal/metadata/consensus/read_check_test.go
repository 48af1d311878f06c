package consensus

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/backing"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// stallANote leaves a command waiting for the notaries' disks, until the returned function is called.
func (s strictStage) stallANote() (resume func()) {
	resumed := make(chan struct{})
	for _, o := range s.offices {
		o.fs.SetHook(func(op disktest.Op, _ string) error {
			if op == disktest.Sync {
				<-resumed
			}
			return nil
		})
	}
	answer := s.begin(1, 1, 0)
	if s.passTicks(1, backing.SlowNoteTicks); len(answer) > 0 {
		s.t.Error("a command is answered without a note")
	}
	return func() { close(resumed); s.t.Log("the command gave", <-answer) }
}

func TestAFreshReadWaitsForNoNotarysDisk(t *testing.T) {
	onStrictStage(t, 3, 8, 1, func(s strictStage) {
		defer s.stallANote()()
		for range 3 {
			began := time.Now()
			if err := s.fresh(1, 1); err != nil || time.Since(began) > testTick {
				s.t.Errorf("a read gave %v after %v", err, time.Since(began))
			}
		}
	})
}

func TestAReadCheckIsRefusedIfItRestsOnAStartThatIsOvertaken(t *testing.T) {
	onStrictStage(t, 3, 8, 1, func(s strictStage) {
		s.cutOff(3)
		defer s.stallANote()()
		later := notary.StartToWire(id(2).Peer(), s.host(2).starts.own.Load()+notary.FirstStart+1)
		for _, o := range s.offices {
			o.hand((*notary.Notary).HandleNotes, later, func(transport.Message, error) {})
		}
		if s.fresh(1, 1) == nil {
			s.t.Error("a read is confirmed on the echo of a start that the notaries know to be overtaken")
		}
	})
}
