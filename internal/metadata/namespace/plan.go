package namespace

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/sets"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// maxPathsInError bounds an error, which the log keeps as an outcome.
	maxPathsInError = 100
	// editWork is about what an edit costs to carry out, beside its blocks.
	editWork = 4
	// A plan that must be carried out in one entry may be this many pieces' worth.
	piecesPerEntry = 4
	// Beyond these, a plan takes not even another change to a single path. A few of the largest files reach them.
	maxEntryWork  = 10 * MaxFileBlocks
	maxEntryBytes = 32 << 20
)

// errPlanFull says that a plan has no room for the rest of a change.
var errPlanFull = errors.New("the plan is full")

// plan is what changes would do to each path of a tree. It writes nothing.
type plan struct {
	step
	// base is what the changes read and are made to.
	base tree.Tree
	// deferred leaves conditions on writes to be checked when the edits are committed.
	deferred bool
	// takesLost is for a job that can no longer be refused. The commit's check will find what has been lost meanwhile.
	takesLost bool
	// ofJob says that its source has a pin, and so can be read even if that is a snapshot which has been removed since.
	ofJob bool
	// lease is the transaction that the edits are for, or 0 if they are to make a version.
	lease uint64
	edits sets.RowSet[string, edit]
	// edited has the same, for sorting.
	edited []*edit
	// changeID is that of the change being planned.
	changeID []byte
	// lastCopied is the version that made the youngest file that it copies or puts back.
	lastCopied uint64
	// ownCopied are the paths from which it copies files that its transaction has written.
	ownCopied []string

	started, room, promised int
	// bytes is about what the edits will write.
	bytes int
	// rest is where a recursive change that filled the plan goes on.
	rest string

	conflicts []*varvepb.PathVersion
	// absent is the first source that was not there. A conflict is reported in its place, since the
	// loser of a race to move a file meets both.
	absent error
	// whole are the changes of addAll. inDoubt says that a job's repeat is excused something for which its first run may have been refused them.
	whole   []*pb.Change
	inDoubt bool
	// retakes says that a repeat takes a folder's files from where its first run has put them.
	retakes bool
}

// edit takes a path from one file to another. Either may be nil.
type edit struct {
	path          string
	before, after *pb.File
	ifVersion     *uint64
	changeID      []byte
	// deletes is set if a change deletes `before`, and uploaded if the blocks of `after` came with it.
	deletes, uploaded bool
	restored          bool
	conditional       bool
	retaken           bool
	// moved is as in an Intent, and movedAway says that `before` goes to another path.
	moved, movedAway bool
}

func (s step) newPlan(base tree.Tree, pieces int) *plan { return new(plan).begin(s, base, pieces) }

// begin may be given a plan that has been used before.
func (p *plan) begin(s step, base tree.Tree, pieces int) *plan {
	p.reset()
	p.step, p.base, p.started, p.room = s, base, s.WorkDone(), pieces*s.PieceWork>>s.Halvings
	return p
}

// reset keeps the memory of a small plan.
func (p *plan) reset() {
	clear(p.edits.Keys)
	p.edits.Reset(tree.MaxListedChanges)
	if len(p.edited) > tree.MaxListedChanges {
		p.edited = nil
	}
	*p = plan{edits: p.edits, edited: p.edited[:0]}
}

func (p *plan) work() int { return p.WorkDone() - p.started + p.promised }

// inOrder returns the edits by their paths.
func (p *plan) inOrder() []*edit {
	if len(p.edited) > 1 {
		slices.SortFunc(p.edited, func(a, b *edit) int { return strings.Compare(a.path, b.path) })
	}
	return p.edited
}

// overfull reports whether the plan has all that one entry may carry out.
func (p *plan) overfull() bool { return p.work() > maxEntryWork || p.bytes > maxEntryBytes }

// addAll plans whole changes. One change to a single path always fits.
func (p *plan) addAll(changes []*pb.Change) error {
	p.whole = changes
	for _, change := range changes {
		if p.overfull() {
			return errPlanFull
		}
		if err := p.add(change, ""); err != nil {
			return err
		}
	}
	return p.verdict()
}

