package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func advancing() *pb.Command { return &pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}} }

func (b *rig) applyShortOfRoom(command *pb.Command) *pb.Result {
	entry := b.entry(command)
	entry.ShortOfRoom = true
	return b.applyEntry(fuzztest.Encode(entry))
}

// outcomeAsRoomEnds admits a command, and does its work while room is short.
func (b *rig) outcomeAsRoomEnds(command *pb.Command) *pb.Result {
	b.apply(command)
	for entries := 0; b.machine.Progress().Urgent; entries++ {
		if b.applyShortOfRoom(advancing()); entries > 10_000 {
			b.t.Fatalf("its leader would fill the log with Advances")
		}
	}
	return b.applyShortOfRoom(command)
}

func (b *rig) stageOneImplicitly(change *pb.Change) *pb.Command {
	ref := b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{Kind: pb.Transaction_KIND_IMPLICIT, LifeMs: 60_000}}}).Outcome.Transaction
	b.wantVersion(b.apply(b.awaitedWrite(ref, change)), 0)
	return b.committing(ref)
}

func TestLargeWorkThatWasAdmittedIsRefusedOnceRoomIsShortUnlessItDeletes(t *testing.T) {
	overLargeFolder(t, lastFile, func(b *rig, ref string) {
		b.wantCode(b.outcomeAsRoomEnds(b.awaitedWrite(ref, folderCopy("e/", false))).Error, errs.Full)
		b.wantCode(b.outcomeAsRoomEnds(b.stageOneImplicitly(folderCopy("e/", true))).Error, errs.Full)
		b.wantVersion(b.outcome(b.awaitedWrite(ref, folderCopy("e/", false))), 0)
		b.wantCode(b.outcomeAsRoomEnds(b.committing(ref)).Error, errs.Full)
		deletion := &varvepb.Change{Path: "d/", Recursive: true, Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}}
		b.wantVersion(b.outcomeAsRoomEnds(b.stageOneImplicitly(&pb.Change{Change: deletion})), 2)
		b.wantVersion(b.outcome(b.committing(ref)), 3)
	})
}

func TestAJobThatRunsShortOfRoomIsAnsweredAndHoldsUpNoDeletion(t *testing.T) {
	overLargeFolder(t, lastFile, func(b *rig, ref string) {
		copying := b.awaitedWrite(ref, folderCopy("e/", false))
		b.apply(copying)
		txn := b.machine.leases.Open[b.machine.header.Working[0]].Transaction
		for txn.Intents == 0 {
			b.apply(advancing())
		}
		owed := b.machine.OwedBytes()
		if b.restart(); owed < 40*tree.RowOverheadBytes || b.machine.OwedBytes() != owed {
			b.t.Fatalf("%d bytes are kept for over 40 paths, and %d after a restart", owed, b.machine.OwedBytes())
		}
		b.machine.pieceWork = 16
		b.wantCode(b.outcomeAsRoomEnds(b.committing(ref)).Error, errs.Full)
		b.wantVersion(b.applyShortOfRoom(copying), 0)
		if found := b.locate(ref, "e/last"); found.Error != nil || b.machine.OwedBytes() != 0 {
			b.t.Fatalf("its last file gives %v, and %d bytes are kept", found.Error, b.machine.OwedBytes())
		}
		deletion := &varvepb.Change{Path: "d/", Recursive: true, Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}}
		b.wantVersion(b.outcomeAsRoomEnds(b.stageOneImplicitly(&pb.Change{Change: deletion})), 2)
		b.wantVersion(b.outcome(b.committing(ref)), 3)
	})
}

// Level 1 sets no room aside, and a job that it has tried gets none from the upgrade.
func TestAJobThatLevelOneHasTriedPausesUnharmedAndHoldsUpNoDeletion(t *testing.T) {
	for _, goesOnAt := range []uint32{level.One, level.Two} {
		overLargeFolderAt(t, level.One, lastFile, func(b *rig, ref string) {
			copying := b.awaitedWrite(ref, folderCopy("e/", false))
			b.apply(copying)
			intents := func() uint64 { return uint64(b.machine.leases.Open[b.machine.header.Working[0]].Transaction.Intents) }
			for intents() == 0 {
				b.apply(advancing())
			}
			b.restart()
			b.level, b.machine.pieceWork = goesOnAt, 16
			written, commit := intents(), b.committing(ref)
			b.wantInProgress(b.outcomeAsRoomEnds(commit))
			deletion := &varvepb.Change{Path: "d/", Recursive: true, Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}}
			b.wantVersion(b.outcomeAsRoomEnds(b.stageOneImplicitly(&pb.Change{Change: deletion})), 2)
			if intents() != written || !b.machine.Progress().Paused {
				b.t.Fatalf("with no room, the job has gone from %d paths to %d", written, intents())
			}
			b.wantVersion(b.outcome(copying), 0)
			b.wantVersion(b.apply(commit), 3)
			if found := b.locate("", "e/last"); found.Error != nil {
				b.t.Fatalf("its last file gives %v", found.Error)
			}
		})
	}
}

// Its node keeps that much room for it, so it must be known before the version, and must cover what is written after.
func TestACommitThatHasItsVersionLeavesRoomForDeleting(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		overLargeFolder(t, lastFile, func(b *rig, ref string) {
			b.outcome(b.awaitedWrite(ref, folderCopy("e/", false)))
			var known uint64
			for b.apply(b.committing(ref)); b.machine.header.Head == 1; b.apply(advancing()) {
				known = b.machine.OwedBytes()
			}
			if known < b.machine.OwedBytes()*3/4 {
				b.t.Fatalf("%d bytes were owed before the version, and %d after", known, b.machine.OwedBytes())
			}
			if restarts {
				b.restart()
				b.machine.pieceWork = 16
			}
			owed, before := b.machine.OwedBytes(), b.foldedBytes()
			b.outcomeAsRoomEnds(advancing())
			if written := b.foldedBytes() - before; written == 0 || written > owed || b.machine.OwedBytes() != 0 {
				b.t.Fatalf("%d bytes were owed, %d were written, and %d are owed still", owed, written, b.machine.OwedBytes())
			}
		})
	}
}

// foldedBytes sums the rows that a fold adds to.
func (b *rig) foldedBytes() (sum uint64) {
	rows := b.db.View(b.group)
	defer rows.Close()
	for _, table := range []byte{schema.Files, schema.DeadFiles, schema.Versions} {
		cursor := rows.ScanPrefix(schema.TableKey(table))
		for ; cursor.Valid(); cursor.Next() {
			row := &pb.Mark{} // It keeps the fields that it does not know.
			cursor.Read(row)
			sum += uint64(len(cursor.Key()) + row.SizeVT())
		}
		cursor.Close()
	}
	return sum
}
