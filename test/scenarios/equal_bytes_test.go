package scenarios

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func TestEqualBytesAreStoredOnceInANamespaceAndOutlastTheRemovalOfAnother(t *testing.T) {
	settings := client.Settings{Protection: "replicated"}
	s := scene.New(t, 4, settings, "--recode-after", "1h")
	data := scene.Content("equal", 300_000)
	s.Place("first", data)
	_, shards := s.Place("second", data)
	if first := s.Layout("", "first"); !slices.Equal(first, shards) {
		t.Errorf("equal bytes lie in %v and in %v", first, shards)
	}
	other := scene.Create(t, s.C, "other", client.CreateOptions{Settings: settings})
	scene.Put(t, s.C, "other/first", data)

	must(t, s.C.DeleteNamespace(t.Context(), "tiles"))
	s.AwaitPurged(shards)
	scene.WantFile(t, s.C, "other/first", data)
	if audit, err := s.C.Audit(t.Context(), other.Name); err != nil || !audit.Clean {
		t.Errorf("the audit gives %+v and %v", audit, err)
	}
}

func TestACopyOrAMoveOfAFolderMovesNoBytes(t *testing.T) {
	s := scene.New(t, 4, client.Settings{Protection: "replicated"}, "--recode-after", "1h")
	const files = 3
	var sources [files][]harness.Shard
	for i := range files {
		_, sources[i] = s.Place(fmt.Sprint("from/", i), scene.Content(fmt.Sprint(i), 300_000))
	}
	scene.Publish(t, s.C, "tiles", client.Copy("from/", "copied/").Recursive())
	scene.Publish(t, s.C, "tiles", client.Move("from/", "moved/").Recursive())
	for i, want := range sources {
		for _, folder := range []string{"copied/", "moved/"} {
			if got := s.Layout("", fmt.Sprint(folder, i)); len(got) == 0 || !slices.Equal(got, want) {
				t.Errorf("%s%d lies in %v, and its source in %v", folder, i, got, want)
			}
		}
	}
}
