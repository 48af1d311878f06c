package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/rollback"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	"github.com/tidewater-imaging/varve/proto/namespacepb"
)

// linkFromOutside lets a test speak to the nodes as one of them would.
func (s *site) linkFromOutside(via *process) (*transport.Net, *cluster.Cache) {
	maps := cluster.NewCache()
	maps.Merge(s.greet(via, s.id).GetDelta())
	net := transport.New(transport.Config{
		ClusterID: s.id, Self: transport.Peer{Node: 99, Incarnation: 1}, Dial: s.dialler(tester),
		Address: func(node uint32) (string, bool) { return maps.Map().Node(node).GetAddress(), true },
	})
	s.t.Cleanup(net.Close)
	return net, maps
}

// awaitReplicated waits until every replica of "tiles" has applied the same entries. A commit needs only a majority, so
// a test that keeps one replica cannot otherwise know what that holds.
func (s *site) awaitReplicated(via *process) {
	s.t.Helper()
	net, maps := s.linkFromOutside(via)
	defer net.Close()
	meta := route.NewClient(net, maps)
	s.await("all replicas have applied the same entries", func() bool {
		maps.Merge(s.greet(via, s.id).GetDelta())
		ns, applied := maps.Map().Namespace("tiles"), map[uint64]bool{}
		for _, replica := range ns.GetReplicas() {
			answer, err := meta.QueryReplica(s.t.Context(), ns, replica, &namespacepb.Query{Op: &namespacepb.Query_Census{Census: &namespacepb.Census{}}})
			if err != nil {
				return false
			}
			applied[answer.Counted.Applied] = true
		}
		return len(applied) == 1
	})
}

// awaitNotaries waits until the leader of the namespace has these among its notaries.
func tilesIn(m *cluster.Map) (id uint64, voters []uint64) {
	return m.Namespace("tiles").Id, m.Namespace("tiles").Replicas
}

// awaitLeftOut returns once the namespace has named a set without a node.
func (o *outage) awaitLeftOut(name string) {
	o.awaitNaming(o.nodes[o.voters[1]], []string{name}, false, tilesIn)
}

func (o *outage) awaitNotaries(via string, names []string) {
	o.awaitNaming(o.nodes[via], names, true, tilesIn)
}

func (s *site) awaitRootNotaries(via *process, notaries []*process) {
	var names []string
	for _, p := range notaries {
		names = append(names, p.Name)
	}
	s.awaitNaming(via, names, true, func(m *cluster.Map) (uint64, []uint64) { return cluster.RootGroup, m.Root() })
}

func (s *site) awaitNaming(via *process, names []string, among bool, groupIn func(*cluster.Map) (id uint64, voters []uint64)) {
	net, maps := s.linkFromOutside(via)
	s.await("the notaries are named", func() bool {
		maps.Merge(s.greet(via, s.id).GetDelta())
		m := maps.Map()
		group, voters := groupIn(m)
		return slices.ContainsFunc(voters, func(voter uint64) bool {
			answer := &fleetpb.Replicas{}
			response, err := net.Call(s.t.Context(), consensus.ReplicaID(voter).Peer(), transport.Calls, transport.KindFleet, nil)
			return err == nil && answer.UnmarshalVT(response) == nil && slices.ContainsFunc(answer.Replicas, func(r *fleetpb.Replica) bool {
				return r.Group == group && len(r.Notaries) > 0 && !slices.ContainsFunc(names, func(name string) bool {
					node := m.NodeNamed(name)
					return node == nil || among != slices.ContainsFunc(r.Notaries, func(id uint64) bool { return consensus.ReplicaID(id).Peer() == cluster.Peer(node) })
				})
			})
		})
	})
}

func (o *outage) awaitRootWaitingFor(via, name string) {
	c := o.client(o.nodes[via])
	o.await("the root waits", func() bool {
		status, _ := c.Status(o.t.Context())
		return slices.ContainsFunc(status.Problems, func(p client.Problem) bool {
			return p.Code == "GROUP_WAITING" && strings.Contains(p.Message, "(root) for ") && strings.Contains(p.Message, name)
		})
	})
}

// The second voter has leave to give up its replicas, so the root would refuse to remove the first.
func TestARemovalThatTheRootWouldRefuseIsRefusedBeforeItDoesWithoutTheNode(t *testing.T) {
	o := newOutage(t, "abcab")
	gone, damaged, via := o.voters[0], o.voters[1], o.voters[2]
	disks := o.end(true, damaged)
	net, maps := o.linkFromOutside(o.nodes[via])
	root := route.NewClient(net, maps)
	o.await("the root gives leave", func() bool {
		_, _ = root.Refresh(t.Context())
		record := maps.Map().NodeNamed(damaged)
		update := &clusterpb.UpdateNode{Id: record.Id, Incarnation: record.Incarnation, SeenEpoch: record.Epoch, SettingAside: new(true)}
		_, err := root.Root(t.Context(), &clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: update}})
		return err == nil
	})
	// A later entry has the first on every disk as committed.
	_, err := o.client(o.nodes[via]).CreateNamespace(t.Context(), "later", copiesOn(2))
	must(t, err)
	disks = jamNotaries(append(disks, o.end(false, append(o.nonVoters(), gone, via)...)...))
	o.run(slices.DeleteFunc(slices.Clone(disks), func(disk node.Config) bool { return disk.Name == gone })...)
	o.awaitRootWaitingFor(via, gone)
	o.await("the gateway knows of the leave", func() bool { return o.mapAt(o.nodes[via]).NodeNamed(damaged).GetSettingAside() })
	o.await("the removal is refused for the sake of the majority", func() bool {
		_, err := o.client(o.nodes[via]).RemoveNode(t.Context(), gone, client.RemoveOptions{})
		if code := client.Code(err); err == nil || code != client.Conflict && code != client.Unavailable {
			t.Fatalf("the root has done without the node: %v", err)
		}
		return strings.Contains(fmt.Sprint(err), "would lose its majority for good")
	})
	o.run(*diskOf(disks, gone))
	o.commit(gone)
}

// Each word is that of a `node rm` without --force, which was judged while the other node still answered.
func TestTheRootFinishesNoRemovalThatCostsAMajorityUnlessItWasForced(t *testing.T) {
	o := newOutage(t, "abcab")
	pair, via := o.voters[:2], o.voters[2]
	disks := o.end(true, o.everyone()...)
	o.run(slices.DeleteFunc(slices.Clone(disks), func(disk node.Config) bool { return slices.Contains(pair, disk.Name) })...)
	o.awaitRootWaitingFor(via, pair[0])
	net, maps := o.linkFromOutside(o.nodes[via])
	members := func() []string {
		m := o.mapAt(o.nodes[via])
		return slices.DeleteFunc(slices.Clone(pair), func(name string) bool {
			record := m.NodeNamed(name)
			return m.Epoch() > 0 && (record == nil || record.Removed)
		})
	}
	o.await("one is removed", func() bool {
		for _, name := range pair {
			rollback.GiveUp(t.Context(), net, maps.Map(), cluster.Peer(maps.Map().NodeNamed(name)), false)
		}
		return len(members()) < 2
	})
	o.expectNoAnswer(via)
	left := members()
	if len(left) == 0 {
		t.Fatal("two of the namespace's three voters were removed, and nobody gave --force")
	}
	o.run(*diskOf(disks, left[0]))
	o.commit(via)
}
