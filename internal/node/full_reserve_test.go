package node_test

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
)

// gaugedFS has as much room as a test says.
type gaugedFS struct {
	vfs.FS
	availableBytes *atomic.Uint64
}

func (f gaugedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 4 << 30, AvailBytes: f.availableBytes.Load()}, nil
}

// foundOnGauge starts three nodes with the usual reserve of 1 GiB, and the namespace "tiles", which keeps one version.
func (s *site) foundOnGauge() (c *client.Client, availableBytes *atomic.Uint64) {
	availableBytes = new(atomic.Uint64)
	availableBytes.Store(3 << 30)
	var nodes []*process
	for i, zone := range "abc" {
		config := blank(fmt.Sprint("n", i+1), string(zone), "n1:1")
		config.FS, config.LeaseLife = gaugedFS{config.FS, availableBytes}, 2*time.Second
		nodes = append(nodes, s.start(config))
	}
	c = s.client(nodes[0])
	s.initAt(nodes[0], client.InitOptions{})
	s.awaitSettled(nodes)
	_, err := c.CreateNamespace(s.t.Context(), "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated", KeepVersions: new(uint64(1))}})
	must(s.t, err)
	return c, availableBytes
}

func TestCommitsWithoutShardsLeaveRoomForDeleting(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	c, availableBytes := s.foundOnGauge()
	publish := func(change client.Change) error {
		_, err := c.Publish(ctx, "tiles", []client.Change{change}, client.PublishOptions{})
		return err
	}
	must(t, publish(client.Put("old", client.Bytes(nil))))
	availableBytes.Store(600 << 20)
	s.await("an empty file is refused", func() bool { return client.Code(publish(client.Put("new", client.Bytes(nil)))) == client.Full })
	must(t, publish(client.Delete("old")))
	availableBytes.Store(3 << 30)
	s.await("an empty file is taken again", func() bool { return publish(client.Put("new", client.Bytes(nil))) == nil })
}

func TestAFullClusterCompactsPacksThatAreMostlyDead(t *testing.T) {
	// What is left of a pack goes to its stores in a call, or as a stream.
	for _, fileBytes := range []int{10 << 10, 90 << 10} {
		t.Run(fmt.Sprint(fileBytes), func(t *testing.T) {
			s, ctx := newSite(t), t.Context()
			c, availableBytes := s.foundOnGauge()
			contentOf := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, fileBytes) }
			var puts, deletes []client.Change
			for i := range 40 {
				if puts = append(puts, client.Put(fmt.Sprint(i), client.Bytes(contentOf(i)))); i%10 != 0 {
					deletes = append(deletes, client.Delete(fmt.Sprint(i)))
				}
			}
			_, err := c.Publish(ctx, "tiles", puts, client.PublishOptions{})
			must(t, err)
			availableBytes.Store(1 << 30)
			s.await("the stores are full", func() bool { return s.hasProblem(c, "STORE_FULL", "n1, n2, n3") })
			_, err = c.Publish(ctx, "tiles", deletes, client.PublishOptions{})
			must(t, err)
			s.await("the dead bytes are given back", func() bool {
				ns, err := c.GetNamespace(ctx, "tiles")
				return err == nil && ns.StoredBytes+ns.ReclaimableBytes < uint64(8*fileBytes)
			})
			got, _, err := c.Read(ctx, client.Address{Namespace: "tiles", Path: "30"}, client.ReadOptions{})
			if err != nil || !bytes.Equal(got, contentOf(30)) {
				t.Fatalf("a file that has moved does not read back: %v", err)
			}
		})
	}
}
