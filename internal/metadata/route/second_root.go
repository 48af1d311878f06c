package route

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Any node passes the map on, and a replica of the root that is alone feeds it, so a map may be one node's word however many have it.
// Nothing is erased on that. Whoever is about to erase asks the root's replicas what their own rows say.

// DeletionIsSeconded is RootSeconds for a namespace's tombstone, be it archived or not.
func (c *Client) DeletionIsSeconded(ctx context.Context, id uint64) bool {
	return c.RootSeconds(ctx, id, func(m *cluster.Map) bool { return IsDeleted(m, id) })
}

// IsDeleted reports whether a map has a namespace's tombstone.
func IsDeleted(m *cluster.Map, id uint64) bool { return m.NamespaceByID(id).GetTombstone() != nil }

// RootSeconds reports whether something holds in the rows of two replicas of the root, or of its only voter. They may be stale,
// so it must be something that stays true. It is shown one group's record, or for group 0 all groups and nodes. No answer is a no.
func (c *Client) RootSeconds(ctx context.Context, group uint64, holds func(*cluster.Map) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, AttemptTimeout)
	defer cancel()
	replicas := slices.DeleteFunc(slices.Clone(c.maps.Map().Leaders(cluster.RootGroup)), c.suspect)
	words := make(chan *metapb.Reply, len(replicas))
	for _, replica := range replicas {
		go func() {
			word := c.rootWord(ctx, replica, group, holds)
			// A follower may be a moment behind the map.
			if word == nil {
				background.Sleep(ctx, LongestPause)
				word = c.rootWord(ctx, replica, group, holds)
			}
			words <- word
		}()
	}
	var first *metapb.Reply
	for range replicas {
		switch word := <-words; {
		case word == nil:
		case word.OnlyVoter:
			return true
		case first == nil:
			first = word
		case word.Origin != first.Origin || !word.Disputed && !first.Disputed: // In a dispute, rows and their copy have one word.
			return true
		}
	}
	return false
}

// rootWord is nil unless the replica says that it holds.
func (c *Client) rootWord(ctx context.Context, replica, group uint64, holds func(*cluster.Map) bool) *metapb.Reply {
	if ctx.Err() != nil {
		return nil
	}
	request := &metapb.Request{Group: cluster.RootGroup, Body: Encode(&metapb.MapQuery{OnlyGroup: group}), ThisReplica: true}
	s, rows := c.search(KindQuery, request, "", nil), &clusterpb.Delta{}
	s.asked = consensus.ReplicaID(replica)
	defer s.dropLate()
	reply, err := s.ask(ctx, AttemptTimeout)
	if err != nil || reply.Elsewhere || s.decode(reply.Body, rows) != nil || !holds(cluster.NewMap(rows)) {
		return nil
	}
	return reply
}

// SealIsSeconded reports whether two replicas that are in no dispute have a seal, or the only one. Else one row that had gone wrong would have
// every block erased. A namespace that the map lacks is nil.
func (c *Client) SealIsSeconded(ctx context.Context, ns *clusterpb.Namespace) bool {
	if ns == nil {
		return false
	}
	sealed := 0
	for _, answer := range c.askAll(ctx, ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}}) {
		if answer.Withdrawn && !answer.Disputed {
			sealed++
		}
	}
	return sealed > 1 || sealed == 1 && len(ns.Replicas) == 1
}
