package scenarios

import (
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// Three copies are re-coded to 6+3, and two of the ten stores never get their shards: first they are silent, then they
// die. The copies must stay until a later try has stored all nine.
func TestTheSourceIsKeptUntilItsCodingHasFinished(t *testing.T) {
	s := tapped(t, 10, client.CreateOptions{}, keepTrash, "--recode-after", "1s")
	failing := scene.Without(s.Names(s.Tiles.Replicas...), s.Gateway)[:2]
	// No trap sees what a gateway sends to its own store, so it must be neither of the two.
	s.C = s.Client(s.Gateway)
	puts := s.Hold(t, harness.Requests, func(m harness.Message) bool { return m.Kind == kindPutShard && slices.Contains(failing, m.To) })
	data := scene.Content("tile", 60*kib)
	_, copies := s.Place("tile", data)
	wantCopies := func(when string) {
		t.Helper()
		if now := s.Layout("", "tile"); len(copies) != 3 || !slices.Equal(now, copies) {
			t.Fatalf("%s the file has %v, and not its three copies %v", when, now, copies)
		}
		scene.WantFile(t, s.C, "tiles/tile", data)
	}
	var unfinished []harness.Shard
	harness.Eventually(t, "enough of a stripe to read from", func() error {
		unfinished = slices.DeleteFunc(slices.Collect(maps.Keys(s.Shards())), func(shard harness.Shard) bool {
			return shard.Name.Writer == copies[0].Name.Writer
		})
		return unless(len(unfinished) >= 7, "it has %d shards", len(unfinished))
	})
	wantCopies("while the coding is stuck")
	s.WantKept(copies)

	s.Kill(failing...)
	puts.Drop()
	// That these go shows that the coding has been given up, and that the collector has looked at every store.
	s.AwaitTrashed(unfinished)
	wantCopies("after the coding has failed")
	s.WantKept(copies)

	scene.Revive(t, s.Cluster, failing...)
	s.AwaitTrashed(copies)
	scene.OnlyBlock(t, s.C, "tiles/tile", "6+3", 9)
	s.WantKept(s.Layout("", "tile"))
	scene.WantFile(t, s.C, "tiles/tile", data)
	s.WantClean()
}
