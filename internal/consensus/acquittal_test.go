package consensus

import (
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/internal/transport"
)

// register is what a test lets a host know of its run.
type register struct {
	recorded [6]atomic.Bool // by node
	proven   atomic.Bool
}

func (r *register) Recorded(peer transport.Peer) bool { return r.recorded[peer.Node].Load() }

func (r *register) Proven() bool { return r.proven.Load() }

// restartWithRecords restarts a node as its owner does, with no record of the run anywhere.
func (s *stage) restartWithRecords(n int) *register {
	records := &register{}
	s.stop(n)
	s.config.Held = true
	s.start(n)
	s.intercept(n)
	s.connect()
	s.host(n).Consult(records)
	s.host(n).Release(true)
	return records
}

func (s *stage) staysOnProbation(n int, why string) {
	s.t.Helper()
	if s.passTicks(n, 2*maxProbeTicks); !s.status(n, 1).Probation {
		s.t.Fatalf("probation has ended, though %s", why)
	}
}

func TestProbationEndsOnlyOnceAMajorityWithoutTheReplicaHasRecordedItsRun(t *testing.T) {
	s := newStage(t, 5, Config{}, 1, 2, 3, 4, 5)
	records := s.restartWithRecords(2)
	records.recorded[1].Store(true)
	records.recorded[3].Store(true)
	s.eventually("a leader has vouched", func() (vouched bool) {
		s.inside(2, func(r *replica) { vouched = r.inquiry.vouched != nil })
		return vouched
	})
	s.staysOnProbation(2, "nodes 4 and 5 could tell a later run that there was none")
	records.recorded[4].Store(true)
	s.eventually("probation ends", func() bool { return !s.status(2, 1).Probation })
}

func TestAProvenStartServesAtOnceAndVotesWhenAMajorityHasRecordedIt(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.stop(3)
	records := s.restartWithRecords(2)
	records.recorded[1].Store(true)
	s.staysOnProbation(2, "the start is not proven")
	records = s.restartWithRecords(2)
	records.proven.Store(true)
	s.staysOnProbation(2, "no voter has shown the last run that it knows")
	view, err := s.host(2).View(1)
	must(t, err)
	view.Close()
	records.recorded[1].Store(true)
	s.commit(1, 3, 0)
	s.verify(1, 1, 2)
}

func TestAProvenStartAcquitsNoReplicaThatItHasToMakeAnew(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.stop(3)
	records := s.restartWithRecords(2)
	records.recorded[1].Store(true)
	records.proven.Store(true)
	s.host(2).Unsure(func(uint64, ReplicaID) bool { return true })
	for n := 1; n <= 2; n++ {
		must(t, s.foundOn(n, 2, 1, 2, 3))
	}
	s.awaitWaitingFor(2, 2, id(3))
	if !s.host(2).Doubted() {
		t.Fatal("a clean stop would have it acquitted")
	}
}
