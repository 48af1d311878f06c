package membership

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

const (
	maxApplications = 64
	// openingRounds of greetings follow each start. There are several in case one is lost.
	openingRounds = 3
)

// ServeHTTP serves GreetPath and JoinPath.
func (m *Member) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == JoinPath {
		application := &membershippb.Application{}
		answer(w, r, application, func() (message, error) { return m.sponsor(r.Context(), application) })
		return
	}
	greeting := &membershippb.Greeting{}
	answer(w, r, greeting, func() (message, error) { return m.standing(greeting), nil })
}

func (m *Member) standing(greeting *membershippb.Greeting) *membershippb.Standing {
	current := m.Maps.Map()
	root, leads := m.rootStatus()
	standing := &membershippb.Standing{
		ClusterId: m.Identity.ClusterId, DiskId: m.Identity.DiskId, Epoch: current.Epoch(), Formats: m.Formats,
		NameEpoch:        current.NodeNamed(greeting.Name).GetEpoch(),
		LeadsSettledRoot: leads && m.RootSettled(),
		RootIsStrict:     root.Stopped == nil && quorum.Notaries(root.Notaries).Strict(),
	}
	for _, node := range current.Nodes() {
		if !node.Down {
			standing.NodesUp++
		}
	}
	if greeting.ClusterId != m.Identity.ClusterId {
		return standing
	}
	caller := greeting.Caller
	m.Addresses.note(caller, false)
	if caller == nil || m.Screen(transport.Peer{Node: caller.Node, Incarnation: caller.Incarnation}, caller.Address) == nil {
		standing.Delta, _ = current.CheckedSince(greeting.Epoch) // The caller also hears of the map from others.
		standing.Moved = append([]*membershippb.Whereabouts{m.whereabouts()}, m.Addresses.moved()...)
	}
	return standing
}

func (m *Member) whereabouts() *membershippb.Whereabouts {
	return &membershippb.Whereabouts{Node: m.self.Node, Incarnation: m.self.Incarnation, Address: m.Address}
}

// sponsor takes a newcomer's join to the root.
func (m *Member) sponsor(ctx context.Context, application *membershippb.Application) (*membershippb.Admission, error) {
	if application.ClusterId != m.Identity.ClusterId || application.Join == nil {
		return nil, errs.New(errs.Unavailable, "the node at %s is of cluster %s", m.Address, m.Identity.ClusterId)
	}
	if err := checkFormats(m.Address, m.Formats, application.Formats); err != nil {
		return nil, err
	}
	select {
	case m.applications <- struct{}{}:
		defer func() { <-m.applications }()
	default:
		return nil, errs.New(errs.Overloaded, "too many nodes are joining through %s", m.Address)
	}
	if err := m.checkNotOutgrown(ctx); err != nil {
		return nil, err
	}
	if err := m.checkSuccession(ctx, application.Join); err != nil {
		return nil, err
	}
	result, err := m.Meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_Join{Join: application.Join}})
	if err != nil {
		return nil, err
	}
	current := m.Maps.Map()
	if current.Epoch() < result.Epoch {
		return nil, errs.New(errs.Unavailable, "the join has not reached the map at %s yet", m.Address)
	}
	if err := m.saveGrowth(ctx, current); err != nil {
		return nil, err
	}
	whole, err := current.CheckedSince(0)
	if err != nil {
		return nil, err
	}
	return &membershippb.Admission{Disk: result.Disk, Map: whole}, nil
}

// checkSuccession refuses a disk that would take the place of one which a group needs beside a voter that has just died.
// The root checks the same by its marks, and says so itself. Another disk at another address must not shut a last copy out either.
func (m *Member) checkSuccession(ctx context.Context, join *clusterpb.Join) error {
	node := join.GetNode()
	if m.Maps.Map().NodeNamed(node.GetName()) == nil {
		return nil
	}
	if _, err := m.Meta.Refresh(ctx); err != nil {
		// The root may lack this very disk. To let that go on as it was changes no map, so an old one will do.
		if holder := m.Maps.Map().NodeNamed(node.GetName()); holder != nil && join.FormerIncarnation == holder.Incarnation && holder.Address == node.Address {
			if needed := m.CheckOutdated(ctx, m.greeter, holder, true); errs.Is(needed, errs.Damaged) {
				return needed
			}
		}
		return err
	}
	current := m.Maps.Map()
	holder := current.NodeNamed(node.GetName())
	if holder == nil || holder.DiskId == node.DiskId || !holder.Down && holder.Address != node.Address {
		return nil
	}
	if join.FormerIncarnation == holder.Incarnation {
		if err := m.CheckOutdated(ctx, m.greeter, holder, false); err != nil {
			return err
		}
	}
	if current.NeededBy(holder) != "" {
		return nil
	}
	if group := m.Meta.NeededNow(current, holder); group != "" {
		return errs.New(errs.Unavailable, "node %s has an empty, old or damaged disk, but %s would lose its majority for good "+
			"without the old one, unless nodes that do not answer return", holder.Name, group)
	}
	if holder.Store && holder.Address != node.Address && join.FormerIncarnation == 0 {
		return m.CheckReplaceable(ctx, holder)
	}
	return nil
}

