package cluster_test

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestOfTwoMetaNodesANamespaceTakesBothIfTheRootHas(t *testing.T) {
	for atLevel, want := range map[uint32]int{level.Zero: 1, level.One: 2} {
		r := newRootAt(t, atLevel)
		r.grow(2, "ab")
		r.expect("", create(100, "early", 0))
		r.takes(true, r.enlist(cluster.RootGroup, 2))
		second := uint64(cluster.Replica(r.cache.Map().Node(2), 2))
		r.takes(true, r.changeReplicas(cluster.RootGroup, clusterpb.Act_ACT_ADMIT, second))
		r.takes(true, r.changeReplicas(cluster.RootGroup, clusterpb.Act_ACT_CONFIRM, second))
		r.expect("", create(101, "late", 0))
		m := r.cache.Map()
		if early, late := len(m.Namespace("early").Replicas), len(m.Namespace("late").Replicas); early != 1 || late != want {
			t.Errorf("at level %d the namespaces have %d and %d voters, want 1 and %d", atLevel, early, late, want)
		}
	}
}
