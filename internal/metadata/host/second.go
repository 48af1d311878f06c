package host

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A replica's rows can go wrong under a good checksum, by a fault of memory or of the code. No checksum of a row shows one that is
// missing, or that was wrong when it was made. So a leader gives a command's result, or the answer to a client's read, only once
// another voter has come to the same from its own rows, at the same entry. This file has the results, second_query.go the reads,
// and second_map.go the root's map.

const (
	// secondWait outlasts a slow sync and a slow piece, and ends before the caller's search does.
	secondWait = 6500 * time.Millisecond
	// unaidedWait is what the voters have all the same, when none seems to be in a state to answer.
	unaidedWait = 250 * time.Millisecond
	// A larger query takes the lane for calls, so that it holds no heartbeat up.
	maxControlQueryBytes = 4 << 10
)

// appliedEntry is what a replica gives the proposer of an entry.
type appliedEntry struct {
	result *pb.Result
	resultSum
}

func (e appliedEntry) split() (any, resultSum) { return e.result, e.resultSum }

type resultSum struct {
	index, sum uint64
	// trouble is the hash of a namespace's Trouble after the entry.
	trouble uint64
	at      time.Time
}

// recentResults are those that a leader may still ask about, oldest first.
type recentResults struct {
	mu   sync.Mutex
	sums []resultSum
}

func (rs *recentResults) add(index, sum, trouble uint64) resultSum {
	made := resultSum{index, sum, trouble, time.Now()}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for len(rs.sums) > 0 && made.at.Sub(rs.sums[0].at) > route.SlowTimeout {
		rs.sums = rs.sums[1:]
	}
	rs.sums = append(rs.sums, made)
	return made
}

func (rs *recentResults) find(index uint64) (made resultSum, found bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	at, found := slices.BinarySearchFunc(rs.sums, index, func(made resultSum, index uint64) int { return cmp.Compare(made.index, index) })
	if !found {
		return resultSum{}, false
	}
	return rs.sums[at], true
}

// sumOfResult leaves out a header's counts. Nobody acts on those, and while they differed no lease could be had.
func sumOfResult(result *pb.Result) uint64 {
	if result.GetHeader() != nil || result.GetReserved().GetHeader() != nil {
		result = result.CloneVT()
		for _, each := range []*pb.Result{result, result.Reserved} {
			if h := each.GetHeader(); h != nil {
				each.Header = &pb.Header{Settings: h.Settings, SealIndex: h.SealIndex, HadSnapshot: h.HadSnapshot}
			}
		}
	}
	return route.SumOf(result)
}

// move puts a motion to the other voters. heard is called once for each, with nil if it has
// no opinion, and must not block.
func (s *Server) move(status consensus.Status, motion *metapb.Motion, heard func(*metapb.Opinion)) {
	lane, timeout := transport.Control, secondWait
	if len(motion.Query) > 0 {
		timeout = route.LongestRead // It may take as long there as it may here.
	}
	if len(motion.Query) > maxControlQueryBytes {
		lane = transport.Calls
	}
	motion.Origin, motion.Disputed = uint64(status.Origin), status.InDoubt
	for _, voter := range otherVoters(status) {
		motion := motion.CloneVT()
		motion.Replica = uint64(voter)
		s.net.Go(voter.Peer(), lane, route.KindMotion, motion, timeout, func(data []byte, err error) {
			opinion := &metapb.Opinion{}
			if err != nil || opinion.UnmarshalVT(data) != nil {
				opinion = nil
			}
			heard(opinion)
		})
	}
}

func otherVoters(status consensus.Status) []consensus.ReplicaID {
	return slices.DeleteFunc(slices.Clone(status.Voters), func(id consensus.ReplicaID) bool { return id == status.Self })
}

// mayAnswerAlone is for when nobody has seconded or objected. A voter that is full, or far behind, makes a majority and has no opinion, maybe
// for hours. The loss of the other must not lock the files away, so the leader is then believed, as the last replica of an outage is.
func (s *Server) mayAnswerAlone(group uint64) bool {
	status, _ := s.host.Status(group)
	return status.Unaided && !status.InDoubt && status.Stopped == nil
}

