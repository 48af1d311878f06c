package host

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A replica's rows can go wrong under a good checksum, by a fault of memory or of the code. No checksum of a row shows one that is
// missing, or that was wrong when it was made. So a leader gives a command's result, or the answer to a client's read, only once
// another voter has come to the same from its own rows, at the same entry. Consensus compares the results, second_query.go the reads,
// and second_map.go the root's map.

const (
	secondWait, unaidedWait = consensus.CheckWait, consensus.UnaidedWait
	// A larger query takes the lane for calls, so that it holds no heartbeat up.
	maxControlQueryBytes = 16 << 10
)

// sumOfResult hashes what a replica's applier comes to. The generated encoding is canonical for all that holds no map.
// It leaves out a header's counts. Nobody acts on those, and while they differed no lease could be had.
func sumOfResult(result *pb.Result) uint64 {
	if result.GetHeader() != nil || result.GetReserved().GetHeader() != nil {
		result = result.CloneVT()
		for _, each := range []*pb.Result{result, result.Reserved} {
			if h := each.GetHeader(); h != nil {
				each.Header = &pb.Header{Settings: h.Settings, SealIndex: h.SealIndex, HadSnapshot: h.HadSnapshot}
			}
		}
	}
	if mayHoldMap(result) {
		return route.SumOf(result)
	}
	const leastPooledBytes = 256
	size := result.SizeVT()
	encoded := recycle.Get(max(size, leastPooledBytes))[:size]
	defer recycle.Put(encoded)
	_, _ = result.MarshalToSizedBufferVT(encoded) // As in route.Encode, it cannot fail.
	return xxh3.Hash(encoded)
}

func mayHoldMap(result *pb.Result) bool {
	return result != nil && (result.Lease.GetTransaction() != nil || mayHoldMap(result.Reserved) || slices.ContainsFunc(result.Results, mayHoldMap))
}

// sumOfTrouble is compared too, since a leader whose rows show no trouble would never count its packs.
func sumOfTrouble(trouble [3]uint64) uint64 {
	var encoded [8 * len(trouble)]byte
	for i, number := range trouble {
		binary.LittleEndian.PutUint64(encoded[8*i:], number)
	}
	return xxh3.Hash(encoded[:])
}

// move puts a motion to the other voters. heard is called once for each, with nil if it has
// no opinion, and must not block.
func (s *Server) move(status consensus.Status, motion *metapb.Motion, heard func(*metapb.Opinion)) {
	motion.Origin, motion.Disputed = uint64(status.Origin), status.InDoubt
	for _, voter := range otherVoters(status) {
		s.moveTo(voter, motion, heard)
	}
}

func (s *Server) moveTo(voter consensus.ReplicaID, motion *metapb.Motion, heard func(*metapb.Opinion)) {
	lane, timeout := transport.Control, secondWait
	if len(motion.Query) > 0 {
		timeout = route.LongestRead // It may take as long there as it may here.
	}
	if len(motion.Query) > maxControlQueryBytes {
		lane = transport.Calls
	}
	if motion.Replica != uint64(voter) {
		motion = motion.CloneVT()
		motion.Replica = uint64(voter)
	}
	s.net.Go(voter.Peer(), lane, route.KindMotion, motion, timeout, func(data []byte, err error) {
		opinion := &metapb.Opinion{}
		if err != nil || opinion.UnmarshalVT(data) != nil {
			opinion = nil
		}
		heard(opinion)
	})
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

func (s *Server) differs(group, index uint64) { s.host.Differs(group, index) }

func (s *Server) handleMotion(_ transport.Peer, data []byte, reply transport.Reply) {
	if reply == nil {
		return
	}
	read := &markedRead{server: s, reply: reply}
	motion := &read.motion
	err := motion.UnmarshalVTUnsafe(data)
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
	if len(motion.Query) > 0 {
		read.opine()
		return
	}
	mark := s.host.Mark(motion.Group, motion.Index)
	go func() {
		ctx, cancel := context.WithTimeout(s.ctx, secondWait)
		defer cancel()
		if opinion, err := s.opineOnMap(ctx, motion, mark); err != nil {
			reply(nil, errs.From(err, errs.Unavailable))
		} else {
			reply(opinion, nil)
		}
	}()
}
