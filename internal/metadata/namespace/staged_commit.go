package namespace

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	maxCommitting = 256
	// A commit waits this long for upkeep to mend its packs.
	mendTimeoutMs = 15_000
	// workPerIntent is about what one costs to check and to fold.
	workPerIntent = 16
)

// commitTransaction commits a small transaction at once, and has a large one wait its turn to commit.
func (s step) commitTransaction(commit *pb.CommitTransaction, id *varvepb.RequestId) *pb.Result {
	ref := commit.GetTransaction()
	if err := cmp.Or(CheckOptions(commit.GetOptions()), checkOnConflict(commit.GetOnConflict())); err != nil {
		return apply.Failed(err)
	}
	outcome, err := s.outcomeMeant(ref, commit.GetBranchId())
	if outcome == nil {
		return apply.Failed(errs.New(errs.Unknown, "%s", errs.From(err, errs.Unknown).Message))
	}
	if err := s.checkMeant(ref, commit.GetBranchId(), outcome, true); err != nil && !s.keyMerged(commit.Options, outcome) {
		return apply.Failed(err)
	}
	switch byKey, doubt := s.replayMerge(commit, outcome), s.doubtOfSource(commit); {
	case byKey != nil:
		return byKey
	case outcome.Version != 0:
		return requests.Replayed(outcome.Version)
	case doubt != nil:
		return apply.Failed(doubt)
	case err != nil && commit.GetBranchId() != 0:
		return apply.Failed(err)
	}
	lease, err := s.use(ref)
	if errs.Is(err, errs.NotFound) && strings.HasPrefix(ref, implicitPrefix) {
		// Its client knows of no transaction, and would take not_found for news of its paths.
		err = errs.New(errs.Unavailable, "the commit's pieces were let go before it was complete; nothing was applied")
	}
	if err != nil {
		return apply.Failed(err)
	}
	t := lease.Transaction
	switch {
	case t.Kind == pb.Transaction_KIND_READ_ONLY:
		return apply.Failed(errs.New(errs.Invalid, "%s is read-only; abort it", ref))
	case t.Upload != nil:
		return apply.Failed(errUpload(ref))
	case t.Commit != nil:
		return apply.Failed(errBusy(ref))
	}
	if err := checkState(lease, commit.IfState); err != nil {
		return apply.Failed(err)
	}
	options := cmp.Or(commit.Options, &varvepb.CommitOptions{})
	options.RequestId, options.Author = id.CloneVT(), cmp.Or(options.Author, t.Author)
	t.OnConflict, options.IdempotencyKey = commit.OnConflict, cmp.Or(options.IdempotencyKey, t.IdempotencyKey)
	if commit.Unconfirmed != nil {
		return s.refuseUnconfirmed(lease, options, commit.Unconfirmed)
	}
	unread := commit.Unread || t.Kind == pb.Transaction_KIND_LONG && commit.AskedWritten != nil && LastWritten(lease) > *commit.AskedWritten
	if result := s.commitAtOnce(lease, options, unread, commit.AskAgain); result != nil {
		return result
	}
	if len(s.Header.Committing) >= maxCommitting {
		return apply.Failed(errs.New(errs.Overloaded, "too many large commits are waiting; nothing was applied"))
	}
	t.Commit, s.Header.Committing = options, append(s.Header.Committing, lease.Id)
	t.AskAgain = commit.AskAgain
	if unread {
		t.UnreadIndex = s.Index
	}
	return apply.Failed(errStillChecking())
}

// refuseUnconfirmed answers a commit whose gateway could not find its bytes on the stores. Its key still comes first.
func (s step) refuseUnconfirmed(lease *pb.Lease, options *varvepb.CommitOptions, why *errs.Error) *pb.Result {
	if t := lease.Transaction; t.Kind != pb.Transaction_KIND_LONG || len(t.Jobs) == 0 {
		if result := s.prejudgeTransaction(lease, options); result != nil {
			return result
		}
	}
	result := apply.Failed(why)
	s.conclude(lease, result)
	return result
}

// dropUnusedImplicit follows every answer to a commit. An implicit transaction serves one attempt, so if it is still open and does not
// wait to commit, its request was answered without it, as a repeated one is, and nobody will come back for it.
func (s step) dropUnusedImplicit(commit *pb.CommitTransaction) {
	if !strings.HasPrefix(commit.GetTransaction(), implicitPrefix) {
		return
	}
	outcome, _ := readTransactionOutcome(s.Rows, s.Header, commit.Transaction)
	if lease := s.leases.Open[outcome.GetLease()]; lease != nil && lease.Transaction.Commit == nil {
		s.discard(lease, nil)
	}
}