// verdict returns why the changes cannot be made, once all are planned.
func (p *plan) verdict() error {
	if len(p.conflicts) > 0 {
		return errConflict(p.Header, "a condition failed", p.conflicts)
	}
	return p.absent
}

// add plans a change, or a recursive one from a path on.
func (p *plan) add(c *pb.Change, from string) error {
	change := c.Change
	p.changeID = c.Id
	p.checkEtag(change.Path, c.IfEtag)
	p.checkSeen(sourcePath(change), change.IfSeen)
	if put := change.GetPut(); put != nil {
		file := p.arena.Files.New()
		file.Blocks, file.ContentType, file.Object = c.Blocks, put.ContentType, c.Object
		file.Metadata = c.Metadata
		if len(put.Metadata) > 0 {
			file.Metadata = schema.AppendMetadata(nil, put.Metadata)
		}
		for _, b := range c.Blocks {
			file.Size += uint64(b.Size)
		}
		return p.write(change.Path, file, change.IfVersion, c.Reuse != pb.Reuse_REUSE_COMMITTED)
	}
	source, err := p.sourceOf(change)
	switch {
	case err != nil:
		return err
	case change.GetRestore() != nil:
		return p.restore(source, change.Path, from)
	}
	return p.eachSource(change, source, from)
}

// sourceOf returns the tree from which a change takes its files.
func (p *plan) sourceOf(change *varvepb.Change) (tree.Tree, error) {
	if sourceRef(change) == "" {
		return p.base, nil
	}
	if pin := p.jobsPin(change); pin != nil {
		return tree.AtFolder(p.Rows, p.Header, pin), nil
	}
	return tree.Open(p.Rows, p.Header, sourceRef(change))
}

// sourcePath returns the file or folder that a change other than a put reads.
func sourcePath(change *varvepb.Change) string {
	if from := change.GetCopy(); from != nil {
		return from.From
	}
	return change.Path
}

// targetPath returns where a change writes what it makes of one file that it reads.
func targetPath(change *varvepb.Change, source string) string {
	return change.Path + strings.TrimPrefix(source, sourcePath(change))
}

// take plans a copy, a move or a deletion of one file.
func (p *plan) take(change *varvepb.Change, path string, file *pb.File) error {
	if change.GetCopy() != nil {
		return p.copy(change, path, file)
	}
	if !p.outdated(path) {
		p.checkCondition(path, file, change.IfVersion)
	}
	p.delete(path, file)
	return nil
}

// eachSource takes the file that a change names, or for a recursive change every file under its folder.
func (p *plan) eachSource(change *varvepb.Change, source tree.Tree, from string) error {
	path, found := sourcePath(change), false
	if change.Recursive && p.isRetaking(change, from) {
		return p.retake(change, from)
	} else if change.Recursive {
		w := source.Walk(path, from)
		defer w.Close()
		for next := w.Peek(); next != ""; next = w.Peek() {
			if p.full(next, from) {
				return errPlanFull
			}
			if file := w.Take(next); file != nil {
				found = true
				if err := p.take(change, next, file); err != nil {
					return err
				}
			}
		}
	} else if file := source.File(path); file != nil {
		return p.take(change, path, file)
	} else if change.GetDelete().GetMissingOk() && p.lease != 0 && !p.deferred && p.Header.Level >= level.Two {
		p.delete(path, nil) // The transaction wants the path absent, which another commit can contest.
	}
	if !found && !change.GetDelete().GetMissingOk() && !change.GetCopy().GetMissingOk() {
		if excused, err := p.excuseSource(change); excused {
			return err
		}
		p.noteAbsent(change)
	}
	return nil
}

// noteAbsent is for a change that needs a source, and has found none.
func (p *plan) noteAbsent(change *varvepb.Change) {
	judged, path := p.base, sourcePath(change)
	if p.lags() {
		judged = p.tree.Head()
		if change.Recursive {
			path = judged.First(path)
		}
		if sourceRef(change) == "" && path != "" && p.outdated(path) {
			return
		}
	}
	p.checkCondition(change.Path, judged.File(change.Path), change.IfVersion)
	if p.absent == nil {
		p.absent = errAbsentFor(p.leases.Open[p.lease].GetTransaction(), sourcePath(change))
	}
}

