package node_test

import (
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

// fillingFS is a disk that new rows use up. Compactions take nothing from it, so it fills at a known point.
type fillingFS struct {
	vfs.FS
	availableBytes atomic.Int64
}

type fillingFile struct {
	vfs.File
	disk *fillingFS
}

func (f *fillingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || category != "write-back" {
		return file, err
	}
	return fillingFile{file, f}, nil
}

func (f fillingFile) Write(p []byte) (int, error) {
	if f.disk.availableBytes.Add(-int64(len(p))) < 0 {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(p)
}

func (f *fillingFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 4 << 30, AvailBytes: uint64(max(0, f.availableBytes.Load()))}, nil
}

func TestDeletingAFolderOnAFullDiskLeavesRoomToDeleteMore(t *testing.T) {
	const reserveBytes = 4 << 20
	s, disk, config := newSite(t), &fillingFS{FS: vfs.NewMem()}, blank("n1", "a", "n1:1")
	config.FS, config.ReserveBytes = disk, reserveBytes
	disk.availableBytes.Store(3 << 30)
	defer disk.availableBytes.Store(3 << 30)
	n1 := s.start(config)
	c := s.client(n1)
	s.initAt(n1, client.InitOptions{})
	s.awaitSettled([]*process{n1})
	_, err := c.CreateNamespace(t.Context(), "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated", Copies: 1, KeepVersions: new(uint64(1000))}})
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
	disk.availableBytes.Store(reserveBytes)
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
