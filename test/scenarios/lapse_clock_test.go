package scenarios

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// A machine that was suspended for two hours wakes with only its wall clock moved.
func TestTheWallClockAloneEndsALoneNodesTrust(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 3, Binary: harness.BuildWithShiftableClock(t)})
	cluster.Varve("ns", "create", "tiles").OK(t)
	cluster.Varve("snapshot", "create", "varve://tiles", "paper").OK(t)
	key, err := cluster.Client().CreateKey(t.Context(), "operator", client.KeyOptions{Admin: true})
	must(t, err)
	lone := cluster.Names()[0]
	config := client.Config{Endpoints: cluster.Endpoints(lone), OnlyEndpoints: true, RetryBudget: time.Second}
	first := cluster.ClientWith(config)
	config.AccessKey, config.SecretKey = key.AccessKey, key.SecretKey
	other := cluster.ClientWith(config)
	list := func(c *client.Client) error {
		_, err := c.List(t.Context(), client.Address{Namespace: "tiles", Ref: "paper"}, client.ListOptions{})
		return err
	}
	harness.Eventually(t, "the snapshot to read", func() error { return list(other) })
	cluster.Pause(cluster.Names(lone)...)
	harness.Eventually(t, "the key to be taken in the outage", func() error {
		_, err := other.Status(t.Context())
		return err
	})

	cluster.ShiftClock(lone, 2*time.Hour)
	if err := list(other); client.Code(err) != client.Unavailable || !strings.Contains(err.Error(), "no word from the root") {
		t.Errorf("a key that may have been revoked is told %v", err)
	}
	if err := list(first); client.Code(err) != client.Unavailable {
		t.Errorf("a snapshot that may have been removed gives %v", err)
	}
	cluster.Resume(cluster.Names(lone)...)
	harness.Eventually(t, "the snapshot to read again", func() error { return list(other) })
}
