package node_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
)

func TestAClusterThatHasFilledItselfHasRoomToDeleteEveryFile(t *testing.T) {
	const reserveBytes = 4 << 20
	s, disk, config := newSite(t), &fillingFS{FS: vfs.NewMem()}, blank("n1", "a", "n1:1")
	config.FS, config.ReserveBytes = disk, reserveBytes
	disk.availableBytes.Store(3 << 30)
	defer disk.availableBytes.Store(3 << 30)
	n1 := s.start(config)
	c := s.client(n1)
	s.initAt(n1, client.InitOptions{})
	s.awaitSettled([]*process{n1})
	settings := client.Settings{Protection: "replicated", Copies: 1, KeepVersions: new(uint64(1000))}
	for _, name := range []string{"tiles", "labels"} {
		_, err := c.CreateNamespace(t.Context(), name, client.CreateOptions{Settings: settings})
		must(t, err)
	}
	publishFolder := func() {
		for range 16 {
			puts := make([]client.Change, 500)
			for i := range puts {
				path := "old"
				for range 32 {
					path += "/" + rand.Text()
				}
				puts[i] = client.Put(path, client.Bytes(nil))
			}
			must(t, s.change(c, puts...))
		}
	}
	upload := func() error {
		_, err := c.Publish(t.Context(), "labels", []client.Change{client.Put("new", client.Bytes([]byte(rand.Text())))}, client.PublishOptions{})
		return err
	}
	// Uploads take the disk for as long as they are let.
	fill := func() {
		for disk.availableBytes.Store(64 << 20); ; disk.availableBytes.Add(-1 << 20) {
			if err := upload(); client.Code(err) == client.Full {
				return
			} else if err != nil {
				t.Fatal(err)
			}
		}
	}
	publishFolder()
	fill()
	must(t, s.change(c, client.Delete("old/").Recursive()))
	// Rows reach the disk once the log needs its room back. These entries see to that, and keep nothing.
	absent := make([]client.Change, 200)
	for i := range absent {
		absent[i] = client.Delete(fmt.Sprintf("%0200d", i))
	}
	deleteMore := func() {
		if err := s.change(c, absent...); client.Code(err) == client.Full {
			t.Fatalf("a deletion is refused: %v", err)
		}
	}
	s.await("the room that was kept is let go", func() bool { deleteMore(); return upload() == nil })
	for range 100 {
		deleteMore()
	}

	disk.availableBytes.Store(3 << 30)
	s.await("commits are taken", func() bool { return s.change(c, client.Put("new", client.Bytes(nil))) == nil })
	publishFolder()
	fill()
	must(t, c.DeleteNamespace(t.Context(), "tiles"))
	s.await("a namespace that is removed keeps no room", func() bool { return upload() == nil })
}
