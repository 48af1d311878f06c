//go:build long

package healing

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/scene"
)

// It takes 50 s where the root has lost voters too, and must first be seen to wait. `make followers` runs it.
func TestAWatcherAndAMirrorSaySoIfTheirSourceRecoversToBeforeThem(t *testing.T) {
	o := newOperator(t, 9, client.Settings{Protection: "replicated", Copies: 4}, "--replace-after", "1h", "--repair-after", "1h")
	o.must(o.put("kept", []byte("kept")))
	f := o.startFollowers()
	f.awaitLevel(o.api)
	o.AwaitRecovery()
	ns, err := o.api.GetNamespace(t.Context(), "tiles")
	o.must(err)
	root, stale := o.rootVoters(), ns.Replicas[2]
	o.leaveOut(stale)
	o.must(o.put("lost", []byte("lost")))
	f.awaitLevel(o.api)
	o.destroy(ns.Replicas[:2]...)
	o.destroyBackups()
	o.Restart(stale)
	if len(scene.Without(ns.Replicas, root...)) == 0 {
		o.recoverRootThatWaits(ns.Replicas[:2]...)
	}
	o.Varve("ns", "recover", "tiles", "--yes", "--force", "--retry-for", "1m").OK(t)
	o.must(o.put("later", []byte("later")))

	f.await("the end of both", func() bool { return f.watchEnd != nil && f.mirrorEnded != nil })
	if client.Code(f.watchEnd) != client.Damaged || len(f.watched) != 2 {
		t.Errorf("the watcher has had %v, and then %v", f.watched, f.watchEnd)
	}
	o.wantWords(f.mirrorEnded.Fails(t, client.Conflict), "version 2, which the source has since lost")
	o.wantWords(f.site.Varve("status").OK(t).Stdout, "MIRROR_STOPPED")
	f.site.Varve("mirror", "promote", "tiles", "--force").OK(t)
	o.wantWords(f.site.Varve("cat", "varve://tiles@v2/lost").OK(t).Stdout, "lost")
	f.site.Varve("cat", "varve://tiles/later").Fails(t, client.NotFound)
}
