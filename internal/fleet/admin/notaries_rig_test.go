package admin

import (
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
)

// runNotaries lets removals be recorded.
func (r *rig) runNotaries() {
	var running sync.WaitGroup
	r.t.Cleanup(running.Wait)
	machines := r.maps.Map().Machines()
	for _, peer := range machines {
		config := notary.Config{
			FS: vfs.NewMem(), Dir: "/", Net: r.mesh.Net(peer.Node), Log: slog.New(slog.DiscardHandler), Deleted: func(uint64) bool { return false },
		}
		running.Go(func() { notary.Serve(r.t.Context(), config) })
	}
	r.eventually("the notaries answer", func() bool { return len(notary.Try(r.t.Context(), r.net, machines)) == 0 })
}
