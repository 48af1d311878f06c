package cluster

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestABoundCallIsKeptThroughTheNextSpanAndThenLeavesNoRow(t *testing.T) {
	db, err := tables.Open(tables.Options{FS: vfs.NewMem(), Dir: "tables"})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = db.Close() }()
	m := &Machine{state: NewMap(&clusterpb.Delta{})}
	for _, step := range []struct {
		index uint64
		call  string
		kept  bool
	}{{callSpanEntries - 1, "mine", true}, {2*callSpanEntries - 1, "second", true}, {2 * callSpanEntries, "third", false}} {
		batch := db.Batch(RootGroup)
		m.bindCallAtZero(batch, step.index, &clusterpb.BindCall{Call: []byte(step.call), Name: "tiles"})
		if err := batch.Commit(); err != nil {
			t.Fatal(err)
		}
		batch.Close()
		batch = db.Batch(RootGroup)
		_, found := findCall(batch, step.index/callSpanEntries, []byte("mine"))
		if row := batch.Get(callKey(0, []byte("mine")), &clusterpb.BoundCall{}); found != step.kept || row != step.kept {
			t.Errorf("%+v: found %v, and its row is there: %v", step, found, row)
		}
		batch.Close()
	}
}
