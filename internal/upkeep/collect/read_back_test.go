package collect

import (
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestNamespacesThatShareAReadBackEachLearnOfTheirOwnPacks(t *testing.T) {
	r := newRig(t)
	written := map[uint64][]*blockpb.Pack{}
	for namespace := uint64(100); namespace < 108; namespace++ {
		written[namespace] = []*blockpb.Pack{r.write(namespace, 1), r.write(namespace, 2), r.write(namespace, 3)}
		r.erase(&clusterpb.Namespace{Id: namespace}, written[namespace][namespace%3])
	}
	shared := &readBacks{packs: r.packs}
	var rounds sync.WaitGroup
	for namespace, asked := range written {
		rounds.Go(func() {
			for i, standing := range shared.ask(t.Context(), namespace, asked, false) {
				if erased := uint64(i) == namespace%3; standing.Readable() == erased {
					t.Errorf("pack %d of namespace %d counts as readable: %v", i, namespace, erased)
				}
			}
		})
	}
	rounds.Wait()
}
