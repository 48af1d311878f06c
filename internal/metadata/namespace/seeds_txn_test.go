package namespace

import (
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func (s *sim) judgeBegin(command *pb.Command) *pb.Result {
	begin := command.GetBegin()
	base, found := s.versionOf(begin.Ref)
	if s.isSnapshotsName(begin.Branch) || s.open[begin.Branch] != nil {
		s.reachIf(s.isSnapshotsName(begin.Branch), "name refused to a branch")
		return wantEnding(s.apply(command), ending{code: errs.Conflict})
	}
	if !found {
		return wantEnding(s.apply(command), ending{code: errs.NotFound})
	}
	result := wantEnding(s.apply(command), ending{version: base})
	ref := result.Outcome.Transaction
	if _, ended := s.ended[ref]; ended && begin.Branch == "" || s.open[ref] != nil {
		breakf("%s is given out again", ref)
	}
	if strings.HasPrefix(ref, implicitPrefix) != (begin.Kind == pb.Transaction_KIND_IMPLICIT) {
		breakf("%s is no ref for a %v", ref, begin.Kind)
	}
	s.open[ref] = &modelTxn{
		ref: ref, author: begin.Author, kind: begin.Kind, lease: s.index(), base: base, lifeMs: begin.LifeMs, usedMs: s.nowMs,
		edits: edits{}, faults: faults{}, held: map[string]bool{}, beganMs: s.nowMs,
		since: map[string]uint64{}, conditional: map[string]bool{}, exact: begin.ExactConditions,
	}
	if begin.Branch != "" {
		s.noteBranch(s.open[begin.Branch], result)
	}
	s.lives[ref] = s.open[ref]
	return result
}

// finish ends a transaction. Only a client's remembers its version.
func (s *sim) finish(t *modelTxn, how ending) {
	if t.kind != pb.Transaction_KIND_LONG || how.version == 0 {
		how = ending{code: errs.NotFound}
	}
	delete(s.open, t.ref)
	s.ended[t.ref], t.end, t.endedMs = how, how, s.nowMs
}

func (s *sim) expireIfIdle(t *modelTxn) {
	if !t.busy && t.waiting == nil && s.nowMs-t.usedMs >= t.lifeMs {
		s.finish(t, ending{})
		s.reached["transaction expired"] = true
	}
}

// use renews a transaction, and is nil if it is not open or has idled too long.
func (s *sim) use(ref string) *modelTxn {
	if t := s.open[ref]; t != nil {
		s.expireIfIdle(t)
		t.usedMs = s.nowMs
	}
	return s.open[ref]
}

func (s *sim) judgeAbort(command *pb.Command) *pb.Result {
	if want, decided := s.decideDeletion(command.GetAbort()); decided {
		return wantEnding(s.apply(command), want)
	}
	ref, result := command.GetAbort().Transaction, s.apply(command)
	if s.open[ref] == nil && s.saysForgotten(ref, result, errs.NotFound) {
		return result
	}
	if t := s.open[ref]; t != nil {
		if t.writing != nil {
			wantEnding(s.outcomeOf(t.writing.Request), ending{code: errs.NotFound})
		}
		if s.finish(t, ending{}); t.waiting != nil {
			wantEnding(s.outcomeOf(t.waiting.Request), ending{code: errs.NotFound})
			s.reached["staged commit aborted"] = true
		}
	}
	if s.ended[ref].version != 0 {
		return wantEnding(result, ending{code: errs.Conflict})
	}
	return wantEnding(result, ending{})
}

// judgeWrite judges a write to a transaction. The model carries it out at once, even if the machine makes a job of it.
func (s *sim) judgeWrite(command *pb.Command) *pb.Result {
	commit := command.GetCommit()
	t := s.use(commit.Transaction)
	switch {
	case t == nil:
		return wantEnding(s.apply(command), ending{code: errs.NotFound})
	case t.kind == pb.Transaction_KIND_READ_ONLY:
		return wantEnding(s.apply(command), ending{code: errs.Invalid})
	case t.waiting != nil:
		return wantEnding(s.apply(command), ending{code: errs.Conflict})
	case t.busy && t.kind == pb.Transaction_KIND_LONG:
		return wantInProgress(s.apply(command), errs.Overloaded)
	}
	full := s.overfillsJobs(t, commit)
	gate, result := s.foreseeGate(commit, t.held), s.apply(command)
	if s.turnedBack(commit, result) {
		return result
	}
	inside := s.machine.leases.Open[t.lease].GetTransaction()
	if full && inside.GetFailure() == nil {
		s.reached["jobs full"] = true
		return wantInProgress(result, errs.Overloaded)
	}
	p := planner{model: s.model, tree: s.seenBy(t), edits: edits{}, faults: faults{}, protection: commit.Protection, long: !t.isImplicit()}
	if p.implicit = t.kind == pb.Transaction_KIND_IMPLICIT; p.implicit {
		p.tree, p.edits = s.history[t.base].files, maps.Clone(t.edits)
	}
	job := len(inside.GetJobs()) > 0
	for _, change := range commit.Changes {
		p.add(change)
	}
	switch code := result.Error.GetCode(); {
	case p.implicit && code == "" && inside.GetFailure() != nil:
		// It need not look at the bytes of an implicit transaction that will fail.
	case result.SeekFrom != "" && !p.implicit && s.mayBeLarge(commit) && mayBeJob(commit.Changes) && result.SeekFrom > commit.SeekFrom:
		s.reached["source sought"] = true
		return wantInProgress(result, errs.Overloaded)
	case !p.implicit && p.faults.has(code):
		return result
	case !p.implicit && code == errs.Invalid && s.mayBeLarge(commit) && !mayBeJob(commit.Changes):
		s.reachIf(len(commit.Changes) == 1 && !overlaps(commit.Changes[0].Change), "large condition refused")
		return result
	case s.turnedAway(gate, result):
		return result
	case !p.implicit && (job && !(s.mayBeLarge(commit) && mayBeJob(commit.Changes)) || p.faults.certain()):
		breakf("got %v and jobs %v, want one of %v", result, inside.Jobs, p.faults)
	}
	s.checkAsked(command, p.edits)
	s.keepForUndo(t)
	s.noteWrite(t, commit, p)
	t.sources = slices.Clone(inside.GetPinned())
	if job && !p.implicit && commit.Awaited {
		t.writing = command
		return wantInProgress(result, errs.Unknown)
	}
	return wantEnding(result, ending{})
}

func mayBeJob(changes []*pb.Change) bool {
	return len(changes) == 1 && !overlaps(changes[0].Change) && changes[0].Change.IfVersion == nil
}

func (s *sim) noteWrite(t *modelTxn, commit *pb.Commit, p planner) {
	s.noteRewrites(t, commit.Changes, p.edits)
	s.noteRemovedArrays(t, commit.Changes, p.edits)
	maps.Copy(t.edits, p.edits)
	maps.Copy(t.faults, p.faults)
	t.changes = append(t.changes, commit.Changes...)
	t.writes = append(t.writes, modelWrite{commit, s.sourcesOf(commit.Changes)})
	for _, c := range commit.Changes {
		switch change, from := c.Change, c.Change.GetCopy(); {
		case change.Recursive && from.GetMove(), p.implicit && from != nil && from.FromRef == "":
			t.claims = append(t.claims, from.From)
		case change.Recursive && from == nil, p.implicit && change.GetDelete() != nil:
			t.claims = append(t.claims, change.Path)
		}
	}
	for i := 0; len(commit.Changes) == 0 && i < len(commit.Packs); i++ {
		for _, b := range commit.Packs[i].Blocks {
			t.held[string(b.Sha256)], s.reached["hold"] = true, true
		}
	}
}

func (s *sim) judgeCommitTransaction(command *pb.Command) *pb.Result {
	commit := command.GetCommitTransaction()
	if want, decided := s.decideMerge(commit); decided {
		return s.wantDecidedEarly(s.apply(command), want)
	}
	t, folding := s.use(commit.Transaction), s.machine.header.StagedCommit.GetVersion() != 0
	result := s.apply(command)
	switch {
	case t == nil && s.saysForgotten(commit.Transaction, result, errs.Unknown):
		return result
	case t == nil && strings.HasPrefix(commit.Transaction, implicitPrefix) && s.ended[commit.Transaction].code == errs.NotFound:
		return wantEnding(result, ending{code: errs.Unavailable})
	case t == nil:
		return s.wantDecidedEarly(result, s.ended[commit.Transaction])
	case t.kind == pb.Transaction_KIND_READ_ONLY:
		return wantEnding(result, ending{code: errs.Invalid})
	case t.waiting != nil:
		return wantInProgress(result, errs.Overloaded)
	}
	t.triedOurs = t.triedOurs || commit.OnConflict == ours
	if result.Error.GetCode() == errs.Overloaded && t.kind == pb.Transaction_KIND_LONG && s.mayHoldUp(s.resolve(t, commit.OnConflict).edits) {
		return wantInProgress(result, errs.Overloaded)
	}
	// What a long transaction ends with is not known while it has a job.
	unfinished := t.busy && t.kind == pb.Transaction_KIND_LONG
	if _, decided := s.decidedEarly(commit.Options, t.spelled()); !unfinished && (decided || !result.Error.GetInProgress()) {
		s.judgeEnd(t, commit, result)
		s.reachIf(result.Outcome != nil, "commit at once")
		s.reachIf(result.Outcome != nil && folding, "commit beside a fold")
		return result
	}
	overtaken := t.kind == pb.Transaction_KIND_IMPLICIT && s.overtaken(t)
	if s.pieceWork == pieceWork && !t.busy && !t.mayWait && !overtaken && !s.mayAwaitStores(t, commit) && !s.mayDoubtCopy(t) && !s.mayAwaitFold(t) {
		breakf("a small transaction has to wait")
	}
	t.waiting, t.hopedMs = command, s.nowMs
	return wantInProgress(result, errs.Unknown)
}

// judgeEnd judges the answer to a transaction's commit, at the moment when it is decided.
func (s *sim) judgeEnd(t *modelTxn, commit *pb.CommitTransaction, result *pb.Result) {
	options := commit.Options
	early, decided := s.decidedEarly(options, t.spelled())
	want, got, implicit := s.resolve(t, commit.OnConflict), endingOf(result), t.kind == pb.Transaction_KIND_IMPLICIT
	waited := t.waiting
	t.waiting, t.usedMs = nil, s.nowMs
	switch {
	case decided:
		s.reachIf(!implicit && early.version != 0, "key replayed for a transaction")
		if s.wantDecidedEarly(result, early); !implicit && got.version == 0 {
			return
		}
	case got.code == errs.Unavailable && t.mayWait && s.nowMs > t.hopedMs+mendTimeoutMs:
		if s.reached["staged commit gave up mending"] = true; !implicit {
			return
		}
	case s.refusedByNewer(t, waited, commit, result):
		if !implicit {
			return
		}
	case implicit:
		s.judgeImplicit(t, options, result)
	case got.code == errs.Conflict && len(want.lost) > 0:
		s.judgeConflict(t, want, result.Error)
		return
	case got.code != "" || len(want.lost) > 0 || t.faults.certain() || !t.whole || !t.readable:
		breakf("%s got %v, with conflicts %v, faults %v, whole uploads %v, readable files %v", t.ref, result, want.lost, t.faults, t.whole, t.readable)
	default:
		s.noteResolved(t, want, commit.OnConflict)
		s.makeVersion(want.edits, options, t.spelled(), authorOf(t, options))
		wantEnding(result, ending{version: s.newest()})
	}
	s.noteMerge(t, options.GetIdempotencyKey())
	s.finish(t, got)
}

// lookAtPacks notes what rules 3 and 4 ask of a commit. It may also wait for a file that it has meant to write at some time:
// an implicit transaction at an earlier version, or a transaction for "ours".
func (s *sim) lookAtPacks(t *modelTxn, onConflict string) {
	t.whole, t.readable = s.uploadsAreWhole(t), true
	t.mayWait = !t.whole
	if !slices.ContainsFunc(s.nodes[1:], func(node *pb.Store) bool { return node.Down }) {
		return
	}
	t.mayWait = t.mayWait || !s.areReadable(t.edits)
	if t.kind == pb.Transaction_KIND_IMPLICIT {
		for version := t.base; version <= s.newest(); version++ {
			t.readable = s.areReadable(s.asOneCommit(t, version).edits)
			t.mayWait = t.mayWait || !t.readable
		}
	} else {
		t.readable = s.areReadable(s.resolve(t, onConflict).edits)
		t.mayWait = t.mayWait || (t.triedOurs || onConflict == ours) && !s.areReadable(s.resolve(t, ours).edits)
	}
}

func (s *sim) areReadable(all edits) bool {
	missing := func(shard *blockpb.Shard) bool { return !s.isWhole(&blockpb.Pack{Shards: []*blockpb.Shard{shard}}) }
	for _, e := range all {
		for i := 0; e.file != nil && i < len(e.file.blocks); i++ {
			pack := s.packHolding(e.file.blocks[i])
			if there := slices.DeleteFunc(slices.Clone(pack.GetShards()), missing); len(there) < int(pack.GetScheme().GetData()) {
				return false
			}
		}
	}
	return true
}

// uploadsAreWhole is what rule 3 asks at a commit.
func (s *sim) uploadsAreWhole(t *modelTxn) bool {
	for _, e := range t.edits {
		if e.file != nil && e.file.uploaded && slices.ContainsFunc(e.file.blocks, func(b *blockpb.Block) bool { return !s.isWhole(s.packHolding(b)) }) {
			return false
		}
	}
	return true
}

// observe judges what the last entry did to a transaction without being asked: its jobs, and its staged commit.
func (s *sim) observe(t *modelTxn) {
	inside := s.machine.leases.Open[t.lease].GetTransaction()
	s.observeArrays(t)
	if t.writing != nil && len(inside.GetJobs()) == 0 {
		wantEnding(s.outcomeOf(t.writing.Request), ending{})
		t.writing, s.reached["write answered by its job"] = nil, true
	}
	switch {
	case t.waiting != nil && inside.GetCommit() == nil:
		result, byAdvance := s.outcomeOf(t.waiting.Request), s.log[len(s.log)-1].command.GetAdvance() != nil
		s.judgeEnd(t, t.waiting.GetCommitTransaction(), result)
		s.reachIf(result.Outcome != nil, "staged commit published")
		s.reachIf(!byAdvance, "staged commit doomed")
	case inside == nil:
		outcome, _ := readTransactionOutcome(&s.batch.Reader, s.machine.header, t.ref)
		breakf("%s has ended for no reason: %v", t.ref, outcome)
	}
	if (inside == nil) != (s.open[t.ref] == nil) {
		breakf("%s is open in only one of the machine and the model", t.ref)
	}
	busy := len(inside.GetJobs()) > 0
	if t.busy && !busy && inside != nil {
		t.usedMs = s.nowMs
	}
	t.busy = busy
	s.reachIf(busy, "job")
}
