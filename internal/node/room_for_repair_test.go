package node_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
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
	c, dying := s.client(nodes[0]), nodes[1]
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
	s.await("repair has rebuilt them all", func() bool {
		status, err := c.Status(t.Context())
		return err == nil && status.PacksDegraded == 0
	})
}
