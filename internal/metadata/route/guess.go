package route

import (
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// lateGuess is how long the leader has to itself. It is asked first, since a follower applies each entry a little later.
	lateGuess = 15 * time.Millisecond
	// After guessTimeout the leader may be gone, and only Query would find the next.
	guessTimeout = 200 * time.Millisecond
)

// Guess is Glimpse for a caller that asks nothing else meanwhile, and so must not wait for a leader that has stalled. A busy one takes a
// follower's word if that comes first. A quiet one is often late only for cold links, and may be about to copy what it has just written.
func (c *Client) Guess(ns *clusterpb.Namespace, query *pb.Query, busy bool) *pb.Answer {
	leader := c.Leader(ns.Id)
	if leader == 0 || c.net.Suspect(leader.Peer().Node) {
		return nil
	}
	request, answers := &metapb.Request{Group: ns.Id, Body: Encode(query), ThisReplica: true}, make(chan *pb.Answer, 2)
	ask := func(replica consensus.ReplicaID) {
		c.net.Go(replica.Peer(), transport.Calls, KindQuery, request, AttemptTimeout, func(data []byte, err error) { answers <- ownAnswerIn(data, err) })
	}
	ask(leader)
	timeUp := time.After(guessTimeout)
	var late <-chan time.Time
	if busy {
		late = time.After(lateGuess)
	}
	for {
		select {
		case answer := <-answers:
			return ifFitting(answer, query)
		case <-timeUp:
			return nil
		case <-late:
			if spare := c.spareVoter(ns.Id, []consensus.ReplicaID{leader}); spare != 0 {
				ask(spare)
			}
		}
	}
}

func ifFitting(answer *pb.Answer, query *pb.Query) *pb.Answer {
	if answer == nil || answer.Error != nil || !FitsQuery(answer, query) {
		return nil
	}
	return answer
}
