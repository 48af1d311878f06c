package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// An image from before a group had notaries would not know whom to ask. Slow syncs would draw that time out.
func TestNoReplicaOfANewNamespaceIsEverWithoutNotaries(t *testing.T) {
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
	for i := range 5 {
		o.create(fmt.Sprint("more", i), "n1")
		for _, p := range o.nodes {
			if _, metrics := o.request("GET", p, "/metrics"); !strings.Contains(metrics, "\nvarve_replicas_without_notaries 0\n") {
				t.Fatalf("a replica on %s has no notaries", p.Name)
			}
		}
	}
}
