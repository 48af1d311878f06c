package backup

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestKeepersThatAreAllWrittenOffDoNotBlockEachOthersRemoval(t *testing.T) {
	r := newRig(t)
	for _, keeper := range r.ranked {
		r.mesh.Stop(keeper)
	}
	index := r.commit(1)
	mayGo := func(node uint32) bool {
		return CanDoWithout(t.Context(), r.mesh.Net(1), r.maps.Map(), tiles, index, func(p transport.Peer) bool { return p == peer(node) })
	}
	for _, writtenOff := range []bool{false, true} {
		r.changeMap(func(m *clusterpb.Delta) {
			for _, keeper := range r.ranked {
				m.Nodes[keeper-1].Down, m.Nodes[keeper-1].WrittenOff = true, writtenOff
			}
		})
		if mayGo(r.ranked[0]) != writtenOff || mayGo(2) {
			t.Errorf("they are written off: %v; one of them may go: %v; a store that their backups name may go: %v", writtenOff, mayGo(r.ranked[0]), mayGo(2))
		}
	}
}
