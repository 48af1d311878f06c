package membership

import (
	"context"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

func TestARecordThatHasGoneWrongInMemoryIsNeitherPassedOnNorSaved(t *testing.T) {
	m := &Member{Config: Config{FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler)}, Parts: Parts{Maps: cluster.NewCache()}}
	put := func(id uint64) {
		epoch := m.Maps.Map().Epoch()
		m.Maps.Merge(&clusterpb.Delta{ClusterId: "c", Since: epoch, Epoch: epoch + 1, Namespaces: []*clusterpb.Namespace{{Id: id, Epoch: epoch + 1}}})
	}
	save := func() {
		stopped, stop := context.WithCancel(t.Context())
		stop()
		m.saveMaps(stopped)
	}
	fetches := func(since uint64) (given bool) {
		request, _ := (&membershippb.Ping{Epoch: since}).MarshalVT()
		m.handleFetch(transport.Peer{}, request, func(_ transport.Message, err error) { given = err == nil })
		return given
	}
	put(7)
	if save(); !fetches(0) || newPush(m.Maps.Map(), 0).Delta == nil {
		t.Fatal("a sound map is not passed on")
	}

	m.Maps.Map().NamespaceByID(7).Tombstone = &clusterpb.Tombstone{SealIndex: 1}
	for range 20 { // The sums of replaced records are forgotten on the way.
		put(8)
	}
	if fetches(0) || newPush(m.Maps.Map(), 0).Delta != nil {
		t.Error("the wrong record is passed on")
	}
	if !fetches(1) {
		t.Error("changes that leave it out are not passed on")
	}
	save()
	if saved := LoadMap(m.FS, m.Dir, "c", m.Log).Map().NamespaceByID(7); saved == nil || saved.Tombstone != nil {
		t.Errorf("the saved map has %v", saved)
	}
	if put(7); !fetches(0) {
		t.Error("the map is held back after the root has replaced the record")
	}
}
