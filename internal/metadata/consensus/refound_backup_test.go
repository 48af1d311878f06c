package consensus

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

type keptBackup struct {
	rows     []Row
	commands []Command
	end      Position
}

func (*keptBackup) Open(context.Context) error { return nil }

func (b *keptBackup) Rows(_ context.Context, put func([]Row) error) error { return put(b.rows) }

func (b *keptBackup) Commands(_ context.Context, apply func([]Command) error) (uint64, error) {
	return b.end.Index, apply(b.commands)
}

// backUp takes a base from node 1, and then some more commands.
func (s *stage) backUp() *keptBackup {
	b := &keptBackup{}
	base, err := s.host(1).Export(1)
	must(s.t, err)
	defer base.Close()
	s.commit(1, 5, 0)
	s.verify(1, 1) // Another may lead by now.
	must(s.t, base.Each(func(key, value []byte) error {
		b.rows = append(b.rows, Row{bytes.Clone(key), bytes.Clone(value)})
		return nil
	}))
	b.end, err = s.host(1).ReadApplied(1, base.Index, s.status(1, 1).Applied, math.MaxInt, func(c Command) {
		b.commands = append(b.commands, Command{c.Index, bytes.Clone(c.Data)})
	})
	must(s.t, err)
	return b
}

func (s *stage) refoundWith(n int, committed Position, backup Backup) error {
	return s.host(n).Refound(s.t.Context(), 1, Refounding{
		Heir: NewReplicaID(id(n).Peer(), 100), Era: 1, Committed: committed, Backup: backup,
		Command: func(Loss) []byte { return binary.BigEndian.AppendUint64(nil, s.last.Add(1)) },
	})
}

func TestARestoreIsFinishedAfterALossOfPowerAtAnyStep(t *testing.T) {
	const moreThanItTakes = 64
	for step := int64(1); step <= moreThanItTakes; step++ {
		t.Run(fmt.Sprint("sync ", step), func(t *testing.T) {
			s := newSurvivorsStage(t)
			b := s.backUp()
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
			must(t, s.refoundWith(3, b.end, b))
			if !left.CompareAndSwap(nil, files.PowerLoss(0, 0)) && step == moreThanItTakes {
				t.Fatal("there are more steps to try")
			}
			image := left.Load()
			s.stop(3)
			s.nodes[3].fs = image
			s.restart(3, false)
			must(t, s.refoundWith(3, b.end, b))
			s.expectHeir(3)
		})
	}
}

func TestNoHeirIsMadeOfLessThanTheBackupHad(t *testing.T) {
	s := newSurvivorsStage(t)
	b := s.backUp()
	s.stop(1)
	s.stop(2)
	further := Position{b.end.Index + 100, b.end.Term}
	if s.refoundWith(3, further, nil) == nil || s.refoundWith(3, further, b) == nil {
		t.Fatal("an heir lacks entries that were backed up")
	}
	must(t, s.refoundWith(3, b.end, b))
	s.expectHeir(3)
}

func TestASurvivorThatHasRestartedKeepsTheEntriesThatTheBackupHasToo(t *testing.T) {
	s := newSurvivorsStage(t)
	known := s.lastIndex(3)
	s.deliver(func(l letter) bool { return l.to != 3 || l.message.Commit <= known })
	must(t, s.propose(1, 1, 0))
	committed := Position{known + 1, s.status(1, 1).Term}
	s.eventually("the survivor has the entry", func() bool { return s.host(3).Holds(1, committed) })
	for n := 1; n <= 3; n++ {
		s.stop(n)
	}
	s.restart(3, true)
	must(t, s.refoundWith(3, committed, nil))
	s.expectHeir(3)
}

// dyingBackup is lost once its base has been read.
type dyingBackup struct{ *keptBackup }

func (dyingBackup) Commands(context.Context, func([]Command) error) (uint64, error) {
	return 0, context.DeadlineExceeded
}

func TestASurvivorOutlastsABackupThatIsLostWhileItsNodeReadsIt(t *testing.T) {
	s := newSurvivorsStage(t)
	b := s.backUp()
	s.eventually("the survivor has it all", func() bool { return s.host(3).Holds(1, b.end) })
	s.stop(1)
	s.stop(2)
	if s.refoundWith(3, b.end, dyingBackup{b}) == nil {
		t.Fatal("an heir was made of half a backup")
	}
	s.stop(3)
	s.restart(3, false)
	must(t, s.refoundWith(3, b.end, nil))
	s.expectHeir(3)
}
