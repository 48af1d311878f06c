package host

import (
	"cmp"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// pageTime ends a page early, so that it comes while its search still waits.
const pageTime = route.SlowTimeout / 2

// enqueue gives work to a worker, for as long as its caller is sure to wait. A caller that is still there after that asks again.
func (c call) enqueue(work func()) { c.enqueueIn(sharer{group: c.Group}, work) }

// enqueueQuery is for a call to a namespace.
func (c call) enqueueQuery(work func()) {
	var query pb.Query
	_ = query.UnmarshalVT(c.Body) // The work refuses one that is malformed.
	c.enqueueIn(shareOf(c.Group, &query), work)
}

func (c call) enqueueIn(share sharer, work func()) {
	allowed := route.AttemptTimeout
	if c.ThisReplica {
		allowed = route.Timeout
	}
	c.server.shares.add(share, callJob{c, work}, false, allowed)
}

type callJob struct {
	call
	work func()
}

func (j callJob) run() { j.work() }

func (s *Server) query(c call) {
	if c.Group == cluster.RootGroup && c.ThisReplica {
		c.enqueue(func() { s.answerFromRootRows(c) })
		return
	}
	if !c.AnyReplica && !c.ThisReplica {
		s.queryFresh(c)
		return
	}
	if c.ThisReplica && c.Alone {
		s.queryAlone(c)
		return
	}
	// However stale a replica is, a version that it has is right. That it has not got something proves nothing,
	// and nor does what it has of a branch.
	c.enqueueQuery(func() {
		if answer, err := s.ask(c); c.ThisReplica && err != nil {
			c.refuse(err)
		} else if err == nil && (answer.Error == nil && !answer.Branch || c.ThisReplica) {
			status, _ := s.host.Status(c.Group)
			c.answer(answer, status.Leader)
		} else {
			s.queryFresh(c)
		}
	})
}

func (s *Server) queryFresh(c call) {
	if c.Group != cluster.RootGroup && !c.Unseconded {
		if query := (&pb.Query{}); query.UnmarshalVT(c.Body) == nil && needsSecond(query) {
			(&checkedQuery{call: c, query: query, began: time.Now()}).ask()
			return
		}
	}
	s.host.Fresh(c.Group, func(err error) {
		switch {
		case err != nil:
			c.refuse(err)
		case c.Group == cluster.RootGroup:
			s.onceMapIsSeconded(c, func() { s.answerRoot(c) })
		default:
			c.enqueueQuery(func() { s.answerNamespace(c) })
		}
	})
}

// answerRoot reads the cache, which by now has all that this replica had applied.
func (s *Server) answerRoot(c call) {
	query := &metapb.MapQuery{}
	if err := query.UnmarshalVT(c.Body); err != nil {
		c.refuse(errs.New(errs.Invalid, "malformed query: %v", err))
		return
	}
	if query.Archived != 0 {
		s.answerArchived(c, query.Archived)
		return
	}
	if delta, err := s.maps.Map().CheckedSince(query.Since); err != nil {
		c.refuse(err)
	} else {
		c.answer(delta, 0)
	}
}

func (s *Server) answerNamespace(c call) {
	if answer, err := s.ask(c); err != nil {
		c.refuse(err)
	} else {
		c.answer(answer, 0)
	}
}

// ask answers a query from this replica's rows as they are.
func (s *Server) ask(c call) (*pb.Answer, error) {
	return s.askIn(s.host.View, c)
}

// viewer opens a replica's rows.
type viewer func(group uint64) (*tables.Reader, error)

func (s *Server) askIn(view viewer, c call) (*pb.Answer, error) {
	query := &pb.Query{}
	if err := query.UnmarshalVT(c.Body); err != nil {
		return nil, errs.New(errs.Invalid, "malformed query: %v", err)
	}
	if c.ThisReplica && query.Ref != "" {
		if answer := namespace.AnswerIfWithdrawn(query, func(snapshot string) bool { return s.withdrawals.has(withdrawal{c.Group, snapshot}) }); answer != nil {
			return answer, nil
		}
		// It is only kept until the root seconds the map, and nobody tells it of removals any more.
		if status, _ := s.host.Status(c.Group); isUnwanted(s.maps.Map(), c.Group, status.Self) {
			return nil, consensus.ErrNoGroup
		}
		if s.host.MayLack(c.Group, func(entry []byte) bool { return namespace.MayWithdraw(entry, query) }) {
			return nil, errs.New(errs.Unavailable, "this replica has restarted, and has yet to catch up with what may have been removed")
		}
	}
	var voters []uint64
	if c.Vouch {
		voters = s.host.Vouch(c.Group, func(entry []byte) bool { return namespace.MayWithdraw(entry, query) })
	}
	allowed := pageTime
	if c.ThisReplica {
		allowed = route.Timeout / 2 // Its caller asks once.
	}
	answer, err := s.answerIn(view, c.Group, query, allowed)
	if err == nil {
		answer.VouchedAmong = voters
		if c.ThisReplica {
			status, _ := s.host.Status(c.Group)
			answer.Origin = uint64(status.Origin)
			if query.Ref == "" {
				answer.Awaited = nil // No client gets it, and a seal must reach the root even while the backup stalls.
			}
		}
	}
	return answer, err
}

// Ask is Client.QueryReplica for this node's own replica.
func (s *Server) Ask(group uint64, query *pb.Query) (*pb.Answer, error) {
	answer, err := s.answer(group, query, pageTime)
	switch {
	case err != nil:
		return nil, err
	case answer.Error != nil:
		return nil, answer.Error
	case !route.FitsQuery(answer, query):
		return nil, errs.New(errs.Unavailable, "this replica's answer does not fit the question")
	}
	return answer, nil
}

func (s *Server) answer(group uint64, query *pb.Query, allowed time.Duration) (*pb.Answer, error) {
	return s.answerIn(s.host.View, group, query, allowed)
}

func (s *Server) answerIn(view viewer, group uint64, query *pb.Query, allowed time.Duration) (*pb.Answer, error) {
	if query.GetListHeld() != nil {
		view = s.host.ViewEvenInRecovery // A group that waits for a node has no other word on what that node holds.
	}
	rows, err := view(group)
	if query.GetListHeld() != nil && errs.Is(err, errs.Overloaded) {
		return &pb.Answer{Error: errs.From(err, errs.Overloaded)}, nil // A refusal would look like a replica that has nothing.
	}
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	rows.SetDue(time.Now().Add(allowed))
	if list := query.GetListHeld(); list.GetLoggedAfter() != 0 {
		entries, err := s.host.CommandsAfter(group, list.LoggedAfter)
		held := namespace.HeldInLog(rows, entries, list.Node)
		return &pb.Answer{Held: held}, cmp.Or(err, rows.Err())
	}
	return s.answerFrom(&namespace.QueryScratch{}, rows, query, s.loggedMs(group))
}

// loggedMs is the time of a query. An idle log's time stands still, while request IDs are born and leases age by this one.
func (s *Server) loggedMs(group uint64) uint64 {
	if r := s.replica(group); r != nil {
		return r.now().LoggedMs
	}
	return 0
}

func (s *Server) answerFrom(scratch *namespace.QueryScratch, rows *tables.Reader, query *pb.Query, loggedMs uint64) (*pb.Answer, error) {
	group := rows.Group()
	var oldTimes *tree.OldTimes
	if query.GetCheckDate() != nil {
		if r := s.replica(group); r != nil {
			oldTimes = &r.oldTimes
		}
	}
	answer := namespace.AnswerWith(scratch, rows, query, loggedMs, oldTimes)
	answer.Renew = namespace.DueForRenewal(rows, query.Ref, loggedMs) || namespace.DueForRenewal(rows, query.GetDiff().GetFromRef(), loggedMs)
	status, _ := s.host.Status(group)
	answer.Disputed = status.InDoubt
	if answer.Held != nil {
		answer.Held.Applied = status.Applied
	}
	if answer.Description != nil {
		for _, id := range status.Voters {
			answer.Voters = append(answer.Voters, uint64(id))
		}
	}
	if err := rows.Err(); err != nil {
		s.log.Error("could not read a namespace's rows", "group", group, "error", err)
		return nil, errs.New(errs.Unavailable, "a replica could not read its tables: %v", err)
	}
	return answer, nil
}
