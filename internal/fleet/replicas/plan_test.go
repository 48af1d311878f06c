package replicas

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestTheRootKeepsAnOddSizeAndSpreadsOverZonesAsNodesJoin(t *testing.T) {
	p := newPaper(t, "a")
	for i, want := range []string{"a", "aaa", "aab", "aaaab", "aaaab", "abc", "aabbc", "aabcd abbcd", "abcde"} {
		p.join(string("aabaacbde"[i]), "")
		if p.settle(); !slices.Contains(strings.Fields(want), p.zones(cluster.RootGroup)) {
			t.Fatalf("with %d nodes the voters are in %s, want %s", i+2, p.zones(cluster.RootGroup), want)
		}
	}
}

func TestTheRootStaysAtThreeWhereFiveWouldHaveTheirMajorityInOneZone(t *testing.T) {
	for _, zones := range []string{"aaabc", "abccc", "baaaaac"} {
		p := newPaper(t, zones)
		if p.settle(); p.zones(cluster.RootGroup) != "abc" {
			t.Errorf("with nodes in %s the voters are in %s", zones, p.zones(cluster.RootGroup))
		}
	}
}

func TestARootThatOneZoneCanStopShrinksToThree(t *testing.T) {
	drained := func(zones string, node uint32) *paper {
		p := newPaper(t, zones)
		p.settle()
		p.alter(node, func(n *clusterpb.Node) { n.Draining = true })
		p.settle()
		return p
	}
	if four := drained("abcab", 5); four.zones(cluster.RootGroup) != "abc" {
		t.Errorf("a drain leaves the voters in %s", four.zones(cluster.RootGroup))
	}
	five := drained("abcaaa", 3)
	five.join("c", "")
	if five.settle(); five.zones(cluster.RootGroup) != "abc" {
		t.Errorf("once a zone's only node is replaced, the voters are in %s", five.zones(cluster.RootGroup))
	}
}

func TestALoneVoterEitherGetsASecondOrIsNotExpectedTo(t *testing.T) {
	for _, marked := range []bool{false, true} {
		p := newPaper(t, "abc")
		ns := p.found(1, 3, on(1))
		p.facts.shunned[2] = !marked
		p.alter(2, func(n *clusterpb.Node) { n.MetaDamaged = marked })
		if p.settle(); slices.Contains(p.nodes(ns), 2) || p.m().CanGrow() == (len(p.nodes(ns)) == 1) {
			t.Errorf("node 2 is marked: %v; the voters are on %v, and more are expected: %v", marked, p.nodes(ns), p.m().CanGrow())
		}
	}
}

func TestAReplicaLeavesALowDiskButGivesUpAZoneOnlyToKeepAMajorityWithRoom(t *testing.T) {
	p := newPaper(t, "abca")
	ns := p.found(1, 3, on(1, 2, 3))
	clear(p.facts.steady)
	low := func(node uint32) { p.alter(node, func(n *clusterpb.Node) { n.MetaLow = true }) }
	low(3)
	p.expect(ns, 1, 2, 3)
	low(2)
	if p.settle(); !strings.HasPrefix(p.zones(ns), "aa") {
		t.Fatalf("the voters are on %v", p.nodes(ns))
	}
	p.join("b", "")
	p.join("c", "")
	if p.settle(); !slices.Equal(p.nodes(ns)[1:], []uint32{5, 6}) {
		t.Fatalf("the voters are on %v", p.nodes(ns))
	}
}

func TestTheRootTakesOnlyMetaNodesThatAreUpAndDoesNotShrinkForAnOutage(t *testing.T) {
	p := newPaper(t, "abcde")
	p.alter(2, func(n *clusterpb.Node) { n.Meta = false })
	p.mark(3, true, false)
	p.expect(cluster.RootGroup, 1, 4, 5)
	p.mark(4, true, true)
	p.expect(cluster.RootGroup, 1, 4, 5)
}

