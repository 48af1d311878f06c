package namespace

import (
	"cmp"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/level/recorded"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The work is compared too, since it decides where a piece ends.
func TestTheLogsOfLevel0ApplyAsTheyDid(t *testing.T) {
	t.Parallel()
	recorded.Replay(t, "testdata/level0.logs", foundRecorded)
}

// These have queries too, since a replica of the build before must come to the same answers.
func TestTheLogsOfLevel1ApplyAsTheyDid(t *testing.T) {
	t.Parallel()
	recorded.Replay(t, "testdata/level1.logs", foundRecorded)
}

// These have every command and every query, and some rise from the levels below.
func TestTheLogsOfLevel2ApplyAsTheyDid(t *testing.T) {
	t.Parallel()
	recorded.Replay(t, "testdata/level2.logs", foundRecorded)
}

func foundRecorded(batch *tables.Batch, log recorded.Log) (recorded.Apply, error) {
	settings := &varvepb.Settings{}
	if err := settings.UnmarshalVT(log.Seed); err != nil {
		return nil, err
	}
	SeedAt(batch, settings, log.Origin, log.MirrorOf)
	m, err := Open(&batch.Reader)
	return func(batch *tables.Batch, entry recorded.Entry) (fmt.Stringer, []byte) {
		if entry.IsQuery {
			return answerRecorded(&batch.Reader, entry)
		}
		m.pieceWork, m.maxTombstones = entry.PieceWork, cmp.Or(entry.MaxTombstones, tree.MaxTombstones)
		before := batch.Work()
		result := m.Apply(batch, entry.Index, entry.Data)
		outcome := fmt.Append(fuzztest.Encode(result), batch.Work()-before, fuzztest.Encode(m.header))
		m.Finish(batch)
		return result, outcome
	}, err
}

func answerRecorded(rows *tables.Reader, entry recorded.Entry) (fmt.Stringer, []byte) {
	query := &pb.Query{}
	rows.Fail(query.UnmarshalVT(entry.Data))
	answer := Answer(rows, query, entry.AskedMs)
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(answer)
	rows.Fail(err)
	return answer, encoded
}
