package namespace

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/upkeep/audit"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const sourceID = 77

// mirrorRig is an empty mirror that holds the blocks "0" to "9".
type mirrorRig struct{ *rig }

func newMirrorRig(t *testing.T) mirrorRig {
	b := mirrorRig{newRig(t)}
	b.machine.header.Mirror = &varvepb.Mirror{SourceId: sourceID}
	hold := b.request(three(), put("held", "0", "1", "2", "3", "4", "5", "6", "7", "8", "9"))
	hold.GetCommit().Changes, hold.GetCommit().Transaction = nil, b.open()
	b.wantVersion(b.apply(hold), 0)
	return b
}

func (b mirrorRig) step(request *varvepb.ImportRequest) *pb.Result {
	request.SourceId = sourceID
	return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Import{Import: &pb.Import{Request: request, NextVersion: era.AfterMirror(0, 1)}}})
}

func (b mirrorRig) open() string {
	return b.step(&varvepb.ImportRequest{Step: &varvepb.ImportRequest_Begin{Begin: &varvepb.ImportBegin{}}}).Outcome.Transaction
}

func (b mirrorRig) whole(versions ...*varvepb.FeedVersion) *pb.Result {
	return b.step(&varvepb.ImportRequest{Step: &varvepb.ImportRequest_Versions{Versions: &varvepb.ImportVersions{Versions: versions}}})
}

// part stages a version's changes from one path up to another.
func (b mirrorRig) part(transaction string, version *varvepb.FeedVersion, from, next string) *pb.Result {
	part := &varvepb.FeedVersion{Entry: version.Entry, After: version.After, Gaps: version.Gaps, From: from, Next: next}
	for _, change := range version.Changes {
		if path := change.File.Path; path >= from && (next == "" || path < next) {
			part.Changes = append(part.Changes, change)
		}
	}
	return b.step(&varvepb.ImportRequest{Step: &varvepb.ImportRequest_Part{Part: &varvepb.ImportPart{Transaction: transaction, Part: part}}})
}

func (b mirrorRig) publish(transaction string) *pb.Result {
	return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: transaction}}})
}

func (b mirrorRig) finishAt(head uint64, branches ...uint64) *pb.Result {
	return b.step(&varvepb.ImportRequest{Step: &varvepb.ImportRequest_Finish{Finish: &varvepb.ImportFinish{Head: head, BranchIds: branches}}})
}

func (b *rig) feed(request *varvepb.FeedRequest) []*varvepb.FeedVersion {
	return b.ask(&pb.Query{Op: &pb.Query_Feed{Feed: request}}).Feed.GetVersions()
}

func (b mirrorRig) wantRecount(t *testing.T) {
	t.Helper()
	rows := b.db.View(b.group)
	defer rows.Close()
	if faults := audit.Recount(t.Context(), rows); len(faults) > 0 {
		t.Fatal(faults)
	}
}

func twoVersions(t *testing.T) []*varvepb.FeedVersion {
	source := newRig(t)
	source.commit(put("a", "1"), put("b", "2"), put("c", "3"))
	source.commit(put("a", "4"))
	return source.feed(&varvepb.FeedRequest{})
}

func TestAnImportedVersionAppliesOnlyToTheOneBeforeIt(t *testing.T) {
	b, versions := newMirrorRig(t), twoVersions(t)
	b.wantCode(b.whole(versions[1]).Error, errs.Conflict)
	b.wantCode(b.part(b.open(), versions[1], "", "").Error, errs.Conflict)
	b.wantVersion(b.whole(versions[0], versions[0], versions[1]), 1)
	b.wantCode(b.whole(versions...).Error, errs.Conflict)
	b.wantVersion(b.whole(versions[1]), 2)
	b.wantCode(b.finishAt(1).Error, errs.Conflict)
	b.wantCode(b.finishAt(2, 5).Error, errs.Conflict)
	b.wantVersion(b.finishAt(2), 2)
	b.wantCode(b.whole().Error, errs.Conflict)
	b.wantRecount(t)
}

func TestAStagedVersionIsMadeOnlyOfAllItsParts(t *testing.T) {
	b, first := newMirrorRig(t), twoVersions(t)[0]
	overtaken, staging := b.open(), b.open()
	b.wantCode(b.publish(staging).Error, errs.Conflict)
	b.wantVersion(b.part(overtaken, first, "", "b"), 0)
	b.wantVersion(b.part(staging, first, "", "b"), 0)
	b.wantCode(b.publish(staging).Error, errs.Conflict)
	b.wantCode(b.part(staging, first, "c", "").Error, errs.Conflict)
	b.wantCode(b.part(overtaken, first, "b", "").Error, errs.Conflict)
	b.restart()
	b.wantVersion(b.part(staging, first, "b", ""), 0)
	b.wantCode(b.publish(overtaken).Error, errs.Conflict)
	b.wantVersion(b.publish(staging), 1)
	if got := b.feed(&varvepb.FeedRequest{}); !proto.Equal(got[0], first) {
		t.Errorf("the mirror's feed has %v", got)
	}
}

