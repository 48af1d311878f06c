package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

// A file that is written meanwhile stands for one that repair has moved, since only that is sure to lie on all three.
func TestStoresOwnDisksThatComeBackTogetherCostNoFileOfThoseThatStoodIn(t *testing.T) {
	s := newSite(t)
	head, stores, c := s.foundWithStores()
	swap := func(incarnation uint32, diskFor func(store int) vfs.FS) {
		for _, p := range stores {
			must(t, p.stop())
		}
		for i, p := range stores {
			config := p.Config
			config.FS = diskFor(i)
			stores[i] = s.start(config)
		}
		for _, p := range stores {
			s.await(p.Name+" is admitted", func() bool { return s.mapAt(head).NodeNamed(p.Name).GetIncarnation() >= incarnation })
		}
		s.awaitSettled(append([]*process{head}, stores...))
	}
	own := []vfs.FS{stores[0].FS, stores[1].FS, stores[2].FS}
	swap(2, func(int) vfs.FS { return vfs.NewMem() })
	s.await("a file is written", func() bool { return s.change(c, client.Put("later", client.Bytes([]byte("later")))) == nil })
	swap(3, func(store int) vfs.FS { return own[store] })
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, _, err := c.Read(ctx, client.Address{Namespace: "tiles", Path: "later"}, client.ReadOptions{})
	knownbug.Expect(t, "old-disks-back-together-take-moved-packs", err != nil, "a file that only the disks which stood in have does not read")
}
