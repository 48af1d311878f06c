package node_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

func TestAClusterThatClientsHaveFilledRepairsAStore(t *testing.T) {
	const reserveBytes, roomBytes, fileBytes = 16 << 20, 24 << 20, 1 << 20
	s := newSite(t)
	config := blank("n1", "a", "n1:1")
	config.Roles, config.RepairAfter = []string{"gateway", "meta"}, time.Second
	nodes := []*process{s.start(config)}
	for _, zone := range []string{"a", "b", "c", "d", "e", "f"} {
		config := blank("store-"+zone, zone, "n1:1")
		config.Roles, config.RepairAfter = []string{"store"}, time.Second
		config.FS, config.ReserveBytes = sizedFS{config.FS, reserveBytes + roomBytes}, reserveBytes
		nodes = append(nodes, s.start(config))
	}
	s.await("the node listens", func() bool { return s.greet(nodes[0], "") != nil })
	c, dying, survivors := s.client(nodes[0]), nodes[1], nodes[2:]
	s.initAt(nodes[0], client.InitOptions{})
	s.awaitSettled(nodes)
	_, err := c.CreateNamespace(t.Context(), "tiles", copiesOn(3))
	must(t, err)
	for stored := 0; err == nil; stored++ {
		data := make([]byte, fileBytes)
		_, _ = rand.Read(data) // It never fails.
		err = s.change(c, client.Put(fmt.Sprint(stored), client.Bytes(data)))
	}
	if client.Code(err) != client.Full {
		t.Fatal(err)
	}

	must(t, dying.stop())
	s.await("the store's packs are degraded", func() bool { return s.hasProblem(c, "PACKS_DEGRADED", "") })
	var stuck bool
	s.await("repair ends, or has no room for what is left", func() bool {
		// The room is read first, since each copy that repair makes meanwhile lowers both counts.
		var roomForCopies uint64
		for _, store := range survivors {
			usage, err := store.FS.GetDiskUsage(store.Dir)
			must(t, err)
			roomForCopies += (max(usage.AvailBytes, reserveBytes) - reserveBytes) / fileBytes
		}
		status, err := c.Status(t.Context())
		stuck = status.PacksDegraded > roomForCopies
		return err == nil && (stuck || status.PacksDegraded == 0)
	})
	knownbug.Expect(t, "a-full-cluster-cannot-repair-one-store", stuck, "clients have taken the room that the rebuilt copies need")
}
