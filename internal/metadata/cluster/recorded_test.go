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
	recorded.Replay(t, "testdata/level0.logs", foundedAt(level.Zero))
}

func TestTheRootsLogsOfLevel1ApplyAsTheyDid(t *testing.T) {
	t.Parallel()
	recorded.Replay(t, "testdata/level1.logs", foundedAt(level.One))
}

// These have every command. Some were founded at a lower level, and rise.
func TestTheRootsLogsOfLevel2ApplyAsTheyDid(t *testing.T) {
	t.Parallel()
	recorded.Replay(t, "testdata/level2.logs", func(batch *tables.Batch, log recorded.Log) (recorded.Apply, error) {
		return foundedAt(uint32(log.Origin))(batch, log)
	})
}

func foundedAt(atLevel uint32) recorded.Found {
	return func(batch *tables.Batch, log recorded.Log) (recorded.Apply, error) {
		first := &clusterpb.Node{}
		if err := first.UnmarshalVT(log.Seed); err != nil {
			return nil, err
		}
		cluster.SeedAt(batch, atLevel, "c", first)
		m, err := cluster.Open(&batch.Reader)
		return func(batch *tables.Batch, entry recorded.Entry) (fmt.Stringer, []byte) {
			before := m.Map().Epoch()
			result := m.Apply(batch, entry.Index, entry.Data).(*clusterpb.Result)
			return result, append(fuzztest.Encode(result), fuzztest.Encode(m.Map().Since(before))...)
		}, err
	}
}
