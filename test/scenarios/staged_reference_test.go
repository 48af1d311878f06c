package scenarios

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// packsPerFolder gives repair more needs than one page holds.
const packsPerFolder = 60

// Deleted files, each a stripe of its own, lose a store. Repair has scanned them and written new shards, and its receipts are
// held back. Then transactions stage references to most of them, and collection takes the history that they came from.
// One transaction commits before the receipts arrive. The other is still open when a second store dies.
func TestRepairAndCollectionRaceAReferenceThatWasJustStaged(t *testing.T) {
	s := tapped(t, 12, client.CreateOptions{Settings: client.Settings{Protection: "erasure"}}, "--repair-after", "2s")
	// Their base is older than the files, so nothing but their own writes will keep the blocks.
	early, late := s.Begin(scene.LongTTL), s.Begin(scene.LongTTL)
	skips := scene.PublishBody{}
	for i := range packsPerFolder {
		for _, folder := range []string{"early", "late", "skipped", "unwanted"} {
			scene.Put(t, s.C, fmt.Sprint("tiles/old/", folder, "/", i), tile(folder, i))
		}
		skips = skips.Known(fmt.Sprint("skipped/", i), tile("skipped", i))
	}
	source, unwanted := client.VersionRef(s.Show().Head), shardsIn(s, "", "old/unwanted")
	first := fullestStore(s, shardsIn(s, "", "old/early", "old/late"))
	s.Commit(scene.Deletion("old/"))
	// An upload is skipped only while its block is whole.
	must(t, scene.Send(t, http.MethodPost, s.Endpoint()+"/v1/publish/tiles@"+late, skips.Commit()).Failure())

	receipts := s.Hold(t, harness.Answers, func(m harness.Message) bool { return m.Kind == kindRebuild })
	s.Kill(first)
	awaitCaught(t, receipts, "repair to have rebuilt shards")
	s.Write(early, scene.Copying("old/early/", source, "early/"))
	s.Write(late, scene.Copying("old/late/", source, "late/"))
	s.Keep(1)
	s.AwaitPurged(notOn(unwanted, first))
	s.End(early)
	for folder, ref := range map[string]string{"early": "", "late": late, "skipped": late} {
		shards := shardsIn(s, ref, folder)
		if len(notOn(shards, first)) == len(shards) {
			t.Fatalf("there was no race: %s was repaired while the receipts were held", folder)
		}
		s.WantKept(notOn(shards, first))
	}

	receipts.Release()
	awaitProtected(s, "", "early")
	s.Kill(fullestStore(s, awaitProtected(s, late, "late", "skipped")))
	awaitProtected(s, late, "late", "skipped")
	s.End(late)
	wantJustTheseFolders(s, "early", "late", "skipped")
}

func tile(folder string, i int) []byte { return scene.Content(fmt.Sprint(folder, i), 6*kib) }

func shardsIn(s *scene.Scene, ref string, folders ...string) (shards []harness.Shard) {
	s.T.Helper()
	for _, folder := range folders {
		for i := range packsPerFolder {
			shards = append(shards, s.Layout(ref, fmt.Sprint(folder, "/", i))...)
		}
	}
	return shards
}

func notOn(shards []harness.Shard, nodes ...string) []harness.Shard {
	return slices.DeleteFunc(slices.Clone(shards), func(shard harness.Shard) bool { return slices.Contains(nodes, shard.Node) })
}

// fullestStore returns the node with most of the shards, of those that the scene needs for nothing else.
func fullestStore(s *scene.Scene, shards []harness.Shard) string {
	idle := scene.Without(scene.Without(s.Running(), s.Tiles.Replicas...), s.Gateway)
	return slices.MinFunc(idle, func(a, b string) int { return len(notOn(shards, a)) - len(notOn(shards, b)) })
}

// awaitProtected waits until every file has nine shards on running nodes, and returns them.
func awaitProtected(s *scene.Scene, ref string, folders ...string) (shards []harness.Shard) {
	s.T.Helper()
	want := 9 * packsPerFolder * len(folders)
	harness.Eventually(s.T, fmt.Sprint("the full protection of ", folders), func() error {
		shards = notOn(shardsIn(s, ref, folders...), s.Names(s.Running()...)...)
		return unless(len(shards) == want, "%d of %d shards are on running nodes", len(shards), want)
	})
	s.WantKept(shards)
	return shards
}

// wantJustTheseFolders also waits for the shards to go that repair wrote for packs which collection had taken.
func wantJustTheseFolders(s *scene.Scene, folders ...string) {
	s.T.Helper()
	s.Collect()
	harness.Eventually(s.T, "the garbage to go", func() error {
		stored, named := len(s.Shards()), len(awaitProtected(s, "", folders...))
		return unless(stored == named, "the stores have %d shards, and the files name %d", stored, named)
	})
	for _, folder := range folders {
		for i := range packsPerFolder {
			scene.WantFile(s.T, s.C, fmt.Sprint("tiles/", folder, "/", i), tile(folder, i))
		}
	}
	s.WantClean()
}
