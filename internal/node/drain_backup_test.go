package node_test

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
)

func TestAStoreThatAStalledBackupStillNamesIsNeitherDrainedNorRemoved(t *testing.T) {
	s := newSalvaging(t, "abcdefg", 2, func(s *site) {
		s.adjustFounded = func(c *node.Config) {
			if c.Roles = []string{"gateway", "meta"}; c.Zone >= "d" {
				c.Roles, c.FS = []string{"store"}, &refusingFS{FS: c.FS}
			}
		}
	})
	stores, c := s.nodes[3:], s.client(s.nodes[0])
	stall := func(stalls bool) {
		for _, store := range stores {
			store.FS.(*refusingFS).refuses.Store(stalls)
		}
	}
	s.cite(s.nodes[0], "paper")
	stall(true)
	stat, err := c.Stat(t.Context(), client.Address{Namespace: "tiles", Path: "a"})
	must(t, err)
	holder := stores[slices.Index(namesOfAll(stores), stat.Blocks[0].Nodes[0])]
	must(t, c.DrainNode(t.Context(), holder.Name))
	s.await("its shards have moved", func() bool {
		drain, err := c.GetDrain(t.Context(), holder.Name)
		return err == nil && drain.Packs == 0
	})
	_, err = c.RemoveNode(t.Context(), holder.Name, client.RemoveOptions{})
	wantRefusal(t, err, "not backed that up: tiles")

	s.lose(holder)
	s.await("it is marked down", func() bool { return s.mapAt(s.nodes[0]).NodeNamed(holder.Name).GetDown() })
	_, err = c.RemoveNode(t.Context(), holder.Name, client.RemoveOptions{})
	wantRefusal(t, err, "a recovery could still need it: tiles")

	stall(false)
	s.await("it is removed", func() bool {
		_, err := c.RemoveNode(t.Context(), holder.Name, client.RemoveOptions{})
		return err == nil
	})
}
