package endtoend

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/transport"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

const kindGetShard = transport.KindStore + 1

// newTappedScene has ten nodes, of which none is ever marked down, or the gate could refuse a shard for that alone.
func newTappedScene(t *testing.T, flags ...string) *scene.Scene {
	t.Helper()
	cluster := scene.Start(t, 10, scene.Hasty(append(flags, "--down-after", "1h")...)...)
	cluster.Tap()
	return scene.On(t, cluster, client.CreateOptions{})
}

// frozenUpload has all its shards on the stores and lacks only its commit, and its gateway is frozen. It returns
// the shards on other nodes.
//
// That the shards are on the disks is not enough: until its roll call is answered the gateway has the bytes, and
// would send them again.
func frozenUpload(s *scene.Scene, path string, data []byte, shards int) (elsewhere []harness.Shard, thaw func() scene.Reply) {
	s.T.Helper()
	rollCall := s.Watch(s.T, harness.Answers, func(m harness.Message) bool { return m.From == s.Gateway && m.Kind == kindGetShard })
	var release func() scene.Reply
	all := s.Stored(shards, func() {
		release = s.Withhold("publish/tiles", scene.PublishBody{}.File(path, data).Commit())
		harness.Eventually(s.T, "the stores to answer the roll call", func() error {
			answered := map[string]bool{}
			for _, m := range rollCall.Caught() {
				answered[m.To] = true
			}
			// One shard may be the gateway's own, and no tap sees that answer.
			return unless(len(answered) >= shards-1, "%d have", len(answered))
		})
	})
	s.Pause(s.Gateway)
	return slices.DeleteFunc(all, func(shard harness.Shard) bool { return shard.Node == s.Gateway }), func() scene.Reply {
		s.Resume(s.Gateway)
		return release()
	}
}

func TestACommitWhoseLeaseEndedAndWhoseShardsWerePurgedPublishesNothing(t *testing.T) {
	s := newTappedScene(t)
	data := scene.Content("late", 2*mib)
	shards, thaw := frozenUpload(s, "late", data, 9)
	s.AwaitPurged(shards)

	scene.WantCode(t, "the commit", thaw().Failure(), client.Unavailable)
	scene.WantTree(t, s.C, "tiles", 0)
	s.AwaitMap()
	scene.Put(t, s.Client(s.Gateway), "tiles/late", data)
	scene.WantFile(t, s.C, "tiles/late", data)
	s.WantClean()
}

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

// The shards can still be read, so only the gate keeps them out of a version.
func TestACommitWhoseLeaseEndedDoesNotPublishShardsThatLieInTheTrash(t *testing.T) {
	s := newTappedScene(t, "--trash-for", "1h")
	data := scene.Content("late", 2*mib)
	shards, thaw := frozenUpload(s, "late", data, 9)
	s.AwaitTrashed(shards)

	err := thaw().Failure()
	s.RestartAll(scene.Hasty()...)
	s.AwaitPurged(shards)
	if err == nil {
		scene.WantTree(t, s.C, "tiles", 1, "late")
		scene.WantFile(t, s.C, "tiles/late", data)
	} else {
		t.Logf("the gateway did not store the bytes again: %v", err)
		scene.WantCode(t, "the commit", err, client.Unavailable)
		scene.WantTree(t, s.C, "tiles", 0)
	}
	s.WantClean()
}

func TestASlowUploadKeepsItsLeaseWhileOtherGarbageGoes(t *testing.T) {
	s := scene.New(t, 4, scene.Keeping(1), scene.Hasty()...)
	data := scene.Content("slow", 2*mib)
	var release func() scene.Reply
	uploaded := s.Stored(3, func() { release = s.Withhold("publish/tiles", scene.PublishBody{}.File("slow", data).Commit()) })
	s.C = s.Client(s.Names(s.Gateway)...)
	for began := time.Now(); time.Since(began) < 3*scene.LeaseLife; {
		s.Collect()
	}
	s.WantKept(uploaded)
	must(t, release().Failure())
	shards := s.Layout("", "slow")
	if shards[0].Name.Lease != uploaded[0].Name.Lease {
		t.Errorf("the bytes had to be stored again: as %v, after %v", shards, uploaded)
	}
	s.Collect()
	s.WantKept(shards)
	scene.WantFile(t, s.C, "tiles/slow", data)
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
