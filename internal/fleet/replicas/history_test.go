package replicas

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// story is a random history. Each node hears of the map late, and reports reach the root late, twice or never.
type story struct {
	*paper
	t       *rapid.T
	heard   map[uint32]int // by node: an index into history
	reports []*clusterpb.ReplicaChange
}

func newStory(t *rapid.T) *story {
	s := &story{paper: newPaper(t, "a"), t: t, heard: map[uint32]int{}}
	for range rapid.IntRange(2, 7).Draw(t, "nodes") {
		s.joinAny()
	}
	var nodes []uint32
	for _, node := range s.m().Nodes() {
		nodes = append(nodes, node.Id)
	}
	for range rapid.IntRange(1, 5).Draw(t, "namespaces") {
		count := min(rapid.SampledFrom([]int{1, 3, 3, 5}).Draw(t, "founders"), (len(nodes)-1)|1)
		s.found(1, max(count, 3), on(rapid.Permutation(nodes).Draw(t, "on")[:count]...))
	}
	s.history = []*cluster.Map{s.m()}
	return s
}

func (s *story) joinAny() {
	zone := rapid.SampledFrom([]string{"a", "b", "c"}).Draw(s.t, "zone")
	s.join(zone, rapid.SampledFrom([]string{"", "", zone}).Draw(s.t, "machine"))
}

// survives reports whether every group would keep a majority of voters that are not lost.
func (s *story) survives(loses func(group uint64, id consensus.ReplicaID) bool) bool {
	for group, r := range s.rafts {
		var listed []consensus.ReplicaID
		for _, replica := range s.m().ReplicaSet(group).Replicas {
			if replica.Stage == cluster.Voter {
				listed = append(listed, consensus.ReplicaID(replica.Id))
			}
		}
		for _, voters := range [][]consensus.ReplicaID{r.voters, listed} {
			kept := slices.DeleteFunc(slices.Clone(voters), func(id consensus.ReplicaID) bool { return s.m().Lost(group, id) || loses(group, id) })
			if len(kept) <= len(voters)/2 {
				return false
			}
		}
	}
	return true
}

func (s *story) fault() {
	node := rapid.SampledFrom(s.m().Nodes()).Draw(s.t, "node")
	switch rapid.IntRange(0, 6).Draw(s.t, "fault") {
	case 0:
		s.mark(node.Id, true, rapid.Bool().Draw(s.t, "away"))
	case 1, 2:
		s.mark(node.Id, false, false)
	case 3:
		s.alter(node.Id, func(n *clusterpb.Node) { n.Draining = !n.Draining })
	case 4:
		if s.survives(func(_ uint64, id consensus.ReplicaID) bool { return id.Peer().Node == node.Id }) {
			s.alter(node.Id, func(n *clusterpb.Node) { n.Incarnation++ })
		}
	case 5:
		group := rapid.SampledFrom(s.groups()).Draw(s.t, "group")
		lost := consensus.ReplicaID(rapid.SampledFrom(s.m().ReplicaSet(group).Replicas).Draw(s.t, "replica").Id)
		if s.survives(func(g uint64, id consensus.ReplicaID) bool { return g == group && id == lost }) {
			s.lose(group, lost)
		}
	default:
		s.joinAny()
	}
}

// stepOf has any voter lead a group, and take a step on the map that its node has.
func (s *story) stepOf(group uint64) {
	r := s.rafts[group]
	live := s.running(group, r.voters)
	if len(live) == 0 {
		return
	}
	r.leader = rapid.SampledFrom(live).Draw(s.t, "leader")
	node := r.leader.Peer().Node
	// A node has at least the map that gave it the replica.
	listed := slices.IndexFunc(s.history, func(m *cluster.Map) bool { return m.Replica(group, r.leader) != nil })
	s.heard[node] = max(s.heard[node], listed, len(s.history)-1-rapid.SampledFrom([]int{0, 0, 0, 1, 3, 1000}).Draw(s.t, "lag"))
	next, change := s.lead(group, s.history[s.heard[node]])
	if change != nil {
		s.reports = append(s.reports, change)
		if rapid.IntRange(0, 4).Draw(s.t, "late") < 4 {
			s.apply(change)
		}
	}
	switch {
	case next.action == remove && next.replica == r.leader:
		s.t.Fatal("a leader removed itself")
	case next.action != rest && !r.decides(s.running(group, r.voters)):
		s.t.Fatalf("%v cost the group its majority", next)
	}
}

