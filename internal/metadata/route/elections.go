package route

import (
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

// A leader that is paused, cut off or far behind its link refuses nothing, so each request would wait out its attempt there, long after
// the election. So a new leader tells the gateways. Only time depends on this.

// KindElected has Elections, and no answer.
const KindElected = transport.KindMeta + 13

// lastAnswers is left to a leader that has handed over, and is about to answer all that it has.
const lastAnswers = 50 * time.Millisecond

// HearElections has this client, of all on its node, told of new leaders.
func (c *Client) HearElections() {
	c.net.Handle(KindElected, func(from transport.Peer, request []byte, reply transport.Reply) {
		if reply != nil {
			reply(nil, nil)
		}
		elections := &metapb.Elections{}
		if elections.UnmarshalVT(request) == nil {
			c.followElections(from, elections.Elections)
		}
	})
}

func (c *Client) followElections(from transport.Peer, elections []*metapb.Election) {
	m, deposed := c.maps.Map(), map[uint32]map[uint64]bool{}
	for _, e := range elections {
		leader, former := consensus.ReplicaID(e.Leader), consensus.ReplicaID(e.Former).Peer().Node
		if leader.Peer() != from || !slices.Contains(m.Leaders(e.Group), e.Leader) {
			continue
		}
		c.leaders.Store(e.Group, leader)
		if deposed[former] == nil {
			deposed[former] = map[uint64]bool{}
		}
		deposed[former][e.Group] = true
	}
	for node, groups := range deposed {
		time.AfterFunc(lastAnswers, func() { c.net.Recall(node, func(group uint64) bool { return groups[group] }) })
	}
}
