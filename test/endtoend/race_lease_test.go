package endtoend

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// With two stores paused the write lacks its ninth receipt, so the gateway still has the bytes when it is frozen.
func TestAWriteWhoseShardsWerePurgedUnderItPublishesOnlyNewOnes(t *testing.T) {
	s := scene.New(t, 10, client.Settings{}, scene.Hasty("--down-after", "1h", scene.NoRepair)...)
	data, slow := scene.Content("late", 2*mib), scene.Without(s.Names(s.Tiles.Replicas...), s.Gateway)[:2]
	s.Pause(slow...)
	release := s.Withhold("publish/tiles", scene.PublishBody{}.File("late", data).Commit())
	var shards []harness.Shard
	harness.Eventually(t, "the other stores to have their shards", func() error {
		shards = slices.Collect(maps.Keys(s.Shards(scene.Without(s.Names(slow...), s.Gateway)...)))
		return unless(len(shards) >= 6, "there are %d", len(shards))
	})
	s.Pause(s.Gateway)
	s.Resume(slow...)
	s.AwaitPurged(shards)
	s.Resume(s.Gateway)

	if err := release().Failure(); err != nil {
		t.Logf("the gateway did not store the bytes again: %v", err)
		scene.WantCode(t, "the commit", err, client.Unavailable)
		scene.WantTree(t, s.C, "tiles", 0)
	} else {
		published := s.Layout("", "late")
		if len(published) != 9 || slices.ContainsFunc(published, func(shard harness.Shard) bool { return shard.Name.Lease == shards[0].Name.Lease }) {
			t.Fatalf("%v were purged, and %v are published", shards, published)
		}
		s.WantKept(published)
		scene.WantFile(t, s.C, "tiles/late", data)
	}
	s.WantClean()
}

func TestACommitThatArrivesAfterItsTransactionExpiredSaysSoAndPublishesNothing(t *testing.T) {
	s := scene.New(t, 4, client.Settings{}, scene.Hasty()...)
	var txn string
	shards := s.Stored(3, func() {
		txn = s.Begin(2 * time.Second)
		s.Write(txn, scene.InlinePut("late", scene.Content("late", 100*kib)))
	})
	release := s.Withhold("CommitTransaction", scene.Encoded(t, s.Ending(txn)))
	s.AwaitPurged(shards)

	scene.WantSays(t, "the commit", release().Failure(), client.NotFound, "expired")
	_, err := s.Try(txn, scene.InlinePut("later", nil))
	scene.WantSays(t, "a write", err, client.NotFound, "expired")
	scene.WantSays(t, "a read", s.Get("tiles@"+txn+"/late").Failure(), client.NotFound, "expired")
	scene.WantTree(t, s.C, "tiles", 0)
	s.WantClean()
}

// The test plays a leader that found the transaction idle, and whose entry was slow.
func TestAnEndingThatComesAfterARenewalOrTheCommitUndoesNothing(t *testing.T) {
	s := scene.New(t, 4, scene.Keeping(1), scene.Hasty()...)
	txn, data := s.Begin(scene.LongTTL), scene.Content("kept", 100*kib)
	seen := s.Peer.Propose(s.Tiles.ID, &pb.Command{Op: &pb.Command_Renew{Renew: &pb.Renew{Transaction: txn}}}).Lease
	s.Write(txn, scene.InlinePut("kept", data))
	shards := s.Layout(txn, "kept")
	endLate := func(lease uint64, renewals *uint64) {
		s.Peer.Propose(s.Tiles.ID, &pb.Command{Op: &pb.Command_EndLease{EndLease: &pb.EndLease{Lease: lease, RenewalsSeen: renewals}}})
	}
	endLate(seen.Id, &seen.Renewals)
	endLate(shards[0].Name.Lease, nil)
	s.Collect()
	s.End(txn)
	endLate(seen.Id, nil)
	s.Collect()
	s.WantKept(shards)
	scene.WantFile(t, s.C, "tiles/kept", data)
	s.WantClean()
}

// The commits come from well before to well after the moment at which each transaction has idled too long.
func TestCommitsAroundTheMomentOfExpiryAreWholeOrRefused(t *testing.T) {
	const racers, ttl = 48, 3 * time.Second
	s := scene.New(t, 4, scene.Keeping(1), scene.Hasty()...)
	var racing sync.WaitGroup
	results := make([]error, racers)
	for i := range racers {
		txn := s.Begin(ttl)
		s.Write(txn, scene.InlinePut(fmt.Sprint(i, "/a"), scene.Content(fmt.Sprint(i, "a"), kib)), scene.InlinePut(fmt.Sprint(i, "/b"), scene.Content(fmt.Sprint(i, "b"), kib)))
		offset := time.Duration(i - racers/2)
		due, release := time.After(ttl+offset*offset*offset*100*time.Microsecond), s.Withhold("CommitTransaction", scene.Encoded(t, s.Ending(txn)))
		racing.Go(func() { <-due; results[i] = release().Failure() })
	}
	racing.Wait()
	s.Collect()
	committed := 0
	for i, err := range results {
		if err != nil {
			scene.WantSays(t, "a late commit", err, client.NotFound, "expired")
			continue
		}
		committed++
		scene.WantFile(t, s.C, fmt.Sprint("tiles/", i, "/a"), scene.Content(fmt.Sprint(i, "a"), kib))
		scene.WantFile(t, s.C, fmt.Sprint("tiles/", i, "/b"), scene.Content(fmt.Sprint(i, "b"), kib))
	}
	if files := len(scene.Paths(t, s.C, "tiles")); committed == 0 || committed == racers || files != 2*committed {
		t.Fatalf("%d of %d transactions committed, and there are %d files", committed, racers, files)
	}
	s.WantClean()
}
