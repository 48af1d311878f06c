package membership

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// A root that is lost is recovered from the other nodes' maps. So a change of names or keys is acknowledged only once some of
// those have it on their disks.

const (
	mostDeposits = 3
	// leastDisks outlast two faulty ones.
	leastDisks = 3
	// Another node is asked after each depositHedge, up to depositTimeout, which outlasts slow syncs.
	depositHedge, depositTimeout = 200 * time.Millisecond, 15 * time.Second
	offerTimeout                 = 3 * time.Second
	// maxWaitingSaves bounds the deposits that wait for one node's disk.
	maxWaitingSaves = 1024
)

// depositsNeeded leaves room for three of the nodes outside the root, and for half of them, to be away.
func depositsNeeded(outside int) int { return min(mostDeposits, max(outside-2, 0)/2) }

// depositaries lists the nodes outside the root: those that are likely to answer first, and of those one from each zone in turn.
func depositaries(m *cluster.Map, suspect func(node uint32) bool) []*clusterpb.Node {
	nodes := slices.DeleteFunc(m.Members(), func(node *clusterpb.Node) bool {
		return slices.ContainsFunc(m.Root(), func(id uint64) bool { return consensus.ReplicaID(id).Peer() == cluster.Peer(node) })
	})
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	turn, inZone := map[uint32]int{}, map[string]int{}
	for _, node := range nodes {
		turn[node.Id] = len(nodes)
		if !node.Down && !suspect(node.Id) {
			turn[node.Id] = inZone[node.Zone]
			inZone[node.Zone]++
		}
	}
	slices.SortStableFunc(nodes, func(a, b *clusterpb.Node) int { return cmp.Compare(turn[a.Id], turn[b.Id]) })
	return nodes
}

// Deposit returns nil once enough nodes outside the root have synced a map as new as m. A cluster that has too few of those
// to insist on any waits for every node that answers instead.
func Deposit(ctx context.Context, net *transport.Net, m *cluster.Map) error {
	unasked := depositaries(m, net.Suspect)
	needed, asking, saved := depositsNeeded(len(unasked)), 0, make(chan bool, len(unasked))
	if needed == 0 {
		return offerToAll(ctx, net, m)
	}
	ctx, cancel := context.WithTimeout(ctx, depositTimeout)
	defer cancel()
	askNext := func() {
		if len(unasked) > 0 {
			peer := cluster.Peer(unasked[0])
			unasked, asking = unasked[1:], asking+1
			go func() { saved <- saveAt(ctx, net, m, peer) == nil }()
		}
	}
	for range needed {
		askNext()
	}
	for needed > 0 && asking > 0 && ctx.Err() == nil {
		select {
		case ok := <-saved:
			if asking--; ok {
				needed--
			} else {
				askNext()
			}
		case <-time.After(depositHedge):
			askNext()
		}
	}
	if needed > 0 {
		return errTooFew()
	}
	return nil
}

func errTooFew() error {
	return errs.New(errs.Unknown, "the root group has made the change, but too few other nodes have saved it to outlast the root's loss; "+
		"start those that are down, or `varve node rm` them. It is safe to ask again")
}

// offerToAll waits for each node that answers, the root's own too, of which only a majority need have the change.
// One that has no room is done without: a small cluster that is full must still be able to delete a namespace.
func offerToAll(ctx context.Context, net *transport.Net, m *cluster.Map) error {
	var reached atomic.Int32
	asked := slices.DeleteFunc(m.Members(), func(node *clusterpb.Node) bool { return node.Down || node.StoreDead || node.SettingAside })
	for began := time.Now(); ; background.Sleep(ctx, depositHedge) {
		reached.Store(0)
		var offers sync.WaitGroup
		for _, node := range asked {
			offers.Go(func() {
				if offer(ctx, net, m, cluster.Peer(node), offerTimeout+time.Since(began)) {
					reached.Add(1)
				}
			})
		}
		offers.Wait()
		if reached.Load() >= leastDisks || !needsThirdDisk(m) {
			return nil
		}
		// A node that is marked may be back, or still have a disk that can save a map.
		asked = m.Members()
		// A slow disk is worth the wait. A node that is away is not: the caller must hear of that before it gives up.
		timeout := depositTimeout
		answering := slices.DeleteFunc(m.Members(), func(node *clusterpb.Node) bool { return net.Suspect(node.Id) })
		if len(answering) < leastDisks {
			timeout = offerTimeout
		}
		if ctx.Err() != nil || time.Since(began) > timeout {
			return errTooFew()
		}
	}
}

// needsThirdDisk reports whether the root may decide on fewer than three disks, in a cluster that has three machines. If it has
// no more, such a change waits while one of them is away. Only commits must go on then.
func needsThirdDisk(m *cluster.Map) bool {
	rootMajority := quorum.Majority(len(m.Root()) - 1) // While one voter replaces another, the two share a vote.
	return rootMajority < leastDisks && len(m.Machines()) >= leastDisks
}

// offer is Offer, but soon gives up on a node that does not answer.
func offer(ctx context.Context, net *transport.Net, m *cluster.Map, peer transport.Peer, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	greeting, cancelGreeting := context.WithTimeout(ctx, 2*depositHedge)
	defer cancelGreeting()
	if _, err := net.Call(greeting, peer, transport.Control, kindPing, newPush(m, m.Epoch())); err != nil {
		return false
	}
	return Offer(ctx, net, m, peer)
}

// Offer reports whether a node has saved the map, or has no room for it.
func Offer(ctx context.Context, net *transport.Net, m *cluster.Map, peer transport.Peer) bool {
	err := saveAt(ctx, net, m, peer)
	return err == nil || errs.QuotesNoRoom(err)
}

func saveAt(ctx context.Context, net *transport.Net, m *cluster.Map, peer transport.Peer) error {
	if !TellNode(ctx, net, m, peer) {
		return errs.New(errs.Unavailable, "the node has not taken the map")
	}
	_, err := net.Call(ctx, peer, transport.Control, kindSave, &membershippb.Ping{Epoch: m.Epoch()})
	return err
}

func (m *Member) handleSave(_ transport.Peer, request []byte, reply transport.Reply) {
	ping := &membershippb.Ping{}
	if reply == nil {
		return
	} else if err := ping.UnmarshalVT(request); err != nil {
		reply(nil, errs.New(errs.Invalid, "unreadable request to save the map: %v", err))
		return
	}
	select {
	case m.saves <- struct{}{}:
		go func() {
			defer func() { <-m.saves }()
			if err := m.saveUpTo(ping.Epoch); err != nil {
				reply(nil, errs.From(err, errs.Unavailable))
			} else {
				reply(ping, nil)
			}
		}()
	default:
		reply(nil, errs.New(errs.Overloaded, "too many are waiting for this node to save its map"))
	}
}

// saveUpTo lets all who wait share one sync. It refuses for a root whose era has ended: a later one's map may lack the change,
// and a node that has promised one has already told the recovery what it has.
func (m *Member) saveUpTo(epoch uint64) error {
	m.saving.Lock()
	defer m.saving.Unlock()
	if m.closed || m.Maps.Map().Epoch() < epoch || m.Maps.Era() > era.Of(epoch) {
		return errs.New(errs.Unavailable, "this node does not have that map")
	}
	if m.savedEpoch >= epoch {
		return nil
	}
	return m.writeMap()
}
