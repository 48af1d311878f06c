package admin

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAGroupIsDegradedOnceAVoterWithoutASuccessorIsDismissed(t *testing.T) {
	for voters, want := range map[uint32]int{3: 1, 4: 0} {
		ns := &clusterpb.Namespace{Id: 9, Name: "tiles", ReplicaSet: &clusterpb.ReplicaSet{Size: 3}}
		delta := &clusterpb.Delta{Namespaces: []*clusterpb.Namespace{ns}}
		for id := range voters {
			node := &clusterpb.Node{Id: id + 1, Incarnation: 1, Meta: true}
			replica := &clusterpb.Replica{Id: uint64(cluster.Replica(node, 1)), Stage: cluster.Voter}
			delta.Nodes, ns.Replicas, ns.ReplicaSet.Replicas = append(delta.Nodes, node), append(ns.Replicas, replica.Id), append(ns.ReplicaSet.Replicas, replica)
		}
		ns.ReplicaSet.Replicas[0].Stage = cluster.Leaving
		r := report{StatusResponse: &varvepb.StatusResponse{}, m: cluster.NewMap(delta)}
		r.addGroups(nil)
		if got := countFunc(r.Problems, func(p *varvepb.Problem) bool { return p.Code == "GROUP_DEGRADED" }); got != want {
			t.Errorf("with one of %d voters leaving, status says %v", voters, r.Problems)
		}
		r.Problems = nil
		r.addGroups(nodeReports{{Report: &fleetpb.Report{LackingNotaries: []uint64{ns.Id}}}})
		if countFunc(r.Problems, func(p *varvepb.Problem) bool { return p.Code == "GROUP_DEGRADED" }) != 1 {
			t.Errorf("while it cannot reach its new notaries, status says %v", r.Problems)
		}
	}
}

func TestNamespacesThatCannotAnswerAreAskedLast(t *testing.T) {
	on := func(id uint64, nodes ...uint32) *clusterpb.Namespace {
		ns := &clusterpb.Namespace{Id: id}
		for _, node := range nodes {
			ns.Replicas = append(ns.Replicas, uint64(cluster.Replica(&clusterpb.Node{Id: node, Incarnation: 1}, 1)))
		}
		return ns
	}
	dead, short, whole := on(1, 1, 2, 3), on(2, 3, 4, 5), on(3, 4, 5, 6)
	suspects := []*pb.Store{{Node: 1, Down: true}, {Node: 2, Down: true}, {Node: 3, Down: true}, {Node: 6, Incarnation: 2}}
	if got := likeliestFirst([]*clusterpb.Namespace{dead, short, whole}, suspects); !slices.Equal(got, []*clusterpb.Namespace{whole, short, dead}) {
		t.Errorf("the order is %v", got)
	}
}

