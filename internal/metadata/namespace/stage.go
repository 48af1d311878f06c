package namespace

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// maxWorking bounds the transactions that have jobs.
	maxWorking = 256
	// An implicit transaction's jobs may add this many pieces' worth of paths, ten million, to twice those that all commits have ever changed.
	// So any folder can be copied, moved or restored, but one small request cannot multiply a namespace a thousand times.
	maxGrowthPieces = 2500
)

// stage writes to a transaction: its packs enter the state, and its changes become intents, or else jobs.
func (s step) stage(commit *pb.Commit, id *varvepb.RequestId, froze bool) *pb.Result {
	var fingerprint []byte
	if len(commit.Call) > 0 {
		fingerprint = requests.AddChanges(nil, commit.Changes)
	}
	lease, err := s.use(commit.Transaction)
	if err != nil {
		return apply.Failed(err)
	}
	t := lease.Transaction
	switch {
	case t.Kind == pb.Transaction_KIND_READ_ONLY:
		return apply.Failed(errs.New(errs.Invalid, "%s is read-only", t.Ref))
	case t.Upload != nil && slices.ContainsFunc(commit.Changes, notAPart):
		return apply.Failed(errUpload(t.Ref))
	case t.Commit != nil:
		return apply.Failed(errs.New(errs.Conflict, "%s is committing, and takes no more writes", t.Ref))
	case t.Kind == pb.Transaction_KIND_LONG && len(t.Jobs) > 0:
		return apply.Failed(errBusy(t.Ref))
	case t.Branch && t.Failure != nil:
		told := apply.Failed(t.Failure)
		t.Failure = nil
		return told
	}
	completed, call := completedBy(commit.Changes), requests.NewCall(commit.Call, fingerprint, commit.Attempt)
	if t.Kind == pb.Transaction_KIND_IMPLICIT {
		t.Completes, completed = cmp.Or(completed, t.Completes), nil // It is the implicit transaction's commit that applies the put.
		t.Call, t.Attempt, call.Name, call.Attempt = call.Name, call.Attempt, nil, nil
		t.WatchesCopies = t.WatchesCopies || commit.CopiesHead != nil
	}
	if replayed := s.requests.ReplayCall(call); replayed != nil {
		return replayed
	}
	if err := s.checkCompletion(completed); err != nil {
		return apply.Failed(err)
	}
	if s.sourceChangedIn(lease, commit) {
		return refuseChangedSource()
	}
	if err := s.refuseAgain(lease, commit.Changes); err != nil {
		return apply.Failed(err)
	}
	s.nameChanges(t, commit.Changes)
	// While a search goes on, the plan would cost four times as much, and only show again that the change is a job.
	var refusedSource *pb.Result
	sought := !s.LoggedBefore(apply.Format4) && t.Kind == pb.Transaction_KIND_LONG && commit.SeekFrom != "" && len(commit.Changes) == 1 && recursive(commit.Changes[0])
	if sought {
		refusedSource = s.seekSource(lease, commit)
		if refusedSource.GetSeekFrom() != "" {
			return refusedSource
		}
	}
	p, jobs, err := s.planStage(lease, commit.Changes)
	if t.Kind == pb.Transaction_KIND_LONG && len(jobs) > 0 && err == nil {
		if !sought {
			refusedSource = s.seekSource(lease, commit)
		}
		if refusedSource.GetError().GetCode() == errs.NotFound && s.excusesFolder(lease, jobs[0].Change) {
			jobs[0].From = jobs[0].Change.Path
		} else if refusedSource != nil {
			s.noteRefusal(lease, commit.Changes, refusedSource.Error)
			return refusedSource
		}
	}
	if err != nil && (t.Kind == pb.Transaction_KIND_LONG || errs.Is(err, errs.Overloaded)) {
		s.noteRefusal(lease, commit.Changes, errs.From(err, errs.Invalid))
		return apply.Failed(err)
	}
	if err == nil && t.Failure == nil {
		if !froze && (s.frozen(lease.Id, p.eachPath) || len(jobs) > 0 && s.hasFreeze(lease.Id)) {
			return apply.Failed(errHeldUp())
		}
		if refused := s.refuseLate(lease, commit, id, p, jobs); refused != nil {
			return refused
		}
		if refused := s.blocks.GateCommit(commit, lease.Id); refused != nil {
			return refused
		}
		s.blocks.EnterCommit(commit)
		s.hold(lease, commit)
		s.addJobs(lease, jobs)
		if t.Branch && len(jobs) > 0 {
			jobs[0].CopiesHead = commit.CopiesHead
		}
		if t.Kind == pb.Transaction_KIND_LONG && len(jobs) > 0 && commit.Awaited {
			return await(jobs[0], &pb.Waiter{Request: id.CloneVT(), Change: commit.Changes[0].Change.CloneVT(), DatedRef: commit.Changes[0].DatedRef, Call: call.Name})
		}
		p.markConditions(commit.Changes)
		err = s.intend(lease, p)
		for _, change := range commit.Changes {
			s.claim(lease, change)
		}
		s.inheritParts(lease, completed)
		s.complete(completed, 0)
		s.requests.RecordCall(call, 0)
	}
	if t.Kind == pb.Transaction_KIND_LONG {
		s.requests.AddRemovals(t, commit.Changes)
		if p.inDoubt && !slices.ContainsFunc(commit.Changes, takesFiles) {
			t.Absences = requests.AddChanges(t.Absences, slices.DeleteFunc(slices.Clone(commit.Changes), isClaim)) // The first run may have gone on without them.
		}
	} else {
		t.Fingerprint = requests.AddChanges(t.Fingerprint, commit.Changes)
		for _, change := range commit.Changes {
			s.noteSource(t, change.Change)
		}
	}
	s.fail(lease, err)
	return apply.Succeeded(0)
}

