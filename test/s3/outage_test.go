package s3

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestABucketWithTheUsualProtectionIsCreatedWhileAZoneIsWrittenOff(t *testing.T) {
	t.Parallel()
	c := start(t, "--repair-after", "1s")
	u := admin(t, c)
	asker := c.Client(c.Names()[0])
	before, err := asker.Status(t.Context())
	must(t, err)
	first := before.Nodes[slices.IndexFunc(before.Nodes, func(n client.Node) bool { return n.Name == c.Names()[0] })]
	other := before.Nodes[slices.IndexFunc(before.Nodes, func(n client.Node) bool { return n.Zone != first.Zone })]
	var zone []string
	for _, node := range before.Nodes {
		if node.Zone == other.Zone {
			zone = append(zone, node.Name)
		}
	}
	c.Kill(zone...)
	harness.Eventually(t, "the zone to be written off", func() error {
		status, err := asker.Status(t.Context())
		off := 0
		for _, node := range status.Nodes {
			if node.WrittenOff {
				off++
			}
		}
		if off < len(zone) {
			return fmt.Errorf("%d are, %v", off, err)
		}
		return nil
	})
	u.ok("PUT /during", nil)
	created, err := asker.CreateNamespace(t.Context(), "native", client.CreateOptions{})
	if must(t, err); created.Settings.Stripe != (client.Stripe{Data: 6, Parity: 3}) {
		t.Errorf("it has %+v", created.Settings)
	}
}
