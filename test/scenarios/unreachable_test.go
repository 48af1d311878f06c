package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// Each side asks the other whether something exists, and gets no answer. Neither may conclude that it does not.
func TestUnreachableIsNotTakenForAbsent(t *testing.T) {
	t.Parallel()
	t.Run("stores start, and reach none of a namespace's replicas", replicasAreUnreachable)
	t.Run("a leader and a reader reach too few stores", storesAreUnreachable)
}

// All three replicas die, and some stores restart. One shard is wrongly put into the trash, where it waits for a second word.
func replicasAreUnreachable(t *testing.T) {
	cluster := scene.Start(t, 12, scene.Hasty()...)
	c := cluster.Client()
	root := scene.Status(t, c).RootReplicas
	// The root keeps its majority, and so does the scene's own namespace, whose garbage shows that the collectors run.
	s := scene.On(t, cluster, client.CreateOptions{})
	cut := scene.CreateWhere(t, c, "cut", func(replicas []string) bool {
		return len(scene.Without(root, replicas...)) >= 3 && len(scene.Without(s.Tiles.Replicas, replicas...)) >= 2
	})
	_, other := s.Place("other", []byte("other"))
	s.AwaitLeaseEnded(other)
	starting, data := s.Names(slices.Concat(root, s.Tiles.Replicas, cut.Replicas)...), scene.Content("tile", 2*mib)
	var shards []harness.Shard
	harness.Eventually(t, "a stripe with a shard on a store that will restart", func() error {
		scene.Put(t, c, cut.Name+"/tile", data)
		shards = notOn(s.Peer.Layout(cut.ID, "", "tile"), cut.Replicas...)
		return unless(len(notOn(shards, starting...)) < len(shards), "it lies on %v", shards)
	})

	s.Kill(slices.Concat(cut.Replicas, starting)...)
	s.Restart(starting...)
	view := *s
	view.Tiles = cut
	view.WantKept(shards)
	view.OrderErased(shards[:1])
	view.AwaitTrashed(shards[:1])
	// A store asks about a new lease, and sweeps all its shards, about once in a lease's life.
	for began := time.Now(); time.Since(began) < 3*scene.LeaseLife; other[0].Name.Serial += 1 << 32 {
		s.AwaitPurged(s.Litter(other[0]))
	}
	view.WantKept(shards[1:])
	if _, there := view.Shards()[shards[0]]; !there {
		t.Fatalf("%v has left the trash, though no replica could be asked", shards[0])
	}

	scene.Revive(t, cluster, cut.Replicas...)
	view.AwaitShards(shards, "in use", func(trashed, there bool) bool { return there && !trashed })
	scene.WantFile(t, c, cut.Name+"/tile", data)
}

// Four of a stripe's nine stores answer no question about shards, and are not marked down. Repair is held back, so
// that a shard which was called missing would stay so.
func storesAreUnreachable(t *testing.T) {
	s := tapped(t, 9, client.CreateOptions{Settings: client.Settings{Protection: "erasure"}}, "--scrub-every", "2s", scene.NoRepair)
	data := scene.Content("tile", 60*kib)
	_, shards := s.Place("tile", data)
	silent := scene.Without(s.Names(s.Tiles.Replicas...), s.Gateway)[:4]
	questions := s.Hold(t, harness.Requests, func(m harness.Message) bool {
		return slices.Contains(silent, m.To) && (m.Kind == kindLacks || m.Kind == kindGetShard || m.Kind == kindGetMany)
	})
	scene.WantCode(t, "a read", s.Get("tiles/tile").Failure(), client.Unavailable)
	// A leader calls the roll again only after it has drawn its conclusions from the last call.
	harness.Eventually(t, "a roll call to go unanswered", func() error {
		calls := map[string]int{}
		for _, m := range questions.Caught() {
			if m.Kind == kindLacks && m.To == silent[0] {
				if calls[m.From]++; calls[m.From] == 2 {
					return nil
				}
			}
		}
		wantNoFault(s, "tile")
		return fmt.Errorf("the calls are %v", calls)
	})
	wantNoFault(s, "tile")

	questions.Drop()
	s.WantKept(shards)
	scene.WantFile(t, s.C, "tiles/tile", data)
	s.WantClean()
}

func wantNoFault(s *scene.Scene, path string) {
	s.T.Helper()
	var places []*blockpb.Place
	harness.Eventually(s.T, "the places of "+path, func() (err error) {
		places, err = s.Peer.Places(s.T.Context(), s.Tiles.ID, path)
		return err
	})
	if slices.ContainsFunc(places[0].Pack.Shards, (*blockpb.Shard).GetFaulty) {
		s.T.Fatalf("a shard that nobody could ask about counts as missing: %v", places[0].Pack)
	}
}
