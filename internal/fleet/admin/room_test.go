package admin

import (
	"testing"

	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

func TestWritesAreNotSaidToBeRefusedForALeaderThatIsLowOnRoom(t *testing.T) {
	m, ns, nodes := votersOnThreeOfFour()
	for low, refused := range map[int]bool{1: false, 2: true} {
		var reports nodeReports
		for i, node := range nodes {
			reports = append(reports, nodeReport{node, &fleetpb.Report{MetaLow: i < low}})
		}
		reports[0].Leading = []*fleetpb.Replica{{Group: ns.Id, Id: ns.Replicas[0], Term: 1}}
		if got := reports.lackingRoom(m)[ns.Id]; got != refused {
			t.Errorf("with %d voters low on room, the leader among them, writes count as refused: %v", low, got)
		}
	}
}
