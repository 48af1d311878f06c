package cluster_test

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/level/recorded"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestTheRootsLogsOfLevel0ApplyAsTheyDid(t *testing.T) {
	t.Parallel()
	recorded.Replay(t, "testdata/level0.logs", foundRecorded)
}

func foundRecorded(batch *tables.Batch, seed []byte) (recorded.Apply, error) {
	first := &clusterpb.Node{}
	if err := first.UnmarshalVT(seed); err != nil {
		return nil, err
	}
	cluster.SeedAt(batch, level.Zero, "c", first)
	m, err := cluster.Open(&batch.Reader)
	return func(batch *tables.Batch, entry recorded.Entry) (fmt.Stringer, []byte) {
		before := m.Map().Epoch()
		result := m.Apply(batch, entry.Index, entry.Data).(*clusterpb.Result)
		return result, append(fuzztest.Encode(result), fuzztest.Encode(m.Map().Since(before))...)
	}, err
}