// commitAtOnce is nil if the transaction needs more than this entry.
func (s step) commitAtOnce(lease *pb.Lease, options *varvepb.CommitOptions, unread, asksAgain bool) *pb.Result {
	t, l, b := lease.Transaction, &pb.StagedCommit{Lease: lease.Id}, s.Budget()
	if t.Kind == pb.Transaction_KIND_LONG && len(t.Jobs) > 0 {
		return nil // Its fingerprint is not complete.
	}
	behind := s.watchSources(lease)
	if result := s.prejudgeTransaction(lease, options); result != nil {
		return result
	}
	b.Extend(piecesPerEntry - 1)
	if behind > 0 || len(t.Jobs) > 0 || t.Intents*workPerIntent > uint64(piecesPerEntry*s.PieceWork) {
		return nil
	}
	done := s.check(l, lease, b)
	if s.hasLost(l, t) {
		return s.lose(lease, l)
	}
	// Only its check finds the files that "ours" puts back, so the stores are asked after that.
	putsBack := asksAgain && t.Restores && t.OnConflict == ours && t.Base != s.Header.Head
	if !done || unread || putsBack || s.meetsTooMuch(s.intendedPaths(lease.Id)) {
		return nil
	}
	if s.holdsUp(s.intendedPaths(lease.Id)) || s.frozen(0, s.intendedPaths(lease.Id)) {
		if t.Kind == pb.Transaction_KIND_IMPLICIT {
			return nil // It serves one attempt, and so waits its turn.
		}
		return s.refuseHeldUp()
	}
	if result := s.refuseChecked(lease, l); result != nil {
		return result
	}
	s.publish(lease, l, options)
	intents := s.Rows.ScanPrefix(schema.NumberKey(schema.Intents, lease.Id))
	defer intents.Close()
	for ; intents.Valid(); intents.Next() {
		path, intent := tree.PathOf(intents, schema.NumberedBytes, 0), &pb.Intent{}
		intents.Read(intent)
		if !intent.Yields {
			s.meetStagedCommit(path, s.tree.Head().File(path), intent.File)
		}
		s.fold(l, path, intent)
	}
	s.judgeGuardsMet()
	return apply.Succeeded(l.Version)
}

// prejudgeTransaction answers a commit that is decided without looking at its intents, and is else nil.
func (s step) prejudgeTransaction(lease *pb.Lease, options *varvepb.CommitOptions) *pb.Result {
	t := lease.Transaction
	result := cmp.Or(s.requests.ReplayCall(requests.NewCall(t.Call, requests.FingerprintOf(t), t.Attempt)), s.judgeRepeat(t, options, s.prejudge(options, s.requests.ContentsOf(t))))
	switch ended := s.checkCompletion(t.Completes); {
	case result.GetOutcome() != nil:
		s.noteMerge(t.Ref, options)
	case result != nil:
	case ended != nil:
		result = apply.Failed(ended)
	case t.Failure != nil:
		result, t.Failure = apply.Failed(t.Failure), nil
	default:
		return nil
	}
	s.conclude(lease, result)
	return result
}

// refuseChecked answers a commit that turns out to write files for which there is no room, or an implicit transaction that changes
// nothing. It is else nil.
func (s step) refuseChecked(lease *pb.Lease, l *pb.StagedCommit) (result *pb.Result) {
	switch t, onlyDeletes := lease.Transaction, int64(l.Changes) == -l.Files; {
	case s.shortOfRoom && !onlyDeletes:
		result = apply.Failed(ErrShortOfRoom())
	case t.Kind == pb.Transaction_KIND_IMPLICIT && t.Intents == 0 && !t.Restores:
		result = apply.Failed(errNothingToCommit())
	default:
		return nil
	}
	s.conclude(lease, result)
	return result
}

// conclude follows a commit that made no version. A client's transaction stays open if it might yet
// commit with other options, or later.
func (s step) conclude(lease *pb.Lease, result *pb.Result) {
	t := lease.Transaction
	if t.Commit != nil {
		s.stopWaiting(lease, result)
	}
	if result.Outcome != nil {
		s.tree.AddCleanup(schema.NumberKey(schema.Intents, lease.Id))
		s.end(lease, &pb.TransactionOutcome{Version: result.Outcome.Version})
	} else if t.Kind == pb.Transaction_KIND_IMPLICIT {
		s.discard(lease, nil)
	}
}

