package limp

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

const (
	kindPace = transport.KindLimp // Pace, answered by a Pace
	maxPeers = 3
	// askTimeout outlasts a silent link, so that the question makes no node a suspect.
	askTimeout = 5 * time.Second
)

// heard is what a peer last said of itself.
type heard struct {
	delays   sample
	corePool string
	at       time.Time
}

// peersOf returns the nodes whose work is most like that of one: those of its home, and then the next with its roles in its cell.
func peersOf(m *cluster.Map, id uint32) (peers []transport.Peer) {
	self, nodes := m.Node(id), m.Nodes()
	if self == nil {
		return nil
	}
	add := func(node *clusterpb.Node) {
		if len(peers) < maxPeers && node != nil && node != self && !node.Down && !cluster.SlownessOf(node).Limps() && !slices.Contains(peers, cluster.Peer(node)) {
			peers = append(peers, cluster.Peer(node))
		}
	}
	for _, home := range m.Homes() {
		if slices.Contains(home.Nodes, id) {
			for _, other := range home.Nodes {
				add(m.Node(other))
			}
		}
	}
	// It looks no further than a few, or a cluster that was slow but for two nodes would end up marked but for those.
	at, alike := slices.Index(nodes, self), 0
	for i := 1; i < len(nodes) && alike < maxPeers+1; i++ {
		if node := nodes[(at+i)%len(nodes)]; !node.Down && ofAKind(node, self) {
			alike++
			add(node)
		}
	}
	return peers
}

// ofAKind is false of two nodes of one machine, which would be slow together.
func ofAKind(a, b *clusterpb.Node) bool {
	return a.Gateway == b.Gateway && a.Store == b.Store && a.Meta == b.Meta && a.Cell == b.Cell && (a.Machine == "" || a.Machine != b.Machine)
}

func shareAHome(m *cluster.Map, a, b uint32) bool {
	return slices.ContainsFunc(m.Homes(), func(home *clusterpb.Home) bool {
		return slices.Contains(home.Nodes, a) && slices.Contains(home.Nodes, b)
	})
}

// shouldStandIn is asked of a peer whose host withholds much less than this node's.
func (m *Monitor) shouldStandIn(peer uint32) bool {
	now, self := m.Maps.Map(), m.Net.Self().Node
	gateways := now.Node(self).GetGateway() && now.Node(peer).GetGateway()
	return gateways && m.hunger.lasting() >= starvedGatewayShare || shareAHome(now, self, peer)
}

// ask times a round trip to one peer, or to all, and learns their delays.
func (m *Monitor) ask(all, worried bool) {
	if now := m.Maps.Map(); now != m.peersOf {
		m.peers, m.peersOf = peersOf(now, m.Net.Self().Node), now
	}
	peers, sent := m.peers, time.Now()
	m.calledAt = sent
	if !all && len(peers) > 0 {
		peers = peers[rand.N(len(peers)):][:1]
	}
	for _, peer := range peers {
		m.Net.Go(peer, transport.Control, kindPace, &fleetpb.Pace{Worried: worried}, askTimeout, func(response []byte, err error) {
			if answer := new(fleetpb.Pace); err == nil && answer.UnmarshalVT(response) == nil {
				m.hear(peer, answer, max(time.Since(sent), 1))
			}
		})
	}
}

func (m *Monitor) hear(peer transport.Peer, answer *fleetpb.Pace, roundTrip time.Duration) {
	h := heard{at: time.Now(), corePool: answer.CorePool}
	for c := range min(len(h.delays), len(answer.DelaysUs)) {
		h.delays[c] = time.Duration(answer.DelaysUs[c]) * time.Microsecond
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.heard[peer] = h
	if m.quickest == 0 || roundTrip < m.quickest {
		m.quickest = roundTrip
	}
	if m.speed.outpacedBy(answer) && shareAHome(m.Maps.Map(), m.Net.Self().Node, peer.Node) {
		m.outpaced.renew(h.at, longestHolds*m.Hold)
	}
	// Nodes on the same cores read the same counters, and differ only in when they last looked.
	sameCores := m.corePool != "" && answer.CorePool == m.corePool
	if !sameCores && m.hunger.starvedBeside(answer) && m.shouldStandIn(peer.Node) {
		m.starved.renew(h.at, m.Hold)
	}
}

func (m *Monitor) answer(_ transport.Peer, request []byte, reply transport.Reply) {
	question, answer, now := &fleetpb.Pace{}, &fleetpb.Pace{DelaysUs: make([]uint32, causes)}, time.Now()
	m.mu.Lock()
	if question.UnmarshalVT(request) == nil && question.Worried {
		m.askedAt = now
	}
	answer.CorePool = m.corePool
	m.speed.tell(answer)
	m.hunger.tell(answer)
	least := sample{process: m.wait}
	for c, w := range m.windows {
		if w.fresh(now) {
			answer.DelaysUs[c] = uint32(max(min(max(w.high(), least[c]), time.Minute).Microseconds(), 1))
		}
	}
	m.mu.Unlock()
	if reply != nil {
		reply(answer, nil)
	}
}
