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

// fillingFS is a gauge that falls as rows are written back, and refuses them at 0. Compactions take no room, so only new rows can fill it.
type fillingFS struct{ gaugedFS }

type fillingFile struct {
	vfs.File
	availableBytes *atomic.Uint64
}

func (f fillingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || category != "write-back" {
		return file, err
	}
	return fillingFile{file, f.availableBytes}, nil
}

func (f fillingFile) Write(p []byte) (int, error) {
	for {
		left := f.availableBytes.Load()
		if !f.availableBytes.CompareAndSwap(left, left-min(left, uint64(len(p)))) {
			continue
		}
		if left < uint64(len(p)) {
			return 0, syscall.ENOSPC
		}
		return f.File.Write(p)
	}
}

func TestAFullNodeFinishesADeletionOfManyFilesOnceItHasRoom(t *testing.T) {
	s, availableBytes := newSite(t), new(atomic.Uint64)
	availableBytes.Store(3 << 30)
	config := blank("n1", "n1")
	config.FS = fillingFS{gaugedFS{config.FS, availableBytes}}
	c := s.client(s.start(config))
	var err error
	s.id, err = c.Init(t.Context(), client.InitOptions{})
	must(t, err)
	_, err = c.CreateNamespace(t.Context(), "tiles", copiesOn(1))
	must(t, err)
	var paths []string
	for range 40 {
		var puts []client.Change
		for range 500 {
			path := "old"
			for range 30 {
				path += "/" + rand.Text() // which does not compress
			}
			paths, puts = append(paths, path), append(puts, client.Put(path, client.Bytes(nil)))
		}
		s.await("some files are put", func() bool { return s.change(c, puts...) == nil })
	}
	// This deletes nothing, but fills the log, so that the tables must write what they have in memory.
	deleteAbsent := func() error {
		var deletes []client.Change
		for i := range 200 {
			deletes = append(deletes, client.Delete(fmt.Sprint(paths[i], "-absent")).MissingOK())
		}
		return s.change(c, deletes...)
	}
	flush := func() {
		for range 30 {
			s.await("a small deletion is answered", func() bool { return client.Code(deleteAbsent()) == client.NotFound })
		}
	}
	flush()
	availableBytes.Store(8 << 20) // The paths take twice as much.
	s.awaitFull(c)
	flush()

	t.Log("The deletion of the folder gives", s.change(c, client.Delete("old/").Recursive()))
	refused := false
	for began := time.Now(); !refused && time.Since(began) < patience; time.Sleep(10 * time.Millisecond) {
		refused = client.Code(deleteAbsent()) == client.Full
	}
	knownbug.Expect(t, "large-deletion", refused, "the deletion of a large folder uses up the room for deleting, and others are then refused")
	availableBytes.Store(3 << 30)
	s.await("the folder is gone", func() bool { return client.Code(s.change(c, client.Delete("old/").Recursive())) == client.NotFound })
}