func TestAnImportNeedsEveryBlockWhole(t *testing.T) {
	b, first := newMirrorRig(t), twoVersions(t)[0]
	b.tell(2, 1, true)
	for _, result := range []*pb.Result{b.whole(first), b.part(b.open(), first, "", "")} {
		if !result.Error.GetSendBytes() {
			t.Errorf("with a shard missing, an import gets %v", result)
		}
	}
}

func TestAMalformedImportIsRefused(t *testing.T) {
	b, first := newMirrorRig(t), twoVersions(t)[0]
	for name, spoil := range map[string]func(*varvepb.FeedVersion, *varvepb.File){
		"no entry": func(v *varvepb.FeedVersion, _ *varvepb.File) { v.Entry = nil },
		"a gap ahead": func(v *varvepb.FeedVersion, _ *varvepb.File) {
			v.Gaps = []*varvepb.Recovery{{ResumedVersion: era.Start(1)}}
		},
		"a path twice": func(_ *varvepb.FeedVersion, f *varvepb.File) { f.Path = "b" },
		"a bad path":   func(_ *varvepb.FeedVersion, f *varvepb.File) { f.Path = "../a" },
		"a wrong size": func(_ *varvepb.FeedVersion, f *varvepb.File) { f.Size++ },
		"a short hash": func(_ *varvepb.FeedVersion, f *varvepb.File) { f.Blocks[0].Sha256 = "ab" },
		"a bad object": func(v *varvepb.FeedVersion, _ *varvepb.File) { v.Changes[0].S3Object = []byte{0xff} },
	} {
		version := first.CloneVT()
		spoil(version, version.Changes[0].File)
		for _, result := range []*pb.Result{b.whole(version), b.part(b.open(), version, "", "")} {
			if result.Error.GetCode() != errs.Invalid {
				t.Errorf("%s gets %v", name, result)
			}
		}
	}
}

func TestVersionsThatAnImportSkipsHaveExpiredEvenWhileItIsFolded(t *testing.T) {
	source, b := newRig(t), newMirrorRig(t)
	for i := range 60 {
		source.commit(put(fmt.Sprint("f", 99-i%40), fmt.Sprint(i%10)))
	}
	source.commit(del("f95"))
	b.wantVersion(b.whole(source.feed(&varvepb.FeedRequest{UpTo: 10})...), 10)
	snapshots := &varvepb.ImportSnapshots{Snapshots: []*varvepb.Snapshot{{Name: "paper", Version: 5}}}
	b.wantVersion(b.step(&varvepb.ImportRequest{Step: &varvepb.ImportRequest_Snapshots{Snapshots: snapshots}}), 10)
	staging := b.open()
	b.part(staging, source.feed(&varvepb.FeedRequest{After: 10, SkipTo: "v61"})[0], "", "")
	b.machine.pieceWork = 40
	for b.publish(staging); b.machine.Progress().Urgent || b.machine.header.Behind; {
		b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
		b.wantRecount(t)
		b.wantCode(b.locate("v30", "f99").Error, errs.NotFound)
		for _, ref := range []string{"v5", fmt.Sprint("v", b.describe().Head)} {
			if request := (&varvepb.FeedRequest{SkipTo: ref}); !proto.Equal(b.feed(request)[0], source.feed(request)[0]) {
				t.Fatalf("%s is %v", ref, b.feed(request))
			}
		}
	}
	b.wantVersion(b.finishAt(61), 61)
}

func TestARecoveredMirrorKeepsApartFromItsRecoveredSource(t *testing.T) {
	for _, commits := range []int{0, 1} {
		b := newMirrorRig(t)
		b.whole(twoVersions(t)...)
		b.finishAt(2)
		for range commits {
			b.wantVersion(b.commit(put("d")), era.AfterMirror(0, 1))
		}
		b.index = era.Start(3) - 1
		b.wantVersion(b.applyOn(1, &pb.Command{Op: &pb.Command_BeginEra{BeginEra: &varvepb.Recovery{}}}), era.AfterMirror(era.Start(2), 1))
		if b.wantRecount(t); b.locate(fmt.Sprint("~", 1+commits), "a").Located.GetAt() != 2 {
			t.Errorf("after %d commits and a recovery, a count back misses the last version of the source", commits)
		}
	}
}

func TestARecoveryOfAnUnfinishedMirrorMakesNoVersion(t *testing.T) {
	source, numbers := gappedRig(t)
	b := newMirrorRig(t)
	for i, version := range source.feed(&varvepb.FeedRequest{}) {
		staging := b.open()
		b.part(staging, version, "", "")
		if b.wantVersion(b.publish(staging), numbers[i]); i == 1 || i == 5 {
			b.index = era.Start(era.Of(b.index)+1) - 1
			b.wantVersion(b.applyOn(i, &pb.Command{Op: &pb.Command_BeginEra{BeginEra: &varvepb.Recovery{}}}), numbers[i])
		}
		b.wantRecount(t)
	}
	all := &pb.Query{Op: &pb.Query_Feed{Feed: &varvepb.FeedRequest{}}}
	if got := b.ask(all).Feed; !proto.Equal(got, source.ask(all).Feed) {
		t.Errorf("the mirror's feed is %v", got)
	}
}

