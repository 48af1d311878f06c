package rollback

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// Which nodes are a group's notaries is only policy: the group's log records the choice, and with any, one old disk loses nothing.

const (
	namingsAtOnce = 256
	// nameAgainAfter is the pause after a naming that has failed.
	nameAgainAfter = time.Second
)

// Leads is that of consensus.Directory.
func (w *Witness) Leads(group uint64) {
	w.mu.Lock()
	w.unnamed[group] = true
	w.mu.Unlock()
	select {
	case w.leads <- struct{}{}:
	default:
	}
}

func (w *Witness) serveAsNotary(ctx context.Context) {
	consensus.RunNotary(ctx, consensus.NotaryConfig{
		FS: w.Syncs, Dir: w.Dir, Net: w.Net, Log: w.Log,
		Deleted: func(group uint64) bool { return w.Maps.Map().NamespaceByID(group).GetTombstone() != nil },
	})
}

// nameNotaries keeps those of the groups that this node leads fit. It looks at a group when that or the fit nodes have changed.
func (w *Witness) nameNotaries(ctx context.Context, host *consensus.Host) {
	var namings errgroup.Group
	namings.SetLimit(namingsAtOnce)
	defer func() { _ = namings.Wait() }() // None fails.
	var pool *notaryPool
	for {
		changed := w.Maps.Changed()
		next := pool.follow(w.Maps.Map())
		for _, group := range w.takeUnnamed(host, next != pool) {
			status, _ := host.Status(group)
			peers, due := next.better(convert(status.Voters, consensus.ReplicaID.Peer), convert(status.Notaries, consensus.ReplicaID.Peer))
			if !due || status.Leader != status.Self {
				continue
			}
			namings.Go(func() error {
				if err := host.NameNotaries(ctx, group, peers); err != nil {
					w.Log.Debug("cannot name a group's notaries yet", "group", group, "error", err)
					time.AfterFunc(nameAgainAfter, func() { w.Leads(group) })
				}
				return nil
			})
		}
		pool = next
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-w.leads:
		}
	}
}

func (w *Witness) takeUnnamed(host *consensus.Host, all bool) []uint64 {
	w.mu.Lock()
	groups := slices.Sorted(maps.Keys(w.unnamed))
	clear(w.unnamed)
	w.mu.Unlock()
	if all {
		return host.Groups()
	}
	return groups
}

// notaryPool is the nodes that are fit to be notaries, and the choices that have been made from them.
type notaryPool struct {
	m      *cluster.Map
	fit    []transport.Peer
	chosen map[[consensus.MaxNotaries]transport.Peer][]transport.Peer // by voters
}

// follow returns the same pool unless other nodes are fit. A gateway alone keeps nothing that must last.
func (p *notaryPool) follow(m *cluster.Map) *notaryPool {
	if p != nil && p.m.NodesEpoch() == m.NodesEpoch() && slices.Equal(p.m.Root(), m.Root()) {
		return p
	}
	var fit []transport.Peer
	for _, node := range m.Members() {
		if (node.Meta || node.Store) && !node.Down && !node.Draining && !node.StoreDead {
			fit = append(fit, cluster.Peer(node))
		}
	}
	if p != nil && slices.Equal(p.fit, fit) && slices.Equal(p.m.Root(), m.Root()) {
		p.m = m
		return p
	}
	return &notaryPool{m: m, fit: fit, chosen: map[[consensus.MaxNotaries]transport.Peer][]transport.Peer{}}
}

// better returns other notaries, if those that a group has are unfit or too few. Four voters are mostly three of which one
// is moving, so they keep what they have for as long as that is fit.
func (p *notaryPool) better(voters, has []transport.Peer) (peers []transport.Peer, due bool) {
	var key [consensus.MaxNotaries]transport.Peer
	lapsed := func(peer transport.Peer) bool { return !slices.Contains(p.fit, peer) }
	if len(voters) < 3 || len(voters) > len(key) || len(voters) == 4 && len(has) > 0 && !slices.ContainsFunc(has, lapsed) {
		return nil, false
	}
	copy(key[:], voters)
	peers, known := p.chosen[key]
	if !known {
		peers = p.choose(voters)
		p.chosen[key] = peers
	}
	unfit := func(peer transport.Peer) bool {
		return !slices.Contains(peers, peer) && (lapsed(peer) || p.onMachineOf(peer, voters) > 0)
	}
	return peers, len(has) != len(peers) || slices.ContainsFunc(has, unfit) || !p.bearZoneLoss(voters, has) ||
		p.mostInAZone(has) > p.mostInAZone(peers) || p.rootVoters(has...) > p.rootVoters(peers...)
}

