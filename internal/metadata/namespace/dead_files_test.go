package namespace

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (b *rig) overwrite(path string, times int) {
	for range times {
		b.wantCode(b.commit(put(path, fmt.Sprint("made by ", b.machine.header.Head+1))).Error, "")
	}
}

func (b *rig) deadRows() (count int) {
	rows := b.db.View(b.group)
	defer rows.Close()
	dead := rows.ScanPrefix(schema.TableKey(schema.DeadFiles))
	defer dead.Close()
	for ; dead.Valid(); dead.Next() {
		count++
	}
	return count
}

func TestAPathThatIsOverwrittenAgainAndAgainHasFewRowsAndEachVersionIsFoundAtOnce(t *testing.T) {
	const versions = 300
	b := newRig(t)
	if b.overwrite("a", versions); b.deadRows() != versions/(tree.MaxEarlierBytes+1) {
		t.Errorf("%d dead files have rows", b.deadRows())
	}
	for version := uint64(1); version <= versions; version++ {
		rows := b.db.View(b.group)
		answer := Answer(rows, &pb.Query{Ref: names.VersionRef(version), Op: &pb.Query_Locate{Locate: &pb.Locate{Path: "a", Length: 1}}}, 0)
		if rows.Close(); answer.Located.GetFile().GetVersion() != version || rows.Work() > 10 {
			t.Fatalf("version %d took %d rows, and has %v", version, rows.Work(), answer)
		}
	}
}

func TestASnapshotOfAnOldVersionKeepsAFileThatHadDiedWithoutARow(t *testing.T) {
	b := newRig(t)
	b.overwrite("a", 5)
	b.snapshot("cited", "v3")
	b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{KeepVersions: new(uint64(1))}}})
	b.overwrite("a", 2)
	b.apply(advancing())
	found := b.locate("cited", "a").Located
	if found.GetFile().GetVersion() != 3 || len(found.Places) != 1 || b.deadRows() != 1 || b.machine.header.StoredBytes != 2*found.File.Size {
		t.Fatalf("the snapshot has %v, beside %d rows of dead files and %d bytes", found, b.deadRows(), b.machine.header.StoredBytes)
	}
}

func TestALostFileThatLiesInlineIsListed(t *testing.T) {
	b := newRig(t)
	b.overwrite("a", 3)
	for _, node := range three() {
		b.tell(node, 2, false)
	}
	rows := b.db.View(b.group)
	defer rows.Close()
	var lost []string
	for page := (&varvepb.ListLostResponse{Next: schema.TableKey(schema.Files)}); len(page.Next) > 0; {
		page = listLost(rows, b.machine.header, page.Next, nil, false)
		for _, file := range page.Files {
			lost = append(lost, fmt.Sprint(file.Path, file.FromVersion, "-", file.UntilVersion))
		}
	}
	if fmt.Sprint(lost) != "[a3-0 a1-2 a2-3]" {
		t.Errorf("%v are listed", lost)
	}
}

func TestASnapshotsLostFileIsListedWheneverItGetsItsRow(t *testing.T) {
	for expiresBefore := range 4 {
		b := newRig(t)
		b.overwrite("a", 3)
		b.snapshot("cited", "v1")
		for _, node := range three() {
			b.tell(node, 2, false)
		}
		listed := false
		for i, page := 0, (&varvepb.ListLostResponse{}); i == 0 || len(page.Next) > 0; i++ {
			if i == expiresBefore {
				b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{KeepVersions: new(uint64(1))}}})
				b.apply(advancing())
			}
			page = b.ask(&pb.Query{Op: &pb.Query_ListLost{ListLost: &varvepb.ListLostRequest{From: page.Next}}}).Lost
			listed = listed || slices.ContainsFunc(page.Files, func(file *varvepb.LostFile) bool { return file.FromVersion == 1 })
		}
		if !listed {
			t.Errorf("it is left out if its version expires before page %d", expiresBefore)
		}
	}
}
