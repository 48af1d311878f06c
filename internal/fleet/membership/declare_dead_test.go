package membership

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestANodeIsDueToBeDeclaredDeadOnlyAfterOneUnbrokenAbsence(t *testing.T) {
	var away absences
	start := time.Now()
	for _, look := range []struct {
		seconds time.Duration
		node    *clusterpb.Node
		due     bool
	}{
		{0, &clusterpb.Node{FateEpoch: 1}, false},
		{20, &clusterpb.Node{FateEpoch: 2, Down: true}, false},
		{29, &clusterpb.Node{FateEpoch: 2, Down: true}, false},
		{30, &clusterpb.Node{FateEpoch: 4, Down: true}, false}, // It was up between two looks.
		{40, &clusterpb.Node{FateEpoch: 4, Epoch: 5, Down: true}, true},
		{41, &clusterpb.Node{FateEpoch: 6, Down: true, DeclaredDead: true}, false},
		{60, &clusterpb.Node{FateEpoch: 6, Down: true, DeclaredDead: true}, false},
		{61, &clusterpb.Node{FateEpoch: 7, Down: true, Removed: true}, false},
		{80, &clusterpb.Node{FateEpoch: 7, Down: true, Removed: true}, false},
	} {
		var due []*clusterpb.Node
		if away, due = away.observe([]*clusterpb.Node{look.node}, start.Add(look.seconds*time.Second), 10*time.Second); look.due != (len(due) == 1) {
			t.Errorf("after %d s, due are %v", look.seconds, due)
		}
	}
}
