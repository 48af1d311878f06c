package node_test

import (
	"crypto/rand"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// fillingFS is a disk that its files use up.
type fillingFS struct {
	*disktest.FS
	totalBytes atomic.Int64
}

func newFillingFS() *fillingFS {
	f := &fillingFS{FS: disktest.New()}
	f.totalBytes.Store(math.MaxInt32)
	f.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Write && f.usedBytes("/node") >= f.totalBytes.Load() {
			return disktest.Full(op, path)
		}
		return nil
	})
	return f
}

func (f *fillingFS) usedBytes(path string) (sum int64) {
	if info, err := f.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := f.List(path) // What has just gone takes no room.
	for _, name := range names {
		sum += f.usedBytes(f.PathJoin(path, name))
	}
	return sum
}

func (f *fillingFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	total := f.totalBytes.Load()
	return vfs.DiskUsage{TotalBytes: uint64(total), AvailBytes: uint64(max(0, total-f.usedBytes("/node")))}, nil
}

func TestDeletingAFolderOnAFullDiskLeavesRoomToDeleteMore(t *testing.T) {
	const reserveBytes = 4 << 20
	s, disk, config := newSite(t), newFillingFS(), blank("n1", "a", "n1:1")
	config.FS, config.ReserveBytes = disk, reserveBytes
	defer disk.totalBytes.Store(math.MaxInt32)
	n1 := s.start(config)
	c := s.client(n1)
	var err error
	s.id, err = c.Init(t.Context(), client.InitOptions{})
	must(t, err)
	s.awaitSettled([]*process{n1})
	_, err = c.CreateNamespace(t.Context(), "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated", Copies: 1, KeepVersions: new(uint64(1000))}})
	must(t, err)
	// Their paths do not compress, and take more than the reserve.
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
	disk.totalBytes.Store(disk.usedBytes("/node") + reserveBytes)
	err = s.change(c, client.Delete("old/").Recursive())
	// Rows reach the disk once the log needs its room back. These entries see to that, and keep nothing.
	absent := make([]client.Change, 200)
	for i := range absent {
		absent[i] = client.Delete(fmt.Sprintf("%0200d", i))
	}
	refused := func() bool { return client.Code(s.change(c, absent...)) == client.Full }
	seen := refused()
	for end := time.Now().Add(time.Minute); !seen && time.Now().Before(end); {
		seen = refused()
	}
	t.Logf("deleting the folder gave %v", err)
	knownbug.Expect(t, "53", seen, "the rows that deleting a folder writes use up the reserve, and then deletions are refused too")
}
