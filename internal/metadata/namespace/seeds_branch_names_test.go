package namespace

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// branchMeant is the branch with that name and ID, or without an ID the last that had the name. It may have ended.
func (m *model) branchMeant(name string, id uint64) *modelTxn {
	if id == 0 {
		return m.lives[name]
	} else if t := m.branches[id]; t != nil && t.ref == name {
		return t
	}
	return nil
}

// branchID is what the owner of an open branch sends: its ID if it has had the name from another, and else 0.
func (m *model) branchID(name string) uint64 {
	if t := m.open[name]; t != nil && t.previous != nil {
		return t.lease
	}
	return 0
}

// needsID reports whether a branch's predecessor has ended within a day.
func (s *sim) needsID(t *modelTxn) bool {
	needs := t != nil && t.previous != nil && s.nowMs-t.previous.endedMs < dayMs
	s.reachIf(needs, "branch's ID asked for")
	return needs
}

// decideMerge returns the answer to a merge that must leave alone whatever branch is open under its name.
func (s *sim) decideMerge(commit *pb.CommitTransaction) (want ending, decided bool) {
	name, key := commit.Transaction, commit.Options.GetIdempotencyKey()
	if !names.IsName(name) {
		return ending{}, false
	}
	t := s.branchMeant(name, commit.BranchId)
	if t == nil {
		return ending{code: errs.NotFound}, true
	}
	open := s.open[name] == t
	used, found := s.keys[key]
	rerun := open && t.waiting == nil && !t.busy && used.changes == t.spelled()
	s.reachIf(t != s.lives[name], "former branch meant by its ID")
	switch {
	case commit.BranchId == 0 && s.needsID(t) && (t.end.version == 0 || used.version != t.end.version):
		return ending{code: errs.Invalid}, true
	case t.end.version != 0 && (!found || used.version == t.end.version):
		if !found && key != "" {
			s.keys[key] = modelKey{changes: "forgotten, and so like no others", version: t.end.version, usedMs: s.nowMs}
		}
		s.noteMerge(t, key)
	case commit.BranchId == 0 && slices.Contains(used.branches, name) && !rerun:
		s.reached["former branch meant by its key"] = true
		return ending{code: errs.Invalid}, true
	case found && !open:
		return ending{code: errs.Invalid}, true
	}
	return t.end, !open
}

// noteMerge follows a commit that was answered with a version.
func (m *model) noteMerge(t *modelTxn, key string) {
	if used, found := m.keys[key]; found && t.branch {
		used.branches = append(used.branches, t.ref)
		m.keys[key] = used
	}
}

// decideDeletion is decideMerge for an abort.
func (s *sim) decideDeletion(abort *pb.Abort) (want ending, decided bool) {
	switch t := s.branchMeant(abort.Transaction, abort.BranchId); {
	case abort.BranchId == 0 && s.needsID(t):
		return ending{code: errs.Invalid}, true
	case abort.BranchId == 0 || t != nil && t == s.lives[t.ref]:
		return ending{}, false
	case t == nil:
		return ending{code: errs.NotFound}, true
	case t.end.version != 0:
		return ending{code: errs.Conflict}, true
	}
	return ending{}, true
}

// endBranchAgain merges or deletes a branch as a job that runs again would, when the name may have gone to another.
func (s *sim) endBranchAgain() {
	if len(s.branches) == 0 {
		return
	}
	t := s.branches[oneOf(s, keysOf(s.branches)...)]
	if s.open[t.ref] == t && s.oneIn(4) {
		s.mergeAgainADayLater(t)
		return
	}
	id := oneOf(s, 0, 0, t.lease, t.lease, t.lease+1)
	if s.oneIn(4) {
		s.send(&pb.Command{Request: s.newID(), Op: &pb.Command_Abort{Abort: &pb.Abort{Transaction: t.ref, BranchId: id}}})
		return
	}
	merge := &pb.CommitTransaction{Transaction: t.ref, BranchId: id, Options: s.drawOptions(t.changes)}
	if s.oneIn(2) {
		merge.Options.IdempotencyKey = "merge " + t.ref
	}
	s.send(&pb.Command{Request: s.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: merge}})
}

// mergeAgainADayLater repeats a merge by its key alone, about when a later branch of the name no longer needs its ID.
func (s *sim) mergeAgainADayLater(t *modelTxn) {
	merge := func(id uint64) {
		commit := &pb.CommitTransaction{Transaction: t.ref, BranchId: id, Options: &varvepb.CommitOptions{IdempotencyKey: "merge " + t.ref}}
		s.send(&pb.Command{Request: s.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: commit}})
	}
	merge(t.lease)
	s.send(&pb.Command{Request: s.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{Branch: t.ref}}})
	if later := s.open[t.ref]; later != nil {
		s.write(t.ref, s.putting(s.drawPath(s.seenBy(later))))
	}
	s.nowMs += dayMs - s.Uint64N(2)
	merge(0)
}
