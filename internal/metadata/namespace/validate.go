package namespace

import (
	"iter"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// check goes on looking for conflicts, stale paths and degraded packs, and reports whether nothing is left to look at.
func (s step) check(l *pb.StagedCommit, lease *pb.Lease, b apply.Budget) (done bool) {
	if !l.IntentsChecked {
		s.checkIntents(l, lease, b)
	}
	if l.IntentsChecked && !l.ClaimsChecked {
		l.ClaimsChecked = s.checkClaims(l, lease, b)
	}
	done = l.ClaimsChecked && len(l.Stale) == 0
	if done && l.Recheck && len(l.Conflicts) == 0 {
		l.Reset()
		l.Lease, done = lease.Id, false
	}
	return done
}

func (s step) checkClaims(l *pb.StagedCommit, lease *pb.Lease, b apply.Budget) (done bool) {
	if lease.Transaction.Base == s.Header.Head {
		return true
	}
	claims := s.Rows.Scan(schema.NumberTextKey(schema.Claims, l.Lease, l.Claim), schema.NumberKey(schema.Claims, l.Lease+1))
	defer claims.Close()
	for first := true; claims.Valid(); claims.Next() {
		l.Claim = string(claims.Key()[schema.NumberedBytes:])
		if !first && (b.Spent() || len(l.Stale) >= staleAtOnce) {
			return false
		}
		first = false
		if !s.checkClaim(l, lease, s.isShallow(lease.Id, l.Claim), b) {
			return false
		}
	}
	return true
}

func (s step) checkIntents(l *pb.StagedCommit, lease *pb.Lease, b apply.Budget) {
	t, head, stalled, start := lease.Transaction, s.tree.Head(), len(l.Mend) > 0, l.From
	intents := s.Rows.Scan(schema.NumberTextKey(schema.Intents, l.Lease, l.From), schema.NumberKey(schema.Intents, l.Lease+1))
	defer intents.Close()
	l.Mend = nil
	staged := l == s.Header.StagedCommit
	if staged && start == "" {
		s.owedBytes = 0 // The check may have begun again.
	}
	// A commit that is made in this entry, on the newest version, has met no other.
	arrays, heedsArrays := s.arraysOf(lease), s.heedsArrays(t) && (staged || t.Base != s.Header.Head)
	for n := 0; intents.Valid() && (n == 0 || !b.Spent()) && len(l.Mend) < blocks.MaxPacksToMend; n++ {
		path, intent := tree.PathOf(intents, schema.NumberedBytes, 0), &pb.Intent{}
		intents.Read(intent)
		intents.Next()
		// A commit that has lost waits for no mending.
		if s.review == nil && (len(l.Conflicts) == 0 || s.Header.Level < level.Two) {
			s.blocks.FindDegraded(l, intent)
		}
		// Past a degraded pack it only gathers more to mend, and will come this way again.
		if len(l.Mend) > 0 {
			continue
		}
		if heedsArrays && !intent.Implied {
			arrays.check(l, path)
		}
		file, changed := head.LastChange(path)
		if t.Kind == pb.Transaction_KIND_LONG && changed > max(t.Base, intent.Base) {
			s.contest(l, lease, path, intent)
		} else if intent.IfVersion != nil && *intent.IfVersion != file.GetBirth() {
			if !s.doubtCopy(l, lease, path, intent) {
				s.addConflict(l, path)
			}
		} else {
			s.setYields(lease, path, intent, false)
			s.doubtPath(l, t, path, intent, file)
		}
		tally(l, 1, intent, file)
		if staged {
			s.owedBytes += foldBytes(path, intent, file)
		}
		l.From = path + "\x00"
	}
	if len(l.Mend) > 0 && (l.From != start || !stalled && l.StalledMs == 0) {
		l.StalledMs = s.Header.LoggedMs
	}
	if len(l.Mend) == 0 {
		l.StalledMs = 0
		l.IntentsChecked = !intents.Valid()
		if l.IntentsChecked {
			l.From = ""
		}
	}
}

// checked reports whether the check of the intents has passed a path.
func checked(l *pb.StagedCommit, path string) bool { return l.IntentsChecked || path < l.From }

// tally counts in, or out again, what an intent would do to the file at its path.
func tally(l *pb.StagedCommit, sign int64, intent *pb.Intent, file *pb.File) {
	if intent != nil && !intent.Yields {
		l.Files += sign * (countOf(intent.File) - countOf(file))
		l.Bytes += sign * int64(intent.File.GetSize()-file.GetSize())
		l.Changes += uint64(sign * max(countOf(intent.File), countOf(file)))
	}
}

// checkClaim looks under a claimed folder for a file that has come, changed or gone since the base. One that
// has gone may have no intent to guard it, since a restore leaves alone what is already as it should be.
func (s step) checkClaim(l *pb.StagedCommit, lease *pb.Lease, shallow bool, b apply.Budget) (done bool) {
	t, under, arrays := lease.Transaction, l.Claim, s.arraysOf(lease)
	guard := s.heedsArrays(t) && names.IsZarrMetadata(l.Claim)
	if guard {
		under = tree.FolderOf(l.Claim)
	}
	look := func(path string, then, now *pb.File) {
		switch {
		case then.GetBirth() == now.GetBirth() && (now != nil || !s.changedSince(t.Base, path)):
		case t.Kind == pb.Transaction_KIND_IMPLICIT:
			markStale(l, path)
		case shallow && arrays.liesBeneath(l.Claim, path):
		case guard:
			_, changed := s.tree.Head().LastChange(path)
			s.checkGuard(l, lease, l.Claim, path, changed)
		case intentAt(s.Rows, lease.Id, path) == nil:
			tally(l, 1, s.contest(l, lease, path, nil), now)
		}
	}
	from, atBase := l.From, tree.At(s.Rows, s.Header, t.Base)
	l.From = ""
	if !isFolder(under) {
		look(l.Claim, atBase.File(l.Claim), s.tree.Head().File(l.Claim))
		return true
	}
	if from == "" {
		s.doubtFolder(l, t, under)
	}
	atBase.WithTombstones = t.Base < s.Header.Oldest
	for {
		skipped := ""
		tree.WalkBoth(atBase, s.tree.Head(), under, from, func(path string, then, now *pb.File) bool {
			if shallow {
				skipped = arrays.beneath(l.Claim, path)
			}
			look(path, then, now)
			if path != from && (b.Spent() || len(l.Stale) >= staleAtOnce) {
				l.From = path
			}
			return l.From == "" && skipped == ""
		})
		if skipped == "" {
			return l.From == ""
		}
		from = pastFolder(skipped)
		if l.From != "" || b.Spent() {
			l.From = from
			return false
		}
	}
}

// changedSince also knows of a file that has come and gone again.
func (s step) changedSince(base uint64, path string) bool {
	_, changed := s.tree.Head().LastChange(path)
	return changed > base
}

// meetStagedCommit comes before any other commit's change to a path. If the staged commit has its version, its own change
// to the path goes into the tables first. If it is being checked, what the check has passed must stay true, so that its
// last entry has nothing left to look for: an implicit transaction notes the path as stale, and for a long transaction it is contested.
func (s step) meetStagedCommit(path string, before, after *pb.File) {
	l := s.Header.StagedCommit
	if l == nil {
		return
	}
	intent := intentAt(s.Rows, l.Lease, path)
	if l.Version != 0 && intent != nil {
		s.fold(l, path, intent)
	}
	if l.Version != 0 || before == nil && after == nil {
		return
	}
	if names.IsZarrMetadata(path) {
		s.meetArray(l, path)
		l = s.Header.StagedCommit
	}
	lease, passed, read := s.leases.Open[l.Lease], checked(l, path), claimed(s.Rows, l.Lease, path)
	if l.IntentsChecked && s.heedsArrays(lease.Transaction) {
		s.meetGuards(l, lease, path)
	}
	if passed {
		tally(l, -1, intent, before)
	}
	switch long := lease.Transaction.Kind == pb.Transaction_KIND_LONG; {
	case long && passed && (intent != nil || read):
		intent = s.contest(l, lease, path, intent)
	case passed && intent != nil && intent.IfVersion != nil && !s.doubtCopy(l, lease, path, intent) && !doubtSource(l, lease.Transaction, intent):
		// The commit that came first may be this one's twin, with the same idempotency key.
		if len(l.Conflicts) > 0 && s.Header.Level >= level.Two {
			s.addConflict(l, path)
		} else if s.prejudgeTransaction(lease, lease.Transaction.Commit) == nil {
			s.discard(lease, errConflict(s.Header, "a condition failed", []*varvepb.PathVersion{{Path: path, Version: s.Header.Head * uint64(countOf(after))}}))
		}
	case !long && read:
		markStale(l, path)
	}
	if passed {
		tally(l, 1, intent, after)
	}
}

// bytesToMeet is the most that meetStagedCommit may write for a path.
func (s step) bytesToMeet(path string) int {
	l := s.Header.StagedCommit
	if l == nil {
		return 0
	}
	intent, folded := intentAt(s.Rows, l.Lease, path), &pb.File{}
	if intent != nil && l.Version != 0 {
		s.Rows.Get(schema.TextKey(schema.Files, path), folded)
	}
	return intent.SizeVT() + folded.SizeVT()
}

// meetsTooMuch reports whether one entry cannot meet the staged commit at all of some paths.
func (s step) meetsTooMuch(paths iter.Seq[string]) bool {
	if s.Header.StagedCommit == nil {
		return false
	}
	bytes := 0
	for path := range paths {
		bytes += s.bytesToMeet(path)
		if bytes > maxEntryBytes {
			return true
		}
	}
	return false
}

// claimsOver yields, in order, a transaction's claims on a path and on the folders that it lies in.
func claimsOver(rows *tables.Reader, lease uint64, path string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for end := range len(path) + 1 {
			if claim := path[:end]; (isFolder(claim) || claim == path) && schema.Marked(rows, schema.NumberTextKey(schema.Claims, lease, claim)) && !yield(claim) {
				return
			}
		}
	}
}

func claimed(rows *tables.Reader, lease uint64, path string) bool {
	for range claimsOver(rows, lease, path) {
		return true
	}
	return false
}

func isFolder(path string) bool { return path == "" || path[len(path)-1] == '/' }