// choose gives groups with the same voters the same notaries, so that their notes share messages and syncs.
//
// A node on a voter's machine is never chosen, since an image of the machine would take back both a promise and its note.
// Three voters with no node beside them can have none. Five can be their own, which bears one old disk beside a silent
// voter and not two. They do that rather than depend on a single other node.
func (p *notaryPool) choose(voters []transport.Peer) []transport.Peer {
	others := slices.DeleteFunc(slices.Clone(p.fit), func(peer transport.Peer) bool { return p.onMachineOf(peer, voters) > 0 })
	var chosen []transport.Peer
	for len(chosen) < consensus.MaxNotaries && len(others) > 0 {
		best := slices.MinFunc(others, func(a, b transport.Peer) int {
			return slices.Compare(p.drawbacks(a, voters, chosen), p.drawbacks(b, voters, chosen))
		})
		chosen, others = append(chosen, best), slices.DeleteFunc(others, func(peer transport.Peer) bool { return peer == best })
	}
	// Fewer are better if only so a voter can restart beside a lost zone, or else if only so the group outlasts the loss.
	for n := len(chosen); n >= 3; n-- {
		if p.mostInAZone(chosen[:n]) <= n-consensus.NotariesToAsk(n) {
			return chosen[:n]
		}
	}
	for n := len(chosen); n > 1 || n == 1 && len(voters) < 5; n-- {
		if p.bearZoneLoss(voters, chosen[:n]) {
			return chosen[:n]
		}
	}
	return p.chooseAmongVoters(voters, chosen)
}

// chooseAmongVoters is for a group with too few nodes beside it, or with all of those in a zone that it must be able to lose.
// Two voters outside that zone then join one of them. A restart can pass over the voter in that zone, and no other.
func (p *notaryPool) chooseAmongVoters(voters, others []transport.Peer) []transport.Peer {
	if len(voters) == 5 && !slices.ContainsFunc(voters, func(voter transport.Peer) bool { return p.onMachineOf(voter, voters) > 1 }) {
		return voters
	}
	if len(voters) == 5 || len(others) == 0 {
		return nil
	}
	chosen := others[:1:1]
	for _, voter := range voters {
		if len(chosen) < 3 && p.up(voter) && p.zone(voter) != p.zone(others[0]) && p.onMachineOf(voter, voters) == 1 {
			chosen = append(chosen, voter)
		}
	}
	if len(chosen) < 3 || !p.bearZoneLoss(voters, chosen) {
		return nil
	}
	return chosen
}

// bearZoneLoss reports whether each zone that a majority of the voters would outlast leaves enough notaries to stand in for the rest.
func (p *notaryPool) bearZoneLoss(voters, notaries []transport.Peer) bool {
	outside := func(zone string, peers []transport.Peer) int {
		return len(slices.DeleteFunc(slices.Clone(peers), func(peer transport.Peer) bool { return !p.up(peer) || p.zone(peer) == zone }))
	}
	return !slices.ContainsFunc(notaries, func(notary transport.Peer) bool {
		working := outside(p.zone(notary), voters)
		return 2*working > len(voters) && working < len(voters) && outside(p.zone(notary), notaries) < consensus.NotariesToNote(len(notaries))
	})
}

func (p *notaryPool) up(peer transport.Peer) bool {
	node := p.m.Current(peer)
	return node != nil && !node.Down
}

func (p *notaryPool) zone(peer transport.Peer) string { return p.m.Node(peer.Node).GetZone() }

// onMachineOf counts those of the peers that are on the same machine as one.
func (p *notaryPool) onMachineOf(one transport.Peer, peers []transport.Peer) (count uint64) {
	node := p.m.Node(one.Node)
	for _, peer := range peers {
		if other := p.m.Node(peer.Node); node != nil && other != nil && cluster.SameMachine(node, other) {
			count++
		}
	}
	return count
}

// drawbacks are in the order of their weight. A namespace must go on while the root's voters are down, and a meta node's
// disk is the likelier to sync fast.
func (p *notaryPool) drawbacks(peer transport.Peer, voters, chosen []transport.Peer) []uint64 {
	node := p.m.Node(peer.Node)
	count := func(peers []transport.Peer, test func(*clusterpb.Node) bool) (n uint64) {
		for _, other := range peers {
			if other := p.m.Node(other.Node); other != nil && test(other) {
				n++
			}
		}
		return n
	}
	return []uint64{
		p.onMachineOf(peer, chosen),
		count(chosen, func(other *clusterpb.Node) bool { return other.Zone == node.Zone }),
		p.rootVoters(peer),
		count([]transport.Peer{peer}, func(self *clusterpb.Node) bool { return !self.Meta }),
		cluster.Lot(uint64(slices.MinFunc(voters, func(a, b transport.Peer) int { return cmp.Compare(a.Node, b.Node) }).Node), node.Id),
	}
}

func (p *notaryPool) rootVoters(peers ...transport.Peer) (count uint64) {
	for _, id := range p.m.Root() {
		if slices.Contains(peers, consensus.ReplicaID(id).Peer()) {
			count++
		}
	}
	return count
}

func (p *notaryPool) mostInAZone(peers []transport.Peer) (most int) {
	byZone := map[string]int{}
	for _, peer := range peers {
		zone := p.zone(peer)
		byZone[zone]++
		most = max(most, byZone[zone])
	}
	return most
}
