package namespace

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestACommitOfNewPathsHasOneRowOfHistoryAndExpiresInOnePieceUnlessAPinNeedsItsTraces(t *testing.T) {
	const files = 900
	for _, with := range []string{"nothing", "a pin", "an overwrite", "long paths"} {
		t.Run(with, func(t *testing.T) {
			b, folder := newRig(t), "d/"
			b.machine.pieceWork = pieceWork
			b.overwrite("z", 1)
			var changes []*pb.Change
			switch with {
			case "a pin":
				b.snapshot("before", "v1")
			case "an overwrite":
				changes = append(changes, put("z", "x"))
			case "long paths":
				folder = strings.Repeat(folder, 100)
			}
			for i := range files {
				changes = append(changes, put(fmt.Sprint(folder, i), "x"))
			}
			b.wantCode(b.commit(changes...).Error, "")
			has := func(table byte) bool {
				rows := b.db.View(b.group)
				defer rows.Close()
				return schema.Marked(rows, schema.NumberTextKey(table, 2, folder+"0")) && schema.Marked(rows, schema.NumberTextKey(table, 2, folder+"99"))
			}
			if listed := with == "nothing" || with == "a pin"; has(schema.Versions) == listed {
				t.Errorf("its changes have rows: %v", listed)
			}
			b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{KeepVersions: new(uint64(1))}}})
			pieces := 1
			for b.apply(advancing()).More {
				pieces++
			}
			if with == "nothing" && pieces > 1 || b.deadRows() != 0 || has(schema.Traces) != (with == "a pin") {
				t.Errorf("%d pieces have left %d dead files; traces: %v", pieces, b.deadRows(), has(schema.Traces))
			}
		})
	}
}
