package node_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
)

// seldomPressedFS is like a disk of terabytes, which counts as pressed only in its last thousandths.
type seldomPressedFS struct{ sizedFS }

func (f seldomPressedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.sizedFS.GetDiskUsage(path)
	usage.TotalBytes, usage.UsedBytes = 1<<20, uint64(f.sizeBytes)-usage.AvailBytes
	return usage, err
}

func TestANearlyFullClusterRefusesItsLargestNamespaceFirst(t *testing.T) {
	const reserveBytes, roomBytes, fileBytes = 16 << 20, 96 << 20, 1 << 20
	s, ctx := newSite(t), t.Context()
	var nodes []*process
	for i, zone := range []string{"a", "b", "c"} {
		config := blank(fmt.Sprint("n", i+1), zone, "n1:1")
		config.FS, config.ReserveBytes, config.LeaseLife = seldomPressedFS{sizedFS{config.FS, reserveBytes + roomBytes}}, reserveBytes, 2*time.Second
		nodes = append(nodes, s.start(config))
	}
	c := s.client(nodes[0])
	s.initAt(nodes[0], client.InitOptions{})
	s.awaitSettled(nodes)
	for _, name := range []string{"large", "small"} {
		_, err := c.CreateNamespace(ctx, name, client.CreateOptions{Settings: client.Settings{Protection: "replicated", KeepVersions: new(uint64(1))}})
		must(t, err)
	}
	change := func(name string, change client.Change) error {
		_, err := c.Publish(ctx, name, []client.Change{change}, client.PublishOptions{})
		return err
	}
	put := func(name string, i int) error {
		data := make([]byte, fileBytes)
		_, _ = rand.Read(data) // It never fails.
		return change(name, client.Put(fmt.Sprint(i), client.Bytes(data)))
	}
	var err error
	stored := 0
	for ; err == nil && stored <= roomBytes/fileBytes; stored++ {
		// Disks this small would fill between two reports.
		s.await("the map has the free room", func() bool {
			status, err := c.Status(ctx)
			return stored < 85 || err == nil && status.FreeBytes <= uint64(3*(roomBytes-stored*fileBytes)*8/7)
		})
		err = put("large", stored)
	}
	if client.Code(err) != client.Full || !strings.Contains(err.Error(), "nearly full") || stored < 85 {
		t.Fatalf("after %d files: %v", stored, err)
	}
	must(t, put("small", 0))

	t.Log("A quota is a right to that much room.")
	for _, quota := range []uint64{1 << 30, 0} {
		_, err = c.UpdateNamespace(ctx, "large", client.Settings{QuotaBytes: &quota})
		if must(t, err); quota != 0 {
			must(t, put("large", stored))
		}
	}

	t.Log("What it deletes does not wait an hour in the trash.")
	for i := range 40 {
		must(t, change("large", client.Delete(fmt.Sprint(i))))
	}
	for i := range 15 {
		s.await("there is room again", func() bool { return put("large", i) == nil })
	}
}
