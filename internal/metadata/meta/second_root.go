package meta

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

// Any node passes the map on, and a replica of the root that is alone feeds it, so a map may be one node's word however many have it.
// Nothing is erased on that. Whoever is about to erase asks the root's replicas what their own rows say.

// DeletionIsSeconded is RootSeconds for a namespace's tombstone, be it archived or not.
func (c *Client) DeletionIsSeconded(ctx context.Context, id uint64) bool {
	return c.RootSeconds(ctx, id, func(m *cluster.Map) bool { return isDeleted(m, id) })
}

func isDeleted(m *cluster.Map, id uint64) bool { return m.NamespaceByID(id).GetTombstone() != nil }

// RootSeconds reports whether something holds in the rows of two replicas of the root, or of its only voter. They may be stale,
// so it must be something that stays true. It is shown one group's record, or for group 0 all groups and nodes. No answer is a no.
func (c *Client) RootSeconds(ctx context.Context, group uint64, holds func(*cluster.Map) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	replicas := slices.DeleteFunc(slices.Clone(c.maps.Map().Leaders(cluster.RootGroup)), c.suspect)
	words := make(chan *metapb.Reply, len(replicas))
	for _, replica := range replicas {
		go func() {
			word := c.rootWord(ctx, replica, group, holds)
			// A follower may be a moment behind the map.
			if word == nil {
				sleep(ctx, longestPause)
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
	request := &metapb.Request{Group: cluster.RootGroup, Body: encode(&metapb.MapQuery{OnlyGroup: group}), ThisReplica: true}
	s, rows := c.search(kindQuery, request, "the root group", nil), &clusterpb.Delta{}
	s.asked = consensus.ReplicaID(replica)
	defer s.dropLate()
	reply, err := s.ask(ctx, attemptTimeout)
	if err != nil || reply.Elsewhere || s.decode(reply.Body, rows) != nil || !holds(cluster.NewMap(rows)) {
		return nil
	}
	return reply
}

// answerFromRootRows does not read the cache, which may have come from any other replica.
func (s *Server) answerFromRootRows(c call) {
	query := &metapb.MapQuery{}
	if err := query.UnmarshalVT(c.Body); err != nil {
		c.refuse(errs.New(errs.Invalid, "malformed query: %v", err))
		return
	}
	rows, err := s.host.View(cluster.RootGroup)
	if err != nil {
		c.refuse(err)
		return
	}
	defer rows.Close()
	var read *clusterpb.Delta
	if query.OnlyGroup == 0 {
		read = cluster.ReadGroups(rows)
	} else {
		read = cluster.ReadGroup(rows, query.OnlyGroup)
	}
	if err := rows.Err(); err != nil {
		c.refuse(errs.New(errs.Unavailable, "a replica could not read its tables: %v", err))
		return
	}
	status, _ := s.host.Status(cluster.RootGroup)
	c.reply(&metapb.Reply{
		Body: encode(read), Origin: uint64(status.Origin), Disputed: status.InDoubt,
		OnlyVoter: slices.Equal(status.Voters, []consensus.ReplicaID{status.Self}),
	}, nil)
}