// stopWaiting answers the request that a transaction has waited to commit for.
func (s step) stopWaiting(lease *pb.Lease, result *pb.Result) {
	s.requests.RecordLate(lease.Transaction.Commit.RequestId, result)
	lease.Transaction.Commit, s.Header.Committing = nil, without(s.Header.Committing, lease.Id)
	lease.Transaction.AskAgain, lease.Transaction.UnreadIndex = false, 0
	s.leases.Renew(lease, s.Header.LoggedMs)
	if l := s.Header.StagedCommit; l.GetLease() == lease.Id && l.Version == 0 {
		s.Header.StagedCommit = nil
	}
}

// publish makes the version. It costs the same however many intents there are.
func (s step) publish(lease *pb.Lease, l *pb.StagedCommit, options *varvepb.CommitOptions) {
	if s.Header.Mirror != nil {
		s.newImportedVersion(l.Changes)
	} else {
		s.newVersion(options, s.requests.ContentsOf(lease.Transaction), l.Changes, false)
	}
	s.noteMerge(lease.Transaction.Ref, options)
	s.requests.RecordCall(requests.NewCall(lease.Transaction.Call, requests.FingerprintOf(lease.Transaction), lease.Transaction.Attempt), s.Header.Head)
	s.Header.Files += uint64(l.Files)
	s.Header.Bytes += uint64(l.Bytes)
	l.Version, l.UnixMs, l.From = s.Header.Head, s.UnixMs, ""
	if lease.Transaction.Commit != nil {
		s.stopWaiting(lease, apply.Succeeded(l.Version))
	}
	s.end(lease, &pb.TransactionOutcome{Version: l.Version})
	s.complete(lease.Transaction.Completes, l.Version)
}

// advanceStagedCommit does a piece of the staged commit, or starts the next.
func (s step) advanceStagedCommit() {
	h := s.Header
	s.prejudgeUnread()
	if h.StagedCommit == nil {
		ready := slices.IndexFunc(h.Committing, s.readyForCheck)
		if ready < 0 {
			return
		}
		h.StagedCommit, s.owedBytes = &pb.StagedCommit{Lease: h.Committing[ready]}, 0
	}
	l := h.StagedCommit
	if l.Version != 0 {
		s.foldSome(l, s.Budget())
		return
	}
	lease := s.leases.Open[l.Lease]
	t := lease.Transaction
	caughtUp := s.gainOnSources(lease)
	s.replan(lease, l)
	if s.prejudgeTransaction(lease, t.Commit) != nil || len(l.Stale) > 0 || !caughtUp {
		return
	}
	switch done := s.check(l, lease, s.Budget()); {
	case s.hasLost(l, t):
		s.lose(lease, l)
	case done && s.refuseChecked(lease, l) == nil && s.verified(l, t):
		s.publish(lease, l, t.Commit)
	case len(l.Mend) > 0 && h.LoggedMs > l.StalledMs+mendTimeoutMs:
		s.conclude(lease, apply.Failed(errs.New(errs.Unavailable,
			"some of its bytes are on stores that are down, and could not be stored again; nothing was applied")))
	}
}

// fold moves a committed intent into the tables, references and all. No reader can tell.
func (s step) fold(l *pb.StagedCommit, path string, intent *pb.Intent) {
	s.Batch.Delete(schema.NumberTextKey(schema.Intents, l.Lease, path))
	if intent.Yields {
		s.blocks.Release(intent.File)
		return
	}
	before := &pb.File{}
	if !s.Rows.Get(schema.TextKey(schema.Files, path), before) {
		before = nil
	}
	if l == s.Header.StagedCommit {
		s.owedBytes = schema.Less(s.owedBytes, foldBytes(path, intent, before))
	}
	s.tree.Change(path, before, intent.File, tree.Layer{Birth: l.Version, UnixMs: l.UnixMs}.Maker(intent))
}

func (s step) foldSome(l *pb.StagedCommit, b apply.Budget) {
	intents := s.Rows.Scan(schema.NumberTextKey(schema.Intents, l.Lease, l.From), schema.NumberKey(schema.Intents, l.Lease+1))
	defer intents.Close()
	for ; intents.Valid(); intents.Next() {
		intent := &pb.Intent{}
		intents.Read(intent)
		l.From = tree.PathOf(intents, schema.NumberedBytes, 0)
		s.fold(l, l.From, intent)
		if b.Spent() {
			return
		}
	}
	s.Header.StagedCommit = nil
}
