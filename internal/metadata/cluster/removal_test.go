package cluster_test

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func (r *root) removal(id uint32, force bool) *clusterpb.Command {
	node := r.cache.Map().Node(id)
	removal := &clusterpb.RemoveNode{Id: id, Incarnation: node.Incarnation, SeenEpoch: node.Epoch, Force: force}
	return &clusterpb.Command{Op: &clusterpb.Command_RemoveNode{RemoveNode: removal}}
}

func (r *root) drainOrder(id uint32, draining bool) *clusterpb.Command {
	m := r.cache.Map()
	update := &clusterpb.UpdateNode{
		Id: id, Incarnation: m.Node(id).Incarnation, SeenEpoch: m.Node(id).Epoch, SeenFatesEpoch: m.FatesEpoch(), Draining: &draining,
	}
	return &clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: update}}
}

func TestARemovedNameJoinsAgainCleanAndALateRemovalSparesIt(t *testing.T) {
	r := newRoot(t)
	r.grow(3, "abc")
	r.expect("", r.drainOrder(2, true))
	removal := r.removal(2, false)
	r.expect("", removal)
	r.reopen()
	m := r.cache.Map()
	if n := m.Node(2); !n.Removed || !n.Down || n.Store || n.Meta || n.Gateway || n.Incarnation != 2 || n.FateEpoch != m.Epoch() ||
		len(m.Members()) != 2 || m.StoresByZone()["b"] != 0 {
		t.Fatalf("the removed node is %v", n)
	}
	if disk := r.expect("", r.join(describe("n2", "b", "disk-n2"))).Disk; disk.Incarnation != 1 || r.cache.Map() != m {
		t.Fatalf("the old disk came back as %v", disk)
	}
	r.expect("", r.join(describe("n2", "c", "another")))
	r.expect("", removal)
	if n := r.cache.Map().Node(2); n.Removed || n.Down || n.Draining || !n.Store || n.Incarnation != 3 {
		t.Fatalf("the new node is %v", n)
	}
}

func TestARemovalIsRefusedOnAnOldRecordAndWhereItCostsAMajority(t *testing.T) {
	r := newRoot(t)
	r.grow(3, "abc")
	r.expect("", r.mark(2, true))
	removal := r.removal(2, true)
	r.expect("", r.mark(2, false))
	r.expect(errs.Conflict, removal)
	r.expect(errs.Invalid, r.removal(1, false))
	r.expect("", r.removal(1, true))
}

func TestNodesThatAreRemovedTogetherAllGoOrNoneDoes(t *testing.T) {
	r := newRoot(t)
	r.grow(4, "abcd")
	together := func(ids ...uint32) *clusterpb.Command {
		command := r.removal(ids[0], false)
		for _, id := range ids[1:] {
			command.GetRemoveNode().Others = append(command.GetRemoveNode().Others, r.removal(id, false).GetRemoveNode())
		}
		return command
	}
	stale := together(2, 3)
	r.expect("", r.mark(3, true))
	r.expect(errs.Conflict, stale)
	r.expect(errs.Invalid, together(2, 1))
	if left := len(r.cache.Map().Members()); left != 4 {
		t.Fatalf("refusals have left %d nodes of 4", left)
	}
	all := together(2, 3, 3, 4)
	r.expect("", r.removal(2, false))
	r.expect("", all)
	before := r.cache.Map().Members()
	r.reopen()
	if m := r.cache.Map(); len(before) != 1 || len(m.Members()) != 1 || m.Node(3).Incarnation != 2 {
		t.Fatalf("the nodes are %v, and the members were %v", m.Nodes(), before)
	}
}

func TestTwoDrainsCannotBothBeJudgedOnTheSameMap(t *testing.T) {
	r := newRoot(t)
	r.grow(3, "abc")
	first, second := r.drainOrder(2, true), r.drainOrder(3, true)
	r.expect("", first)
	r.expect(errs.Conflict, second)
	r.expect("", r.drainOrder(2, false))
	r.expect(errs.Conflict, first)
}

func TestANewDiskKeepsTheDrainButIsNotDeclaredDead(t *testing.T) {
	r := newRoot(t)
	r.grow(3, "abc")
	r.expect("", r.drainOrder(2, true))
	down := r.mark(2, true)
	down.GetUpdateNode().DeclaredDead = new(true)
	r.expect("", down)
	r.expect("", r.join(describe("n2", "b", "another")))
	if n := r.cache.Map().Node(2); n.Down || n.DeclaredDead || !n.Draining {
		t.Fatalf("the new incarnation is %v", n)
	}
}

func TestAMachineIsInOneZoneAndCountsOnce(t *testing.T) {
	r := newRoot(t)
	on := func(name, zone string) *clusterpb.Command {
		node := describe(name, zone, "disk-"+name)
		node.Machine = "m"
		return r.join(node)
	}
	r.expect("", on("d1", "b"))
	r.expect("", on("d2", "b"))
	r.expect(errs.Invalid, on("d3", "c"))
	if zones := r.cache.Map().StoresByZone(); zones["b"] != 1 {
		t.Errorf("the zones have %v", zones)
	}
}