// Recall has one of some nodes go on with a disk that seems old, and reports whether any was waiting to join.
func (m *Member) Recall(ctx context.Context, nodes []*clusterpb.Node) bool {
	onItsWay := func(node *clusterpb.Node) bool {
		standing := m.greeter.GreetAll(ctx, []string{node.Address}, &membershippb.Greeting{})[0]
		return standing.GetRecalled() || standing.GetClusterId() == m.Identity.ClusterId
	}
	return slices.ContainsFunc(nodes, onItsWay) || slices.ContainsFunc(nodes, func(node *clusterpb.Node) bool {
		greeting := &membershippb.Greeting{ClusterId: m.Identity.ClusterId, Name: node.Name, RecalledIncarnation: node.Incarnation}
		return m.greeter.GreetAll(ctx, []string{node.Address}, greeting)[0].GetRecalled()
	})
}

// checkFormats is asked at both ends of a join, since the other may be a build that does not ask. Members differ only
// while their cluster is being upgraded, and the transport then keeps them apart.
func checkFormats(address, member, newcomer string) error {
	if member == newcomer {
		return nil
	}
	const unnamed = "one from before formats had numbers"
	return errs.New(errs.Invalid, "the cluster at %s has another data format (%.40s) than the node that would join it (%.40s); run the cluster's build",
		address, cmp.Or(member, unnamed), cmp.Or(newcomer, unnamed))
}

// seek greets other nodes by address for as long as links cannot do the job. It also does so at each start,
// since they may still dial an address that this node had for a while, and that the map never showed.
func (m *Member) seek(ctx context.Context) {
	reached, foreign := map[string]bool{}, map[string]bool{}
	for round := 0; ctx.Err() == nil; round++ {
		var rest time.Duration
		if lost := m.lost(); lost || round < openingRounds {
			addresses, began := slices.DeleteFunc(m.landmarks(), func(address string) bool { return !lost && reached[address] }), time.Now()
			greeting := &membershippb.Greeting{ClusterId: m.Identity.ClusterId, Epoch: m.Maps.Map().Epoch(), Caller: m.whereabouts()}
			for i, standing := range m.greeter.GreetAll(ctx, addresses, greeting) {
				if standing.GetClusterId() == m.Identity.ClusterId {
					reached[addresses[i]] = true
					m.takeIn(standing, lost)
					if address := addresses[i]; standing.Formats != "" && standing.Formats != m.Formats && !foreign[address] {
						foreign[address] = true
						m.Log.Warn("a member has another data format, and counts as down until both run one build", "address", address, "format", standing.Formats)
					}
				}
			}
			if len(m.Maps.Map().Cells()) > 1 {
				rest = crowdRest(began)
			}
		}
		pause(ctx, pulse.Next(m.round)+rest, nil)
	}
}

func (m *Member) takeIn(standing *membershippb.Standing, lost bool) {
	m.Maps.Merge(standing.Delta)
	// The first speaks of itself. The rest is hearsay: a last resort, and worthless if it corrects an older map.
	for i, where := range standing.Moved {
		if i == 0 || (lost && standing.Epoch >= m.Maps.Map().Epoch()) {
			m.Addresses.note(where, i > 0)
		}
	}
}

// crowdRest is how much longer to wait after greetings that were slow. Each is a handshake, and hundreds of nodes
// that start together all greet the same few, who would else spend all their time on callers that have given up.
func crowdRest(began time.Time) time.Duration {
	return rand.N(1 + 3*min(time.Since(began), greetTimeout))
}

// lost reports whether this node has no map, is not where the map says, or hears from none of its peers.
func (m *Member) lost() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	current := m.Maps.Map()
	return current.Current(m.self).GetAddress() != m.Address || (len(current.Nodes()) > 1 && m.lonelyRounds >= suspectRounds)
}

// landmarks returns the addresses worth a greeting: those to join, the root's, and one member's in case all these are gone.
func (m *Member) landmarks() []string {
	current := m.Maps.Map()
	var peers []transport.Peer
	for _, replica := range current.Root() {
		peers = append(peers, consensus.ReplicaID(replica).Peer())
	}
	if nodes := current.Nodes(); len(nodes) > 0 {
		peers = append(peers, transport.Peer{Node: nodes[rand.IntN(len(nodes))].Id})
	}
	addresses := slices.Clone(m.Join)
	for _, peer := range peers {
		if address, ok := m.Addresses.Lookup(peer.Node); ok {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == m.Address })
}
