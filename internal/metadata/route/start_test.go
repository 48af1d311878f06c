package route

import (
	"context"
	"testing"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A gateway may be paused between a reply and its reading, for longer than a search may take.
func TestAReplyThatHasComeIsReadThoughNoTimeIsLeft(t *testing.T) {
	command := &pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}
	s := (&Client{}).proposal(&clusterpb.Namespace{Id: 1, Replicas: []uint64{1}}, command, nil)
	s.first = attempt{made: true, reply: &metapb.Reply{Body: Encode(&pb.Result{More: true})}}
	over, cancel := context.WithCancel(t.Context())
	cancel()
	if result, err := s.propose(over, command); err != nil || !result.More {
		t.Fatalf("an applied command was answered with %v", err)
	}
}
