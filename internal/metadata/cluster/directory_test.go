package cluster_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestANameIsFreeAgainAfterDeletionUnlessItIsRetired(t *testing.T) {
	r := newRoot(t)
	r.expect("", create(100, "tiles", 0))
	r.expect(errs.Conflict, create(101, "tiles", 0))
	r.expect(errs.Conflict, create(100, "models", 0))
	r.expect("", bury(100, 7, false))
	r.expect(errs.Conflict, create(100, "tiles", 0))
	if m := r.cache.Map(); m.Namespace("tiles") != nil || m.NamespaceByID(100).Tombstone.GetSealIndex() != 7 {
		t.Fatalf("a late creation brought the namespace back: %v", m.Namespaces())
	}
	r.expect("", reuse(101, "tiles"))
	r.expect("", bury(101, 9, true))
	r.expect(errs.Conflict, reuse(102, "tiles"))
}

func TestTheNumberOfReplicasFollowsTheMembersAndNeverTheirHealth(t *testing.T) {
	r := newRoot(t)
	r.grow(2, "abc")
	storeOnly := describe("s1", "c", "disk-s1")
	storeOnly.Meta = false
	r.expect("", r.join(storeOnly))
	r.expect(errs.Invalid, create(100, "small", 3))
	r.expect("", create(100, "small", 0))
	r.grow(4, "abc")
	r.expect(errs.Invalid, create(101, "usual", 5))
	r.expect(errs.Invalid, create(101, "usual", 2))
	r.expect("", r.mark(2, true))
	r.expect(errs.Unavailable, create(101, "usual", 0))
	r.expect(errs.Unavailable, create(101, "usual", 3))
	r.grow(5, "abc")
	r.expect("", create(101, "usual", 0))
	var nodes []uint32
	for _, founder := range r.cache.Map().Namespace("usual").Founders {
		nodes = append(nodes, consensus.ReplicaID(founder).Peer().Node)
	}
	slices.Sort(nodes)
	if len(r.cache.Map().Namespace("small").Founders) != 1 || !slices.Equal(nodes, []uint32{1, 4, 5}) {
		t.Fatalf("got %v", r.cache.Map().Namespaces())
	}
}

func TestNamespacesGoToTheHomesInTurnAndSpanZones(t *testing.T) {
	for _, c := range []struct{ nodes, replicas, namespaces int }{{12, 3, 200}, {12, 5, 200}, {400, 3, 200}, {400, 3, 2000}} {
		r := newRoot(t)
		r.grow(c.nodes, "abcd")
		command, counts, sets := &clusterpb.ChangeReplicas{}, map[uint32]int{}, map[string]bool{}
		for id := uint32(1); int(id) <= c.nodes/3; id++ {
			command.Homes, counts[id] = append(command.Homes, &clusterpb.Home{Id: id, Nodes: []uint32{3 * id, 3*id - 1, 3*id - 2}, Hot: id == 1}), 0
		}
		r.expect("", &clusterpb.Command{Op: &clusterpb.Command_ChangeReplicas{ChangeReplicas: command}})
		delete(counts, 1)
		for i := range c.namespaces {
			r.expect("", create(uint64(100+i), fmt.Sprint("ns-", i), uint32(c.replicas)))
			m := r.cache.Map()
			ns, zones := m.NamespaceByID(uint64(100+i)), map[string]bool{}
			var nodes []uint32
			for _, founder := range ns.Founders {
				node := m.Current(consensus.ReplicaID(founder).Peer())
				zones[node.Zone], nodes = true, append(nodes, node.Id)
			}
			home := m.Home(ns.ReplicaSet.Home)
			counts[home.Id]++
			sets[fmt.Sprint(nodes)] = true
			if home.Hot || !slices.Equal(slices.Sorted(slices.Values(nodes[:3])), slices.Sorted(slices.Values(home.Nodes))) || nodes[0] != home.Nodes[0] ||
				len(slices.Compact(slices.Sorted(slices.Values(nodes)))) != c.replicas || len(zones) != min(c.replicas, 4) {
				t.Fatalf("%+v: namespace %d of %v lies on nodes %v in zones %v", c, i, home, nodes, zones)
			}
		}
		if spread(counts) > 1 || len(sets) != len(counts) {
			t.Errorf("%+v: the homes have %v namespaces, on %d sets of nodes", c, counts, len(sets))
		}
	}
}

func spread(counts map[uint32]int) int {
	values := slices.Collect(maps.Values(counts))
	return slices.Max(values) - slices.Min(values)
}

func TestADiskThatAGroupNeedsForItsMajorityIsNotReplaced(t *testing.T) {
	r := newRoot(t)
	r.grow(3, "abc")
	r.expect(errs.Unavailable, r.join(describe("n1", "a", "the-root-is-only-here")))
	r.expect("", create(100, "tiles", 3))
	r.expect("", r.join(describe("n2", "b", "second")))
	r.expect(errs.Unavailable, r.join(describe("n3", "c", "unmounted")))
	// The new disk of n2 holds no replica, so it can be spared.
	r.expect("", r.join(describe("n2", "b", "third")))
	r.expect("", bury(100, 1, false))
	r.expect("", r.join(describe("n3", "c", "unmounted")))
}

func TestAVoterThatIsDownDoesNotStandInForADiskThatIsReplaced(t *testing.T) {
	r := newRoot(t)
	r.grow(3, "abc")
	r.expect("", create(100, "tiles", 3))
	r.expect("", r.mark(3, true))
	r.expect(errs.Unavailable, r.join(describe("n2", "b", "second")))
	r.expect("", r.mark(3, false))
	r.expect("", r.join(describe("n2", "b", "second")))
}

func TestOnlyOneOfTwoVotersMaySetItsReplicasAside(t *testing.T) {
	r := newRoot(t)
	r.grow(3, "abc")
	r.expect("", create(100, "tiles", 3))
	ask := func(id uint32, settingAside bool) *clusterpb.Command {
		update := &clusterpb.UpdateNode{Id: id, Incarnation: 1, SeenEpoch: r.cache.Map().Node(id).Epoch, SettingAside: &settingAside}
		return &clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: update}}
	}
	first, second := ask(2, true), ask(3, true)
	r.expect("", first)
	r.expect(errs.Unavailable, second)
	r.expect(errs.Unavailable, r.join(describe("n3", "c", "second")))
	r.expect("", ask(2, false))
	r.expect("", second)
}
