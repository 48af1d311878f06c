package namespace

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// commit makes the next version, or nothing. Its cost follows what it changes.
func (s step) commit(commit *pb.Commit, id *varvepb.RequestId) *pb.Result {
	if err := cmp.Or(checkCommit(commit), s.blocks.CheckPacks(commit.GetPacks())); err != nil {
		return apply.Failed(err)
	}
	if err := s.confineRestores(commit.Changes); err != nil {
		return apply.Failed(err)
	}
	s.unconfirmed = commit.Unconfirmed
	froze := s.thaw(id)
	if commit.Transaction != "" {
		if err := s.checkBranchMeant(commit.Transaction, commit.BranchId); err != nil {
			return apply.Failed(err)
		}
		return s.stage(commit, id, froze)
	}
	var published requests.Contents
	if commit.Options.GetIdempotencyKey() != "" || len(commit.Call) > 0 {
		published = s.requests.ContentsOfCommit(commit.Changes)
	}
	call := requests.NewCall(commit.Call, published.Fingerprint, commit.Attempt)
	if decided := cmp.Or(s.requests.ReplayCall(call), s.prejudge(commit.Options, published)); decided != nil {
		return decided
	}
	completed := completedBy(commit.Changes)
	if err := s.checkCompletion(completed); err != nil {
		return apply.Failed(err)
	}
	p := s.small.begin(s, s.tree.Head(), piecesPerEntry)
	switch err := p.addAll(commit.Changes); {
	case errors.Is(err, errPlanFull):
		return &pb.Result{TooLarge: true, Error: errs.New(errs.Invalid, "the commit is too large for one entry")}
	case err != nil:
		return apply.Failed(err)
	case len(p.edited) == 0 && !slices.ContainsFunc(commit.Changes, restores):
		return apply.Failed(errNothingToCommit())
	case !froze && s.hasFreeze(0) && s.frozen(0, p.eachPath):
		return apply.Failed(errHeldUp())
	case commit.Unconfirmed == nil && (s.hasSlid(commit) || p.restoresUnasked(commit.AskedHead) || p.copiesUnasked(commit.CopiesHead) || s.liesElsewhere(commit)):
		s.freeze(commit, id, 0, sourcesOf(commit.Changes, readsNewest))
		refusal := refuseChangedSource()
		refusal.Sources = s.presentSources(commit)
		return refusal
	case s.Header.StagedCommit != nil && s.holdsUp(p.eachPath):
		return s.refuseHeldUp()
	}
	if refused := s.blocks.GateCommit(commit, 0); refused != nil {
		return refused
	}

	// Every check is behind it.
	s.blocks.EnterCommit(commit)
	s.newVersion(commit.Options, published, uint64(len(p.edited)), p.fitsOneRow())
	for _, e := range p.inOrder() {
		path := e.path
		s.blocks.Reference(e.after)
		if e.before != nil {
			s.blocks.NoteOverwrite(e.after)
		}
		s.Header.Files += uint64(countOf(e.after) - countOf(e.before))
		s.Header.Bytes += e.after.GetSize() - e.before.GetSize()
		s.meetStagedCommit(path, e.before, e.after)
		if s.Header.StagedCommit.GetVersion() != 0 {
			e.before = s.tree.Head().File(path) // If it was an intent, it has only now learned when its path was created.
		}
		s.tree.ChangeAtHead(path, e.before, e.after)
	}
	s.judgeGuardsMet()
	s.complete(completed, s.Header.Head)
	s.requests.RecordCall(call, s.Header.Head)
	return s.madeVersion(s.Header.Head)
}

func restores(change *pb.Change) bool { return change.Change.GetRestore() != nil }

func countOf(file *pb.File) int64 {
	if file == nil {
		return 0
	}
	return 1
}

// prejudge answers a commit by its idempotency key, which comes before any condition, or by its condition
// on the head. It is nil if neither decides.
func (s step) prejudge(options *varvepb.CommitOptions, c requests.Contents) *pb.Result {
	if replayed := s.requests.Replay(options.GetIdempotencyKey(), c.Compared(options)); replayed != nil {
		return replayed
	}
	if err := s.checkProtected(options); err != nil {
		return apply.Failed(err)
	}
	if hasIfHead(options) && *options.IfHead != s.Header.Head {
		err := errs.New(errs.Conflict, "the head is version %d, not %d; nothing was applied", s.Header.Head, *options.IfHead)
		err.Head = s.Header.Head
		return apply.Failed(err)
	}
	return nil
}

// newVersion moves the head. listed is as for AddVersion.
func (s step) newVersion(options *varvepb.CommitOptions, c requests.Contents, changes uint64, listed bool) {
	h := s.Header
	version := s.arena.Versions.New()
	version.Message, version.Author, version.Committer = options.GetMessage(), options.GetAuthor(), options.GetCommitter()
	version.UnixMs, version.Changes, version.ChangesBefore, version.Labels = s.UnixMs, changes, h.Changes, options.GetLabels()
	if h.Level >= level.Three {
		version.CommitterMark = options.GetCommitterMark()
	}
	s.tree.AddVersion(version, listed)
	h.Changes += changes
	s.requests.UseKey(options.GetIdempotencyKey(), c.Compared(options))
}
