package host

import (
	"context"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// While a group has no majority, one replica's rows serve its snapshots and numbered versions. But a replica cannot tell an outage from
// a cut, behind which its group may have removed a snapshot. Nor can it count on having been told of that: a copy of its disk may
// have answered in its place, or its node may have been removed.
//
// So each such read waits for a round of questions to the notaries that begins after the read has come. It is served if enough
// machines answer, and name every removal that the replica has not applied. model/removals.pml checks this.

const (
	// maxUnconfirmedReads may wait for a round, in all groups together.
	maxUnconfirmedReads = 4096
	// pauseBetweenRounds bounds the questions, however many reads there are. A round calls every machine.
	pauseBetweenRounds = 10 * time.Millisecond
)

// unconfirmedReads wait for their groups' next rounds. A group has an entry for as long as a goroutine makes its rounds.
type unconfirmedReads struct {
	mu      sync.Mutex
	byGroup map[uint64][]call
	count   int
}

// add reports whether the caller must begin the group's rounds.
func (u *unconfirmedReads) add(c call) (first bool, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.count >= maxUnconfirmedReads {
		return false, errs.New(errs.Overloaded, "too many reads wait for other machines to confirm this node's replicas")
	}
	if u.byGroup == nil {
		u.byGroup = map[uint64][]call{}
	}
	waiting, begun := u.byGroup[c.Group]
	u.byGroup[c.Group] = append(waiting, c)
	u.count++
	return !begun, nil
}

// take returns the reads of a round that is about to begin. If there are none, the group's rounds must end.
func (u *unconfirmedReads) take(group uint64) []call {
	u.mu.Lock()
	defer u.mu.Unlock()
	reads := u.byGroup[group]
	u.count -= len(reads)
	if len(reads) == 0 {
		delete(u.byGroup, group)
	} else {
		u.byGroup[group] = nil
	}
	return reads
}

func (s *Server) queryAlone(c call) {
	if _, hosted := s.host.Status(c.Group); !hosted {
		c.refuse(consensus.ErrNoGroup)
		return
	}
	first, err := s.unconfirmed.add(c)
	if err != nil {
		c.refuse(err)
	} else if first {
		go s.confirmReads(c.Group)
	}
}

func (s *Server) confirmReads(group uint64) {
	for {
		reads := s.unconfirmed.take(group)
		if len(reads) == 0 {
			return
		}
		confirmed := s.hearOfRemovals(group)
		for _, c := range reads {
			c.enqueueQuery(func() { s.answerAlone(c, confirmed) })
		}
		background.Sleep(s.ctx, pauseBetweenRounds)
	}
}

// hearOfRemovals is one round. It reports whether the node now knows of every removal that was acknowledged before.
func (s *Server) hearOfRemovals(group uint64) bool {
	ctx, cancel := context.WithTimeout(s.ctx, route.LookTimeout)
	defer cancel()
	m := s.maps.Map()
	missed, known := s.host.MissedRemovals(ctx, m.Machines(), m.MachineOf, group)
	for _, snapshot := range missed {
		err := s.withdrawals.add(withdrawal{group, snapshot}, s.servesNoMore)
		if err != nil {
			return false
		}
	}
	return known
}

func (s *Server) answerAlone(c call, confirmed bool) {
	var answer *pb.Answer
	var err error
	if confirmed {
		answer, err = s.askIn(s.host.ViewEvenInRecovery, c)
	} else {
		answer, err = s.askUnconfirmed(c)
	}
	if err != nil {
		c.refuse(err)
		return
	}
	c.answer(answer, 0)
}

// askUnconfirmed serves nothing, but still says what is withdrawn.
func (s *Server) askUnconfirmed(c call) (*pb.Answer, error) {
	answer, err := s.ask(c)
	if err == nil && answer.Error == nil {
		return nil, errs.New(errs.Unavailable, "this replica has no majority, and too few machines confirm that it has heard of every removal")
	}
	return answer, err
}

// tellCommitted answers route.KindCommitted.
func (s *Server) tellCommitted(c call) {
	s.host.Fresh(c.Group, func(err error) {
		if err != nil {
			c.refuse(err)
			return
		}
		c.enqueue(func() {
			status, _ := s.host.Status(c.Group)
			c.reply(&metapb.Reply{Committed: max(status.Commit, status.Applied)}, nil)
		})
	})
}
