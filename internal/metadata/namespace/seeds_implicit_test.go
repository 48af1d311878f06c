package namespace

import (
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// modelWrite is a write that a transaction accepted, with the trees that its refs then meant.
type modelWrite struct {
	commit  *pb.Commit
	sources map[string]files
}

func (m *model) sourcesOf(changes []*pb.Change) map[string]files {
	sources := map[string]files{}
	for _, c := range changes {
		ref := sourceRef(c.Change)
		if version, found := m.versionOf(ref); found && ref != "" {
			sources[ref] = m.history[version].files.under(m.folders[ref])
		}
	}
	return sources
}

func covers(claim, path string) bool {
	return path == claim || (claim == "" || strings.HasSuffix(claim, "/")) && strings.HasPrefix(path, claim)
}

// asOneCommit plans an implicit transaction's changes as a small commit on top of a version.
func (s *sim) asOneCommit(t *modelTxn, version uint64) planner {
	p := planner{model: s.model, tree: s.history[version].files, edits: edits{}, faults: faults{}}
	for _, w := range t.writes {
		p.protection, p.sources = w.commit.Protection, w.sources
		for _, change := range w.commit.Changes {
			p.add(change)
		}
	}
	if len(p.edits) == 0 && !slices.ContainsFunc(t.changes, restores) {
		p.faults.add(errs.NotFound)
	}
	return p
}

// judgeImplicit wants an implicit transaction to do just what its changes would do to the head as a small commit, or else to fail as that
// would have at some moment of its life. This knows nothing of claims and stale paths, so it tells whether they are enough.
func (s *sim) judgeImplicit(t *modelTxn, options *varvepb.CommitOptions, result *pb.Result) {
	code := result.Error.GetCode()
	if s.watches() && s.judgeRefs(t, code) {
		return
	}
	if code == "" {
		p := s.asOneCommit(t, s.newest())
		if p.faults.certain() || !t.whole || !t.readable {
			breakf("%s made a version, with whole uploads %v, readable files %v, and one commit would fail with %v", t.ref, t.whole, t.readable, p.faults)
		}
		s.reachIf(t.base < s.newest(), "spill over other commits")
		s.reachIf(!maps.EqualFunc(p.edits, t.edits, func(a, b plainEdit) bool { return a.file.equals(b.file) }), "spill planned again")
		s.makeVersion(p.edits, options, t.spelled(), authorOf(t, options))
		wantEnding(result, ending{version: s.newest()})
		return
	}
	hasCondition := slices.ContainsFunc(t.changes, func(c *pb.Change) bool { return c.Change.IfVersion != nil })
	if code == errs.Conflict && !hasCondition {
		breakf("%s has no condition, and got %v", t.ref, result)
	}
	allowed := t.faults.has(code) || code == errs.Conflict && !t.exact && s.conditionsMet(t)
	for version := t.base; version <= s.newest() && !allowed; version++ {
		allowed = s.asOneCommit(t, version).faults.has(code)
		s.reachIf(allowed && version > t.base, "spill failed by a later commit")
	}
	if s.reached["spill failed"] = true; !allowed {
		breakf("%s got %v, which one commit would not have at any version from %d on", t.ref, result, t.base)
	}
}

// conditionsMet reports whether a commit since the base has changed a path on which an implicit transaction's change has a condition.
func (s *sim) conditionsMet(t *modelTxn) bool {
	for _, version := range s.history[t.base+1:] {
		for _, path := range version.changed {
			if slices.ContainsFunc(t.changes, func(c *pb.Change) bool { return c.Change.IfVersion != nil && covers(c.Change.Path, path) }) {
				return true
			}
		}
	}
	return false
}

// mayHoldUp reports whether a commit may be told to wait, which only an implicit transaction that reads one of its paths can ask.
func (s *sim) mayHoldUp(all edits) bool {
	for _, t := range s.open {
		if t.kind == pb.Transaction_KIND_IMPLICIT && t.waiting != nil && !t.busy || s.holdsWriters(t) {
			for path := range all {
				if slices.ContainsFunc(t.claims, func(claim string) bool { return covers(claim, path) }) {
					s.reached["commit held up"] = true
					return true
				}
			}
		}
	}
	return false
}

// overfillsJobs reports whether an implicit transaction has no room for the jobs of a write.
func (s *sim) overfillsJobs(t *modelTxn, commit *pb.Commit) bool {
	jobs := len(s.machine.leases.Open[t.lease].Transaction.Jobs)
	for _, c := range commit.Changes {
		if c.Change.Recursive {
			jobs++
		}
	}
	return t.kind == pb.Transaction_KIND_IMPLICIT && jobs > schema.MaxPieceChanges
}

// implicitSights returns what implicit transactions must hold, though no query may read it.
func (s *sim) implicitSights() (all []sight) {
	for _, ref := range keysOf(s.open) {
		if t := s.open[ref]; t.kind == pb.Transaction_KIND_IMPLICIT && !t.busy && len(t.faults) == 0 && !s.mayBePlannedAgain(t) {
			all = append(all, sight{ref, t.base, s.seenBy(t)})
		}
	}
	return all
}

// mayBePlannedAgain reports whether an implicit transaction's intents may be partly those of its base and partly those of later versions.
func (s *sim) mayBePlannedAgain(t *modelTxn) bool {
	return t.base < s.newest() && t.lease == s.machine.header.StagedCommit.GetLease()
}

// intentsOf returns how many paths a transaction must say that it changes.
func (r reader) intentsOf(t *modelTxn) (count int) {
	if !t.triedOurs && (t.kind != pb.Transaction_KIND_IMPLICIT || !r.mayBePlannedAgain(t)) {
		return len(t.edits)
	}
	rows := r.rows.ScanPrefix(schema.NumberKey(schema.Intents, t.lease))
	defer rows.Close()
	for ; rows.Valid(); rows.Next() {
		count++
	}
	return count
}

func (r reader) checkImplicit() {
	for _, in := range r.implicitSights() {
		list := &pb.List{Recursive: true}
		r.ask(&pb.Query{Ref: in.ref, Op: &pb.Query_List{List: list}}, errs.Invalid)
		inside := tree.Of(r.rows, r.machine.header, r.machine.leases.Open[r.open[in.ref].lease])
		page, err := listFiles(inside, list)
		if mustHold(err); !slices.EqualFunc(page.Files, keysOf(in.files), func(f *varvepb.File, path string) bool { return f.Path == path }) {
			breakf("%s holds %v, want %v", in.ref, page.Files, keysOf(in.files))
		}
		for _, path := range keysOf(in.files) {
			locate := &pb.Locate{Path: path, Length: 1 << 60}
			found, err := locateFile(inside, &QueryScratch{}, locate)
			mustHold(err)
			r.checkLocated(&pb.Query{Ref: in.ref, Op: &pb.Query_Locate{Locate: locate}}, found, in.files[path])
		}
	}
}

// raceImplicit has another commit meet what an implicit transaction reads, before its commit or while it is checked.
func (s *sim) raceImplicit() {
	if len(s.open) > maxOpenInSim {
		return
	}
	t := s.beginNow(pb.Transaction_KIND_IMPLICIT)
	read := s.drawPath(s.seenBy(t))
	change := &varvepb.Change{Path: read, Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{MissingOk: true}}}
	if s.oneIn(2) {
		from := &varvepb.Copy{From: read, Move: s.oneIn(3), MissingOk: s.oneIn(2)}
		change = &varvepb.Change{Path: s.drawPath(nil), Op: &varvepb.Change_Copy{Copy: from}}
		if change.Recursive = s.oneIn(3); change.Recursive {
			change.Path, from.From = s.drawFolder(), read[:strings.LastIndex(read, "/")+1]
		}
	}
	s.write(t.ref, &pb.Change{Change: change}, s.putting(s.drawPath(nil)))
	if s.oneIn(2) {
		// A later claim lets the check pause just past this one.
		last := deleting("zz")
		last.Change.GetDelete().MissingOk = true
		s.write(t.ref, last)
		s.commitTransaction(t.ref)
		for i := 0; i < 12 && t.waiting != nil && s.machine.header.StagedCommit.GetClaim() != "zz"; i++ {
			s.advanceOnce()
		}
		s.touch(read)
		return
	}
	steps := []func(){func() { s.touch(read) }, func() { s.commitTransaction(t.ref) }, s.advanceSome}
	for _, i := range s.Perm(len(steps)) {
		steps[i]()
	}
}

