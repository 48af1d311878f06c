package healing

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// rotAt flips a bit where a node's store has some bytes.
func (o operator) rotAt(name string, mark []byte) {
	o.t.Helper()
	hit := false
	o.must(filepath.WalkDir(filepath.Join(o.Node(name).Dir, "store"), func(path string, _ os.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // A folder, or a file that has gone, holds nothing.
		at := bytes.Index(data, mark)
		if at < 0 {
			return nil
		}
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		o.must(err)
		_, err = f.WriteAt([]byte{data[at] ^ 4}, int64(at))
		hit = true
		return errors.Join(err, f.Close())
	}))
	if !hit {
		o.t.Fatalf("%s has no such bytes", name)
	}
}

// awaitScrub waits for the rest of a store's pass, and for all of the next.
func (o operator) awaitScrub(name string) {
	const passes = "varve_scrub_passes_total"
	from := o.NodeMetric(name, passes)
	harness.Eventually(o.t, "a scrub of "+name, func() error {
		if o.NodeMetric(name, passes) < from+2 {
			return errors.New("it has not ended")
		}
		return nil
	})
}

// The rot is too far into the shards for a store's glance at them, and no client reads the file.
func TestRotThatAScrubFindsIsRepairedAndTheStopIsThenAllowed(t *testing.T) {
	o := newOperator(t, 6, client.Settings{Protection: "replicated"}, "--scrub-every", "2s")
	// With a second gateway a commit might be hedged, and the late copy would move the block.
	path := "file"
	data := o.content(path, 1<<20)
	_, err := o.Client("n1").Publish(t.Context(), "tiles", []client.Change{client.Put(path, client.Bytes(data))}, client.PublishOptions{})
	o.must(err)
	holders := o.holders(path)
	o.awaitOkToStop(holders[0])
	for _, name := range holders[1:] {
		o.rotAt(name, data[len(data)/2:][:32])
	}
	for _, name := range holders[1:] {
		o.awaitScrub(name)
	}
	o.awaitOkToStop(holders[0])
	o.Stop(holders[0])
	o.must(o.check("", path, data))
}