// planStage plans what fits this entry, and returns the rest as jobs, with their sources made versions.
func (s step) planStage(lease *pb.Lease, changes []*pb.Change) (p *plan, jobs []*pb.Job, err error) {
	var large []*pb.Change
	p = s.planFor(lease, piecesPerEntry)
	if lease.Transaction.Kind == pb.Transaction_KIND_IMPLICIT {
		large, err = p.addSome(changes)
	} else if err = p.addAll(changes); errors.Is(err, errPlanFull) {
		if !slices.ContainsFunc(changes, recursive) {
			return nil, nil, errs.New(errs.Invalid, "the changes touch files with too many blocks for one write to a transaction; split them")
		}
		// A job would read what it, or its neighbours in the request, had already written.
		if len(changes) > 1 || overlaps(changes[0].Change) {
			refusal := errs.New(errs.Invalid, "in a transaction, a change to so many files must come alone, and not write where it reads")
			refusal.SendAlone = len(changes) > 1
			return nil, nil, refusal
		}
		// To fail a condition in mid-job would cost the transaction all that it has written.
		if changes[0].Change.IfVersion != nil {
			return nil, nil, cmp.Or(p.verdict(), error(errs.New(errs.Invalid, "in a transaction, a change to so many files takes no condition")))
		}
		p, large, err = s.planFor(lease, 0), changes, p.verdict()
	}
	switch waiting := len(lease.Transaction.Jobs); {
	case err != nil || len(large) == 0:
	case waiting+len(large) > schema.MaxPieceChanges:
		err = errBusy(lease.Transaction.Ref)
	case waiting == 0 && len(s.Header.Working) >= maxWorking:
		err = errs.New(errs.Overloaded, "the namespace is at work on too many large changes")
	}
	for i := 0; i < len(large) && err == nil; i++ {
		change := large[i].Change.CloneVT()
		err = s.fixSource(change)
		if lease.Transaction.Kind == pb.Transaction_KIND_LONG {
			// It is accepted only once its source has been seen, which its first pieces may not reach.
			excuseAbsence(change)
		}
		jobs = append(jobs, &pb.Job{Change: change, Id: large[i].Id, OnTrial: lease.Transaction.Branch && change.GetDelete() == nil})
	}
	return p, jobs, err
}