func TestOnlyTheRootShrinksToLetANodeDrainAndOnlyToThree(t *testing.T) {
	p := newPaper(t, "abcde")
	ns := p.found(1, 5, on(1, 2, 3, 4, 5))
	p.settle()
	for node, want := range [][]uint32{{2, 3, 4, 5}, {3, 4, 5}, {3, 4, 5}} {
		p.alter(uint32(node+1), func(n *clusterpb.Node) { n.Draining = true })
		p.expect(cluster.RootGroup, want...)
		p.expect(ns, 1, 2, 3, 4, 5)
	}
	if preferred := p.m().PreferredLeader(ns); preferred.Peer().Node <= 3 {
		t.Fatalf("%v is to lead, though it drains", preferred)
	}
}

func TestANamespaceOfOneGrowsToThreeAndNeverRestsAtTwo(t *testing.T) {
	p := newPaper(t, "a")
	ns := p.found(1, 3, on(1))
	p.join("b", "")
	p.expect(ns, 1)
	p.join("c", "")
	p.expect(ns, 1, 2, 3)
}

func TestALostVoterComesBackUnderANewIDOnTheOnlyNodeThereIs(t *testing.T) {
	for name, lose := range map[string]func(*paper, uint64, consensus.ReplicaID){
		"wiped": func(p *paper, _ uint64, id consensus.ReplicaID) {
			p.alter(id.Peer().Node, func(n *clusterpb.Node) { n.Incarnation++ })
		},
		"stopped": (*paper).lose,
	} {
		p := newPaper(t, "abc")
		ns := p.found(1, 3, on(1, 2, 3))
		p.settle()
		for _, group := range []uint64{ns, cluster.RootGroup} {
			old := p.rafts[group].voters[0]
			lose(p, group, old)
			if p.expect(group, 1, 2, 3); !p.m().Left(group, old) {
				t.Errorf("%s: %v is still there", name, old)
			}
		}
	}
}

func TestNothingIsRemovedWhenMostVotersHaveStopped(t *testing.T) {
	p := newPaper(t, "abcd")
	ns := p.found(1, 3, on(1, 2, 3))
	p.settle()
	before := p.nodes(ns)
	p.lose(ns, p.rafts[ns].voters[0])
	p.lose(ns, p.rafts[ns].voters[1])
	p.expect(ns, before...)
}

func TestALostVoterThatRunsAgainBesideADeadOneIsMendedFrom(t *testing.T) {
	for _, knownDead := range []bool{true, false} {
		p := newPaper(t, "abcde")
		clear(p.facts.steady)
		ns := p.found(1, 3, on(1, 2, 3))
		p.settle()
		lost := p.rafts[ns].voters[0]
		p.mark(3, knownDead, false)
		p.lose(ns, lost)
		if p.decide(); knownDead && p.m().Replica(ns, lost).Stage != cluster.Voter {
			t.Fatal("a voter is dismissed that the others have no majority to remove")
		}
		p.mark(3, true, true)
		found := new(reconciler).checkReplica(p.m().Replica(ns, lost), &charge{group: ns, id: lost}, consensus.Status{Self: lost})
		p.apply(&clusterpb.ReplicaChange{Group: ns, SeenEpoch: p.m().ReplicaSet(ns).Epoch, Replica: uint64(lost), Act: found.act})
		if p.settle(); len(p.nodes(ns)) != 3 || slices.Contains(p.nodes(ns), 3) {
			t.Fatalf("the voters are on %v", p.nodes(ns))
		}
	}
}

func TestADownNodeIsReplacedOnlyOnceItIsAwayAndItsReturnCallsThatOff(t *testing.T) {
	p := newPaper(t, "abcc")
	clear(p.facts.steady)
	ns := p.found(1, 3, on(1, 2, 3))
	p.settle()
	p.mark(3, true, false)
	p.expect(ns, 1, 2, 3)
	p.mark(3, true, true)
	if p.round(); len(p.rafts[ns].learners) != 1 {
		t.Fatalf("no learner was added: %v", p.m().ReplicaSet(ns))
	}
	half := p.rafts[ns].learners[0]
	p.mark(3, false, false)
	p.expect(ns, 1, 2, 3)
	p.mark(3, true, true)
	if p.expect(ns, 1, 2, 4); slices.Contains(p.rafts[ns].voters, half) {
		t.Fatalf("the ID %v was used again", half)
	}
}

