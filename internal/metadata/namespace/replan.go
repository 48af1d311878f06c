package namespace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// An implicit transaction has no base as far as its sender knows, so it must do to the newest version just what a small commit would.
// It is planned at the version where it began. A path that it read and that has changed since is stale, and the changes that
// read it are planned again for that one path. The implicit transaction gets its version in an entry that finds no path stale.

const (
	// staleAtOnce is about how many paths one entry can plan again. The check finds no more at a time.
	staleAtOnce = 128
	// With this many, commits that would add to them wait for the next Advance.
	maxStale = 4 * staleAtOnce
)

// nameChanges gives an ID to each change of an implicit transaction that reads the newest version. IDs sort by what is read.
func (s step) nameChanges(t *pb.Transaction, changes []*pb.Change) {
	for i, c := range changes {
		c.Id = nil
		if t.Kind == pb.Transaction_KIND_IMPLICIT && c.Change.GetPut() == nil && c.Change.GetCopy().GetFromRef() == "" {
			c.Id = binary.BigEndian.AppendUint64(append([]byte(sourcePath(c.Change)), 0), s.Index)
			c.Id = binary.BigEndian.AppendUint16(c.Id, uint16(i))
		}
	}
}

func markStale(l *pb.StagedCommit, path string) {
	i, found := slices.BinarySearch(l.Stale, path)
	if !found {
		l.Stale = slices.Insert(l.Stale, i, strings.Clone(path)) // Else it would keep its whole entry in memory.
	}
	if i == 0 {
		l.ReplannedTo = nil
	}
}

// holdsUp reports whether a commit to some paths must wait, since it would make them stale faster than an implicit transaction can
// plan them again. Else a busy folder could keep it from ever catching up.
func (s step) holdsUp(paths iter.Seq[string]) bool {
	l := s.Header.StagedCommit
	if l.GetStaleLimit() == 0 && len(l.GetStale()) < maxStale && !s.holding() {
		return false
	}
	room := int(l.StaleLimit) - len(l.Stale)
	if s.holding() {
		room = 0
	}
	for path := range paths {
		if claimed(s.Rows, l.Lease, path) {
			room--
			if room < 0 {
				return true
			}
		}
	}
	return false
}

func errHeldUp() error {
	err := errs.New(errs.Overloaded, "a large commit is catching up with changes to the same paths, so this request did nothing")
	err.InProgress = true
	return err
}

// intendedPaths leaves out those that yield to theirs, since the commit does not change them.
func (s step) intendedPaths(lease uint64) iter.Seq[string] {
	return func(yield func(string) bool) {
		intents := s.Rows.ScanPrefix(schema.NumberKey(schema.Intents, lease))
		defer intents.Close()
		for ; intents.Valid(); intents.Next() {
			intent := &pb.Intent{}
			intents.Read(intent)
			if !intent.Yields && !yield(tree.PathOf(intents, schema.NumberedBytes, 0)) {
				return
			}
		}
	}
}

// replan works through the stale paths. If it cannot finish, others may add half as many as it did: so it gains on
// them, and yet a small commit need not wait for it to work off a large one.
func (s step) replan(lease *pb.Lease, l *pb.StagedCommit) {
	b, before := s.Budget(), len(l.Stale)
	b.Extend(1)
	for len(l.Stale) > 0 && lease.Transaction.Failure == nil {
		s.leases.Renew(lease, s.Header.LoggedMs)
		if !s.replanPath(lease, l, b) {
			break
		}
		l.Stale, l.ReplannedTo = l.Stale[1:], nil
		if b.Spent() {
			break
		}
	}
	l.StaleLimit = 0
	if len(l.Stale) > 0 {
		l.StaleLimit = uint32((before + len(l.Stale)) / 2)
	}
}

// replanPath reports whether it has got through all the changes that read the first stale path. There may be thousands.
func (s step) replanPath(lease *pb.Lease, l *pb.StagedCommit, b apply.Budget) (done bool) {
	first := true
	for c := range s.changesReading(lease.Id, l.Stale[0], l.ReplannedTo) {
		if !first && b.Spent() {
			return false
		}
		first, l.ReplannedTo = false, c.Id
		s.fail(lease, s.replanChange(lease, c, l.Stale[0]))
	}
	return true
}

// changesReading yields an implicit transaction's changes that read a path, in the order of their IDs, and after the given one.
func (s step) changesReading(lease uint64, path string, after []byte) iter.Seq[*pb.Change] {
	return func(yield func(*pb.Change) bool) {
		for claim := range claimsOver(s.Rows, lease, path) {
			from, to := max(claim+"\x00", string(after)+"\x00"), claim+"\x01"
			if from < to && !s.eachChange(s.Rows.Scan(schema.NumberTextKey(schema.Changes, lease, from), schema.NumberTextKey(schema.Changes, lease, to)), yield) {
				return
			}
		}
	}
}

func (s step) eachChange(rows *tables.Cursor, yield func(*pb.Change) bool) (all bool) {
	defer rows.Close()
	for ; rows.Valid(); rows.Next() {
		c := &pb.Change{Change: &varvepb.Change{}, Id: bytes.Clone(rows.Key()[schema.NumberedBytes:])}
		rows.Read(c.Change)
		if !yield(c) {
			return false
		}
	}
	return true
}