// decideChecked makes sure that a live voter is dismissed only if the group has one more than it had before the move.
// Only the root shrinks: for a drain, or out of a zone that could stop it.
func (s *story) decideChecked() {
	m := s.m()
	for _, change := range plan(m, s.facts).Changes {
		g := newDraft(m, s.facts).group(change.Group, m.ReplicaSet(change.Group))
		i := slices.IndexFunc(g.voters, func(v member) bool { return v.Id == change.Replica })
		if change.Act != clusterpb.Act_ACT_DISMISS || i < 0 || !g.voters[i].live() {
			continue
		}
		succeeded := slices.ContainsFunc(g.voters, func(v member) bool { return v.Replaces == change.Replica })
		zones := map[string]int{}
		for _, voter := range g.voters {
			zones[m.Node(consensus.ReplicaID(voter.Id).Peer().Node).Zone]++
		}
		crowds := len(zones) >= 3 && 2*zones[g.voters[i].host.Zone] >= len(g.voters)
		shrinks := g.id == cluster.RootGroup && (g.voters[i].host.Draining || crowds) && len(g.voters) > fewestRootVoters
		if !succeeded && !shrinks || g.margin(member.live) != g.margin(anyone) {
			s.t.Fatalf("%v takes a live voter from %v", change, g.ReplicaSet)
		}
	}
	s.decide()
}

// check holds at every moment: a node never drops a replica that has a vote, and no voter is listed before it has one.
func (s *story) check() {
	for group, r := range s.rafts {
		for _, id := range r.voters {
			if s.m().Left(group, id) {
				s.t.Fatalf("voter %v of group %d would be dropped", id, group)
			}
		}
		for _, replica := range s.m().ReplicaSet(group).Replicas {
			if replica.Stage == cluster.Voter && !slices.Contains(r.voters, consensus.ReplicaID(replica.Id)) {
				s.t.Fatalf("group %d has the voters %v, and the replica %v", group, r.voters, replica)
			}
		}
	}
}

// sizeOf does not ask the planner. Every node is a meta node, and none drains in the end.
func (s *story) sizeOf(group uint64) int {
	hosts, zones, spread := s.m().Nodes(), map[string]int{}, 0
	for _, node := range hosts {
		zones[node.Zone]++
	}
	for _, inZone := range zones {
		spread += min(2, inZone)
	}
	if group == cluster.RootGroup && len(zones) >= 3 && len(hosts) >= 5 && spread < 5 {
		return 3
	}
	return int(s.m().ReplicaSet(group).Size)
}

// checkEnd holds once all nodes are back, and all is quiet.
func (s *story) checkEnd(group uint64) error {
	h := newDraft(s.m(), s.facts)
	g, nodes := h.group(group, s.m().ReplicaSet(group)), s.nodes(group)
	if want := min(s.sizeOf(group), (len(h.hosts)-1)|1); len(nodes) < want || len(nodes) > int(g.Size) || g.margin(member.live) != g.margin(anyone) {
		return fmt.Errorf("it should have %d live voters", want)
	}
	for _, voter := range g.voters {
		for _, other := range h.hosts {
			if !g.sitsOn(other) && crowding(other, g.voters, voter.host) < crowding(voter.host, g.voters, voter.host) {
				return fmt.Errorf("node %d would be better than node %d", other.Id, voter.host.Id)
			}
		}
	}
	return nil
}

func TestNoHistoryOfFaultsAndOldMapsLosesAVoterAndEachEndsWholeAndQuiet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newStory(t)
		for range 600 {
			switch event := rapid.IntRange(0, 19).Draw(t, "event"); {
			case event == 19:
				s.fault()
			case event == 18 && len(s.reports) > 0:
				s.apply(rapid.SampledFrom(s.reports).Draw(t, "late report"))
			case event%4 == 0:
				s.decideChecked()
			default:
				s.stepOf(rapid.SampledFrom(s.groups()).Draw(t, "group"))
			}
			s.check()
		}
		for _, node := range s.m().Nodes() {
			s.alter(node.Id, func(n *clusterpb.Node) { n.Down, n.Draining = false, false })
		}
		s.settle()
		for _, group := range s.groups() {
			if err := s.checkEnd(group); err != nil {
				t.Fatalf("group %d ends as %v: %v", group, s.m().ReplicaSet(group), err)
			}
		}
	})
}