func TestANewcomerThatFailsAtAnyStepIsGivenUpForAnother(t *testing.T) {
	for rounds := 1; rounds <= 4; rounds++ {
		for _, dies := range []bool{true, false} {
			p := newPaper(t, "abccc")
			clear(p.facts.steady)
			ns := p.found(1, 3, on(1, 2, 3))
			p.settle()
			p.alter(3, func(n *clusterpb.Node) { n.Draining = true })
			for range rounds {
				p.round()
			}
			half := consensus.ReplicaID(p.m().ReplicaSet(ns).Replicas[3].Id)
			if node := half.Peer().Node; dies {
				p.mark(node, true, false)
			} else {
				p.lose(ns, half)
				p.facts.shunned[node] = true
			}
			p.expect(ns, 1, 2, 9-half.Peer().Node)
		}
	}
}

func TestAGroupLeavesASharedMachineBeforeASharedZone(t *testing.T) {
	p := newPaper(t, "a")
	p.join("b", "twin")
	p.join("c", "twin")
	ns := p.found(1, 3, on(1, 2, 3))
	p.join("a", "")
	if p.settle(); !strings.HasPrefix(p.zones(ns), "aa") {
		t.Fatalf("the voters are on %v", p.nodes(ns))
	}
	p.join("d", "")
	if p.settle(); !strings.HasSuffix(p.zones(ns), "d") || strings.HasPrefix(p.zones(ns), "aa") {
		t.Fatalf("the voters are on %v", p.nodes(ns))
	}
}

// inTurn spreads namespaces evenly over nodes whose zones go round.
func inTurn(nodes int) func(int) []uint32 {
	return func(i int) []uint32 {
		return []uint32{uint32(i%nodes + 1), uint32((i+1+4*(i/nodes))%nodes + 1), uint32((i+2+4*(i/nodes/3))%nodes + 1)}
	}
}

func TestTheGroupsNearestToLosingTheirMajorityAreMendedFirst(t *testing.T) {
	p := newPaper(t, "abcde")
	p.settle()
	p.found(20, 5, on(1, 2, 3, 4, 5))
	p.found(maxArriving-1, 3, on(1, 2, 3))
	p.facts.shunned[4], p.facts.shunned[5] = true, true
	p.join("f", "")
	p.mark(1, true, true)
	for _, change := range plan(p.m(), p.facts).Changes {
		if change.Group != cluster.RootGroup && p.m().ReplicaSet(change.Group).Size != 3 {
			t.Fatalf("a group of five went first: %v", change)
		}
	}
	if p.decide(); p.moves != 4+maxArriving {
		t.Fatalf("%d moves have been begun", p.moves)
	}
}

func BenchmarkPlanning15000NamespacesOn1000Nodes(b *testing.B) {
	p := newPaper(b, strings.Repeat("abcd", 250))
	p.found(15_000, 3, inTurn(1000))
	p.settle()
	run := func(b *testing.B) {
		for b.Loop() {
			plan(p.m(), p.facts)
		}
	}
	b.Run("even", run)
	b.Run("one change of the map", func(b *testing.B) {
		replicaSet := p.m().ReplicaSet(200)
		for b.Loop() {
			p.apply(&clusterpb.ReplicaChange{Group: 200, SeenEpoch: p.m().ReplicaSet(200).Epoch, Home: replicaSet.Home, Act: clusterpb.Act_ACT_REHOME})
		}
	})
	p.join("a", "")
	b.Run("a node has joined", run)
	for node := uint32(1); node <= 1000; node += 4 {
		p.mark(node, true, true)
	}
	b.Run("a zone is away", run)
	b.Logf("the whole map has %d bytes", p.m().Since(0).SizeVT())
}
