package node_test

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// Such an image is as empty as a new disk, but has the ID of the disk that the root waits for.
func TestARootThatWaitsNeedsNoOperatorThoughANodeComesBackAsItWasBeforeItJoined(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{2, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			o := newOneNode(t, 4*downAfter, nodes < 3)
			o.growTo(nodes - 1)
			last := blank(fmt.Sprint("n", nodes), "c", "n1:1")
			last.FS, last.ReplaceAfter, last.DownAfter, last.SmallCluster = disktest.New(), o.nodes["n1"].ReplaceAfter, o.nodes["n1"].DownAfter, 1
			o.cutOff(last.Name)
			o.run(last)
			o.await("it asks to join", func() bool { return o.greet(o.nodes[last.Name], "") != nil })
			image := o.image(last.Name)
			o.heal()
			o.growTo(nodes)
			o.await("the others know of its run", func() bool { return o.watchersKnow(last.Name) })
			o.commit(last.Name)

			disks := o.end(true, o.everyone()...)
			*diskOf(disks, last.Name) = image
			o.run(disks...)
			o.commit("n1")
			o.await("it is a new incarnation", func() bool { return o.mapAt(o.nodes["n1"]).NodeNamed(last.Name).GetIncarnation() == 2 })
			o.commit(last.Name)
		})
	}
}
