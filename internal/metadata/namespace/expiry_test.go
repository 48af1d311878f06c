package namespace

import (
	"fmt"
	"testing"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAnImportExpiresInOnePieceUnlessAFileDiedInItOrAnOlderPinNeedsItsTraces(t *testing.T) {
	const files = 900
	for _, staged := range []bool{false, true} {
		for _, also := range []string{"nothing", "overwrite", "pin"} {
			t.Run(fmt.Sprint(staged, " ", also), func(t *testing.T) {
				b := newRig(t)
				b.machine.pieceWork = pieceWork
				b.wantCode(b.commit(put("z", "x")).Error, "")
				var changes []*pb.Change
				for i := range files {
					changes = append(changes, put(fmt.Sprint(i), "x"))
				}
				switch also {
				case "overwrite":
					changes = append(changes, put("z", "x"))
				case "pin":
					b.snapshot("before", "v1")
				}
				if staged {
					ref := b.beginAs(pb.Transaction_KIND_SPILL)
					b.wantCode(b.writeBounded(ref, changes...).Error, "")
					b.wantCode(b.commitBounded(ref).Error, "")
					b.finishLargeWork()
				} else {
					b.wantCode(b.commit(changes...).Error, "")
				}
				b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{KeepVersions: new(uint64(1))}}})
				pieces := 1
				for ; b.apply(advancing()).More; pieces++ {
				}
				rows := b.db.View(b.group)
				defer rows.Close()
				traced := marked(rows, numberTextKey(tableTraces, 2, "7"))
				if (pieces == 1) != (also == "nothing") || b.deadRows() != 0 || traced != (also == "pin") {
					t.Errorf("%d pieces have left %d dead files; traces: %v", pieces, b.deadRows(), traced)
				}
			})
		}
	}
}
