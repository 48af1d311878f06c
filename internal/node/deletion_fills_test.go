package node_test

import (
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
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

func TestDeletingAFolderOnADiskThatAnotherProgramHasFilledLeavesRoomToDeleteMore(t *testing.T) {
	const reserveBytes, files, pathBytes = 4 << 20, 8000, 867
	s, config := newSite(t), blank("n1", "a", "n1:1")
	rows := &fillingFS{FS: vfs.NewMem()} // It only counts them.
	rows.availableBytes.Store(4 << 30)
	disk := disktest.Bound(rows, 4<<30)
	config.FS, config.ReserveBytes = disk, reserveBytes
	defer disk.Leave(3 << 30)
	n1 := s.start(config)
	c := s.client(n1)
	s.initAt(n1, client.InitOptions{})
	s.awaitSettled([]*process{n1})
	_, err := c.CreateNamespace(t.Context(), "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated", Copies: 1, KeepVersions: new(uint64(1000))}})
	must(t, err)
	// Their paths do not compress, and take more than the reserve.
	for range files / 500 {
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
	s.await("the room for deleting them is held", func() bool {
		return heldBytes(disk, n1.Dir) > 7*files*pathBytes
	})
	disk.Leave(0)
	before := rows.availableBytes.Load()
	must(t, s.change(c, client.Delete("old/").Recursive()))
	// Rows reach the disk once the log needs its room back. These entries see to that, and keep nothing.
	absent := make([]client.Change, 200)
	for i := range absent {
		absent[i] = client.Delete(fmt.Sprintf("%0200d", i))
	}
	s.await("the deletion's rows are on the disk", func() bool {
		if err := s.change(c, absent...); client.Code(err) == client.Full {
			t.Fatalf("a deletion is refused: %v", err)
		}
		return before-rows.availableBytes.Load() > 2*files*pathBytes
	})
	must(t, c.DeleteNamespace(t.Context(), "tiles"))
}

func heldBytes(disk vfs.FS, dir string) (bytes int64) {
	names, _ := disk.List(disk.PathJoin(dir, "ballast")) // There is none at first.
	for _, name := range names {
		if info, err := disk.Stat(disk.PathJoin(dir, "ballast", name)); err == nil && info.Sys() != nil {
			bytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
	}
	return bytes
}
