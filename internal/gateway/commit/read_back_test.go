package commit

import (
	"context"
	"testing"

	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// meddling calls a function whenever a request asks which namespaces its caller means, as it does on finding one by its name.
type meddling struct {
	context.Context
	meddle func()
}

func (m meddling) Value(key any) any {
	if bind.WithSame(context.Background(), &bind.Same{}).Value(key) != nil {
		m.meddle()
	}
	return m.Context.Value(key)
}

func TestChangedSettingsAreNotReadBackFromASuccessor(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{}, 0)
	old := r.maps.Map().Namespace(tiles)
	r.describe()
	succeed := func() {
		m := r.maps.Map()
		if m.Namespace(tiles).Id != old.Id {
			return
		}
		// The old group is not sealed, so the change applies as if it had come just before.
		gone, next := old.CloneVT(), old.CloneVT()
		gone.Name, gone.Epoch = "elsewhere", m.Epoch()+1
		next.Id, next.Epoch = old.Id+1, m.Epoch()+1
		r.maps.Merge(&clusterpb.Delta{ClusterId: m.ClusterID(), Since: m.Epoch(), Epoch: next.Epoch, Namespaces: []*clusterpb.Namespace{gone, next}})
	}
	change := &varvepb.UpdateNamespaceRequest{Name: tiles, Settings: &varvepb.Settings{MaxStagedBytes: new(uint64(64 * mib))}}
	updated, err := r.UpdateNamespace(meddling{t.Context(), succeed}, change)
	must(t, err)
	if updated.Id == old.Id+1 || len(updated.Notes) == 0 {
		t.Errorf("it answered with %v", updated)
	}
}
