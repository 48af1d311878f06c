package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// Until it has notaries, a group stops at a power cut that one voter does not survive. Slow syncs draw that time out.
func TestStatusIsNotOkWhileAGroupHasYetToNameItsNotaries(t *testing.T) {
	o := newOutage(t, "abcab")
	for _, p := range o.nodes {
		disk := p.FS.(*disktest.FS)
		defer disk.SetHook(nil)
		disk.SetHook(func(op disktest.Op, path string) error {
			if op == disktest.Sync && strings.Contains(path, "/log/") {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		})
	}
	c, seen := o.client(o.nodes["n1"]), false
	for i := 0; i < 5 && !seen; i++ {
		o.create(fmt.Sprint("more", i), "n1")
		status, _ := c.Status(t.Context())
		for _, p := range o.nodes {
			_, metrics := o.request("GET", p, "/metrics")
			seen = seen || status.Health == "ok" && strings.Contains(metrics, "\nvarve_replicas_without_notaries 1\n")
		}
	}
	if seen {
		t.Error("health is ok while a replica has no notaries")
	}
}
