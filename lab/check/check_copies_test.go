package check

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestCopiesMayStandForAStripeOnlyIfTheyAreAsStrongAsBothSchemes(t *testing.T) {
	nodes := []string{"n1", "n2", "n3", "n4"}
	r := &Record{Zones: map[string]string{"n1": "a", "n2": "b", "n3": "c", "n4": "d"}}
	for _, c := range []struct {
		protection string
		parity     uint32
		size       int64
		nodes      []string
		sound      bool
	}{
		{"auto", 3, 10, nodes, true},
		{"auto", 3, 10, []string{"n1", "n2", "n3", "n3"}, false},
		{"auto", 3, blockSizeBytes, nodes, false},
		{"auto", 1, 10, nodes[:2], false},
		{"auto", 4, 10, nodes, false},
		{erasure, 3, 10, nodes, false},
		{"replicated", 3, 10, nodes, true},
	} {
		h := &History{Protection: c.protection, Copies: 3, Stripe: client.Stripe{Data: 2, Parity: c.parity}}
		if what := r.weakness(h, Block{c.size, fmt.Sprintf("%dx", len(c.nodes)), c.nodes}, true); (what == "") != c.sound {
			t.Errorf("%+v: %q", c, what)
		}
	}
}
