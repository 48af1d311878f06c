package namespace

import (
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A path is contested if a long transaction has written or claimed it, and another commit has changed it since the base.
// The check of a commit decides each such path. A commit that fails leaves the transaction reading just what it did.

// The ways to resolve contested paths.
const (
	ours   = "ours"
	theirs = "theirs"
)

func checkOnConflict(how string) error {
	if how != "" && how != ours && how != theirs {
		return errs.New(errs.Invalid, "a conflict is resolved by %q or %q, not %.40q", ours, theirs, how)
	}
	return nil
}

// contest decides a contested path, and returns the intent that the path now has. Either intent may be nil.
func (s step) contest(l *pb.StagedCommit, lease *pb.Lease, path string, intent *pb.Intent) *pb.Intent {
	t := lease.Transaction
	switch {
	case t.OnConflict == "" || t.OnConflict == ours && intent.GetConditional() || t.OnConflict == theirs && intent.GetMoved():
		s.addConflict(l, path)
	case intent != nil:
		s.setYields(lease, path, intent, t.OnConflict == theirs)
	case t.OnConflict == ours:
		intent = &pb.Intent{File: tree.At(s.Rows, s.Header, t.Base).File(path), Implied: true}
		s.blocks.Reference(intent.File)
		s.Batch.Put(schema.NumberTextKey(schema.Intents, lease.Id, path), intent)
		t.Intents++
		s.blocks.NoteLate(l, intent)
		if intent.File != nil {
			noteSourceChanged(l)
		}
		s.leases.Renew(lease, s.Header.LoggedMs)
	}
	return intent
}

func (s step) setYields(lease *pb.Lease, path string, intent *pb.Intent, yields bool) {
	if intent.Yields != yields && s.review == nil {
		intent.Yields = yields
		s.Batch.Put(schema.NumberTextKey(schema.Intents, lease.Id, path), intent)
	}
}

func (s step) addConflict(l *pb.StagedCommit, path string) {
	if s.review != nil {
		s.review.add(path)
	} else {
		l.Conflicts = withPath(l.Conflicts, path)
	}
}

func withPath(paths []string, path string) []string {
	if i, found := slices.BinarySearch(paths, path); !found && len(paths) < maxPathsInError {
		return slices.Insert(paths, i, strings.Clone(path)) // Else it would keep its whole entry in memory.
	}
	return paths
}

// hasLost reports whether a commit has conflicts, and no reason to look for more.
// Whoever then chooses a side does so for the paths that were listed, so the list must be whole.
func (s step) hasLost(l *pb.StagedCommit, t *pb.Transaction) bool {
	implicit := t.Kind == pb.Transaction_KIND_IMPLICIT
	enough := l.ClaimsChecked || len(l.Conflicts) == maxPathsInError || implicit && l.IntentsChecked ||
		s.Header.Level < level.Two && (implicit || len(l.Mend) > 0)
	return len(l.Conflicts) > 0 && enough || len(l.Doubts) > 0 && l.ClaimsChecked
}

// lose answers a commit with its conflicts, or if it has none with its doubts. So whoever overrides those overrides nothing else.
func (s step) lose(lease *pb.Lease, l *pb.StagedCommit) *pb.Result {
	t, lost, doubted := lease.Transaction, l.Conflicts, len(l.Conflicts) == 0
	if doubted {
		lost = l.Doubts
	}
	paths := make([]*varvepb.PathVersion, len(lost))
	for i, path := range lost {
		paths[i] = &varvepb.PathVersion{Path: path, Version: s.tree.Head().File(path).GetBirth()}
	}
	what := "another commit came first"
	if doubted {
		what = explainDoubt(t)
	} else if t.Kind == pb.Transaction_KIND_IMPLICIT {
		what = "a condition failed"
	} else if s.heedsArrays(t) && slices.ContainsFunc(l.Conflicts, names.IsZarrMetadata) {
		what = "another commit came first in a Zarr array whose metadata one of the two has changed, so values could land in the wrong cells"
	} else if t.OnConflict == ours {
		what = `a condition no longer holds, and "ours" does not override it`
	} else if t.OnConflict == theirs {
		what = `a file was moved to where another commit came first, and "theirs" would leave it nowhere`
	}
	err := errConflict(s.Header, what, paths)
	if len(paths) == maxPathsInError {
		err.Message += "; there may be more paths than are listed"
	}
	if t.Kind == pb.Transaction_KIND_LONG {
		err.Message += "; " + t.Ref + " stays open, with all that it holds"
		t.Contested, t.ContestedAt = lost, s.Header.Head
	}
	result := apply.Failed(err)
	s.conclude(lease, result)
	return result
}

// markConditions marks what a write to a transaction changes at or under a path that has a condition.
func (p *plan) markConditions(changes []*pb.Change) {
	for _, c := range changes {
		if c.Change.IfVersion == nil && c.IfEtag == "" {
			continue
		}
		if e := p.edits.Find(c.Change.Path); e != nil {
			e.conditional = true
		}
		if c.Change.Recursive {
			for _, e := range p.edited {
				e.conditional = e.conditional || strings.HasPrefix(e.path, c.Change.Path)
			}
		}
	}
}

// rewrite gives a new intent what it takes over from the old one. To write a path that a conflict has listed is to answer that
// conflict. But a condition is checked against the transaction, and says nothing of the newest version, so it answers none.
func (s step) rewrite(t *pb.Transaction, path string, old, intent *pb.Intent, e *edit) {
	intent.Base, intent.Conditional = old.GetBase(), e.conditional || old.GetConditional()
	intent.Moved = e.moved || old.GetMoved() && e.after != nil
	if _, listed := slices.BinarySearch(t.Contested, path); listed && !e.conditional && !s.takesBack(t, old, e) {
		intent.Base, intent.Conditional, intent.Moved = t.ContestedAt, false, e.moved
	}
}

// takesBack reports whether an edit only gets the transaction's own file out of the way. That says nothing of the other side's.
func (s step) takesBack(t *pb.Transaction, old *pb.Intent, e *edit) bool {
	return s.Header.Level >= level.Two && e.after == nil &&
		(e.movedAway || old.GetMoved() || e.before == nil || tree.At(s.Rows, s.Header, t.Base).File(e.path) == nil)
}

// movesFromBase reports whether a long transaction's move of a file takes away a path of its base, now or by an earlier move.
// One that it has only written under another name first is as good as put.
func (p *plan) movesFromBase(path string, file *pb.File) bool {
	if p.lease == 0 || p.deferred {
		return false
	}
	return file.Birth != tree.Unborn || intentAt(p.Rows, p.lease, path).GetMoved() || tree.At(p.Rows, p.Header, p.base.Version).File(path) != nil
}
