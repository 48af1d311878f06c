package node_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/client"
)

// badSector makes the next table of the store's index unreadable, until that file is removed.
type badSector struct {
	armed atomic.Bool
	bad   sync.Map
	reads atomic.Int32
}

func (d *badSector) String() string { return "a disk with a bad sector" }

func (d *badSector) MaybeError(op errorfs.Op) error {
	_, bad := d.bad.Load(op.Path)
	switch {
	case op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, "/node/store/index/") && strings.HasSuffix(op.Path, ".sst") && d.armed.Swap(false):
		d.bad.Store(op.Path, true)
	case bad && (op.Kind == errorfs.OpRemove || op.Kind == errorfs.OpRemoveAll):
		d.bad.Delete(op.Path)
	case bad && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt):
		d.reads.Add(1)
		return syscall.EIO
	}
	return nil
}

// A store that cannot read its index can serve none of the shards in it.
func TestAStoreThatCannotReadItsIndexRebuildsIt(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	var nodes []*process
	for i, zone := range "aabc" {
		config := blank(fmt.Sprint("n", i+1), string(zone), "n1:1")
		if config.Roles, config.ScrubEvery = []string{"store"}, 2*time.Second; i == 0 {
			config.Roles = []string{"gateway", "meta"}
		}
		nodes = append(nodes, s.start(config))
		s.await("the node listens", func() bool { return s.greet(nodes[i], "") != nil })
	}
	c := s.client(nodes[0])
	s.initAt(nodes[0], client.InitOptions{})
	s.awaitSettled(nodes)
	s.publishCopies(c, 5)

	// The index is flushed soon after a start, as it also is under load.
	disk, config := &badSector{}, nodes[3].Config
	must(t, nodes[3].stop())
	config.FS = errorfs.Wrap(config.FS, disk)
	disk.armed.Store(true)
	s.start(config)
	s.await("the bad sector is met", func() bool { return disk.reads.Load() > 0 })
	must(t, errors.Join(nodes[1].stop(), nodes[2].stop()))
	s.await("the last copy is read", func() bool {
		impatient, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		_, _, err := c.Read(impatient, client.Address{Namespace: "tiles", Path: "0"}, client.ReadOptions{})
		return err == nil
	})
}
