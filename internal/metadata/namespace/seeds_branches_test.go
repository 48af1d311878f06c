package namespace

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// resolution is what a long transaction's commit must do just now: fail on the lost paths, or if there are none make these edits.
type resolution struct {
	contested, lost []string
	edits           edits
}

func (t *modelTxn) hasClaimed(path string) bool {
	return slices.ContainsFunc(t.claims, func(claim string) bool { return covers(claim, path) })
}

// lastChanges returns the last version to change each path, of those after the given one.
func (m *model) lastChanges(after uint64) map[string]uint64 {
	last := map[string]uint64{}
	for version := after + 1; version <= m.newest(); version++ {
		for _, path := range m.history[version].changed {
			last[path] = version
		}
	}
	return last
}

func (m *model) overtaken(t *modelTxn) bool {
	return slices.ContainsFunc(keysOf(m.lastChanges(t.base)), t.hasClaimed)
}

func (m *model) resolve(t *modelTxn, how string) resolution {
	r, changed := resolution{edits: maps.Clone(t.edits)}, m.lastChanges(t.base)
	for _, path := range keysOf(changed) {
		if _, written := t.edits[path]; changed[path] <= t.since[path] || !written && !t.hasClaimed(path) {
			continue
		}
		switch r.contested = append(r.contested, path); {
		case how == theirs && !t.edits[path].moved:
			delete(r.edits, path)
		case how == ours && !t.conditional[path]:
			r.edits[path] = plainEdit{file: m.seenBy(t)[path]}
		default:
			r.lost = append(r.lost, path)
		}
	}
	r.lost = slices.Compact(slices.Sorted(slices.Values(append(r.lost, m.lostArrays(t, how, changed)...))))
	return r
}

// judgeConflict wants every lost path listed, at its present version.
func (s *sim) judgeConflict(t *modelTxn, want resolution, got *errs.Error) {
	base, head, changed := s.history[t.base].files, s.history[s.newest()].files, s.lastChanges(t.base)
	untrue := func(p *varvepb.PathVersion) bool {
		return !slices.Contains(want.lost, p.Path) || p.Version != head[p.Path].at()
	}
	if got.Head != s.newest() || len(got.Paths) == 0 || slices.ContainsFunc(got.Paths, untrue) || len(got.Paths) != len(want.lost) {
		breakf("%s got %v at %d on %v, want the paths %v", t.ref, got, got.Head, got.Paths, want.lost)
	}
	t.told = got
	for _, path := range want.lost {
		_, written := t.edits[path]
		s.reachIf(!written && !describesArray(path), "conflict by claim")
		s.reachIf(!written && !t.hasClaimed(path) && describesArray(path), "conflict by an array")
		s.reachIf(written && changed[path] == 0, "conflict by a guard")
		s.reachIf(written && changed[path] <= s.oldest && base[path] == nil && head[path] == nil, "conflict by expired deletion")
		s.reachIf(len(want.lost) < len(want.contested) && t.conditional[path], "condition outlasts ours")
	}
}

func (s *sim) noteResolved(t *modelTxn, r resolution, how string) {
	s.reachIf(t.branch, "branch merged")
	s.reachIf(t.told != nil && how == "", "resolved by writing again")
	for _, path := range r.contested {
		_, written := t.edits[path]
		s.reached["resolved by "+how] = true
		s.reachIf(!written && r.edits[path].file != nil, "ours puts a file back")
		s.reachIf(s.machine.header.StagedCommit.GetLease() == t.lease, "resolved in pieces")
	}
}

// noteRewrites remembers conditions, and lets a write without one answer the conflict that listed its path.
// To take back the transaction's own file answers none.
func (s *sim) noteRewrites(t *modelTxn, changes []*pb.Change, written edits) {
	movedAway := map[string]bool{}
	for _, e := range written {
		movedAway[e.movedFrom] = true
	}
	for path, e := range written {
		movedNow := e.movedFrom != "" && (s.history[t.base].files[e.movedFrom] != nil || t.edits[e.movedFrom].moved)
		e.moved = movedNow || t.edits[path].moved && e.file != nil
		switch {
		case slices.ContainsFunc(changes, func(c *pb.Change) bool { return c.Change.IfVersion != nil && covers(c.Change.Path, path) }):
			t.conditional[path] = true
		case e.file == nil && (movedAway[path] || t.edits[path].moved || s.seenBy(t)[path] == nil || s.history[t.base].files[path] == nil):
		case slices.ContainsFunc(t.told.GetPaths(), func(p *varvepb.PathVersion) bool { return p.Path == path }):
			t.since[path], t.conditional[path], e.moved = t.told.Head, false, movedNow
		}
		written[path] = e
	}
}

func (m *model) isSnapshotsName(name string) bool {
	_, taken := m.snapshots[name]
	_, removed := m.removedSnapshots[name]
	return taken || removed
}

func (s *sim) noteBranch(t *modelTxn, begun *pb.Result) {
	if begun.Outcome.GetBranchId() != t.lease {
		breakf("got %v, want the branch ID %d", begun, t.lease)
	}
	t.branch, t.lifeMs, s.branches[t.lease] = true, math.MaxUint64, t
	t.previous = s.lives[t.ref]
	s.reachIf(t.previous != nil, "branch's name used again")
	s.reachIf(t.base < s.oldest, "branch behind retention")
	delete(s.ended, t.ref)
}

// branchSome draws from the names of snapshots.
func (s *sim) branchSome() {
	if s.oneIn(2) {
		defer s.endBranchAgain()
	}
	name := fmt.Sprint("paper-", s.IntN(4))
	if s.open[name] != nil && s.oneIn(2) {
		remove := s.abortingOwn(name)
		remove.Request = s.newID()
		s.send(remove)
	} else if len(s.open) < maxOpenInSim {
		s.send(&pb.Command{Request: s.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{Branch: name, Ref: oneOf(s, "", s.drawRef())}}})
	}
}

// contestSome has another commit come first, and the transaction try until it wins, at times by writing again what it was told of.
func (s *sim) contestSome() {
	t := s.open[s.drawTransaction()]
	if t == nil || t.kind != pb.Transaction_KIND_LONG {
		return
	}
	for i := 0; i < 3 && s.open[t.ref] == t && len(s.open) <= maxOpenInSim; i++ {
		if s.oneIn(2) {
			s.touch(oneOf(s, append(keysOf(t.edits), s.drawPath(s.seenBy(t)))...))
		}
		// A query comes between batches, when the transaction's row is up to date.
		if s.open[t.ref] == t && !t.busy && !s.machine.leases.IsUnsaved(t.lease) {
			got, want := reviewed(&s.batch.Reader, s.machine.header, t.ref, 1+i*40), s.resolve(t, "").lost
			if !slices.Equal(got, want) {
				breakf("the review of %s marks %q, want %q", t.ref, got, want)
			}
		}
		s.commitTransaction(t.ref)
		for i := 0; i < 8 && t.waiting != nil; i++ {
			s.advanceOnce()
		}
		s.checkSome()
		for _, listed := range t.told.GetPaths() {
			if !s.oneIn(3) {
				s.write(t.ref, s.putting(listed.Path))
			}
		}
	}
}