// addSome plans an implicit transaction's changes, but for those that it leaves to jobs. A put reads nothing, and its gateway has
// bounded it.
func (p *plan) addSome(changes []*pb.Change) (left []*pb.Change, err error) {
	for _, c := range changes {
		if recursive(c) || c.Change.GetPut() == nil && (p.work() >= p.room || p.overfull()) {
			left = append(left, c)
		} else if err := p.add(c, ""); err != nil {
			return nil, err
		}
	}
	return left, p.verdict()
}

// seekSource is nil if a change that is to be a client's job has a file to take, or needs none. A job does not say not_found,
// since a piece knows nothing of the others. The folder may have any number of files at other versions, so each attempt
// looks at a piece of it, and says where the next goes on.
func (s step) seekSource(lease *pb.Lease, commit *pb.Commit) *pb.Result {
	pieces := piecesPerEntry
	if !s.LoggedBefore(apply.Format4) {
		pieces = 1
	}
	change, p := commit.Changes[0].Change, s.planFor(lease, pieces)
	if change.GetRestore() != nil || change.GetDelete().GetMissingOk() || change.GetCopy().GetMissingOk() {
		return nil
	}
	if change.GetDelete() != nil && p.excuses(change.Path) {
		return nil
	}
	source, err := p.sourceOf(change)
	if err != nil {
		return apply.Failed(err)
	}
	search := tree.Watch{Began: s.Index}
	w := source.Walk(sourcePath(change), string(search.Resume([]byte(commit.SeekFrom))))
	defer w.Close()
	for next, first := w.Peek(), w.Peek(); next != ""; next = w.Peek() {
		if p.full(next, first) {
			return &pb.Result{SeekFrom: string(search.Mark([]byte(next))), SeekVersion: source.Version, Error: errs.From(errBusy(lease.Transaction.Ref), errs.Overloaded)}
		}
		if w.Take(next) != nil {
			return nil
		}
	}
	// A file may have moved to where the search had already been.
	if sourceRef(change) == "" && lease.Transaction.Written > search.Began {
		return apply.Failed(errs.New(errs.Unavailable, "%s was written to while %q was being searched; nothing was applied", lease.Transaction.Ref, sourcePath(change)))
	}
	if commit.SeekVersion != nil {
		searched := &pb.Source{Ref: sourceRef(change), Version: *commit.SeekVersion, Prefixes: [][]byte{prefixRead(change)}}
		if !s.advanceSource(searched, source.Version, s.Budget()) || searched.Version != source.Version {
			return apply.Failed(errSourceMoved(searched))
		}
	}
	return apply.Failed(errAbsentFor(lease.Transaction, sourcePath(change)))
}

// planFor begins a plan of a transaction's writes. An implicit transaction's changes are one commit's, and so do not see each other.
func (s step) planFor(lease *pb.Lease, pieces int) *plan {
	p := s.newPlan(tree.At(s.Rows, s.Header, lease.Transaction.Base), pieces)
	p.lease, p.deferred = lease.Id, lease.Transaction.Kind != pb.Transaction_KIND_LONG
	if !p.deferred {
		p.base = tree.Of(s.Rows, s.Header, lease)
	}
	return p
}

func overlaps(change *varvepb.Change) bool {
	from := change.GetCopy()
	return from != nil && from.FromRef == "" && (strings.HasPrefix(from.From, change.Path) || strings.HasPrefix(change.Path, from.From))
}

// fixSource replaces a snapshot's name by its version, which the job can pin. A folder's snapshot keeps its name, since its version may expire.
func (s step) fixSource(change *varvepb.Change) error {
	if sourceRef(change) == "" {
		return nil
	}
	source, err := tree.Open(s.Rows, s.Header, sourceRef(change))
	if source.Folder != "" {
		return nil
	}
	version := source.Version
	if from := change.GetCopy(); from != nil {
		from.FromRef = names.VersionRef(version)
	} else {
		change.GetRestore().FromRef = names.VersionRef(version)
	}
	return err
}

// excuseAbsence lets the rest of a job find no file.
func excuseAbsence(change *varvepb.Change) {
	if from := change.GetCopy(); from != nil {
		from.MissingOk = true
	} else if gone := change.GetDelete(); gone != nil {
		gone.MissingOk = true
	}
}

