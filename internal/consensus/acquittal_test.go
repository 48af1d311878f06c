package consensus

import (
	"sync/atomic"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/transport"
)

// register is what a test lets a host know of its run.
type register struct {
	recorded [6]atomic.Bool // by node
	// restarted have done so since the stop, and crashed not cleanly.
	restarted, crashed [6]atomic.Bool
	lost               [6]atomic.Bool
	proven             atomic.Bool
	// standing have proven starts of their own.
	standing [6]atomic.Bool
}

func (r *register) Recorded(peer transport.Peer) bool { return r.recorded[peer.Node].Load() }

func (r *register) Proven() bool { return r.proven.Load() }

func (r *register) Vouches(peer transport.Peer) bool {
	return r.Firsthand(peer) && !r.restarted[peer.Node].Load()
}

func (r *register) Stands(peer transport.Peer) bool {
	return r.Firsthand(peer) && r.standing[peer.Node].Load()
}

func (r *register) Firsthand(peer transport.Peer) bool {
	return r.Recorded(peer) && !r.crashed[peer.Node].Load()
}

func (r *register) Forgoes(a Absence) bool { return r.lost[a.Voter.Peer().Node].Load() }

// prove has the start proven, and recorded by these nodes.
func (r *register) prove(nodes ...int) {
	r.proven.Store(true)
	for _, n := range nodes {
		r.recorded[n].Store(true)
	}
}

// restartWithRecords restarts a node as its owner does, with no record of the run anywhere.
func (s *stage) restartWithRecords(n int) *register {
	records := &register{}
	if s.host(n) != nil {
		s.stop(n)
	}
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

// A run from another image may have founded it with no probation, and so with no record, and committed with the lost voter.
func TestAReplicaThatIsMadeAnewDoesWithoutNoLostVoter(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.stop(3)
	records := s.restartWithRecords(2)
	records.recorded[1].Store(true)
	records.lost[3].Store(true)
	s.host(2).Unsure(func(uint64, ReplicaID) bool { return true })
	for n := 1; n <= 2; n++ {
		must(t, s.foundOn(n, 2, 1, 2, 3))
	}
	s.commit(1, 3, 0) // The replica that was on the disk does.
	s.awaitWaitingFor(2, 2, id(3))
	if s.passTicks(2, 2*maxProbeTicks); !s.status(2, 2).Probation {
		t.Fatal("probation has ended")
	}
}

func TestAVoterThatHasRestartedAcquitsNobodyAndOneThatHasCrashedExcusesNobody(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.stop(3)
	records := s.restartWithRecords(2)
	records.restarted[1].Store(true)
	records.prove(1)
	s.staysOnProbation(2, "node 1 may have been put back to a time before another run")
	records.crashed[1].Store(true)
	records.lost[3].Store(true)
	s.staysOnProbation(2, "node 1 may have lost its record of another run")
	records.crashed[1].Store(false)
	s.commit(1, 3, 0)
}

func TestAVoterThatHasRestartedAcquitsOnlyOnceItsOwnStartIsProven(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.stop(3)
	records := s.restartWithRecords(2)
	records.restarted[1].Store(true)
	records.prove(1)
	s.staysOnProbation(2, "nobody has vouched for node 1's disk")
	records.standing[1].Store(true)
	s.commit(1, 3, 0)
}

// promote makes a node a voter of group 1.
func (s *stage) promote(n int) {
	s.change((*Host).AddLearner, 1, id(n))
	must(s.t, s.host(n).Join(1, id(n)))
	s.change((*Host).Promote, 1, id(n))
}

// In each case a run from another image may have ended probation unknown to the voter that is left, and then have
// committed with node 1 alone.
func TestAVoterThatNeedNotHaveRecordedAnotherRunAcquitsNobodyAndExcusesNobody(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*stage) (left int){
		"it is new": func(s *stage) int {
			s.promote(4)
			s.change((*Host).Remove, 1, id(3))
			return 4
		},
		"the group has grown and shrunk": func(s *stage) int {
			s.promote(4)
			s.promote(5)
			s.change((*Host).Remove, 1, id(4))
			s.change((*Host).Remove, 1, id(5))
			s.change((*Host).AddLearner, 1, NewReplicaID(id(4).Peer(), 2))
			return 3
		},
		"its log cannot say whether it has": func(s *stage) int {
			s.promote(4)
			s.change((*Host).Remove, 1, id(4))
			s.change((*Host).AddLearner, 1, NewReplicaID(id(4).Peer(), 2))
			had := s.status(1, 1).Applied
			s.eventually("the log is truncated", func() bool {
				s.commit(1, 32, 2<<10)
				return s.host(3).log.State(1).BaseIndex > had+64
			})
			return 3
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 5, Config{MaxLogBytes: leastMaxLogBytes}, 1, 2, 3)
			s.stop(2)
			left := change(s)
			s.commit(1, 1, 0)
			s.verify(1, left)
			s.deliver(func(l letter) bool { return l.from == 2 && l.to == left || l.from == left && l.to == 2 })
			records := s.restartWithRecords(2)
			records.prove(left)
			records.lost[1].Store(true)
			s.eventually("it has the voter's answer", func() (has bool) {
				s.inside(2, func(r *replica) { has = r.inquiry == nil || r.inquiry.answers[id(left)] != nil })
				return has
			})
			s.staysOnProbation(2, "node 1 alone may know of another run")
		})
	}
}

func TestAProvenStartIsAcquittedByTheVoterThatStayedWhileAnotherWasRemoved(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	s.stop(2)
	s.change((*Host).Remove, 1, id(3))
	s.stop(3)
	s.restartWithRecords(2).prove(1)
	s.commit(1, 3, 0)
}

func TestAProofThatComesAfterProbationLiftsAFloorWhoseHolderHasDied(t *testing.T) {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	holder := s.leader(1)
	restarted, other := 1+holder%3, 1+(holder+1)%3
	s.deliver(func(l letter) bool { return l.kind != raftpb.MsgApp && l.kind != raftpb.MsgPreVote })
	s.inside(holder, func(r *replica) { must(t, r.raft.Propose(nil)) })
	records := s.restartWithRecords(restarted)
	records.recorded[holder].Store(true)
	records.recorded[other].Store(true)
	s.eventually("probation ends", func() bool { return !s.status(restarted, 1).Probation })
	s.stop(holder)
	s.deliverAll()
	s.awaitWaitingFor(restarted, 1, id(holder))
	records.prove()
	s.commit(1, 3, 0)
}
