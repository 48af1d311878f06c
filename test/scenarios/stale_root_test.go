package scenarios

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// The replica misses two commits: one under a lease that it takes to be open, and one under a lease that it has
// never heard of. No row of its own names their shards, and then it is the only replica that the stores can ask.
func TestACollectorThatStartsFromAStaleRootTakesOnlyGarbage(t *testing.T) {
	s := tapped(t, 7, client.CreateOptions{Settings: client.Settings{Protection: "replicated"}}, "--lease-life", "6s", scene.NoRepair)
	stale := scene.Without(s.Tiles.Replicas, s.Tiles.Leader)[0]
	others, gateways := scene.Without(s.Tiles.Replicas, stale), s.Names(s.Tiles.Replicas...)
	_, early := s.Place("early", []byte("early"))
	s.AwaitVerdict(stale, early, pb.Verdict_VERDICT_KEEP)
	var release func() scene.Reply
	s.Stored(3, func() {
		release = s.Withhold("publish/tiles", scene.PublishBody{}.File("open", scene.Content("open", 2*mib)).Commit())
	})
	head := s.Commit(scene.Copying("early", "", "marker"))
	has := func(version uint64) error {
		_, err := s.Peer.Ask(stale, s.Tiles.ID, &pb.Query{Ref: client.VersionRef(version), Op: &pb.Query_List{List: &pb.List{}}})
		return err
	}
	harness.Eventually(t, "the replica to have the lease", func() error { return has(head) })
	// It is cut off and not stopped, since a replica that has restarted gives no verdict until it has recovered.
	rejoin := s.Sever(t, []string{stale}, others)
	must(t, release().Failure())
	scene.Put(t, s.Client(gateways[1]), "tiles/unheard", []byte("unheard"))
	missed := append(s.Layout("", "open"), s.Layout("", "unheard")...)
	s.Kill(others...)
	rejoin()

	s.AwaitVerdict(stale, missed, pb.Verdict_VERDICT_WAIT)
	if has(head+1) == nil {
		t.Fatal("the replica is not stale")
	}
	// That this goes to the trash shows that every store asks the stale replica, and takes its word.
	litter := s.Litter(early[0])
	s.AwaitTrashed(litter)
	s.Kill(gateways...)
	s.Restart(gateways...)
	early[0].Name.Serial += 1 << 32
	s.AwaitTrashed(s.Litter(early[0]))
	s.WantKept(slices.DeleteFunc(slices.Clone(missed), func(shard harness.Shard) bool { return slices.Contains(others, shard.Node) }))
	// It has long rested, but one replica's word is not enough to purge it.
	s.AwaitTrashed(litter)

	s.Restart(others...)
	s.AwaitPurged(litter)
	s.AwaitVerdict(stale, missed, pb.Verdict_VERDICT_KEEP)
	s.AwaitMap()
	s.WantKept(missed)
	scene.WantFile(t, s.C, "tiles/open", scene.Content("open", 2*mib))
	scene.WantFile(t, s.C, "tiles/unheard", []byte("unheard"))
	s.WantClean()
}
