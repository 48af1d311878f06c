package admin

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// This is all that a node reports whose replicas have stopped for damage. One whose replicas run on beside it reports the same.
func TestAGroupHasNoMajorityWithOneVoterDownAndOneStoppedByDamage(t *testing.T) {
	m, _, nodes := votersOnThreeOfFour()
	r := report{StatusResponse: &varvepb.StatusResponse{}, m: m, unmarked: map[uint32]bool{nodes[2].Id: true}}
	r.addGroups(nodeReports{{nodes[1], &fleetpb.Report{MetaDamaged: true}}})
	knownbug.Expect(t, "status-counts-the-replicas-of-a-damaged-node", r.Problems[0].Code != "GROUP_NO_MAJORITY", "a group with one running voter is only called degraded")
}
