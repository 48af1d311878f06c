package endtoend

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/scene"
)

func TestCollectionSparesDeadBlocksThatACopyOrASkippedUploadHasJustRevived(t *testing.T) {
	s := scene.New(t, 4, client.Settings{}, scene.Hasty()...)
	source, copied := s.Place("old/copied", scene.Content("copied", 2*mib))
	_, skipped := s.Place("old/skipped", scene.Content("skipped", 2*mib))
	_, unwanted := s.Place("old/unwanted", scene.Content("unwanted", 2*mib))
	s.Commit(scene.Deletion("old/"))

	s.Commit(scene.Copying("old/copied", client.VersionRef(source), "copied"))
	s.PublishKnown("tiles", "skipped", scene.Content("skipped", 2*mib))
	s.Keep(1)
	s.AwaitPurged(unwanted)
	s.Collect()
	s.WantKept(append(copied, skipped...))
	scene.WantFile(t, s.C, "tiles/copied", scene.Content("copied", 2*mib))
	scene.WantFile(t, s.C, "tiles/skipped", scene.Content("skipped", 2*mib))
	s.WantClean()
}

func TestACopyOrASkippedUploadThatCollectionOvertakesPublishesNothing(t *testing.T) {
	s := scene.New(t, 4, scene.Keeping(1), scene.Hasty()...)
	txn, data := s.Begin(scene.LongTTL), scene.Content("source", 2*mib)
	source, shards := s.Place("source", data)
	s.AwaitLeaseEnded(shards)
	if !s.Found(data) {
		t.Fatal("a block that was just stored is not found")
	}
	type late struct{ skip, copy func() scene.Reply }
	held := map[string]late{}
	for _, to := range []string{"tiles", "tiles@" + txn} {
		held[to] = late{
			s.Withhold("publish/"+to, scene.PublishBody{}.File("note", []byte(to)).Known("skipped", data).Commit()),
			s.Withhold("publish/"+to, scene.PublishBody{}.Change(scene.Copying("source", client.VersionRef(source), "copied")).Commit()),
		}
	}
	head := s.Commit(scene.Deletion("source"))
	s.AwaitPurged(shards)

	for to, release := range held {
		if e, _ := errors.AsType[*client.Error](release.skip().Failure()); !e.GetSendBytes() {
			t.Errorf("a skipped upload to %s of a block that is gone: want a call for the bytes, got %v", to, e)
		}
		scene.WantSays(t, "a copy to "+to, release.copy().Failure(), client.NotFound, "expired")
	}
	scene.WantTree(t, s.C, "tiles", head)
	if staged := scene.Paths(t, s.C, "tiles@"+txn); len(staged) > 0 || s.Found(data) {
		t.Fatalf("the transaction holds %q, and the block is found: %v", staged, s.Found(data))
	}
	s.WantClean()
}

// Each round revives the block a little later, so that the rounds fall on both sides of its expiry.
func TestAReferenceThatRacesExpiryIsEitherRefusedOrKept(t *testing.T) {
	s := scene.New(t, 4, scene.Keeping(1), scene.Hasty()...)
	won := raceExpiry(s, func(round int, source uint64, data []byte) error {
		to := fmt.Sprint("revived/", round)
		if round%2 == 0 {
			_, err := s.Try("", scene.Copying("source", client.VersionRef(source), to))
			return err
		}
		return scene.Send(t, http.MethodPost, s.Endpoint()+"/v1/publish/tiles", scene.PublishBody{}.Known(to, data).Commit()).Failure()
	})
	s.Collect()
	for round, data := range won {
		scene.WantFile(t, s.C, fmt.Sprint("tiles/revived/", round), data)
	}
	if got := scene.Paths(t, s.C, "tiles/revived/"); len(got) != len(won) {
		t.Fatalf("%d rounds succeeded, and there are %q", len(won), got)
	}
	s.WantClean()
}

// That is rule 5's second defence. It also shows that stores heed orderErased.
func TestAShardThatIsWronglyOrderedErasedComesBackFromTheTrash(t *testing.T) {
	s := scene.New(t, 3, scene.Keeping(1), scene.Hasty("--trash-for", "2s")...)
	_, shards := s.Place("kept", []byte("kept"))
	s.OrderErased(shards)
	s.AwaitTrashed(shards)
	scene.WantFile(t, s.C, "tiles/kept", []byte("kept"))
	s.AwaitShards(shards, "restored", func(trashed, there bool) bool { return there && !trashed })
	s.WantClean()
}
