package membership

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// maxPushBytes keeps large deltas off the lane that carries Raft. They are announced, and then fetched.
const maxPushBytes = 32 << 10

// A large cluster's changes come in storms, as when a zone fails, and every node passes each on to all its peers.
// So a node rests after a push, and the next takes all that came meanwhile.
const pushRestPerNode, maxPushRest = 100 * time.Microsecond, 50 * time.Millisecond

// pushMaps sends each change to the peers that are not known to have it. Nothing is sent twice: a push that is
// lost shows in the epoch on the next ping.
func (m *Member) pushMaps(ctx context.Context) {
	pushedEpoch := m.Maps.Map().Epoch()
	for {
		changed := m.Maps.Changed()
		if current := m.Maps.Map(); current.Epoch() > pushedEpoch {
			push := newPush(current, pushedEpoch)
			for _, peer := range m.peers() {
				if m.epochOf(peer) < push.Epoch {
					m.Net.Send(peer, transport.Control, kindPing, push)
				}
			}
			pushedEpoch = push.Epoch
			pause(ctx, min(time.Duration(len(current.Nodes()))*pushRestPerNode, maxPushRest), nil)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func newPush(m *cluster.Map, since uint64) *membershippb.Ping {
	push := &membershippb.Ping{Epoch: m.Epoch()}
	push.Delta, _ = m.CheckedSince(since) // Without one, the peer fetches it, and in the end from another.
	if push.SizeVT() > maxPushBytes {
		push.Delta = nil
	}
	return push
}

// TellGroup sends the changes since an epoch straight to a group's nodes, which would else hear of them some hops apart.
func TellGroup(net *transport.Net, m *cluster.Map, since, group uint64) {
	push := newPush(m, since)
	for _, replica := range m.Leaders(group) {
		net.Send(consensus.ReplicaID(replica).Peer(), transport.Calls, kindPing, push)
	}
}

// TellNode brings a node's map up to m, and reports whether it has said so before the context ended.
func TellNode(ctx context.Context, net *transport.Net, m *cluster.Map, peer transport.Peer) bool {
	for since := m.Epoch(); ctx.Err() == nil; pause(ctx, maxPushRest, nil) {
		response, err := net.Call(ctx, peer, transport.Control, kindPing, newPush(m, since))
		if answer := new(membershippb.Ping); err == nil && answer.UnmarshalVT(response) == nil {
			if since = answer.Epoch; since >= m.Epoch() {
				return true
			}
		}
	}
	return false
}

func (m *Member) epochOf(peer transport.Peer) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if w := m.watched[peer]; w != nil {
		return w.epoch
	}
	return 0
}

func (m *Member) handlePing(from transport.Peer, request []byte, reply transport.Reply) {
	ping := &membershippb.Ping{}
	if err := ping.UnmarshalVT(request); err == nil {
		m.noteEcho(from, ping)
		m.learn(from, ping)
	}
	if reply != nil {
		reply(m.newPing(), nil)
	}
}

// learn takes in what a peer says of its map.
func (m *Member) learn(from transport.Peer, ping *membershippb.Ping) {
	m.mu.Lock()
	if w := m.watched[from]; w != nil {
		w.epoch = ping.Epoch
	}
	m.mu.Unlock()
	if ping.Delta != nil {
		m.Maps.Merge(ping.Delta)
	}
	if ping.Epoch > m.Maps.Map().Epoch() {
		// The latest to speak takes the place of any that waits, since it is the likeliest to be furthest ahead.
		select {
		case <-m.ahead:
		default:
		}
		select {
		case m.ahead <- from:
		default:
		}
	}
}

// fetchMaps closes gaps, one fetch at a time.
func (m *Member) fetchMaps(ctx context.Context) {
	for {
		select {
		case peer := <-m.ahead:
			if err := m.fetchMap(ctx, peer); err != nil {
				m.Log.Debug("cannot fetch the map", "from", peer.Node, "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (m *Member) fetchMap(ctx context.Context, from transport.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, 3*m.round)
	defer cancel()
	return FetchMap(ctx, m.Net, m.Maps, from)
}

// FetchMap takes in what another node's map has beyond this one's.
func FetchMap(ctx context.Context, net *transport.Net, maps *cluster.Cache, from transport.Peer) error {
	response, err := net.Call(ctx, from, transport.Calls, kindFetch, &membershippb.Ping{Epoch: maps.Map().Epoch()})
	if err != nil {
		return err
	}
	delta := &clusterpb.Delta{}
	if err := delta.UnmarshalVT(response); err != nil {
		return err
	}
	maps.Merge(delta)
	return nil
}

func (m *Member) handleFetch(_ transport.Peer, request []byte, reply transport.Reply) {
	if reply == nil {
		return
	}
	ping := &membershippb.Ping{}
	if err := ping.UnmarshalVT(request); err != nil {
		reply(nil, errs.New(errs.Invalid, "unreadable request for the map: %v", err))
		return
	}
	if delta, err := m.Maps.Map().CheckedSince(ping.Epoch); err != nil {
		reply(nil, errs.From(err, errs.Unavailable))
	} else {
		reply(delta, nil)
	}
}
