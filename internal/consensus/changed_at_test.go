package consensus

import (
	"testing"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// cutLogs commits until these nodes' logs begin well after all that any of them has applied so far.
func (s *stage) cutLogs(nodes ...int) {
	s.t.Helper()
	had := s.status(s.leader(1), 1).Applied
	for _, n := range nodes {
		s.eventually("the log is cut", func() bool {
			s.commit(1, 32, 2<<10)
			return s.host(n).log.State(1).BaseIndex > had+64
		})
	}
}

func TestAProvenStartIsAcquittedByAVoterWhoseLogWasCutWithNoChangeOfMembers(t *testing.T) {
	s := newStage(t, 4, Config{MaxLogBytes: leastMaxLogBytes}, 1, 2, 3)
	// A change that the stopped voter knows of does no harm.
	s.change((*Host).AddLearner, 1, id(4))
	s.verify(1, 2)
	s.stop(2)
	s.cutLogs(1)
	s.stop(3)
	records := s.restartWithRecords(2)
	records.recorded[1].Store(true)
	s.staysOnProbation(2, "the start is not proven")
	records.prove()
	s.eventually("it is acquitted", func() bool { return !s.status(2, 1).Probation })
	s.commit(1, 3, 0)
	s.verify(1, 1, 2)
}

func TestAVoterKnowsWhenTheMembersLastChangedAfterASnapshotAndARestart(t *testing.T) {
	s := newStage(t, 4, Config{MaxLogBytes: leastMaxLogBytes}, 1, 2, 3)
	s.stop(3)
	before := s.status(s.leader(1), 1).Applied
	s.change((*Host).AddLearner, 1, id(4))
	after := s.status(s.leader(1), 1).Applied
	s.cutLogs(1, 2)
	expect := func(n int, when string) {
		t.Helper()
		s.verify(1, n)
		var missed, knew *consensuspb.Changes
		s.inside(n, func(r *replica) {
			missed, knew = r.changesSince(&consensuspb.Probe{Applied: before}), r.changesSince(&consensuspb.Probe{Applied: after})
		})
		if missed != nil || knew == nil {
			t.Fatalf("%s, it can answer one that missed the change: %v; one that did not: %v", when, missed != nil, knew != nil)
		}
	}
	expect(1, "with its log cut")
	s.restart(3, false)
	expect(3, "after a snapshot")
	s.commit(1, 3, 0)
	expect(3, "after more entries")
	s.stop(3)
	s.restart(3, false)
	expect(3, "after a restart")
}
