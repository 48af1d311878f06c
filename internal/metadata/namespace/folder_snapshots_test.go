package namespace

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (b *rig) snapshotFolder(name, ref, folder string) *pb.Result {
	create := &pb.CreateSnapshot{Name: name, Ref: ref, Folder: folder}
	return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_CreateSnapshot{CreateSnapshot: create}})
}

func (b *rig) changeSettings(settings *varvepb.Settings) *pb.Result {
	return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: settings}})
}

func (b *rig) collectAll() {
	for b.machine.Progress().DueMs <= b.nowMs {
		b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
	}
}

func rollBack(folder, ref string) *pb.Change {
	return &pb.Change{Change: &varvepb.Change{Path: folder, Recursive: true, Op: &varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: ref}}}}
}

// rigWithCitedTiles has the snapshot "cited" of the folder tiles/ at version 1, which has expired.
func rigWithCitedTiles(t *testing.T) *rig {
	b := rigWith(t, openTables(t), 7, &varvepb.Settings{KeepVersions: new(uint64(1))})
	b.commit(put("tiles/a", "old tile"), put("model", "old checkpoint"))
	b.wantVersion(b.snapshotFolder("cited", "", "tiles/"), 1)
	b.commit(put("tiles/a", "new tile"), put("tiles/b", "another"), put("model", "new checkpoint"))
	b.collectAll()
	return b
}

func TestAFoldersSnapshotIsNoWholeVersion(t *testing.T) {
	b := rigWithCitedTiles(t)
	if kept := b.describe().HistoricalBytes; kept != uint64(len("old tile")) {
		t.Errorf("it keeps %d bytes", kept)
	}
	b.wantCode(b.locate("cited", "tiles/a").Error, "")
	b.wantCode(b.locate("cited", "model").Error, errs.NotFound)
	b.wantCode(b.locate("v1", "tiles/a").Error, errs.NotFound)
	b.wantCode(b.locate("cited~1", "tiles/a").Error, errs.Invalid)
	b.wantCode(b.snapshot("whole", "cited").Error, errs.Invalid)
	b.wantCode(b.snapshotFolder("beside", "cited", "other/").Error, errs.Invalid)
	b.wantCode(b.snapshotFolder("mistyped", "", "tile/").Error, errs.NotFound)
	b.wantCode(b.snapshotFolder("file", "", "model").Error, errs.Invalid)
	b.wantCode(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{Branch: "work", Ref: "cited"}}}).Error, errs.Invalid)
	b.wantCode(b.commit(rollBack("other/", "cited")).Error, errs.Invalid)
	b.wantCode(b.ask(&pb.Query{Op: &pb.Query_Feed{Feed: &varvepb.FeedRequest{SkipTo: "cited"}}}).Error, errs.Invalid)
	b.wantCode(b.ask(&pb.Query{Op: &pb.Query_ListSnapshots{ListSnapshots: &pb.ListSnapshots{Removed: true}}}).Error, errs.Invalid)
}

func TestADiffFromAFoldersSnapshotFindsAFileThatExpiredVersionsAdded(t *testing.T) {
	b := rigWithCitedTiles(t)
	differences := b.ask(&pb.Query{Op: &pb.Query_Diff{Diff: &pb.Diff{FromRef: "cited"}}}).Diff.GetDifferences()
	if len(differences) != 2 || differences[0].Kind != "modified" || differences[1].Path != "tiles/b" || differences[1].Kind != "added" {
		t.Errorf("it differs by %v", differences)
	}
}

func TestAHoldOfAFoldersSnapshotOutlastsItsRemovalAndHasOnlyTheFolder(t *testing.T) {
	b := rigWithCitedTiles(t)
	hold := b.beginWith(&pb.Begin{Kind: pb.Transaction_KIND_READ_ONLY, Ref: "cited", LifeMs: hourMs})
	b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_DeleteSnapshot{DeleteSnapshot: &pb.DeleteSnapshot{Name: "cited"}}})
	b.collectAll()
	b.restart()
	b.wantCode(b.locate("cited", "tiles/a").Error, errs.NotFound)
	b.wantCode(b.locate(hold, "tiles/a").Error, "")
	b.wantCode(b.locate(hold, "model").Error, errs.NotFound)
	b.apply(aborting(hold))
	b.collectAll()
	if kept := b.describe().HistoricalBytes; kept != 0 {
		t.Errorf("%d bytes are still kept", kept)
	}
}

