package replicas

import (
	"fmt"
	"maps"
	"slices"

	"pgregory.net/rapid"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// paper is a cluster on paper: the real map and the real plans, with each Raft group as a list of members.
type paper struct {
	t       rapid.TB
	cache   *cluster.Cache
	history []*cluster.Map // nil unless it is kept
	facts   facts
	rafts   map[uint64]*paperRaft
	// moves counts the replicas enlisted.
	moves int
}

type paperRaft struct {
	leader           consensus.ReplicaID
	voters, learners []consensus.ReplicaID
	filled           map[consensus.ReplicaID]bool // those that have had the state
	// These two share a vote, unless they are 0.
	incoming, outgoing consensus.ReplicaID
}

func (r *paperRaft) decides(live []consensus.ReplicaID) bool {
	majorityWithout := func(id consensus.ReplicaID) bool {
		is := func(other consensus.ReplicaID) bool { return other == id }
		return 2*len(slices.DeleteFunc(slices.Clone(live), is)) > len(slices.DeleteFunc(slices.Clone(r.voters), is))
	}
	return majorityWithout(r.incoming) && majorityWithout(r.outgoing)
}

// newPaper has a node for each letter, which is its zone, and a root of one.
func newPaper(t rapid.TB, zones string) *paper {
	p := &paper{
		t: t, cache: cluster.NewCache(), rafts: map[uint64]*paperRaft{},
		facts: facts{away: map[uint32]bool{}, steady: map[uint32]bool{}, shunned: map[uint32]bool{}},
	}
	for _, zone := range zones {
		p.join(string(zone), "")
	}
	root := []uint64{uint64(cluster.Replica(p.m().Node(1), cluster.FirstGeneration))}
	p.commit(&clusterpb.Delta{Root: root, RootReplicaSet: p.replica(cluster.RootGroup, root, 5)})
	return p
}

func (p *paper) m() *cluster.Map { return p.cache.Map() }

func (p *paper) commit(delta *clusterpb.Delta) {
	delta.Epoch = p.m().Epoch() + 1
	for _, node := range delta.Nodes {
		node.Epoch = delta.Epoch
	}
	if p.cache.Merge(delta); p.history != nil {
		p.history = append(p.history, p.m())
	}
}

func (p *paper) join(zone, machine string) uint32 {
	id := uint32(len(p.m().Nodes()) + 1)
	p.commit(&clusterpb.Delta{Nodes: []*clusterpb.Node{{Id: id, Incarnation: 1, Zone: zone, Machine: machine, Meta: true}}})
	p.facts.steady[id] = true
	return id
}

func (p *paper) alter(id uint32, change func(*clusterpb.Node)) {
	node := p.m().Node(id).CloneVT()
	change(node)
	p.facts.away[id] = p.facts.away[id] && node.Down
	p.commit(&clusterpb.Delta{Nodes: []*clusterpb.Node{node}})
}

func (p *paper) mark(id uint32, down, away bool) {
	p.alter(id, func(n *clusterpb.Node) { n.Down = down })
	p.facts.away[id] = away
}

func (p *paper) replica(group uint64, founders []uint64, size int) *clusterpb.ReplicaSet {
	replicaSet := &clusterpb.ReplicaSet{Generation: cluster.FirstGeneration, Size: uint32(size), Epoch: p.m().Epoch() + 1}
	raft := &paperRaft{leader: consensus.ReplicaID(founders[0]), filled: map[consensus.ReplicaID]bool{}}
	for _, id := range founders {
		replicaSet.Replicas = append(replicaSet.Replicas, &clusterpb.Replica{Id: id})
		raft.voters, raft.filled[consensus.ReplicaID(id)] = append(raft.voters, consensus.ReplicaID(id)), true
	}
	p.rafts[group] = raft
	return replicaSet
}

// found makes `count` namespaces, each on the nodes that `where` names for it, and returns the last one's ID.
func (p *paper) found(count, size int, where func(i int) []uint32) (id uint64) {
	delta := &clusterpb.Delta{}
	for i := range count {
		id = uint64(100 + len(p.rafts))
		ns := &clusterpb.Namespace{Id: id, Name: fmt.Sprint("n", id)}
		for _, node := range where(i) {
			ns.Replicas = append(ns.Replicas, uint64(cluster.Replica(p.m().Node(node), cluster.FirstGeneration)))
		}
		ns.ReplicaSet = p.replica(id, ns.Replicas, size)
		delta.Namespaces = append(delta.Namespaces, ns)
	}
	p.commit(delta)
	return id
}

func on(nodes ...uint32) func(int) []uint32 { return func(int) []uint32 { return nodes } }

func (p *paper) apply(changes ...*clusterpb.ReplicaChange) bool {
	return p.applyAll(&clusterpb.ChangeReplicas{Changes: changes})
}

func (p *paper) applyAll(command *clusterpb.ChangeReplicas) bool {
	delta := p.m().AfterChanges(command)
	if delta != nil {
		p.commit(delta)
	}
	return delta != nil
}

func (p *paper) lose(group uint64, id consensus.ReplicaID) {
	p.apply(&clusterpb.ReplicaChange{Group: group, SeenEpoch: p.m().ReplicaSet(group).Epoch, Replica: uint64(id), Act: clusterpb.Act_ACT_LOSE})
}

// decide reports whether the root's leader changed anything.
func (p *paper) decide() bool {
	planned := plan(p.m(), p.facts)
	p.applyAll(planned)
	for _, home := range planned.Homes {
		if p.m().Home(home.Id).GetEpoch() != p.m().Epoch() {
			p.t.Fatalf("the root refused its own leader's %v", home)
		}
	}
	for _, change := range planned.Changes {
		if p.m().ReplicaSet(change.Group).Epoch != p.m().Epoch() {
			p.t.Fatalf("the root refused its own leader's %v on %v", change, p.m().ReplicaSet(change.Group))
		}
		if change.Act == clusterpb.Act_ACT_ENLIST {
			p.moves++
		}
	}
	return len(planned.Changes)+len(planned.Homes) > 0
}

// runs takes it that a node drops a replica the moment that the map allows.
func (p *paper) runs(group uint64, id consensus.ReplicaID) bool {
	m := p.m()
	return !m.Lost(group, id) && !m.Node(id.Peer().Node).Down && !m.Left(group, id)
}

func (p *paper) running(group uint64, ids []consensus.ReplicaID) []consensus.ReplicaID {
	return slices.DeleteFunc(slices.Clone(ids), func(id consensus.ReplicaID) bool { return !p.runs(group, id) || !p.rafts[group].filled[id] })
}

// lead has a group's leader, if it can have one, take a step on a map. It returns the step, and any report.
func (p *paper) lead(group uint64, m *cluster.Map) (step, *clusterpb.ReplicaChange) {
	r := p.rafts[group]
	live := p.running(group, r.voters)
	if !r.decides(live) {
		return step{action: rest}, nil
	}
	if !slices.Contains(live, r.leader) {
		r.leader = live[0]
	}
	next := nextStep(m, group, consensus.Status{
		Self: r.leader, Leader: r.leader, Voters: r.voters, Learners: r.learners, CaughtUp: append(live, p.running(group, r.learners)...),
		Incoming: r.incoming, Outgoing: r.outgoing,
	})
	id := next.replica
	gone := func(other consensus.ReplicaID) bool { return other == id }
	if next.action == add || next.action == promote || next.action == remove {
		r.incoming, r.outgoing = 0, 0
	}
	switch next.action {
	case add:
		r.learners = append(r.learners, id)
	case await:
		if r.filled[id] || !p.runs(group, id) {
			return step{action: rest}, nil
		}
		r.filled[id] = true
	case promote:
		if outgoing := sharesVoteWith(m, group, id); slices.Contains(r.voters, outgoing) && (len(r.voters) == 3 || len(r.voters) == 5) {
			r.incoming, r.outgoing = id, outgoing
		}
		r.voters, r.learners = append(r.voters, id), slices.DeleteFunc(r.learners, gone)
	case remove:
		r.voters, r.learners = slices.DeleteFunc(r.voters, gone), slices.DeleteFunc(r.learners, gone)
	case handOver:
		r.leader = id
	case report:
		return next, &clusterpb.ReplicaChange{Group: group, SeenEpoch: m.ReplicaSet(group).Epoch, Replica: uint64(id), Act: next.act}
	case rest:
	}
	return next, nil
}

func (p *paper) groups() []uint64 { return slices.Sorted(maps.Keys(p.rafts)) }

// round lets everyone take one step, and reports whether anyone did.
func (p *paper) round() bool {
	busy := p.decide()
	var reports []*clusterpb.ReplicaChange
	for _, group := range p.groups() {
		next, change := p.lead(group, p.m())
		if busy = busy || next.action != rest; change != nil {
			reports = append(reports, change)
		}
	}
	p.apply(reports...)
	return busy
}

func (p *paper) settle() (rounds int) {
	for ; p.round(); rounds++ {
		if rounds == 5000 {
			p.t.Fatalf("it does not settle: %v", plan(p.m(), p.facts))
		}
	}
	return rounds
}

// nodes returns where a group's voters are, in order, once it has checked that Raft and the map agree on them.
func (p *paper) nodes(group uint64) (nodes []uint32) {
	r, replicaSet := p.rafts[group], p.m().ReplicaSet(group)
	for _, id := range r.voters {
		if cluster.ReplicaOf(replicaSet, id) == nil || inMotion(replicaSet) || len(r.voters) != len(replicaSet.Replicas) || len(r.learners) > 0 {
			p.t.Fatalf("Raft has %+v, and the map %v", r, replicaSet)
		}
		nodes = append(nodes, id.Peer().Node)
	}
	slices.Sort(nodes)
	return nodes
}

func (p *paper) zones(group uint64) string {
	var zones []byte
	for _, node := range p.nodes(group) {
		zones = append(zones, p.m().Node(node).Zone[0])
	}
	slices.Sort(zones)
	return string(zones)
}

func (p *paper) expect(group uint64, want ...uint32) {
	p.t.Helper()
	if p.settle(); !slices.Equal(p.nodes(group), want) {
		p.t.Fatalf("the voters are on %v, want %v", p.nodes(group), want)
	}
}
