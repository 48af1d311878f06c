package healing

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/test/harness"
)

// The files share a pack, which counts as lost once the first copy has come upon the rot.
func TestAFileIsCopiedThoughAnotherOfItsPackHasRottedEverywhere(t *testing.T) {
	o := newOperator(t, 4, client.Settings{Protection: "replicated"})
	var puts []client.Change
	var files [][]byte
	for i := range 8 {
		path := fmt.Sprint(i)
		files = append(files, o.content(path, 100_000))
		puts = append(puts, client.Put(path, client.Bytes(files[i])))
	}
	// With a second gateway a commit might be hedged, and the late copy would move the blocks.
	api := o.Client("n1")
	_, err := api.Publish(t.Context(), "tiles", puts, client.PublishOptions{})
	o.must(err)
	for _, name := range o.holders("5") {
		o.rotAt(name, files[5][50_000:][:32])
	}
	_, err = api.Publish(t.Context(), "tiles", []client.Change{client.Copy("5", "rotten")}, client.PublishOptions{})
	if !errs.Is(err, errs.Damaged) {
		t.Fatalf("the copy of the rotten file got %v", err)
	}
	harness.Eventually(t, "the copy of a sound file", func() error {
		_, err := api.Publish(t.Context(), "tiles", []client.Change{client.Copy("2", "sound")}, client.PublishOptions{})
		if errs.Is(err, errs.Damaged) {
			t.Fatal(err)
		}
		return err
	})
	o.must(o.check("", "sound", files[2]))
}
