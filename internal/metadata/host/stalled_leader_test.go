package host

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
)

// spoilLentBuffers does what the other work of a busy node would.
func spoilLentBuffers(bytes int) {
	for range 256 {
		clear(recycle.Get(recycle.Capacity(bytes)))
	}
}

// The others commit its entries, while it has given their proposals up and has yet to write them.
func TestALeaderWhoseDiskHasStalledWritesTheEntriesThatItSent(t *testing.T) {
	withTrio(t, func(g *trio) {
		leader, resume := g.client.Leader(g.ns.Id), make(chan struct{})
		g.ailing[g.leaderNode()].Store(new(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasPrefix(op.Path, "/meta/log/") {
				<-resume
			}
			return nil
		}))
		const commits, pathBytes = 4, 800
		path := func(i byte) string { return fmt.Sprint(strings.Repeat("a/", pathBytes/2), i) }
		for i := range byte(commits) {
			go func() { _, _ = g.client.Propose(g.t.Context(), g.ns, emptyFiles(i, path(i)), new(route.Doubt)) }()
			time.Sleep(20 * time.Millisecond)
		}
		for range 300 {
			spoilLentBuffers(pathBytes)
			time.Sleep(50 * time.Millisecond)
		}
		close(resume)
		time.Sleep(5 * time.Second)
		for i := range byte(commits) {
			_, _, err := g.client.Query(g.t.Context(), g.ns, locating("", path(i)))
			if err != nil {
				g.t.Fatalf("commit %d: %.100v", i, err)
			}
			got, err := g.client.QueryReplica(g.t.Context(), g.ns, uint64(leader), locating("", path(i)))
			if err != nil || got.Error != nil {
				g.t.Errorf("of commit %d the old leader says %.100v (%v)", i, got, err)
			}
		}
	})
}
