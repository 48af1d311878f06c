package node_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// sizedFS is a disk of 1 GiB, of which the store's files may use sizeBytes.
type sizedFS struct {
	vfs.FS
	sizeBytes int64
}

func (f sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: uint64(max(0, f.sizeBytes-f.usedBytes("/node/store")))}, nil
}

func (f sizedFS) usedBytes(path string) (sum int64) {
	info, err := f.Stat(path)
	if err != nil {
		return 0 // It has just been removed.
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := f.List(path)
	for _, name := range names {
		sum += f.usedBytes(f.PathJoin(path, name))
	}
	return sum
}

func TestAClusterThatHasFilledUpReadsDeletesCollectsAndThenTakesWritesAgain(t *testing.T) {
	for _, fileBytes := range []int{100 << 10, 2 << 20} {
		t.Run(fmt.Sprint(fileBytes), func(t *testing.T) { fillAndEmpty(t, fileBytes) })
	}
}

func fillAndEmpty(t *testing.T, fileBytes int) {
	const reserveBytes, roomBytes = 16 << 20, 24 << 20
	s, ctx := newSite(t), t.Context()
	var nodes []*process
	for i, zone := range []string{"a", "b", "c"} {
		config := blank(fmt.Sprint("n", i+1), zone, "n1:1")
		config.FS, config.ReserveBytes, config.LeaseLife = sizedFS{config.FS, reserveBytes + roomBytes}, reserveBytes, 2*time.Second
		nodes = append(nodes, s.start(config))
	}
	c := s.client(nodes[0])
	s.initAt(nodes[0], client.InitOptions{})
	s.awaitSettled(nodes)
	_, err := c.CreateNamespace(ctx, "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated", KeepVersions: new(uint64(1))}})
	must(t, err)

	contentOf := func(i int) []byte {
		data := make([]byte, fileBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(data)
		return data
	}
	put := func(i int) error {
		_, err := c.Publish(ctx, "tiles", []client.Change{client.Put(fmt.Sprint("old/", i), client.Bytes(contentOf(i)))}, client.PublishOptions{})
		return err
	}
	stored := 0
	for err = put(0); err == nil && stored*fileBytes <= roomBytes; err = put(stored) {
		stored++
	}
	if client.Code(err) != client.Full || stored*fileBytes < roomBytes/2 {
		t.Fatalf("after %d files: %v", stored, err)
	}
	for i := range stored {
		got, _, err := c.Read(ctx, client.Address{Namespace: "tiles", Path: fmt.Sprint("old/", i)}, client.ReadOptions{})
		if err != nil || !bytes.Equal(got, contentOf(i)) {
			t.Fatalf("file %d does not read back from the full cluster: %v", i, err)
		}
		_, err = c.Publish(ctx, "tiles", []client.Change{client.Delete(fmt.Sprint("old/", i))}, client.PublishOptions{})
		must(t, err)
	}
	// The trash would keep all this for an hour, if the space were not needed.
	for i := range stored / 2 {
		s.await("there is room again", func() bool {
			if err = put(stored + i); err != nil && client.Code(err) != client.Full {
				t.Fatal(err)
			}
			return err == nil
		})
	}
}

func TestAReadThatCannotRenewItsTransactionIsUnavailableAndNotFull(t *testing.T) {
	s, ctx, disk := newSite(t), t.Context(), disktest.New()
	config := blank("n1", "a")
	config.FS, config.MaxLogBytes = disk, 256<<10
	c, err := client.New(client.Config{Endpoints: []string{s.start(config).Advertise}, Transport: s.transport(), RetryBudget: time.Second})
	must(t, err)
	s.await("the cluster is founded", func() bool {
		_, err := c.Init(ctx, client.InitOptions{})
		return err == nil || client.Code(err) == client.Conflict
	})
	s.await("the namespace is made", func() bool {
		_, err := c.CreateNamespace(ctx, "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated", Copies: 1}})
		return err == nil || client.Code(err) == client.Conflict
	})
	var txn *client.Transaction
	s.await("a transaction begins", func() bool { txn, err = c.Begin(ctx, "tiles", client.BeginOptions{}); return err == nil })
	disk.SetHook(func(op disktest.Op, path string) error {
		if !strings.Contains(path, "/meta/") {
			return nil
		}
		return disktest.Full(op, path)
	})
	defer disk.SetHook(nil)
	s.await("the log has no room", func() bool {
		_, err := c.Publish(ctx, "tiles", []client.Change{client.Put("empty", client.Bytes(nil))}, client.PublishOptions{Message: strings.Repeat("m", 4000)})
		return client.Code(err) == client.Full
	})
	s.await("a read is refused", func() bool {
		_, _, err = c.Read(ctx, txn.Address("absent"), client.ReadOptions{})
		return client.Code(err) != client.NotFound
	})
	if client.Code(err) != client.Unavailable {
		t.Fatalf("the read gave %v", err)
	}
}
