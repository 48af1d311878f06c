package membership

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// suspectRounds of silence are enough to wake the groups that a peer leads, since a false alarm costs little.
const suspectRounds = 3

// startGrace lets nodes that are started one after the other find each other.
const startGrace = 20 * time.Second

// watched is what a node knows of one of its peers. Only an answer to a ping counts as hearing,
// so a peer that can send but not receive is silent.
//
// Peers watch each other, so each ping also echoes the last one that came the other way. While that goes on, the echo is the only
// answer that is asked for, which halves the messages (journal 260).
type watched struct {
	// silentRounds counts this node's own rounds, not the clock, so that a pause here is not blamed on the peer.
	silentRounds int
	everHeard    bool
	// round is that of its last ping, and echo the latest of this node's that it has echoed. echoed says that it did so in this round.
	round, echo uint64
	echoed      bool
	// epoch is the newest that the peer is known to have.
	epoch uint64
	// Its wall clock had reached `clock` by `clockAt`, which serves only to measure the time since.
	clock, clockAt time.Time
}

func (m *Member) tooLong(rounds int) bool { return time.Duration(rounds)*m.round > m.DownAfter }

func (m *Member) watch(ctx context.Context) {
	for round := 0; ctx.Err() == nil; round++ {
		m.mu.Lock()
		m.rounds++
		m.mu.Unlock()
		for _, peer := range m.peers() {
			m.watchPeer(peer)
		}
		// Calling on the absent tells one that is back of its mark, and one that was wiped that its cluster lives.
		if absent := m.currentGraph().absent(m.self.Node); len(absent) > 0 {
			m.ping(cluster.Peer(absent[round%len(absent)]), m.newPing(), m.round, func(bool) {})
		}
		m.mu.Lock()
		m.lonelyRounds++
		m.mu.Unlock()
		pause(ctx, pulse.Next(m.round), nil)
	}
}

// CheckReached fails once none of its peers has answered this node for so long that it would be marked down, or longer after a start.
// So it does if it is marked down, and none calls it.
func (m *Member) CheckReached() error {
	current := m.Maps.Map()
	othersUp := slices.ContainsFunc(current.Members(), func(node *clusterpb.Node) bool { return node.Id != m.self.Node && !node.Down })
	m.mu.Lock()
	defer m.mu.Unlock()
	lasted := func(rounds uint64) bool { return time.Duration(rounds)*m.round > m.DownAfter+startGrace }
	neverHeard := uint64(m.lonelyRounds)+1 >= m.rounds
	switch {
	case othersUp && m.tooLong(m.lonelyRounds) && (!neverHeard || lasted(m.rounds)):
		return errs.New(errs.Unavailable, "none of the nodes that watch this one answers it")
	case current.Current(m.self).GetDown() && lasted(m.rounds-m.calledRound):
		return errs.New(errs.Unavailable, "this node is marked down, and no other reaches it at %s", m.Address)
	}
	return nil
}

