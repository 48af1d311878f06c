package commit

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// A newcomer has its vote before the root hears of it, and an outage that the map's list would make is then none.
func TestANamespaceShowsTheVotersThatItHasAndNotThoseThatTheMapHasHeardOf(t *testing.T) {
	r := newRig(t, nil, 0)
	want, m := r.describe().Replicas, r.maps.Map()
	behind := m.Namespace(tiles).CloneVT()
	behind.Replicas, behind.Epoch = behind.Replicas[:2], m.Epoch()+1
	r.maps.Merge(&clusterpb.Delta{ClusterId: m.ClusterID(), Since: m.Epoch(), Epoch: behind.Epoch, Namespaces: []*clusterpb.Namespace{behind}})
	if got := r.describe().Replicas; len(want) != 3 || !slices.Equal(got, want) {
		t.Fatalf("it shows %v, and has %v", got, want)
	}
}
