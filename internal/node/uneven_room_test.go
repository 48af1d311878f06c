package node_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
)

// Every file needs a copy on each of the three, so the room of the third is of no use.
func TestAClusterWhoseFreeRoomIsInOneZoneRefusesItsLargestNamespaceFirst(t *testing.T) {
	const reserveBytes, roomBytes, fileBytes = 16 << 20, 96 << 20, 1 << 20
	s := newSite(t)
	s.adjustFounded = func(config *node.Config) {
		size := int64(reserveBytes + roomBytes)
		if config.Zone == "c" {
			size *= 4
		}
		config.FS, config.ReserveBytes, config.LeaseLife = seldomPressedFS{sizedFS{config.FS, size}}, reserveBytes, 2*time.Second
	}
	c := s.client(s.found("abc")[0])
	for _, name := range []string{"large", "small"} {
		_, err := c.CreateNamespace(t.Context(), name, copiesOn(3))
		must(t, err)
	}
	put := func(name string, i int) error {
		data := make([]byte, fileBytes)
		_, _ = rand.Read(data) // It never fails.
		_, err := c.Publish(t.Context(), name, []client.Change{client.Put(fmt.Sprint(i), client.Bytes(data))}, client.PublishOptions{})
		return err
	}
	stored := 0
	s.await("the large namespace is refused", func() bool {
		var err error
		for ; err == nil; stored++ {
			err = put("large", stored)
		}
		return client.Code(err) == client.Full
	})
	must(t, put("small", 0))
}
