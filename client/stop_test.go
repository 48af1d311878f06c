package client

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Only the gateway that has begun the stores' reading can go on with it, and each turn of an operator's loop is a new process.
func TestWhetherSomeNodesMayStopIsAlwaysAskedOfTheSameGateway(t *testing.T) {
	s := newScript(t, map[string][]step{"OkToStop": {answer(&varvepb.OkToStopResponse{Reasons: []string{"still reading"}})}})
	endpoints, nodes := []string{s.gateway().URL, s.gateway().URL, s.gateway().URL}, []string{"n1", "n2"}
	for range 20 {
		slices.Reverse(nodes)
		if _, err := newClient(t, Config{Endpoints: endpoints}).OkToStop(t.Context(), nodes...); err != nil {
			t.Fatal(err)
		}
	}
	if asked := slices.Compact(s.hosts); len(asked) != 1 {
		t.Fatalf("the question went to %v", asked)
	}
}