func TestWhatShowsAMirrorFinishedOrADaysSnapshotWaitsForTheBackup(t *testing.T) {
	b := newMirrorRig(t)
	b.whole(twoVersions(t)...)
	snapshots := &varvepb.ImportSnapshots{Snapshots: []*varvepb.Snapshot{{Name: "2027-06-01", Version: 1}}}
	b.step(&varvepb.ImportRequest{Step: &varvepb.ImportRequest_Snapshots{Snapshots: snapshots}})
	imported := b.machine.header.Applied
	if got := b.locate("2027-06-01", "a").Awaited; got.GetMade() != imported {
		t.Errorf("a read of the snapshot waits for %v, want %d", got, imported)
	}
	b.apply(&pb.Command{Op: &pb.Command_NoteBackup{NoteBackup: &pb.NoteBackup{BackedUp: imported}}})
	finished := b.finishAt(2).Awaited.GetMade()
	if got := b.ask(&pb.Query{Op: &pb.Query_ListSnapshots{ListSnapshots: &pb.ListSnapshots{Removed: true}}}).Awaited; finished == 0 || got.GetMade() != finished {
		t.Errorf("a repeat waits for %v, want %d", got, finished)
	}
}

func TestADeletionOfNoKnownVersionIsNotListedWithinAGap(t *testing.T) {
	source, b := newMirrorRig(t), newMirrorRig(t)
	source.whole(twoVersions(t)...)
	source.finishAt(2)
	source.commit(del("b"))
	b.whole(twoVersions(t)...)
	next, staging := &varvepb.FeedRequest{After: 2}, b.open()
	version := source.feed(next)[0].CloneVT()
	version.Changes[0].File.Version = 0
	b.part(staging, version, "", "")
	if b.publish(staging); !proto.Equal(b.feed(next)[0], source.feed(next)[0]) {
		t.Errorf("the mirror's feed has %v", b.feed(next))
	}
}

func TestABlockThatTheSourceHasLostIsLostInTheMirrorUntilItIsUploaded(t *testing.T) {
	source, b := newRig(t), newMirrorRig(t)
	source.commit(put("a", "1", "lost"))
	source.commit(put("b", "lost"))
	versions := source.feed(&varvepb.FeedRequest{})
	if !b.whole(versions[0]).Error.GetSendBytes() {
		t.Fatal("a block that nobody has called lost is not asked for")
	}
	lost := &varvepb.ImportLost{Transaction: b.open(), Blocks: versions[0].Changes[0].File.Blocks}
	b.wantVersion(b.step(&varvepb.ImportRequest{Step: &varvepb.ImportRequest_Lost{Lost: lost}}), 0)
	b.wantVersion(b.whole(versions[0]), 1)
	staging := b.open()
	b.part(staging, versions[1], "", "")
	b.wantVersion(b.publish(staging), 2)
	b.wantVersion(b.finishAt(2), 2)

	listed := b.ask(&pb.Query{Op: &pb.Query_ListLost{ListLost: &varvepb.ListLostRequest{}}}).Lost.GetFiles()
	if len(listed) != 2 || listed[0].MayReturn || !b.machine.stores.Whole(b.packOf("a")) {
		t.Errorf("the lost files are %v, and the sound block lies in %v", listed, b.packOf("a"))
	}
	if !b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: &pb.Commit{Changes: []*pb.Change{put("c", "lost")}}}}).Error.GetSendBytes() {
		t.Error("a commit may name the lost block without its bytes")
	}
	b.wantCode(b.commit(put("c", "lost")).Error, "")
	if b.wantRecount(t); !b.machine.stores.Whole(b.packOf("b")) {
		t.Errorf("after an upload the block lies in %v", b.packOf("b"))
	}
}

func TestASourceGivesItsMirrorsPlacesFarFromEachOtherAndFromItsOwn(t *testing.T) {
	const own, mirrors = 7, 40
	b, begins := newRig(t), []uint64{era.AfterMirror(0, own), era.Start(2)}
	for range mirrors {
		begin := &pb.Begin{Kind: pb.Transaction_KIND_READ_ONLY, LifeMs: 1000, OwnPlace: new(uint32(own)), Salt: 5}
		place := b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: begin}}).Outcome.MirrorPlace
		begins = append(begins, era.AfterMirror(0, era.AtPlace(1<<40, *place)))
		b.restart()
	}
	slices.Sort(begins)
	for i := 1; i < len(begins); i++ {
		if begins[i]-begins[i-1] < 1e12/mirrors {
			t.Errorf("mirrors begin at %d and %d", begins[i-1], begins[i])
		}
	}
	mirrorRig{b}.wantRecount(t)
}
