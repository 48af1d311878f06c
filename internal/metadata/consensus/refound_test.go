package consensus

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// newSurvivorsStage has a set that can answer for two lost voters of three.
func newSurvivorsStage(t *testing.T) *stage {
	s, _ := newStageBearing(t, 3, 2, Config{})
	return s
}

// refound has a node go on alone in era 1, and returns what it was told of the loss.
func (s *stage) refound(n int) (loss Loss, err error) {
	err = s.host(n).Refound(s.t.Context(), 1, Refounding{Heir: NewReplicaID(id(n).Peer(), 100), Era: 1, Command: func(told Loss) []byte {
		loss = told
		return binary.BigEndian.AppendUint64(nil, s.last.Add(1))
	}})
	return loss, err
}

// expectHeir checks that it has every command that was acknowledged and none that was refused, and takes more.
func (s *stage) expectHeir(n int) {
	s.t.Helper()
	s.eventually("the heir commits", func() bool { return s.propose(n, 1, 0) == nil })
	s.verifyAt(n, 1, era.Start(1))
	if status := s.status(n, 1); era.OfTerm(status.Term) != 1 || len(status.Voters) != 1 || len(status.Notaries) > 0 {
		s.t.Fatalf("the heir is %+v", status)
	}
}

func TestAnHeirKeepsWhatItsSurvivorDidNotKnowToBeCommitted(t *testing.T) {
	s := newSurvivorsStage(t)
	known := s.lastIndex(3)
	s.deliver(func(l letter) bool { return l.to != 3 || l.message.Commit <= known })
	must(t, s.propose(1, 1, 0))
	s.eventually("the survivor has the entry", func() bool { left, _ := s.host(3).Remains(1); return left.LastIndex > known })
	s.stop(1)
	s.stop(2)
	if loss, err := s.refound(3); err != nil || !loss.None {
		t.Fatalf("the loss is %+v: %v", loss, err)
	}
	s.expectHeir(3)
}

func TestAnHeirDropsWhatALaterLeaderHasReplaced(t *testing.T) {
	s := newSurvivorsStage(t)
	known := s.lastIndex(1)
	s.cutOff(1)
	s.begin(1, 1, 0)
	replaced := binary.BigEndian.AppendUint64([]byte("n"), s.last.Load())
	s.eventually("the survivor has the entry", func() bool { left, _ := s.host(1).Remains(1); return left.LastIndex > known })
	s.commit(1, 2, 0, 1)
	if loss, err := s.refound(1); err != nil || loss.None || loss.Entries < 3 {
		t.Fatalf("the loss is %+v: %v", loss, err)
	}
	rows, err := s.host(1).View(1)
	must(t, err)
	defer rows.Close()
	if rows.Get(replaced, &consensuspb.Entry{}) {
		t.Fatal("the heir has applied an entry in whose place another was committed")
	}
}

func TestAnOldMajorityDecidesNothingOnceItsNotariesAreFenced(t *testing.T) {
	s := newSurvivorsStage(t)
	s.cutOff(3)
	s.commit(1, 1, 0, 3)
	if loss, err := s.refound(3); err != nil || loss.None || loss.Entries == 0 {
		t.Fatalf("the loss is %+v: %v", loss, err)
	}
	if s.propose(1, 1, 0) == nil || s.propose(2, 1, 0) == nil || s.fresh(1, 1) == nil || s.fresh(2, 1) == nil {
		t.Fatal("the old majority has answered")
	}
}

func TestALossOfPowerAtAnyStepLeavesTheSurvivorOrItsHeir(t *testing.T) {
	const moreThanItTakes = 12
	for step := int64(1); step <= moreThanItTakes; step++ {
		t.Run(fmt.Sprint("sync ", step), func(t *testing.T) {
			s := newSurvivorsStage(t)
			s.stop(1)
			s.stop(2)
			var steps atomic.Int64
			var left atomic.Pointer[disktest.FS]
			files := s.nodes[3].fs
			files.SetHook(func(op disktest.Op, _ string) error {
				if op == disktest.Sync && steps.Add(1) == step {
					left.Store(files.PowerLoss(0, 0))
				}
				return nil
			})
			_, err := s.refound(3)
			must(t, err)
			if !left.CompareAndSwap(nil, files.PowerLoss(0, 0)) && step == moreThanItTakes {
				t.Fatal("there are more steps to try")
			}
			image := left.Load()
			s.stop(3)
			s.nodes[3].fs = image
			s.restart(3, false)
			_, err = s.refound(3)
			must(t, err)
			s.expectHeir(3)
		})
	}
}

// The notaries have gone back too, so that nothing shows the loss.
func TestASurvivorOnAnOldDiskDoesNotSayThatNothingIsLost(t *testing.T) {
	s, o := newStageBearing(t, 3, 2, Config{})
	image, forget := s.image(3), o.image()
	s.commit(1, 5, 0)
	s.stop(1)
	s.stop(2)
	s.stop(3)
	forget()
	s.rollBack(3, image, true)
	if loss, err := s.refound(3); err != nil || loss.None {
		t.Fatalf("the loss is %+v: %v", loss, err)
	}
}

func TestASurvivorThatMayBeOldKeepsNoEntryThatMayHaveBeenReplaced(t *testing.T) {
	s := newSurvivorsStage(t)
	known := s.lastIndex(1)
	s.cutOff(1)
	s.stop(2)
	s.stop(3)
	s.begin(1, 1, 0)
	doubtful := binary.BigEndian.AppendUint64([]byte("n"), s.last.Load())
	s.eventually("the survivor has the entry", func() bool { left, _ := s.host(1).Remains(1); return left.LastIndex > known })
	s.stop(1)
	s.restart(1, true)
	_, err := s.refound(1)
	must(t, err)
	rows, err := s.host(1).View(1)
	must(t, err)
	defer rows.Close()
	if rows.Get(doubtful, &consensuspb.Entry{}) {
		t.Fatal("the heir has applied an entry whose version another may have had")
	}
}

func TestOfTwoSurvivorsWithEqualLogsTheOneThatHasNotRestartedKeepsAll(t *testing.T) {
	s := newSurvivorsStage(t)
	known := s.lastIndex(3)
	s.deliver(func(l letter) bool { return l.to == 1 || l.message.Commit <= known })
	must(t, s.propose(1, 1, 0))
	s.eventually("both have the entry", func() bool { return s.lastIndex(2) > known && s.lastIndex(3) > known })
	s.deliver(func(letter) bool { return false })
	s.stop(1)
	s.stop(2)
	s.restart(2, true)
	if keep, loss := s.host(3).Weigh(t.Context(), 1, Refounding{Era: 1}); keep <= known || !loss.None {
		t.Errorf("the one that ran on would keep entry %d of %d, with the loss %+v", keep, known+1, loss)
	}
	if _, loss := s.host(2).Weigh(t.Context(), 1, Refounding{Era: 1}); loss.None {
		t.Error("the one that has restarted says that it lacks nothing")
	}
}

func TestASurvivorThatHasRestartedKeepsWhatTheNotariesHaveNoted(t *testing.T) {
	s := newSurvivorsStage(t)
	s.stop(2)
	known := s.lastIndex(3)
	s.deliver(func(l letter) bool { return l.to != 3 || l.message.Commit <= known })
	must(t, s.propose(1, 1, 0))
	s.stop(1)
	s.stop(3)
	s.restart(3, true)
	_, err := s.refound(3)
	must(t, err)
	s.expectHeir(3)
}
