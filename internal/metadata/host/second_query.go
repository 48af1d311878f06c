package host

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// objectionWait is how long the voters have to object to a count of packs, once the leader has made its own.
	objectionWait = 3 * time.Second
	// lateOpinion is when the other voters are asked too. It allows for a few beats, and keeps a read within 50 ms.
	lateOpinion = 25 * time.Millisecond
	// maxInlineAnswerBytes are copied in less time than it takes to wake a worker.
	maxInlineAnswerBytes = 128 << 10
)

// needsSecond says that a query's answer goes to a client, or says that packs are safe.
func needsSecond(query *pb.Query) bool {
	switch query.Op.(type) {
	case *pb.Query_Describe, *pb.Query_ListTransactions, *pb.Query_ListLost, *pb.Query_FindCall, *pb.Query_MeasureHistory, *pb.Query_FeedKeys:
		return true
	}
	return route.ReadsForClient(query) || needsNoObjection(query)
}

// needsNoObjection says that a voter can only object to the answer. Repair and removals are how a group gets its second replica back,
// so they cannot wait for one. Nor may commits and collection.
func needsNoObjection(query *pb.Query) bool {
	switch op := query.Op.(type) {
	case *pb.Query_Census, *pb.Query_ListHeld, *pb.Query_Inspect, *pb.Query_ListReferences, *pb.Query_TakeInventory, *pb.Query_Survey:
		return true
	case *pb.Query_Find:
		return len(op.Find.GetBlocks()) > 0 // One without blocks only finds the leader.
	case *pb.Query_Describe:
		return op.Describe.GetOnlySettings()
	}
	return false
}

// checkedQuery is one attempt at a fresh read that another voter answers too. One is asked at first, and the rest only
// if that one is late, has no opinion or differs. Both read while the leader is proving that it leads, so all takes one round trip.
type checkedQuery struct {
	call
	query *pb.Query
	began time.Time
	// repeated is set from the second attempt on, which asks all voters at once, so that all can stop at its entry.
	repeated bool
	// Its motion names the voter that is asked first, and has a DueWork once some replica has run out of time for the page, so that all end it there.
	own markedRead

	mu      sync.Mutex
	unasked []consensus.ReplicaID
	awaited int
	// unweighed opinions wait for the leader's own.
	unweighed  []*metapb.Opinion
	mine       *metapb.Opinion
	encoded    []byte
	answeredAt time.Time
	timer      *time.Timer
	confirmed  bool // by Fresh
	differed   bool
	ended      bool
}

func (q *checkedQuery) ask() { q.server.host.FreshAt(q.Group, q.begin, q.hearFresh) }

func (q *checkedQuery) begin(committed uint64) {
	s := q.server
	status, _ := s.host.Status(q.Group)
	voters := otherVoters(status)
	if len(voters) == 0 {
		return
	}
	// No replica knows of a later commit yet, and the motion leaves before the news of one. So all can still stop at this entry.
	m := &q.own.motion
	m.Group, m.Index, m.Query, m.LoggedMs = q.Group, committed, q.Body, s.loggedMs(q.Group)
	m.Origin, m.Disputed = uint64(status.Origin), status.InDoubt
	if !q.repeated {
		slices.SortFunc(voters, func(a, b consensus.ReplicaID) int { return cmp.Compare(s.rankOf(&status, a), s.rankOf(&status, b)) })
		m.Replica, voters, q.unasked = uint64(voters[0]), voters[:1], voters[1:]
	}
	q.mu.Lock()
	q.awaited, q.timer = len(voters), time.AfterFunc(lateOpinion, q.tick)
	q.mu.Unlock()
	q.own.server, q.own.query, q.own.leader = s, q.query, q
	q.own.start()
	q.send(voters)
}

// rankOf is lowest for the voter to ask first. Of those that are likely to answer, a node keeps to the next one above it. So the
// motions of all its groups share a message, and the nodes of a home share the work.
func (s *Server) rankOf(status *consensus.Status, voter consensus.ReplicaID) uint64 {
	node := voter.Peer().Node
	above := uint64(node - status.Self.Peer().Node)
	switch {
	case s.net.Suspect(node):
		return 3<<32 + above
	case node == s.lateNode.Load():
		return 2<<32 + above
	case !slices.Contains(status.CaughtUp, voter):
		return 1<<32 + above
	}
	return above
}

func (q *checkedQuery) send(voters []consensus.ReplicaID) {
	for _, voter := range voters {
		q.server.moveTo(voter, &q.own.motion, q.hear)
	}
}

func (q *checkedQuery) hearFresh(err error) {
	switch {
	case q.own.server != nil:
		q.step(func() func() {
			if q.confirmed = err == nil; err != nil {
				return func() { q.refuse(err) }
			}
			return q.decide()
		})
	case err != nil:
		q.refuse(err)
	default: // There is no other voter.
		q.enqueue(func() { q.server.answerNamespace(q.call) })
	}
}

