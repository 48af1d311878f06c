package host

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// objectionWait is how long the voters have to object to a count of packs, once the leader has made its own.
const objectionWait = 3 * time.Second

// needsSecond says that a query's answer goes to a client, or says that packs are safe.
func needsSecond(query *pb.Query) bool {
	switch query.Op.(type) {
	case *pb.Query_Describe, *pb.Query_ListTransactions, *pb.Query_ListLost, *pb.Query_FindCall:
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

// secondedQuery is a fresh read that the voters answer side by side.
type secondedQuery struct {
	call
	query *pb.Query
	began time.Time
	// dueWork is set once some replica has run out of time for the page, so that all end it there.
	dueWork uint64
}

func (q *secondedQuery) ask() {
	s := q.server
	s.host.Fresh(q.Group, func(err error) {
		if err != nil {
			q.refuse(err)
			return
		}
		status, _ := s.host.Status(q.Group)
		others := len(otherVoters(status))
		if others == 0 {
			q.enqueue(func() { s.answerNamespace(q.call) })
			return
		}
		// No replica knows of a later commit yet, and the motion leaves before the news of one. So all can still stop at this entry.
		motion := &metapb.Motion{Group: q.Group, Index: max(status.Commit, status.Applied), Query: q.Body, LoggedMs: s.loggedMs(q.Group), DueWork: q.dueWork}
		mark, opinions := s.host.Mark(q.Group, motion.Index, true), make(chan *metapb.Opinion, others)
		s.move(status, motion, func(opinion *metapb.Opinion) { opinions <- opinion })
		go q.decide(motion, mark, opinions)
	})
}

func (q *secondedQuery) decide(motion *metapb.Motion, mark *consensus.Mark, opinions chan *metapb.Opinion) {
	s := q.server
	ctx, cancel := context.WithTimeout(s.ctx, secondWait)
	defer cancel()
	answer, mine, err := s.answerAt(ctx, motion, mark, q.query)
	if err != nil {
		q.refuse(err)
		return
	}
	if q.endsSooner(mine) && q.again(mine) {
		return
	}
	give := func() { q.enqueue(func() { q.answer(answer, 0) }) } // To encode a page is work too.
	look, differed, answered := time.NewTicker(unaidedWait), false, time.Now()
	defer look.Stop()
	for awaited := cap(opinions); awaited > 0; {
		select {
		case opinion := <-opinions:
			switch awaited--; {
			case opinion == nil:
			case opinion.Sum == mine.Sum:
				give()
				return
			case !opinion.Later && !mine.Later && opinion.DueWork == mine.DueWork:
				differed = true
				s.differs(q.Group, motion.Index)
			case q.again(opinion):
				return
			}
			if awaited > 0 {
				continue
			}
		case <-look.C:
		}
		unopposed := needsNoObjection(q.query) && (awaited == 0 || time.Since(answered) > objectionWait)
		if !differed && (unopposed || s.mayAnswerAlone(q.Group)) {
			give()
			return
		}
	}
	if differed {
		q.refuse(errs.New(errs.Unavailable, "its replicas hold different rows, and do not agree on this answer; see `varve status`"))
	} else {
		q.refuse(errs.New(errs.Unavailable, "no other replica has confirmed the answer in time"))
	}
}

func (q *secondedQuery) endsSooner(opinion *metapb.Opinion) bool {
	return opinion.DueWork != 0 && (q.dueWork == 0 || opinion.DueWork < q.dueWork)
}

// again begins anew, since two replicas have read at different entries, or have ended their pages at different places.
func (q *secondedQuery) again(other *metapb.Opinion) bool {
	if took := time.Since(q.began); q.endsSooner(other) && took < route.LongestRead/2 {
		q.dueWork = other.DueWork
	} else if took > secondWait {
		return false
	}
	q.ask()
	return true
}

func (s *Server) opineOnQuery(ctx context.Context, motion *metapb.Motion, mark *consensus.Mark) (*metapb.Opinion, error) {
	query := &pb.Query{}
	if query.UnmarshalVT(motion.Query) != nil {
		query.Reset() // Its answer is an error.
	}
	_, opinion, err := s.answerAt(ctx, motion, mark, query)
	return opinion, err
}

// answerAt reads the rows that a mark gives.
func (s *Server) answerAt(ctx context.Context, motion *metapb.Motion, mark *consensus.Mark, query *pb.Query) (answer *pb.Answer, opinion *metapb.Opinion, err error) {
	rows, err := mark.Rows(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer rows.Close()
	// A page that runs out of time is read twice, and the second time it should not.
	allowed := pageTime
	if motion.DueWork == 0 {
		allowed /= 2
	}
	if refusal := s.onWorker(func() {
		later := mark.IsPassedBy(rows)
		rows.SetDue(time.Now().Add(allowed))
		rows.SetDueWork(int(motion.DueWork))
		if answer, err = s.answerFrom(rows, query, motion.LoggedMs); err == nil {
			// Each replica reads the times of old versions at its own pace, so one that is not done yet disagrees with nobody.
			later = later || query.GetCheckDate() != nil && answer.Error.GetInProgress()
			opinion = &metapb.Opinion{Sum: sumOfAnswer(answer), Later: later, DueWork: uint64(rows.OverdueAt())}
		}
	}); refusal != nil {
		return nil, nil, refusal
	}
	return answer, opinion, err
}

// onWorker is enqueue for a caller that waits. Once it has returned, the work is over or will never begin.
func (s *Server) onWorker(run func()) error {
	var claimed atomic.Bool
	done := make(chan struct{})
	select {
	case s.queries <- func() {
		if claimed.CompareAndSwap(false, true) {
			defer close(done)
			run()
		}
	}:
	default:
		return errs.New(errs.Overloaded, "too many reads are waiting")
	}
	ctx, cancel := context.WithTimeout(s.ctx, route.AttemptTimeout)
	defer cancel()
	select {
	case <-done:
	case <-ctx.Done():
		if claimed.CompareAndSwap(false, true) {
			return errs.New(errs.Unavailable, "a replica is busy with other reads")
		}
		<-done
	}
	return nil
}

// sumOfAnswer leaves out what a replica says of itself. It spares a large page the copy that substance makes.
func sumOfAnswer(answer *pb.Answer) uint64 {
	if held := answer.Held; held != nil {
		return route.SumOf(&pb.Held{Packs: held.Packs, Next: held.Next, Fallbacks: held.Fallbacks})
	}
	if counted := answer.Counted.CloneVT(); counted != nil {
		// Nobody acts on these, so a dispute over them must hold up no removal.
		counted.StoredBytes, counted.PackBytes, counted.RawBytes, counted.RecodableBytes = 0, 0, 0, 0
		return route.SumOf(counted)
	}
	disputed, voters := answer.Disputed, answer.Voters
	defer func() { answer.Disputed, answer.Voters = disputed, voters }()
	answer.Disputed, answer.Voters = false, nil
	return route.SumOf(answer)
}