// crowdImplicit commits to what an implicit transaction reads before every piece of its work, which must end all the same. Some of its
// changes read the same files, or write to the same folder.
func (s *sim) crowdImplicit() {
	if len(s.open) > maxOpenInSim {
		return
	}
	t, read := s.beginNow(pb.Transaction_KIND_IMPLICIT), []string{"a/", "b/"}
	for range 1 + s.IntN(3) {
		from := oneOf(s, read...)
		copied := &varvepb.Copy{From: from, Move: s.oneIn(2), MissingOk: !s.oneIn(4)}
		change := &varvepb.Change{Path: oneOf(s, "c/", "c/", "d/", "b/", "a/s/"), Recursive: true, Op: &varvepb.Change_Copy{Copy: copied}}
		if s.oneIn(4) {
			change.Path, change.Op = from, &varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: names.VersionRef(s.oldest)}}
		} else if s.oneIn(4) {
			change.Path, change.Op = from, &varvepb.Change_Delete{Delete: &varvepb.Delete{MissingOk: copied.MissingOk}}
		}
		s.deliver(&pb.Command{Request: s.newID(), Op: &pb.Command_Commit{Commit: &pb.Commit{Transaction: t.ref, Changes: []*pb.Change{{Change: change}}}}})
	}
	disturb := func() {
		name := oneOf(s, "x", "y", "s/x")
		if i := s.IntN(2); s.oneIn(3) {
			moved := &varvepb.Copy{From: read[i] + name, Move: true}
			s.write("", &pb.Change{Change: &varvepb.Change{Path: read[1-i] + name, Op: &varvepb.Change_Copy{Copy: moved}}})
		} else {
			s.touch(read[i] + name)
		}
	}
	disturb()
	s.commitTransaction(t.ref)
	for round := 0; t.waiting != nil && len(s.machine.header.Committing) == 1 && len(s.open) <= 2*maxOpenInSim; round++ {
		if round == maxRounds {
			breakf("%s never catches up: %v", t.ref, s.machine.header.StagedCommit)
		}
		disturb()
		s.advanceOnce()
	}
}

// fillJobs gives an implicit transaction as many jobs as it takes, and then more. Small pieces would take too long over that.
func (s *sim) fillJobs() {
	if s.pieceWork < pieceWork || len(s.open) > maxOpenInSim || !s.oneIn(8) {
		return
	}
	t, nothing := s.beginNow(pb.Transaction_KIND_IMPLICIT), deleting("none/")
	nothing.Change.Recursive, nothing.Change.GetDelete().MissingOk = true, true
	s.write(t.ref, slices.Repeat([]*pb.Change{nothing}, schema.MaxPieceChanges)...)
	s.write(t.ref, nothing, s.putting(s.drawPath(nil)))
	jobs := func() int { return len(s.machine.leases.Open[t.lease].GetTransaction().GetJobs()) }
	before := jobs()
	s.advanceOnce()
	s.reachIf(jobs() < before-1, "jobs share an entry")
	s.commitTransaction(t.ref)
}