func (s step) addJobs(lease *pb.Lease, jobs []*pb.Job) {
	t := lease.Transaction
	if len(jobs) > 0 && len(t.Jobs) == 0 {
		s.Header.Working = append(s.Header.Working, lease.Id)
	}
	for _, job := range jobs {
		if source, _ := names.ParseRef(sourceRef(job.Change)); source.Numbered && !slices.Contains(t.Pinned, source.Version) {
			t.Pinned = append(t.Pinned, source.Version)
			s.tree.Pin(source.Version, false)
		}
		s.pinFolderFor(t, sourceRef(job.Change))
		t.Jobs = append(t.Jobs, job)
	}
}

// hold counts a write's packs as the transaction's staged bytes; a branch's are simply stored. If they came ahead of
// their changes, the transaction holds their blocks until it ends.
func (s step) hold(lease *pb.Lease, commit *pb.Commit) {
	s.holdShared(lease, commit)
	for _, pack := range commit.Packs {
		if !lease.Transaction.Branch {
			lease.BudgetBytes += uint64(pack.Size)
			// An implicit transaction learns only here that its upload has gone beyond the cap.
			lease.Uncapped = lease.Uncapped || s.leases.Open[pack.Id.Lease].GetUncapped()
			s.leases.Retotal(lease.Id)
		}
		for _, b := range pack.Blocks {
			if key := schema.NumberTextKey(schema.Holds, lease.Id, b.Sha256); len(commit.Changes) == 0 && !schema.Marked(s.Rows, key) {
				s.Batch.Put(key, &pb.Mark{})
				s.blocks.ReferenceBlock(b.Sha256)
			}
		}
	}
}

// claim notes what a change rests on. For a long transaction that is a folder which it empties or restores: a file that
// another commit adds there is then a conflict, and not a stowaway. An implicit transaction claims all that it reads of the newest
// version, and keeps the change, to plan it again.
func (s step) claim(lease *pb.Lease, c *pb.Change) {
	t, change := lease.Transaction, c.Change
	if len(c.Id) > 0 {
		kept := change.CloneVT()
		s.fail(lease, s.fixSource(kept))
		s.Batch.Put(schema.NumberTextKey(schema.Changes, lease.Id, c.Id), kept)
	}
	if len(c.Id) > 0 || change.Recursive && (change.GetCopy() == nil || change.GetCopy().Move) {
		s.Batch.Put(schema.NumberTextKey(schema.Claims, lease.Id, sourcePath(change)), &pb.Mark{})
	}
	t.Restores = t.Restores || change.GetRestore() != nil
}

// intend writes a plan's edits as intents. In a long transaction a later write replaces an earlier one.
// In an implicit transaction a write wins over a deletion, and two writes are an error.
func (s step) intend(lease *pb.Lease, p *plan) error {
	t := lease.Transaction
	for _, e := range p.inOrder() {
		path, old := e.path, intentAt(s.Rows, lease.Id, e.path)
		intent := &pb.Intent{File: e.after, IfVersion: e.ifVersion, Uploaded: e.uploaded, ChangeId: e.changeID, Retaken: e.retaken}
		if l := s.Header.StagedCommit; t.WatchesCopies && l.GetLease() == lease.Id && l.AskedIndex != 0 {
			intent.Written = s.Index
		}
		switch {
		case t.Kind == pb.Transaction_KIND_LONG:
			s.blocks.Release(old.GetFile())
			if old.GetSummed() {
				s.requests.AddFile(t, -1, path, old.File)
			}
			intent.Summed = e.after != nil && !e.restored
			if intent.Summed {
				s.requests.AddFile(t, 1, path, e.after)
			}
			if e.after != nil {
				e.after.UnixMs, t.Written = s.UnixMs, s.Index
			}
			intent.Written = s.Index
			s.rewrite(t, path, old, intent, e)
			if e.before != nil && e.after == nil && names.IsZarrMetadata(path) && s.heedsArrays(t) && !claimed(s.Rows, lease.Id, tree.FolderOf(path)) {
				s.guardArray(lease, path, false)
			}
		case old.GetFile() != nil && e.after != nil:
			return errWrittenTwice(path)
		case old.GetFile() != nil:
			intent = old
		}
		intent.Deletes = t.Kind == pb.Transaction_KIND_IMPLICIT && (e.deletes || old.GetDeletes())
		s.blocks.Reference(e.after)
		s.replaceIntent(lease, path, old, intent)
	}
	return nil
}

