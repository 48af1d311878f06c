package endtoend

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// A copy first asks the majority for the places of its source, so that must be lost after the question.
func TestACopyThatLosesItsMajorityIsUnknownUntilItIsSettled(t *testing.T) {
	const message = "the copy that is left in doubt"
	s := scene.Tapped(t, 6, client.CreateOptions{})
	head := scene.Put(t, s.C, "tiles/source", []byte("source"))
	ns := scene.Describe(t, s.C, "tiles")
	gateway, followers := s.Node(ns.Leader).Endpoint, scene.Without(ns.Replicas, ns.Leader)
	request := scene.CommitOf("tiles", scene.NewRequestID(t, gateway, "tiles", "copy"), scene.Copying("source", "", "copy"))
	request.Options.Message = message
	trap := s.Hold(t, harness.Requests, func(m harness.Message) bool { return bytes.Contains(m.Request, []byte(message)) })
	answered := make(chan error, 1)
	go func() {
		_, err := scene.Commit(t, gateway, request)
		answered <- err
	}()
	harness.Eventually(t, "the copy to be proposed", func() error { return unless(len(trap.Caught()) > 0, "no message has it") })
	s.Kill(followers...)
	trap.Drop()
	scene.WantCode(t, "a copy without a majority", <-answered, client.Unknown)
	s.Restart(followers...)
	scene.AwaitServing(t, s.C, "tiles")

	var outcome varvepb.Outcome
	err := scene.Call(t, gateway, "Settle", &varvepb.SettleRequest{Namespace: "tiles", RequestId: request.Options.RequestId}, &outcome)
	applied := slices.Contains(scene.Paths(t, s.C, "tiles"), "copy")
	if scene.Unsettled(err) || applied != (err == nil) || applied && outcome.Version != head+1 {
		t.Fatalf("the copy is settled as version %d, %v; applied is %v", outcome.Version, err, applied)
	}
}
