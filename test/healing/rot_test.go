package healing

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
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

// The rot is too far into the shards for a store's glance at them, and no client reads the file.
func TestRotThatOkToStopFindsIsRepairedAndTheStopIsThenAllowed(t *testing.T) {
	o := newOperator(t, 6, client.Settings{Protection: "replicated"}, "--scrub-every", "336h")
	// With a second gateway a commit might be hedged, and the late copy would move the block.
	c, first := o.Client("n1"), map[string]string{}
	var path string
	var data []byte
	var holders []string
	// A scrub reads a store's first shard at once, so the file must be nobody's first.
	for n := 0; n == 0 || slices.ContainsFunc(holders, func(name string) bool { return first[name] == path }); n++ {
		path = fmt.Sprint("file", n)
		data = o.content(path, 1<<20)
		_, err := c.Publish(t.Context(), "tiles", []client.Change{client.Put(path, client.Bytes(data))}, client.PublishOptions{})
		o.must(err)
		holders = o.holders(path)
		for _, name := range holders {
			first[name] = cmp.Or(first[name], path)
		}
	}
	o.awaitOkToStop(holders[0])
	for _, name := range holders[1:] {
		o.rotAt(name, data[len(data)/2:][:32])
	}
	o.awaitOkToStop(holders[0])
	o.Stop(holders[0])
	o.must(o.check("", path, data))
}