func TestHalfOfTheRootInOneZoneIsToldUnlessAVoterIsOnItsWayOut(t *testing.T) {
	for name, c := range map[string]struct {
		zones string
		last  *clusterpb.Replica
		told  bool
	}{
		"at rest":          {"abca", &clusterpb.Replica{Stage: cluster.Voter}, true},
		"in four zones":    {"abcd", &clusterpb.Replica{Stage: cluster.Voter}, false},
		"with a successor": {"abca", &clusterpb.Replica{Stage: cluster.Voter, Replaces: 1}, false},
		"one dismissed":    {"abca", &clusterpb.Replica{Stage: cluster.Leaving}, false},
		"most, in a move":  {"abaa", &clusterpb.Replica{Stage: cluster.Leaving}, true},
	} {
		voter := func() *clusterpb.Replica { return &clusterpb.Replica{Stage: cluster.Voter} }
		delta := &clusterpb.Delta{RootReplicaSet: &clusterpb.ReplicaSet{Size: 5, Replicas: []*clusterpb.Replica{voter(), voter(), voter(), c.last}}}
		for i, replica := range delta.RootReplicaSet.Replicas {
			node := &clusterpb.Node{Id: uint32(i + 1), Incarnation: 1, Meta: true, Store: true, Zone: c.zones[i : i+1]}
			replica.Id = uint64(cluster.Replica(node, 1))
			delta.Nodes, delta.Root = append(delta.Nodes, node), append(delta.Root, replica.Id)
		}
		for i, zone := range []string{"e", "f"} { // With these, every zone leaves enough notaries.
			delta.Nodes = append(delta.Nodes, &clusterpb.Node{Id: uint32(5 + i), Incarnation: 1, Store: true, Zone: zone})
		}
		r := report{StatusResponse: &varvepb.StatusResponse{}, m: cluster.NewMap(delta)}
		r.addProtection([]finding[*pb.Counted]{{ns: &clusterpb.Namespace{Name: "tiles"}, answer: &pb.Counted{}}}, nil)
		told := slices.ContainsFunc(r.Problems, func(p *varvepb.Problem) bool {
			return p.Code == "TOO_FEW_ZONES" && strings.Contains(p.Message, rootName)
		})
		if told != c.told {
			t.Errorf("%s: status says %v", name, r.Problems)
		}
	}
}

func TestAZoneThatLeavesTwoMachinesIsToldWhereACommitNeedsThree(t *testing.T) {
	for zones, told := range map[string]bool{"abc": false, "abca": true, "abcd": false, "abcaaa": true, "abcab": false} {
		delta := &clusterpb.Delta{Nodes: []*clusterpb.Node{{Id: 99, Incarnation: 1, Gateway: true, Zone: "z"}}}
		for i, zone := range zones {
			delta.Nodes = append(delta.Nodes, &clusterpb.Node{Id: uint32(i + 1), Incarnation: 1, Store: true, Zone: string(zone)})
		}
		if got := (report{m: cluster.NewMap(delta)}).aZoneLeavesTooFewHolders(); got != told {
			t.Errorf("%s: told is %v", zones, got)
		}
	}
}

func TestAGroupIsNotFullAlreadyBecauseAVoterWithRoomLags(t *testing.T) {
	const group = 9
	var voters []uint64
	said := turnout{replicas: map[uint64][]*fleetpb.Replica{}, low: map[uint32]bool{2: true}}
	for node := range uint32(3) {
		voters = append(voters, uint64(cluster.Replica(&clusterpb.Node{Id: node + 1, Incarnation: 1}, 1)))
		said.replicas[group] = append(said.replicas[group], &fleetpb.Replica{Group: group, Id: voters[node]})
	}
	leader, lagging := said.replicas[group][0], func(node uint32) bool { return node == 3 }
	leader.Voters, leader.CaughtUp = voters, voters[:2]
	if said.keepsRoom(group, lagging) {
		t.Error("the only follower with room may stop")
	}
	said.answered = map[uint32]bool{1: true, 2: true, 4: true}
	for node, cramps := range map[uint32]bool{1: true, 3: false, 4: false} {
		if said.crampedBy(group, map[uint32]bool{node: true}) != cramps {
			t.Errorf("beside a low voter and a dead one, the stop of node %d is judged wrongly", node)
		}
	}
	if said.low[1] = true; !said.keepsRoom(group, lagging) {
		t.Error("a group that is full already is held against a stop")
	}
}

func TestTheTimeLeftOfARepairThatHasAllButStalledIsADuration(t *testing.T) {
	r := report{StatusResponse: &varvepb.StatusResponse{Backlog: &varvepb.Backlog{}}}
	r.addRepair(nodeReports{{Report: &fleetpb.Report{RepairNeeds: 1e9, RepairedShardsPerSecond: 0.1}}}, nil)
	if left := time.Duration(r.Repair.SecondsLeft) * time.Second; left < 24*time.Hour {
		t.Errorf("%v are left", left)
	}
}
