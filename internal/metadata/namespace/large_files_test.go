package namespace

import (
	"slices"
	"testing"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestReadersOfOneLargeFileShareItsRow(t *testing.T) {
	b := newRig(t)
	b.wantVersion(b.commit(put("large", slices.Repeat([]string{"block"}, costlyBlocks)...), put("small", "block")), 1)
	ask := func(path string, readers int) (work int, costly bool) {
		rows, scratch := b.db.View(b.group), &QueryScratch{}
		defer rows.Close()
		many := &pb.LocateMany{Files: slices.Repeat([]*pb.Locate{{Path: path}}, readers)}
		if answer := AnswerWith(scratch, rows, &pb.Query{Op: &pb.Query_LocateMany{LocateMany: many}}, 0, nil); len(answer.Many) != readers {
			t.Fatalf("%d of %d were answered", len(answer.Many), readers)
		}
		return rows.Work(), scratch.WasCostly()
	}
	alone, _ := ask("large", 1)
	if work, costly := ask("large", 100); work != alone || !costly {
		t.Errorf("a hundred took %d, and one %d; costly is %v", work, alone, costly)
	}
	if _, costly := ask("small", 100); costly {
		t.Error("small files are costly")
	}
}
