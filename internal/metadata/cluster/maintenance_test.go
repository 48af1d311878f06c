package cluster_test

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// maintain ends it if ms is 0.
func (r *root) maintain(ms uint32, nodes ...uint32) *clusterpb.Command {
	op := &clusterpb.Maintain{Nodes: nodes, SeenEpoch: r.cache.Map().Epoch()}
	if ms > 0 {
		op.Maintenance = &clusterpb.Maintenance{DurationMs: ms}
	}
	return &clusterpb.Command{Op: &clusterpb.Command_Maintain{Maintain: op}}
}

func TestTheRootAdmitsMaintenanceOnlyBesideWhatItsSenderSaw(t *testing.T) {
	r := newRoot(t)
	r.grow(9, "abc")
	r.expect("", create(100, "tiles", 3))
	var voters []uint32
	for _, replica := range r.cache.Map().Namespace("tiles").Replicas {
		if node := consensus.ReplicaID(replica).Peer().Node; node != 1 {
			voters = append(voters, node)
		}
	}
	first, second := r.maintain(1000, voters[0]), r.maintain(1000, voters[1])
	r.expect(errs.Unavailable, r.maintain(1000, voters[:2]...))
	r.expect(errs.Unavailable, r.maintain(1000, 1))
	r.expect(errs.Invalid, r.maintain(uint32(cluster.LongestMaintenance.Milliseconds())+1, voters[0]))
	r.expect(errs.NotFound, r.maintain(1000, voters[0], 77))
	r.expect("", first)
	r.expect(errs.Conflict, second)
	r.expect(errs.Unavailable, r.maintain(1000, voters[1]))

	end := r.maintain(0, voters[0])
	r.expect("", end)
	r.expect(errs.Conflict, first)
	r.expect("", r.maintain(1000, voters[0]))
	r.expect(errs.Conflict, end)
	r.reopen()
	if !cluster.InMaintenance(r.cache.Map().Node(voters[0])) {
		t.Fatal("its maintenance is forgotten")
	}
}

func TestLevelTwoRecordsNeitherMaintenanceNorRoom(t *testing.T) {
	r := newRootAt(t, level.Two)
	r.grow(2, "ab")
	r.expect(errs.Invalid, r.maintain(1000, 2))
	update := r.mark(2, false)
	update.GetUpdateNode().Room = &clusterpb.Room{HeldBytes: 1}
	r.expect("", update)
	if room := r.cache.Map().Node(2).Room; room != nil {
		t.Errorf("it has recorded %v", room)
	}
}
