package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestARestartedSurvivorKeepsWhatWasNotedThoughItsLogEndsInALaterTerm(t *testing.T) {
	s := newSurvivorsStage(t)
	known := s.lastIndex(3)
	s.deliver(func(l letter) bool { return l.to == 1 || l.to == 3 && l.message.Commit <= known })
	must(t, s.propose(1, 1, 0))
	s.stop(1)
	s.deliver(func(l letter) bool { return l.message.Type != int32(raftpb.MsgApp) && l.message.Commit <= known })
	noted, _ := s.host(3).Remains(1)
	s.eventually("the survivor has an entry of a later term", func() bool {
		left, _ := s.host(3).Remains(1)
		if left.LastTerm == noted.LastTerm {
			s.host(2).Suspect(1)
			s.campaign(3)
		}
		return left.LastTerm > noted.LastTerm
	})
	s.stop(2)
	s.stop(3)
	s.restart(3, true)
	_, err := s.refound(3)
	must(t, err)
	s.expectHeir(3)
}
