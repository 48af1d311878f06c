package membership

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
)

func TestEachFourthMachineWaitsForTheVotersToSaveItAndNoOtherDoes(t *testing.T) {
	machines := func(nodes ...uint32) (peers []transport.Peer) {
		for _, node := range nodes {
			peers = append(peers, transport.Peer{Node: node, Incarnation: 1})
		}
		return peers
	}
	four := new(machines(1, 2, 3, 4))
	for name, c := range map[string]struct {
		saved *[]transport.Peer
		now   []transport.Peer
		waits bool
	}{
		"a third":                         {nil, machines(1, 2, 3), false},
		"a fourth":                        {nil, machines(1, 2, 3, 4), true},
		"a fifth":                         {four, machines(1, 2, 3, 4, 5), false},
		"a fourth, after one was removed": {four, machines(1, 2, 3, 5), true},
	} {
		if got := mayHaveGrown(c.saved, c.now); got != c.waits {
			t.Errorf("%s waits: %v", name, got)
		}
	}
}
