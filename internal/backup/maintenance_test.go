package backup

import (
	"testing"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// stopKeeperForMaintenance waits until both keepers have a base, and stops the first.
func (r *rig) stopKeeperForMaintenance() {
	r.awaitHeld(r.commit(1), r.ranked[:2]...)
	r.changeNodes(r.ranked[:1], func(node *clusterpb.Node) { node.Maintenance = &clusterpb.Maintenance{} })
	r.mesh.Stop(r.ranked[0])
}

func TestAKeeperInMaintenanceGetsNoStandInUntilTheOtherIsLostToo(t *testing.T) {
	r := newRig(t)
	r.stopKeeperForMaintenance()
	for _, markedDown := range []bool{false, true} {
		r.changeNodes(r.ranked[:1], func(node *clusterpb.Node) { node.Down = markedDown })
		keepers := r.cite(r.ranked[1:])
		logged, _ := r.Logged(tiles)
		if keepers != 1 || r.record().ReachedAlone < logged.SnapshotsIndex {
			t.Errorf("%d stores have the snapshot, and the root's record is %v", keepers, r.record())
		}
	}
	r.mesh.Stop(r.ranked[1])
	if keepers := r.cite(r.ranked[2:]); keepers != 2 {
		t.Errorf("without either keeper, %d stores have the snapshot", keepers)
	}
}

func TestAKeeperInMaintenanceGetsAStandInIfTheRootIsDown(t *testing.T) {
	r := newRigWaiting(t, round)
	r.stopKeeperForMaintenance()
	r.rootDown.Store(true)
	if keepers := r.cite(r.ranked[1:]); keepers != 2 {
		t.Errorf("%d stores have the snapshot", keepers)
	}
}
