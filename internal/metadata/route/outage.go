package route

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// secondOpinions is how many other nodes are asked whether they can find a leader.
	secondOpinions = 6
	// LookTimeout leaves a node that looks for another the time to answer.
	LookTimeout = AttemptTimeout * 2 / 3
)

// IsLed reports whether a namespace has a leader that this node, or one of a few others, can reach just now. That tells an
// outage from a cut that parts only this node from the majority. It waits for no election.
// Silence is taken for an outage, so it goes by the links that are kept open, and that no shard holds up.
func (c *Client) IsLed(ctx context.Context, group uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, AttemptTimeout)
	defer cancel()
	var led atomic.Bool
	var looks sync.WaitGroup
	look := func(finds func() bool) {
		looks.Go(func() {
			if finds() {
				led.Store(true)
				cancel()
			}
		})
	}
	look(func() bool { return c.FindsLeader(ctx, group) })
	for _, peer := range c.others() {
		look(func() bool {
			data, err := c.net.Call(ctx, peer, transport.Control, KindLook, &metapb.Request{Group: group})
			reply := &metapb.Reply{}
			return err == nil && reply.UnmarshalVT(data) == nil && !reply.Elsewhere
		})
	}
	looks.Wait()
	return led.Load()
}

// others prefers the nodes that need not be dialled.
func (c *Client) others() (peers []transport.Peer) {
	var unlinked []transport.Peer
	nodes := c.maps.Map().Nodes()
	for _, i := range rand.Perm(len(nodes)) {
		if node := nodes[i]; node.GetMeta() && !node.Down && node.Id != c.net.Self().Node && !c.net.Suspect(node.Id) {
			if !c.net.Linked(cluster.Peer(node), transport.Control) {
				unlinked = append(unlinked, cluster.Peer(node))
			} else if peers = append(peers, cluster.Peer(node)); len(peers) == secondOpinions {
				break
			}
		}
	}
	return append(peers, unlinked[:min(len(unlinked), secondOpinions-len(peers))]...)
}

// FindsLeader asks each replica once for a fresh read. One that is too busy for that counts if another names it as leader.
func (c *Client) FindsLeader(ctx context.Context, group uint64) bool {
	replicas := slices.DeleteFunc(slices.Clone(c.maps.Map().Leaders(group)), c.suspect)
	query := &pb.Query{Ref: names.VersionRef(0), Op: &pb.Query_List{List: &pb.List{Prefix: "/"}}}
	replies := make([]*metapb.Reply, len(replicas))
	var calls sync.WaitGroup
	for i, replica := range replicas {
		calls.Go(func() {
			s := c.search(KindQuery, &metapb.Request{Group: group, Body: Encode(query), Unseconded: true}, "", nil)
			s.asked, s.lane = consensus.ReplicaID(replica), transport.Control
			defer s.dropLate()
			replies[i], _ = s.ask(ctx, LookTimeout) // A replica that fails has no reply.
		})
	}
	calls.Wait()
	return slices.ContainsFunc(replies, func(reply *metapb.Reply) bool {
		named := slices.Index(replicas, reply.GetLeader())
		return reply != nil && !reply.Elsewhere || named >= 0 && replies[named] == nil && !c.suspect(replicas[named])
	})
}

func (c *Client) suspect(replica uint64) bool {
	return c.net.Suspect(consensus.ReplicaID(replica).Peer().Node)
}

func (c *Client) unsuspected(ns *clusterpb.Namespace) []uint64 {
	replicas := c.maps.Map().Leaders(ns.Id)
	if len(replicas) == 0 {
		replicas = ns.Replicas
	}
	return slices.DeleteFunc(slices.Clone(replicas), c.suspect)
}

// QueryStale reads a snapshot or a version from the replicas' own rows, or returns nil. If the group is led, its majority may have
// withdrawn that, so a majority must vouch for it. If not, the word of one that the notaries confirm is taken, unless another knows that
// it is withdrawn: that is then the answer's error. One replica's rows say so alone only in an outage, and never against another's.
// Otherwise that a replica has not got something proves nothing, and nor does what it has of a branch.
func (c *Client) QueryStale(ctx context.Context, ns *clusterpb.Namespace, query *pb.Query, led bool) (found *pb.Answer) {
	replicas := c.unsuspected(ns)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan *pb.Answer, len(replicas))
	var forbidden atomic.Bool
	for _, replica := range replicas {
		go func() {
			answer, _ := c.queryReplica(ctx, ns, replica, query, &metapb.Request{Vouch: led, Alone: !led}) // A replica that fails has no answer.
			if answer != nil && c.corroborate(ctx, ns, query, answer) != nil {
				// A withdrawal that is in dispute is no answer, but it forbids that of a replica which may only be behind.
				if answer.Withdrawn {
					forbidden.Store(true)
				}
				answer = nil
			}
			if answer != nil && !slices.Contains(answer.VouchedAmong, replica) {
				answer.VouchedAmong = nil // It is no voter, as far as it knows.
			}
			answers <- answer
		}()
	}
	vouched, said := map[string]int{}, map[uint64]int{}
	var seconded, withdrawn *pb.Answer
	served := false
	for range replicas {
		answer := <-answers
		served = served || answer != nil && answer.Error == nil
		switch {
		case answer.GetWithdrawn() && (withdrawn != nil || answer.Origin == 0 || len(ns.Replicas) == 1):
			return answer // What a replica has been told comes from no rows, and so has no origin.
		case answer.GetWithdrawn():
			withdrawn = answer // It may be the very word that the leader found no second for.
			if !led {
				time.AfterFunc(LookTimeout, cancel)
			}
		case forbidden.Load():
			return nil
		case withdrawn != nil || answer == nil || answer.Error != nil || answer.Branch:
		case led && len(answer.VouchedAmong) > 0:
			// The leader's answer may have been refused for its rows, so here too it takes two that say the same.
			voters, sum := fmt.Sprint(slices.Sorted(slices.Values(answer.VouchedAmong))), sumOfFixed(answer)
			said[sum]++
			if said[sum] > 1 || len(answer.VouchedAmong) == 1 {
				seconded = answer
			}
			vouched[voters]++
			if quorum.IsMajority(vouched[voters], len(answer.VouchedAmong)) && seconded != nil {
				return seconded
			}
		case !led && found == nil:
			found = answer
			time.AfterFunc(LookTimeout, cancel) // The others have so long to object.
		}
	}
	switch {
	case withdrawn == nil:
		return found
	case led || served:
		return nil
	}
	return withdrawn
}