func TestARollbackToAFoldersSnapshotLeavesWhatOthersWriteBesideIt(t *testing.T) {
	for _, kind := range []pb.Transaction_Kind{pb.Transaction_KIND_LONG, pb.Transaction_KIND_IMPLICIT} {
		b := rigWithCitedTiles(t)
		ref := b.beginWith(&pb.Begin{Kind: kind, LifeMs: hourMs})
		b.wantCode(b.writeInto(ref, rollBack("", "cited")).Error, "")
		b.finishLargeWork()
		b.wantVersion(b.commit(put("model", "newest checkpoint"), put("notes", "x")), 3)
		b.wantVersion(b.commitBounded(ref), 4)
		b.finishLargeWork()
		for path, size := range map[string]int{"tiles/a": len("old tile"), "tiles/b": 0, "model": len("newest checkpoint"), "notes": 1} {
			if got := b.locate("", path).Located.GetFile().GetSize(); got != uint64(size) {
				t.Errorf("%v: %s has %d bytes, want %d", kind, path, got, size)
			}
		}
	}
}

func TestThinningAndFoldersSnapshotsWaitForLevelThree(t *testing.T) {
	b := newRigAt(t, level.Two)
	b.commit(put("tiles/a", "x"))
	thinning := &varvepb.Settings{KeepVersions: new(uint64(1)), KeepDailyMs: new(uint64(hourMs))}
	b.wantCode(b.changeSettings(thinning).Error, errs.Unavailable)
	b.wantCode(b.snapshotFolder("cited", "", "tiles/").Error, errs.Unavailable)
	b.level = level.Three
	b.wantCode(b.changeSettings(&varvepb.Settings{KeepDailyMs: new(uint64(hourMs))}).Error, errs.Invalid)
	b.wantCode(b.changeSettings(thinning).Error, "")
	b.wantCode(b.changeSettings(&varvepb.Settings{KeepVersions: new(uint64(0))}).Error, errs.Invalid)
	b.wantCode(b.snapshotFolder("cited", "", "tiles/").Error, "")
}

func TestHistoryIsMeasuredOnceWhileExpiryPassesThePages(t *testing.T) {
	const folders = 12_000
	b := newRig(t)
	for round := range 2 {
		for first := 0; first < folders; first += 1000 {
			var changes []*pb.Change
			for i := range 1000 {
				changes = append(changes, put(fmt.Sprint(first+i, "/f")))
			}
			b.wantCode(b.commit(changes...).Error, "")
		}
		b.snapshot(fmt.Sprint("round-", round), "")
	}
	files, pages := uint64(0), 0
	for asked := (&varvepb.MeasureHistoryRequest{}); pages == 0 || len(asked.From) > 0; pages++ {
		page := b.ask(&pb.Query{Op: &pb.Query_MeasureHistory{MeasureHistory: asked}}).History
		for _, folder := range page.Folders {
			files += folder.Files
		}
		asked.From, asked.UpTo = page.Next, page.UpTo
		b.changeSettings(&varvepb.Settings{KeepVersions: new(uint64(1))})
		b.collectAll()
	}
	if files != folders || pages < 2 {
		t.Errorf("%d pages have %d files", pages, files)
	}
}

func TestVersionsThatThinningKeepsAreHistoryToADeletion(t *testing.T) {
	b := rigWith(t, openTables(t), 7, &varvepb.Settings{KeepVersions: new(uint64(1)), KeepHourlyMs: new(uint64(hourMs))})
	b.applyOn(1, b.request(three(), put("a", "x")))
	b.applyOn(2, b.request(three(), del("a")))
	b.collectAll()
	b.wantCode(b.locate("v1", "a").Error, "")
	b.wantCode(b.apply(&pb.Command{Op: &pb.Command_Seal{Seal: &pb.Seal{IfEmpty: true, IfNoHistory: true}}}).Error, errs.Conflict)
}
