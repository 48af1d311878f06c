package admin

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/rollback"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAVoterIsNeededBesideOneThatAnswersOnAFailedDisk(t *testing.T) {
	m, _, nodes := votersOnThreeOfFour()
	for _, failed := range []bool{false, true} {
		r := report{StatusResponse: &varvepb.StatusResponse{}, m: m}
		reports := nodeReports{{nodes[0], &fleetpb.Report{}}, {nodes[1], &fleetpb.Report{MetaFailed: failed}}, {nodes[2], nil}}
		r.addWaits([]rollback.Wait{{Node: 4, Group: 9, For: []transport.Peer{cluster.Peer(nodes[1]), cluster.Peer(nodes[2])}}}, reports)
		if said := r.Problems[0].Message; strings.Contains(said, "node rm") == failed {
			t.Errorf("the disk has failed: %v; status says: %s", failed, said)
		}
		answers := turnout{answered: map[uint32]bool{1: true, 2: true, 4: true}, stopped: map[uint32]bool{2: failed}}
		if stalled := answers.stalledWithout(m, nodes[2:3]); (len(stalled) > 0) != failed {
			t.Errorf("the disk has failed: %v; a removal is refused for %v", failed, stalled)
		}
	}
}

func TestAGroupHasNoMajorityWithOneVoterDownAndOneOnAFailedDisk(t *testing.T) {
	m, _, nodes := votersOnThreeOfFour()
	for failed, want := range map[bool]string{false: "GROUP_DEGRADED", true: "GROUP_NO_MAJORITY"} {
		r := report{StatusResponse: &varvepb.StatusResponse{}, m: m, unmarked: map[uint32]bool{nodes[2].Id: true}}
		r.addGroups(nodeReports{{nodes[1], &fleetpb.Report{MetaFailed: failed}}})
		if r.Problems[0].Code != want {
			t.Errorf("the disk has failed: %v; status says %v", failed, r.Problems)
		}
	}
}