// peers brings the set of watched nodes up to date with the map, and returns it.
func (m *Member) peers() []transport.Peer {
	var peers []transport.Peer
	for _, node := range m.currentGraph().peers(m.self.Node) {
		peers = append(peers, cluster.Peer(node))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for peer := range m.watched {
		if !slices.Contains(peers, peer) {
			delete(m.watched, peer)
		}
	}
	for _, peer := range peers {
		if m.watched[peer] == nil {
			m.watched[peer] = &watched{}
		}
	}
	return peers
}

func (m *Member) watchPeer(peer transport.Peer) {
	silentRounds, echoed, ping := 0, false, m.newPing()
	m.mu.Lock()
	if w := m.watched[peer]; w != nil {
		w.silentRounds++
		silentRounds, echoed, w.echoed = w.silentRounds, w.echoed, false
		ping.Round, ping.Echo = m.rounds, w.round
	}
	m.mu.Unlock()
	if echoed {
		m.Net.SendEchoed(peer, transport.Control, kindPing, ping)
	} else {
		m.ping(peer, ping, m.DownAfter, func(bool) {})
	}
	if silentRounds == suspectRounds && m.Host != nil {
		m.Host.Suspect(peer.Node)
	}
	if m.tooLong(silentRounds) {
		m.doubt(&membershippb.Doubt{Node: peer.Node, Incarnation: peer.Incarnation, Down: false})
	}
}

// doubt goes to every replica of the root, since only they know which of them leads.
func (m *Member) doubt(doubt *membershippb.Doubt) {
	for _, replica := range m.Maps.Map().Leaders(cluster.RootGroup) {
		m.Net.Send(consensus.ReplicaID(replica).Peer(), transport.Control, kindDoubt, doubt)
	}
}

func (m *Member) newPing() *membershippb.Ping {
	return &membershippb.Ping{Epoch: m.Maps.Map().Epoch(), UnixMs: time.Now().UnixMilli()}
}

func (m *Member) ping(peer transport.Peer, ping *membershippb.Ping, timeout time.Duration, done func(answered bool)) {
	m.Net.Go(peer, transport.Control, kindPing, ping, timeout, func(response []byte, err error) {
		answer := &membershippb.Ping{}
		if err != nil || answer.UnmarshalVT(response) != nil {
			done(false)
			return
		}
		m.mu.Lock()
		m.lonelyRounds = 0
		if w := m.watched[peer]; w != nil {
			w.hear(answer)
		}
		m.mu.Unlock()
		m.learn(peer, answer)
		done(true)
	})
}

func (w *watched) hear(answer *membershippb.Ping) {
	w.silentRounds, w.everHeard = 0, true
	w.clock, w.clockAt = time.UnixMilli(answer.UnixMs), time.Now()
}

// noteEcho takes a peer's ping as an answer if it echoes a new one of this node's, for which a call would still be waiting.
func (m *Member) noteEcho(from transport.Peer, ping *membershippb.Ping) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if from != m.self {
		m.calledRound = m.rounds
	}
	w := m.watched[from]
	if w == nil || ping.Round == 0 {
		return
	}
	w.round = ping.Round
	if ping.Echo > w.echo && ping.Echo <= m.rounds && !m.tooLong(int(m.rounds-ping.Echo)+1) {
		w.hear(ping)
		w.echo, w.echoed, m.lonelyRounds = ping.Echo, true, 0
	}
}

// handleInquiry pings the node once more before it answers, since a watcher that was itself cut off
// until a moment ago remembers silence from everyone.
func (m *Member) handleInquiry(_ transport.Peer, request []byte, reply transport.Reply) {
	if reply == nil {
		return
	}
	doubt := &membershippb.Doubt{}
	if err := doubt.UnmarshalVT(request); err != nil {
		reply(nil, errs.New(errs.Invalid, "unreadable inquiry: %v", err))
		return
	}
	peer := transport.Peer{Node: doubt.Node, Incarnation: doubt.Incarnation}
	m.ping(peer, m.newPing(), m.round, func(answered bool) {
		reply(&membershippb.Testimony{Hearing: m.hearing(peer, answered)}, nil)
	})
}

func (m *Member) hearing(peer transport.Peer, answered bool) membershippb.Hearing {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch w := m.watched[peer]; {
	case answered:
		return membershippb.Hearing_HEARING_NOW
	case w != nil && m.tooLong(w.silentRounds):
		return membershippb.Hearing_HEARING_SILENT
	case w != nil && w.everHeard:
		return membershippb.Hearing_HEARING_LATELY
	}
	return membershippb.Hearing_HEARING_UNSURE
}

// suspectLost wakes the groups that are led by nodes which the map has newly marked down or replaced.
func (m *Member) suspectLost(nodes []*clusterpb.Node, before *cluster.Map) {
	for _, node := range nodes {
		old := before.Node(node.Id)
		if (node.Down && !old.GetDown()) || (old != nil && old.Incarnation != node.Incarnation) {
			m.Host.Suspect(node.Id)
		}
	}
}