// lags reports whether it plans an implicit transaction's piece at a version that is no longer the newest. A refusal must be true of
// the newest.
func (p *plan) lags() bool {
	return p.deferred && p.Header.Level >= level.Two && p.base.Version < p.Header.Head
}

// outdated reports whether what it reads at a path is no ground to refuse. The implicit transaction's check finds such a path stale,
// and judges it anew.
func (p *plan) outdated(path string) bool { return p.lags() && p.changedSince(p.base.Version, path) }

// full reports whether to stop before a path. A piece always gets past the one that it starts at.
func (p *plan) full(path, from string) bool {
	p.rest = path
	return (p.work() >= p.room || p.overfull()) && path != from
}

func (p *plan) restore(source tree.Tree, folder, from string) (err error) {
	// Finding the differences may cost more than a piece, and must not leave each piece room for only one.
	first := true
	tree.Compare(p.base, source, folder, from, func(path string, now, then *pb.File) bool {
		if first {
			first, p.room = false, p.room+p.work()
		}
		err = errPlanFull
		if !p.full(path, from) {
			err = p.restoreFile(path, now, then)
		}
		return err == nil
	})
	return err
}

func (p *plan) restoreFile(path string, now, then *pb.File) (err error) {
	switch {
	case tree.SameContent(now, then):
	case then == nil:
		p.delete(path, now)
	default:
		err = p.reuse(path, path, then, nil)
		if err == nil {
			p.edits.Find(path).restored = true
		}
	}
	return err
}

func (p *plan) copy(change *varvepb.Change, path string, file *pb.File) error {
	to := targetPath(change, path)
	if change.GetCopy().Move {
		p.delete(path, file)
		p.edits.Find(path).movedAway = true
	}
	if to == "" {
		return nil // The top folder has no marker.
	}
	if err := CheckKey(to); err != nil {
		return err
	}
	if err := p.reuse(path, to, file, change.IfVersion); err != nil {
		return err
	}
	p.edits.Find(to).moved = change.GetCopy().Move && p.movesFromBase(path, file)
	return nil
}

// reuse writes a file that the namespace already has (rule 4). A transaction's own may be one that it uploaded.
func (p *plan) reuse(from, to string, file *pb.File, ifVersion *uint64) error {
	if !p.takesLost && p.blocks.KnownLost(file) {
		if err := p.refuseLost(from, file); err != nil {
			return err
		}
	}
	p.lastCopied = max(p.lastCopied, publicVersion(file))
	if file.Birth == tree.Unborn {
		p.ownCopied = append(p.ownCopied, from)
	}
	copied := p.arena.Files.New()
	copied.Size, copied.Blocks, copied.ContentType, copied.Metadata, copied.Object = file.Size, file.Blocks, file.ContentType, file.Metadata, file.Object
	return p.write(to, copied, ifVersion, file.Birth == tree.Unborn)
}

func (p *plan) write(path string, file *pb.File, ifVersion *uint64, uploaded bool) error {
	e := p.edits.Find(path)
	if e == nil {
		var before *pb.File
		if !p.deferred {
			before = p.base.File(path)
		}
		e = p.addEdit(path, before)
	}
	if e.after != nil {
		return errWrittenTwice(path)
	}
	e.after, e.uploaded, e.changeID = file, uploaded, p.changeID
	if p.deferred {
		e.ifVersion = ifVersion
	} else {
		p.checkCondition(path, e.before, ifVersion)
	}
	p.promised += editWork * (1 + len(file.Blocks))
	p.bytes += file.SizeVT()
	return nil
}

// addEdit counts the rows that a path has already, since to change it is to write them again: a file that dies moves to
// another table, and an implicit transaction's deletion keeps what that transaction has written there.
func (p *plan) addEdit(path string, before *pb.File) *edit {
	e := p.edits.Add(path)
	e.path, e.before, p.edited = path, before, append(p.edited, e)
	p.bytes += e.before.SizeVT()
	if p.lease == 0 {
		p.bytes += p.bytesToMeet(path)
	} else if p.deferred && e.before != nil {
		p.bytes += intentAt(p.Rows, p.lease, path).SizeVT()
	}
	return e
}

