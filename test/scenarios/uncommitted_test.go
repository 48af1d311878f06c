package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// Shards lie on the disks, and no version names them yet. They stay for as long as their writer lives, however slow it is.
// If it falls silent for so long that they go, its commit must not publish them.
func TestUploadsThatAreNotYetCommittedAreNotCollected(t *testing.T) {
	t.Parallel()
	t.Run("a slow upload keeps its lease while other garbage goes", slowUpload)
	t.Run("an open transaction keeps its blocks", openTransaction)
	t.Run("a writer that was frozen until its shards were purged publishes nothing", frozenUntilPurged)
	t.Run("nor does one whose shards lie in the trash publish those", frozenUntilTrashed)
}

func slowUpload(t *testing.T) {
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

// The files are younger than the transaction's base, so that nothing but its own writes keeps their blocks.
func openTransaction(t *testing.T) {
	s := scene.New(t, 4, client.Settings{}, scene.Hasty()...)
	txn, data := s.Begin(scene.LongTTL), func(name string) []byte { return scene.Content(name, 100*kib) }
	source, copied := s.Place("old/copied", data("copied"))
	_, skipped := s.Place("old/skipped", data("skipped"))
	_, unwanted := s.Place("old/unwanted", data("unwanted"))
	s.Place("old/sent-again", data("sent-again"))
	last := s.Commit(scene.Deletion("old/"))

	s.Write(txn, scene.Copying("old/copied", client.VersionRef(source), "copied"))
	s.PublishKnown("tiles@"+txn, "skipped", data("skipped"))
	s.Write(txn, scene.InlinePut("sent-again", data("sent-again")), scene.InlinePut("new", data("new")))
	uploaded := s.Layout(txn, "new")
	s.Keep(1)
	s.AwaitExpired(last - 1)
	s.AwaitPurged(unwanted)
	s.Collect()
	s.WantClean()

	s.End(txn)
	s.Collect()
	for _, name := range []string{"copied", "skipped", "sent-again", "new"} {
		scene.WantFile(t, s.C, "tiles/"+name, data(name))
	}
	for _, shards := range [][]harness.Shard{copied, skipped, uploaded} {
		s.WantKept(shards)
	}
	s.WantClean()
}

// newTappedScene has ten nodes, of which none is ever marked down, or the gate could refuse a shard for that alone.
func newTappedScene(t *testing.T, flags ...string) *scene.Scene {
	t.Helper()
	return tapped(t, 10, client.CreateOptions{}, append(flags, "--down-after", "1h")...)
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

func frozenUntilPurged(t *testing.T) {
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

// The shards can still be read, so only the gate keeps them out of a version.
func frozenUntilTrashed(t *testing.T) {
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
