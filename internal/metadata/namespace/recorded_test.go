package namespace

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/level/recorded"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The work is compared too, since it decides where a piece ends.
func TestTheLogsOfLevel0ApplyAsTheyDid(t *testing.T) {
	t.Parallel()
	recorded.Replay(t, "testdata/level0.logs", foundRecorded)
}

func foundRecorded(batch *tables.Batch, seed []byte) (recorded.Apply, error) {
	settings := &varvepb.Settings{}
	if err := settings.UnmarshalVT(seed); err != nil {
		return nil, err
	}
	Seed(batch, settings)
	m, err := Open(&batch.Reader)
	return func(batch *tables.Batch, entry recorded.Entry) (fmt.Stringer, []byte) {
		m.pieceWork = entry.PieceWork
		before := batch.Work()
		result := m.Apply(batch, entry.Index, entry.Data)
		outcome := fmt.Append(fuzztest.Encode(result), batch.Work()-before, fuzztest.Encode(m.header))
		m.Finish(batch)
		return result, outcome
	}, err
}