// intentAt is nil if the transaction has no intent on the path.
func intentAt(rows *tables.Reader, lease uint64, path string) *pb.Intent {
	if intent := (&pb.Intent{}); rows.Get(schema.NumberTextKey(schema.Intents, lease, path), intent) {
		return intent
	}
	return nil
}

// replaceIntent keeps the counts true, and leaves references to its caller. Either intent may be nil.
func (s step) replaceIntent(lease *pb.Lease, path string, old, intent *pb.Intent) {
	if old != nil {
		lease.Transaction.Intents--
	}
	s.countVoid(lease.Transaction, path, old, intent)
	if key := schema.NumberTextKey(schema.Intents, lease.Id, path); intent == nil {
		s.Batch.Delete(key)
	} else {
		s.Batch.Put(key, intent)
		lease.Transaction.Intents++
	}
	if l := s.Header.StagedCommit; l.GetLease() == lease.Id && checked(l, path) {
		file := s.tree.Head().File(path)
		tally(l, -1, old, file)
		tally(l, 1, intent, file)
		s.blocks.NoteLate(l, intent)
	}
}

// fail dooms a transaction, part of whose change could not be carried out. A branch is worth more than that, and tries its jobs first.
func (s step) fail(lease *pb.Lease, err error) {
	switch t := lease.Transaction; {
	case err == nil || t.Failure != nil:
	case t.Branch:
		t.Failure = errStopped(t.Ref, errs.From(err, errs.Invalid))
	case t.Kind == pb.Transaction_KIND_LONG:
		s.discard(lease, errs.From(err, errs.Invalid))
	default:
		t.Failure, t.Jobs, s.Header.Working = errs.From(s.unlessMixed(t, err), errs.Invalid), nil, without(s.Header.Working, lease.Id)
	}
}

// work does a piece of the jobs, taking the transactions in turn.
func (s step) work() {
	for b := s.Budget(); s.anyGoesOn(s.Header.Working) && !b.Spent(); {
		if first := s.Header.Working[0]; !s.goesOn(first) {
			s.Header.Working = append(s.Header.Working[1:], first)
		} else {
			s.workOnce()
		}
	}
}

func (s step) workOnce() {
	lease := s.leases.Open[s.Header.Working[0]]
	t := lease.Transaction
	s.leases.Renew(lease, s.Header.LoggedMs)
	p, job := s.planFor(lease, 1), t.Jobs[0]
	trial := job.OnTrial
	p.takesLost, p.ofJob = job.Passed, true
	var err error
	if s.lacksRoom(job) {
		err = ErrShortOfRoom()
	} else {
		err = p.add(&pb.Change{Change: job.Change, Id: job.Id}, job.From)
		p.countOwed(job)
	}
	switch {
	case trial && p.copiesUnasked(job.CopiesHead):
		t.Jobs, err = t.Jobs[1:], errSourceWritten(job.Change)
	case errors.Is(err, errPlanFull):
		job.From, err = p.rest, nil
		if len(p.edited) > 0 {
			excuseAbsence(job.Change)
		}
	case trial && err == nil:
		job.From, job.OnTrial, job.Passed = "", false, true
		if p.retakes {
			job.From = job.Change.Path
		}
	default:
		t.Jobs = t.Jobs[1:]
	}
	s.Header.Working = s.Header.Working[1:]
	if len(t.Jobs) > 0 {
		s.Header.Working = append(s.Header.Working, lease.Id)
	}
	if err == nil {
		err = p.verdict()
	}
	if err == nil && !trial {
		err = s.intend(lease, p)
	}
	if most := uint64(maxGrowthPieces*s.PieceWork) + 2*s.Header.Changes; err == nil && t.Kind == pb.Transaction_KIND_IMPLICIT && t.Intents > most {
		err = errs.New(errs.Invalid, "the commit changes more than %d paths; make it in a transaction, or in parts", most)
	}
	s.endPiece(lease, job, trial, err)
}
