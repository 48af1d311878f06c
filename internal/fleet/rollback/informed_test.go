package rollback

import (
	"testing"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestANodeIsInformedOnceAWatcherHasAnsweredAndItsMapIsAsNew(t *testing.T) {
	r := newRig(t, 4)
	image, watchers := r.crash(subject), r.watchers()
	for _, watcher := range watchers {
		r.mesh.Cut(watcher)
	}
	l := r.start(subject, image)
	if r.await("the watchers have had their time", l.Checked); l.Informed() {
		t.Fatal("a node that has heard from nobody counts as informed")
	}
	r.mesh.Heal(watchers[0])
	r.await("one watcher informs it", l.Informed)

	// The rig's nodes share one map, so the watcher is made to have told of a newer one.
	r.mesh.Cut(watchers[0])
	l.mu.Lock()
	for _, known := range l.watchers {
		known.epoch = r.maps.Map().Epoch() + 1
	}
	l.mu.Unlock()
	if l.Informed() {
		t.Fatal("a node whose map is behind its watcher's counts as informed")
	}
	r.change(2, func(node *clusterpb.Node) { node.Down = true })
	r.await("the newer map informs it", l.Informed)
}