// replanChange takes back what a change made of one path that it read, and plans that again at the head. An error
// is one that a small commit would meet at this moment.
func (s step) replanChange(lease *pb.Lease, c *pb.Change, path string) error {
	if !c.Change.Recursive && path != sourcePath(c.Change) {
		return nil // It names a folder's marker, and not what lies in the folder.
	}
	target := targetPath(c.Change, path)
	l := s.Header.StagedCommit
	unasked := l.GetAskedIndex() != 0 && (restores(c) && !s.wrote(lease.Id, c.Id, target) || lease.Transaction.WatchesCopies && c.Change.GetCopy() != nil)
	s.takeBack(lease, c.Id, path, target)
	p, err := s.planPath(c, path)
	if err != nil {
		return err
	}
	if e := p.edits.Find(target); e != nil && e.after != nil {
		if err := s.clearStaleWrite(lease, target); err != nil {
			return err
		}
		if unasked {
			noteSourceChanged(l)
		}
	}
	return s.intend(lease, p)
}

// wrote reports whether a change has a file among an implicit transaction's intents at a path.
func (s step) wrote(lease uint64, changeID []byte, path string) bool {
	intent := intentAt(s.Rows, lease, path)
	return intent.GetFile() != nil && bytes.Equal(intent.ChangeId, changeID)
}

// takeBack removes the file that a change wrote at the target, and the deletion of a source that has gone by itself.
func (s step) takeBack(lease *pb.Lease, changeID []byte, source, target string) {
	if old := intentAt(s.Rows, lease.Id, target); old.GetFile() != nil && bytes.Equal(old.ChangeId, changeID) {
		s.blocks.Release(old.File)
		s.replaceIntent(lease, target, old, unlessVoid(&pb.Intent{Deletes: old.Deletes}))
	}
	if old := intentAt(s.Rows, lease.Id, source); old.GetDeletes() && s.tree.Head().File(source) == nil {
		old.Deletes = false
		s.replaceIntent(lease, source, old, unlessVoid(old))
	}
}

func unlessVoid(intent *pb.Intent) *pb.Intent {
	if intent.File == nil && !intent.Deletes {
		return nil
	}
	return intent
}

// clearStaleWrite takes back another change's write to a path if that change would no longer make it. Else the two
// would seem to write it twice, although at no moment did both have a source.
func (s step) clearStaleWrite(lease *pb.Lease, target string) error {
	c, source := s.writerOf(lease, target, intentAt(s.Rows, lease.Id, target))
	if c == nil {
		return nil
	}
	p, err := s.planPath(c, source)
	if e := p.edits.Find(target); err == nil && (e == nil || e.after == nil) {
		s.takeBack(lease, c.Id, source, target)
	}
	return err
}

// writerOf returns the change that made an intent, and the path that it read for it. It is nil unless that was of the newest version.
func (s step) writerOf(lease *pb.Lease, target string, intent *pb.Intent) (c *pb.Change, source string) {
	c = (&pb.Change{Change: &varvepb.Change{}, Id: intent.GetChangeId()})
	if len(c.Id) == 0 {
		return nil, ""
	}
	if !s.Rows.Get(schema.NumberTextKey(schema.Changes, lease.Id, c.Id), c.Change) {
		s.Rows.Fail(fmt.Errorf("the change that wrote %q for lease %d is missing", target, lease.Id))
		return nil, ""
	}
	return c, sourcePath(c.Change) + strings.TrimPrefix(target, c.Change.Path)
}

// doubtCopy reports whether an intent whose condition is false is a copy, and then has it planned again. Its source may have
// gone, even by the same commit, and with it the write that the condition is on.
func (s step) doubtCopy(l *pb.StagedCommit, lease *pb.Lease, target string, intent *pb.Intent) bool {
	if !lease.Transaction.ExactConditions {
		return false
	}
	c, source := s.writerOf(lease, target, intent)
	if c != nil {
		markStale(l, source)
	}
	return c != nil
}

// planPath plans, at the head, what a change makes of one path that it reads.
func (s step) planPath(c *pb.Change, path string) (*plan, error) {
	p := s.newPlan(s.tree.Head(), 1)
	p.deferred, p.lease, p.changeID = true, s.Header.StagedCommit.GetLease(), c.Id
	source, err := p.sourceOf(c.Change)
	switch file := p.base.File(path); {
	case err != nil:
	case restores(c):
		err = p.restoreFile(path, file, source.File(path))
	case file != nil:
		err = p.take(c.Change, path, file)
	case !c.Change.Recursive || p.base.IsEmpty(sourcePath(c.Change)):
		err = p.add(c, "") // It finds nothing, and knows whether that is an error.
	}
	// The check may have passed these.
	for _, e := range p.inOrder() {
		if e.ifVersion != nil {
			p.checkCondition(e.path, p.base.File(e.path), e.ifVersion)
		}
	}
	return p, cmp.Or(err, p.verdict())
}
