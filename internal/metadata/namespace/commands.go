package namespace

import (
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// traits are the properties of one kind of command. A kind that this build does not know has none, and is refused.
type traits struct {
	// withID is for a client's request, which runs once and whose outcome is recorded. withoutID is for what does no harm if it is repeated.
	withID, withoutID bool
	// afterSeal says that it runs even in a namespace that is sealed.
	afterSeal bool
	// isPiece says that it does a piece of large work, and nothing else that takes long.
	isPiece bool
	// sparesCollection says that no collection rides with it: it is long enough as it is, and makes nothing to collect.
	// With collectsAtLevelZero, that is so only from level 1 on.
	sparesCollection, collectsAtLevelZero bool
	// mirrorTakes reports whether it leaves a mirror's versions, snapshots and branches as its source has them. It is nil if it always does.
	mirrorTakes func(*pb.Command, *varvepb.Mirror) bool
	run         func(step, *pb.Command) *pb.Result
}

// traitsOf is the table of all commands.
func traitsOf(command *pb.Command) traits {
	switch command.Op.(type) {
	// Clients' requests.
	case *pb.Command_Commit:
		return traits{withID: true, mirrorTakes: onlyBringsBlocks,
			run: func(s step, c *pb.Command) *pb.Result { return s.commit(c.GetCommit(), c.Request) }}
	case *pb.Command_Begin:
		return traits{withID: true, withoutID: true, mirrorTakes: beginsToRead,
			run: func(s step, c *pb.Command) *pb.Result { return s.begin(c.GetBegin()) }}
	case *pb.Command_CommitTransaction:
		return traits{withID: true, mirrorTakes: commitsWholeImport,
			run: func(s step, c *pb.Command) *pb.Result {
				return s.commitTransaction(c.GetCommitTransaction(), c.Request)
			}}
	case *pb.Command_Abort:
		return traits{withID: true, withoutID: true, mirrorTakes: abortsNoBranch,
			run: func(s step, c *pb.Command) *pb.Result { return s.abort(c.GetAbort()) }}
	case *pb.Command_CreateSnapshot:
		return traits{withID: true, mirrorTakes: neverInMirror,
			run: func(s step, c *pb.Command) *pb.Result { return s.createSnapshot(c.GetCreateSnapshot()) }}
	case *pb.Command_DeleteSnapshot:
		return traits{withID: true, mirrorTakes: neverInMirror,
			run: func(s step, c *pb.Command) *pb.Result { return s.deleteSnapshot(c.GetDeleteSnapshot()) }}
	case *pb.Command_Configure:
		return traits{withID: true, mirrorTakes: expiresNothing,
			run: func(s step, c *pb.Command) *pb.Result { return s.configure(c.GetConfigure(), c.IfRetention) }}
	case *pb.Command_Import:
		return traits{withID: true, run: func(s step, c *pb.Command) *pb.Result { return s.importStep(c.GetImport(), c.Request) }}
	case *pb.Command_Settle:
		return traits{withID: true, run: func(step, *pb.Command) *pb.Result { return apply.Failed(errCancelled()) }}

	// What gateways send for them. Each commit of a batch has an ID of its own.
	case *pb.Command_Batch:
		return traits{withoutID: true, run: func(s step, c *pb.Command) *pb.Result { return s.commitBatch(c.GetBatch()) }}
	case *pb.Command_Reserve:
		return traits{withoutID: true, run: func(s step, c *pb.Command) *pb.Result { return s.reserve(c.GetReserve()) }}
	case *pb.Command_EndLease:
		return traits{withoutID: true, run: func(s step, c *pb.Command) *pb.Result { return s.endLease(c.GetEndLease()) }}
	case *pb.Command_Renew:
		return traits{withoutID: true, run: func(s step, c *pb.Command) *pb.Result { return s.renewTransaction(c.GetRenew()) }}
	case *pb.Command_Fence:
		return traits{withoutID: true, run: func(s step, c *pb.Command) *pb.Result { return s.requests.Fence(c.GetFence()) }}
	case *pb.Command_Seal:
		return traits{withoutID: true, afterSeal: true, run: func(s step, c *pb.Command) *pb.Result { return s.seal(c.GetSeal()) }}

	// The leader's own.
	case *pb.Command_Advance:
		return traits{withoutID: true, isPiece: true, sparesCollection: true, // It collects by itself.
			run: func(s step, _ *pb.Command) *pb.Result { return s.advance() }}
	case *pb.Command_Verification:
		return traits{withoutID: true, isPiece: true, run: func(s step, c *pb.Command) *pb.Result { return s.takeVerification(c.GetVerification()) }}
	case *pb.Command_TellStores:
		return traits{withoutID: true, run: func(s step, c *pb.Command) *pb.Result { return s.blocks.TellStores(c.GetTellStores()) }}
	case *pb.Command_NoteBackup:
		return traits{withoutID: true, run: func(s step, c *pb.Command) *pb.Result { return s.noteBackup(c.GetNoteBackup()) }}
	case *pb.Command_BeginEra:
		return traits{withoutID: true, run: func(s step, c *pb.Command) *pb.Result { return s.beginEra(c.GetBeginEra()) }}

	// Upkeep and repair.
	case *pb.Command_Swap:
		return traits{withoutID: true, sparesCollection: true,
			run: func(s step, c *pb.Command) *pb.Result { return s.blocks.Swap(c.GetSwap()) }}
	case *pb.Command_ReleaseCopies:
		return traits{withoutID: true, sparesCollection: true, collectsAtLevelZero: true,
			run: func(s step, c *pb.Command) *pb.Result { return s.blocks.ReleaseCopies(c.GetReleaseCopies().GetKeys()) }}
	case *pb.Command_Repair:
		return traits{withoutID: true, run: func(s step, c *pb.Command) *pb.Result { return s.blocks.Repair(c.GetRepair()) }}
	case *pb.Command_Report:
		return traits{withoutID: true, run: func(s step, c *pb.Command) *pb.Result { return s.blocks.Report(c.GetReport().GetNames()) }}
	case *pb.Command_Mended:
		return traits{withoutID: true, run: func(s step, c *pb.Command) *pb.Result { return s.blocks.Mended(c.GetMended()) }}
	case *pb.Command_Raised:
		return traits{withoutID: true, run: func(s step, c *pb.Command) *pb.Result { return s.blocks.Raised(c.GetRaised()) }}
	case *pb.Command_Checked:
		return traits{withoutID: true, run: func(s step, c *pb.Command) *pb.Result { return s.blocks.Checked(c.GetChecked()) }}
	}
	return traits{}
}

// carriesCollection reports whether collection may ride in the command's entry.
func (t traits) carriesCollection(atLevel uint32) bool {
	return !t.sparesCollection || t.collectsAtLevelZero && atLevel == level.Zero
}

func (t traits) refusedBy(mirror *varvepb.Mirror, command *pb.Command) bool {
	return mirror != nil && t.mirrorTakes != nil && !t.mirrorTakes(command, mirror)
}

// serve runs a command that has a request ID.
func (s step) serve(command *pb.Command) *pb.Result {
	kind := traitsOf(command)
	switch {
	case kind.refusedBy(s.Header.Mirror, command):
		return apply.Failed(errMirror(s.Header.Mirror))
	case !kind.withID:
		return apply.Failed(errs.New(errs.Invalid, "that command takes no request ID"))
	}
	return kind.run(s, command)
}

// upkeep runs one that has none.
func (s step) upkeep(kind traits, command *pb.Command) *pb.Result {
	switch {
	case s.Header.SealIndex != 0 && !kind.afterSeal:
		return apply.Failed(apply.ErrSealed())
	case kind.refusedBy(s.Header.Mirror, command):
		return apply.Failed(errMirror(s.Header.Mirror))
	case !kind.withoutID:
		return apply.Failed(errs.New(errs.Invalid, "that command needs a request ID"))
	case kind.withID: // It is a client's, and so may name a snapshot.
		return s.markShown(command, kind.run(s, command))
	}
	return kind.run(s, command)
}

func errCancelled() error {
	return errs.New(errs.Unavailable, "the request had not reached the log, and is now cancelled; nothing was applied")
}
