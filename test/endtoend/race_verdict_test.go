package endtoend

import (
	"slices"
	"testing"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func TestAReplicaThatLostItsDiskGivesNoVerdict(t *testing.T) {
	// An empty disk is given its share, so repair could rightly move a copy that is to be kept.
	s := scene.New(t, 6, scene.Keeping(1), scene.Hasty(scene.KeepCopies, scene.NoRepair)...)
	_, shards := s.Place("kept", []byte("kept"))
	wiped := scene.Without(s.Tiles.Replicas, s.Tiles.Leader)[0]
	s.AwaitVerdict(wiped, shards, pb.Verdict_VERDICT_KEEP)
	s.Kill(wiped)
	s.Wipe(wiped)
	s.Restart(wiped)
	s.AwaitMap()
	if got, err := s.Verdicts(wiped, shards); slices.Contains(got, pb.Verdict_VERDICT_ERASE) {
		t.Fatalf("with an empty disk it says %v, %v", got, err)
	}
	s.Collect()
	s.WantKept(slices.DeleteFunc(shards, func(shard harness.Shard) bool { return shard.Node == wiped }))
	scene.WantFile(t, s.C, "tiles/kept", []byte("kept"))
}
