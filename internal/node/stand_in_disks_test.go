package node_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
)

// A file that is written meanwhile stands for one that repair has moved, since only that is sure to lie on all three.
func TestAFileOfDisksThatStoodInAndLeftTogetherIsReportedLostUntilOneIsBack(t *testing.T) {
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
	standIn := stores[0].Config
	swap(3, func(store int) vfs.FS { return own[store] })
	read := func(path string) error {
		data, _, err := c.Read(t.Context(), client.Address{Namespace: "tiles", Path: path}, client.ReadOptions{})
		if err == nil && string(data) != path {
			t.Fatalf("%s reads as %q", path, data)
		}
		return err
	}
	s.await("the file of their own disks reads", func() bool { return read("0") == nil })
	s.await("the other is damaged", func() bool { return client.Code(read("later")) == client.Damaged })
	s.await("status says so", func() bool { return s.hasProblem(c, "PACKS_LOST", "tiles") })

	must(t, stores[0].stop())
	s.start(standIn)
	s.await("both read", func() bool { return read("later") == nil && read("0") == nil })
}
