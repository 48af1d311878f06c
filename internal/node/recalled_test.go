package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// Two of them would be a majority that goes on in the old era, and gives its versions again.
func TestAForcedRecoveryOfTheRootGoesOnWithOnlyOneOfTwoOldDisks(t *testing.T) {
	s := newSalvaging(t, "abc", 3)
	s.lose(s.nodes...)
	old := []*process{s.restartSeemingOld(s.nodes[0], "not part of a cluster"), s.restartSeemingOld(s.nodes[1], "not part of a cluster")}
	for _, p := range []*process{old[0], old[1], old[0], old[1]} {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		_, err := s.client(p).RecoverRoot(ctx, client.RecoverRootOptions{Force: true})
		cancel()
		t.Logf("the recovery at %s gives %v", p.Name, err)
	}
	s.await("the first is a member", func() bool { return s.greet(old[0], "").GetClusterId() != "" })
	if s.greet(old[1], "").GetClusterId() != "" && s.mapAt(old[0]).NodeNamed("n2").GetIncarnation() == 1 {
		t.Error("the second has gone on as it was too")
	}
}