func (q *checkedQuery) hearOwn(encoded []byte, mine *metapb.Opinion, err error) {
	q.step(func() func() {
		switch {
		case err != nil:
			return func() { q.refuse(err) }
		case q.endsSooner(mine) && q.mayRepeat(mine):
			return q.repeat(mine)
		}
		q.encoded, q.mine, q.answeredAt = encoded, mine, time.Now()
		return q.decide()
	})
}

func (q *checkedQuery) hear(opinion *metapb.Opinion) {
	q.step(func() func() {
		if q.awaited--; opinion != nil {
			q.unweighed = append(q.unweighed, opinion)
		}
		return q.decide()
	})
}

func (q *checkedQuery) tick() {
	var rest []consensus.ReplicaID
	q.step(func() func() {
		if q.confirmed || len(q.unweighed) == 0 { // Else it is only an echo that is late.
			rest = q.takeUnasked()
		}
		if len(rest) > 0 && q.mine != nil {
			q.server.lateNode.Store(consensus.ReplicaID(q.own.motion.Replica).Peer().Node)
		}
		q.timer.Reset(unaidedWait)
		return q.decide()
	})
	q.send(rest)
}

// step makes a change under the lock. If that ends the attempt, it returns the last thing to do.
func (q *checkedQuery) step(change func() (end func())) {
	q.mu.Lock()
	if q.ended {
		q.mu.Unlock()
		return
	}
	var rest []consensus.ReplicaID
	end := change()
	if q.ended = end != nil; q.ended {
		q.timer.Stop()
		defer end()
	} else if q.awaited == 0 && len(q.unweighed) == 0 {
		rest = q.takeUnasked()
	}
	q.mu.Unlock()
	q.send(rest)
}

func (q *checkedQuery) takeUnasked() (voters []consensus.ReplicaID) {
	voters, q.unasked, q.awaited = q.unasked, nil, q.awaited+len(q.unasked)
	return voters
}

// decide returns how the attempt ends, or nil if that is still open.
func (q *checkedQuery) decide() (end func()) {
	if q.mine == nil || !q.confirmed {
		return nil
	}
	for _, opinion := range q.unweighed {
		switch {
		case opinion.Sum == q.mine.Sum:
			return q.give
		case !opinion.Later && !q.mine.Later && opinion.DueWork == q.mine.DueWork:
			q.differed = true
			q.server.differs(q.Group, q.own.motion.Index)
		case q.mayRepeat(opinion):
			return q.repeat(opinion)
		}
	}
	q.unweighed = nil
	allHeard, waited := q.awaited+len(q.unasked) == 0, time.Since(q.answeredAt)
	unopposed := needsNoObjection(q.query) && (allHeard || waited > objectionWait)
	switch {
	case !q.differed && (unopposed || (allHeard || waited >= unaidedWait) && q.server.mayAnswerAlone(q.Group)):
		return q.give
	case allHeard:
		return q.giveUp
	}
	return nil
}

// give leaves a page to a worker, since the link that has brought the opinion carries heartbeats too.
func (q *checkedQuery) give() {
	if isLookup(q.query) && len(q.encoded) <= maxInlineAnswerBytes {
		q.sendAnswer()
	} else {
		q.enqueue(q.sendAnswer)
	}
}

func (q *checkedQuery) sendAnswer() { q.sendAfter(q.own.wait, q.encoded, 0) }

func (q *checkedQuery) giveUp() {
	if q.differed {
		q.refuse(errs.New(errs.Unavailable, "its replicas hold different rows, and do not agree on this answer; see `varve status`"))
	} else {
		q.refuse(errs.New(errs.Unavailable, "no other replica has confirmed the answer in time"))
	}
}

func (q *checkedQuery) endsSooner(opinion *metapb.Opinion) bool {
	return opinion.DueWork != 0 && (q.own.motion.DueWork == 0 || opinion.DueWork < q.own.motion.DueWork)
}

func (q *checkedQuery) mayRepeat(other *metapb.Opinion) bool {
	took := time.Since(q.began)
	return took <= secondWait || q.endsSooner(other) && took < route.LongestRead/2
}

// repeat returns what begins anew, since two replicas have read at different entries, or have ended their pages at different places.
func (q *checkedQuery) repeat(other *metapb.Opinion) func() {
	next := &checkedQuery{call: q.call, query: q.query, began: q.began, repeated: true}
	if next.own.motion.DueWork = q.own.motion.DueWork; q.endsSooner(other) {
		next.own.motion.DueWork = other.DueWork
	}
	return next.ask
}