func (p *plan) delete(path string, file *pb.File) {
	e := p.edits.Find(path)
	if e == nil {
		e = p.addEdit(path, file)
	}
	e.deletes = true
	p.promised += editWork
}

// checkCondition takes an absent file to be at version 0.
func (p *plan) checkCondition(path string, file *pb.File, ifVersion *uint64) {
	if ifVersion != nil && *ifVersion != file.GetBirth() && !p.excusesCondition(path) {
		p.conflicts = append(p.conflicts, &varvepb.PathVersion{Path: path, Version: publicVersion(file)})
	}
}

// checkSeen keeps one writer of a transaction from undoing what another has written there since it looked. Unlike a
// condition it does not mark the intent, since it says nothing of the commits that the transaction may contest.
func (p *plan) checkSeen(path string, seen *varvepb.Seen) {
	if seen == nil {
		return
	}
	var now *varvepb.File
	if file := p.base.File(path); file != nil {
		now = stamped(p.base, path, file)
	}
	if now.GetVersion() != seen.Version || now.GetWritten() != seen.Written {
		p.conflicts = append(p.conflicts, &varvepb.PathVersion{Path: path, Version: now.GetVersion()})
	}
}

func publicVersion(file *pb.File) uint64 { return file.GetBirth() % tree.Unborn }

func errConflict(h *pb.Header, what string, paths []*varvepb.PathVersion) *errs.Error {
	state := "is absent, or not yet committed"
	if paths[0].Version > 0 {
		state = fmt.Sprintf("is at version %d", paths[0].Version)
	}
	if more := len(paths) - 1; more > 0 {
		state += fmt.Sprintf(" (and %d more paths differ)", more)
	}
	err := errs.New(errs.Conflict, "%s: %q %s; nothing was applied", what, paths[0].Path, state)
	err.Head = h.Head
	err.Paths = paths[:min(len(paths), maxPathsInError)]
	return err
}

func errWrittenTwice(path string) error {
	return errs.New(errs.Invalid, "the commit writes %q twice", path)
}

func errNothingToCommit() error {
	return errs.New(errs.NotFound, "none of the paths exists, so there was nothing to commit")
}

func errNoSuchPath(path string) *errs.Error {
	err := errs.New(errs.NotFound, "there is nothing at %q", path)
	err.Paths = []*varvepb.PathVersion{{Path: path}}
	return err
}

// eachPath goes in order. A reader that stops early must have done the same work on every replica.
func (p *plan) eachPath(yield func(string) bool) {
	for _, e := range p.inOrder() {
		if !yield(e.path) {
			return
		}
	}
}

// fitsOneRow reports whether the version that a plan makes is to list its changes.
func (p *plan) fitsOneRow() bool {
	if len(p.edited) <= tree.MaxListedChanges {
		return true
	}
	bytes := 0
	for _, e := range p.edited {
		bytes += len(e.path)
		if e.before != nil {
			return false
		}
	}
	return p.Header.Level >= level.One && len(p.edited) <= schema.MaxPieceChanges && bytes <= maxListedPathBytes
}

// New paths are listed up to so many bytes. An import's history is then as cheap to write and to expire as its commits are few (journal 243).
const maxListedPathBytes = 128 << 10

// refuseLost is for a file in a lost pack. It is nil if the decision can wait until the stores are asked.
func (p *plan) refuseLost(from string, file *pb.File) *errs.Error {
	damaged := p.unconfirmed.GetCode() == errs.Damaged
	foundDamaged := damaged && slices.ContainsFunc(p.unconfirmed.Paths, func(at *varvepb.PathVersion) bool { return at.Path == from })
	var err *errs.Error
	switch {
	case foundDamaged || !p.blocks.MayBeSpared(file):
		err = p.blocks.ErrLost(file, "%q", from, damaged)
	case p.unconfirmed != nil:
		return p.unconfirmed.CloneVT()
	case p.blocks.AsksLater(p.lease):
		return nil
	default:
		err = blocks.ErrStranded("%q", from)
	}
	err.Paths = []*varvepb.PathVersion{{Path: from, Version: publicVersion(file)}}
	return err
}
