package backup

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestKeepersThatAreAllDeclaredDeadDoNotBlockEachOthersRemoval(t *testing.T) {
	r := newRig(t)
	for _, keeper := range r.ranked {
		r.mesh.Stop(keeper)
	}
	index := r.commit(1)
	mayGo := func(node uint32) bool {
		return CanDoWithout(t.Context(), r.mesh.Net(1), r.maps.Map(), tiles, index, func(p transport.Peer) bool { return p == peer(node) })
	}
	for _, declaredDead := range []bool{false, true} {
		r.changeMap(func(m *clusterpb.Delta) {
			for _, keeper := range r.ranked {
				m.Nodes[keeper-1].Down, m.Nodes[keeper-1].DeclaredDead = true, declaredDead
			}
		})
		if mayGo(r.ranked[0]) != declaredDead || mayGo(2) {
			t.Errorf("they are written off: %v; one of them may go: %v; a store that their backups name may go: %v", declaredDead, mayGo(r.ranked[0]), mayGo(2))
		}
	}
}
