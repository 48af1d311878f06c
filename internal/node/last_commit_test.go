package node_test

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
)

// A commit index is written with the next entry, so after a loss of power no replica knows that the last was committed.
func TestANodeWithTheLastCopyOfTheLastCommitIsNotRemoved(t *testing.T) {
	o := newOutage(t, "abc")
	_, err := o.client(o.nodes["n1"]).Publish(t.Context(), "tiles", []client.Change{client.Put("0", client.Bytes([]byte("0")))}, client.PublishOptions{})
	must(t, err)
	disks := o.end(true, "n1", "n2", "n3")
	for _, disk := range disks[:2] {
		o.emptySegments(&process{Config: disk})
		o.run(disk)
	}
	c := o.client(o.nodes["n1"])
	o.await("the namespace waits", func() bool { return o.hasProblem(c, "GROUP_WAITING", "tiles for n3") })
	o.await("the removal is refused for the sake of the pack", func() bool {
		_, err := c.RemoveNode(t.Context(), "n3", client.RemoveOptions{})
		if err == nil {
			t.Fatal("the last copy was given up")
		}
		return strings.Contains(err.Error(), "may be lost for good")
	})
	o.run(disks[2])
	o.wantFirstFile(c)
}

func TestANodeWithTheLastSoundCopyIsNotRemoved(t *testing.T) {
	s := newSite(t)
	head, stores, c := s.foundWithStores()
	data := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	_, err := c.Publish(t.Context(), "tiles", []client.Change{client.Put("large", client.Bytes(data))}, client.PublishOptions{})
	must(t, err)
	must(t, stores[2].stop())
	s.await("the store is marked down", func() bool { return s.mapAt(head).NodeNamed("s2").GetDown() })
	for _, p := range stores[:2] {
		const dir = "/node/store/large/"
		names, err := p.FS.List(dir)
		if must(t, err); len(names) == 0 {
			t.Fatal("the store has no large shard")
		}
		for _, name := range names {
			file, err := p.FS.OpenReadWrite(dir+name, vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = file.WriteAt([]byte("rot, far from the start"), 900<<10)
			must(t, err)
			must(t, file.Close())
		}
	}
	_, err = c.RemoveNode(t.Context(), "s2", client.RemoveOptions{})
	wantRefusal(t, err, "may be lost for good")
	s.start(stores[2].Config)
	s.await("the file reads", func() bool {
		got, _, err := c.Read(t.Context(), client.Address{Namespace: "tiles", Path: "large"}, client.ReadOptions{})
		return err == nil && bytes.Equal(got, data)
	})
}