// secondResult returns what to call in place of done. A result that nobody seconds is in doubt, since its entry is applied.
func (s *Server) secondResult(group uint64, done func(any, error)) func(any, error) {
	return func(entry any, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		result, mine := entry.(interface{ split() (any, resultSum) }).split()
		status, _ := s.host.Status(group)
		others := int32(len(otherVoters(status)))
		if others == 0 {
			done(result, nil)
			return
		}
		var ended, differed atomic.Bool
		var failed atomic.Int32
		give := func() {
			if !ended.Swap(true) {
				done(result, nil)
			}
		}
		giveIfAlone := func() {
			if !differed.Load() && s.mayAnswerAlone(group) {
				give()
			}
		}
		if status.Unaided {
			time.AfterFunc(unaidedWait, giveIfAlone)
		}
		s.move(status, &metapb.Motion{Group: group, Index: mine.index}, func(opinion *metapb.Opinion) {
			if opinion != nil && opinion.Sum == mine.sum {
				// A leader whose rows show no trouble would never count its packs.
				if give(); opinion.TroubleSum != mine.trouble {
					s.differs(group, mine.index)
				}
				return
			}
			if opinion != nil {
				differed.Store(true)
				s.differs(group, mine.index)
			}
			if failed.Add(1) < others {
				return
			}
			if giveIfAlone(); !ended.Swap(true) {
				done(nil, errs.New(errs.Unknown, "the command was applied, but no other replica has confirmed its result"))
			}
		})
	}
}

// differs has the rows compared, which stops the replica that is wrong.
func (s *Server) differs(group, index uint64) {
	if status, _ := s.host.Status(group); !status.InDoubt {
		s.log.Warn("another replica gives another answer", "group", group, "entry", index)
	}
	s.host.CompareSoon(group)
}

func (s *Server) handleMotion(_ transport.Peer, data []byte, reply transport.Reply) {
	if reply == nil {
		return
	}
	motion := &metapb.Motion{}
	err := motion.UnmarshalVT(data)
	status, _ := s.host.Status(motion.Group)
	if err != nil || uint64(status.Self) != motion.Replica {
		reply(nil, errs.New(errs.Unavailable, "this node has no such replica"))
		return
	}
	if (motion.Disputed || status.InDoubt) && motion.Origin == uint64(status.Origin) {
		reply(nil, errs.New(errs.Unavailable, "this replica's rows are in doubt, and would share the leader's mistakes"))
		return
	}
	// Here, before the link's next message can commit a later entry.
	mark := s.host.Mark(motion.Group, motion.Index, len(motion.Query) > 0)
	go func() {
		ctx, cancel := context.WithTimeout(s.ctx, secondWait)
		defer cancel()
		opine := s.opineOnResult
		if len(motion.Query) > 0 {
			opine = s.opineOnQuery
		} else if motion.MapSince != nil {
			opine = s.opineOnMap
		}
		if opinion, err := opine(ctx, motion, mark); err != nil {
			reply(nil, errs.From(err, errs.Unavailable))
		} else {
			reply(opinion, nil)
		}
	}()
}

func (s *Server) opineOnResult(ctx context.Context, motion *metapb.Motion, mark *consensus.Mark) (*metapb.Opinion, error) {
	if err := mark.Wait(ctx); err != nil {
		return nil, err
	}
	results := &recentResults{}
	if motion.Group == cluster.RootGroup {
		results = &s.root.results
	} else if r := s.replica(motion.Group); r != nil {
		results = &r.results
	}
	if made, found := results.find(motion.Index); found {
		return &metapb.Opinion{Sum: made.sum, TroubleSum: made.trouble}, nil
	}
	return nil, errs.New(errs.Unavailable, "this replica no longer has the result of entry %d", motion.Index)
}
