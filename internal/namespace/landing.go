package namespace

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/errs"
	"github.com/tidewater-imaging/varve/internal/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	maxCommitting = 256
	// A commit waits this long for upkeep to mend its packs, and names at most so many at a time.
	mendPatienceMs = 15_000
	maxPacksToMend = 256
	// workPerIntent is about what one costs to check and to fold.
	workPerIntent = 16
)

// commitTransaction commits a small transaction at once, and has a large one wait its turn to land.
func (s step) commitTransaction(commit *pb.CommitTransaction, id *varvepb.RequestId) *pb.Result {
	ref := commit.GetTransaction()
	if err := CheckOptions(commit.GetOptions()); err != nil {
		return failed(err)
	}
	switch fate, err := readFate(s.rows, s.header, ref); {
	case fate == nil:
		return failed(errs.New(errs.Unknown, "%s", errs.From(err, errs.Unknown).Message))
	case fate.Version != 0:
		return replayed(fate.Version)
	case fate.Error.GetCode() == errs.Conflict:
		return failed(fate.Error)
	}
	lease, err := s.use(ref)
	if err != nil {
		return failed(err)
	}
	t := lease.Transaction
	switch {
	case t.Kind == pb.Transaction_KIND_READ_ONLY:
		return failed(errs.New(errs.Invalid, "%s is read-only; abort it", ref))
	case t.Commit != nil:
		return failed(errBusy(ref))
	}
	options := cmp.Or(commit.Options, &varvepb.CommitOptions{})
	options.RequestId, options.Author = id, cmp.Or(options.Author, t.Author)
	if result := s.commitAtOnce(lease, options); result != nil {
		return result
	}
	if len(s.header.Committing) >= maxCommitting {
		return failed(errs.New(errs.Overloaded, "too many large commits are waiting; nothing was applied"))
	}
	t.Commit, s.header.Committing = options, append(s.header.Committing, lease.Id)
	return failed(errLanding())
}

// dropUnusedSpill follows every answer to a commit. A spill serves one attempt, so if it is still open and does not wait to
// land, its request was answered without it, as a repeated one is, and nobody will come back for it.
func (s step) dropUnusedSpill(commit *pb.CommitTransaction) {
	if !strings.HasPrefix(commit.GetTransaction(), spillPrefix) {
		return
	}
	fate, _ := readFate(s.rows, s.header, commit.Transaction)
	if lease := s.leases.open[fate.GetLease()]; lease != nil && lease.Transaction.Commit == nil {
		s.discard(lease, nil)
	}
}

// commitAtOnce is nil if the transaction needs more than this entry.
func (s step) commitAtOnce(lease *pb.Lease, options *varvepb.CommitOptions) *pb.Result {
	t, l, b := lease.Transaction, &pb.Landing{Lease: lease.Id}, s.budget()
	if t.Kind == pb.Transaction_KIND_LONG && len(t.Jobs) > 0 {
		return nil // Its fingerprint is not complete.
	}
	if result := s.prejudgeTransaction(lease, options); result != nil {
		return result
	}
	b.until += (piecesPerEntry - 1) * s.pieceWork
	if len(t.Jobs) > 0 || t.Intents*workPerIntent > uint64(piecesPerEntry*s.pieceWork) {
		return nil
	}
	if done, conflict := s.check(l, t.Base, b); conflict != nil {
		s.discard(lease, conflict.CloneVT())
		return failed(conflict)
	} else if !done {
		return nil
	}
	s.publish(lease, l, options)
	intents := s.rows.ScanPrefix(numberKey(tableIntents, lease.Id))
	defer intents.Close()
	for ; intents.Valid(); intents.Next() {
		path, intent := pathOf(intents, numberedBytes, 0), &pb.Intent{}
		intents.Read(intent)
		s.meetLanding(path, s.head().file(path), intent.File)
		s.fold(l, path, intent)
	}
	return succeeded(l.Version)
}

// prejudgeTransaction answers a commit that is decided without looking at its intents, and is else nil.
func (s step) prejudgeTransaction(lease *pb.Lease, options *varvepb.CommitOptions) *pb.Result {
	t := lease.Transaction
	result := s.prejudge(options, fingerprintOf(t))
	switch {
	case result != nil:
	case t.Failure != nil:
		result = failed(t.Failure)
	case t.Kind == pb.Transaction_KIND_SPILL && t.Intents == 0 && len(t.Jobs) == 0 && !t.Restores:
		result = failed(errNothingToCommit())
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
		s.addChore(numberKey(tableIntents, lease.Id))
		s.end(lease, &pb.Fate{Version: result.Outcome.Version})
	} else if t.Kind == pb.Transaction_KIND_SPILL {
		s.discard(lease, nil)
	}
}

// stopWaiting answers the request that a transaction waits to land for.
func (s step) stopWaiting(lease *pb.Lease, result *pb.Result) {
	s.recordLate(lease.Transaction.Commit.RequestId, result)
	lease.Transaction.Commit, s.header.Committing = nil, without(s.header.Committing, lease.Id)
	s.leases.renew(lease, s.header.LoggedMs)
	if l := s.header.Landing; l.GetLease() == lease.Id && l.Version == 0 {
		s.header.Landing = nil
	}
}

// publish makes the version. It costs the same however many intents there are.
func (s step) publish(lease *pb.Lease, l *pb.Landing, options *varvepb.CommitOptions) {
	s.newVersion(options, fingerprintOf(lease.Transaction), l.Changes)
	s.header.Files += uint64(l.Files)
	s.header.Bytes += uint64(l.Bytes)
	l.Version, l.UnixMs, l.From = s.header.Head, s.unixMs, ""
	if lease.Transaction.Commit != nil {
		s.stopWaiting(lease, succeeded(l.Version))
	}
	s.end(lease, &pb.Fate{Version: l.Version})
}

// land does a piece of the landing, or starts the next.
func (s step) land(b budget) {
	h := s.header
	if h.Landing == nil {
		ready := slices.IndexFunc(h.Committing, func(id uint64) bool { return len(s.leases.open[id].Transaction.Jobs) == 0 })
		if ready < 0 {
			return
		}
		h.Landing = &pb.Landing{Lease: h.Committing[ready]}
	}
	l := h.Landing
	if l.Version != 0 {
		s.foldSome(l, b)
		return
	}
	lease := s.leases.open[l.Lease]
	if s.prejudgeTransaction(lease, lease.Transaction.Commit) != nil {
		return
	}
	switch done, conflict := s.check(l, lease.Transaction.Base, b); {
	case conflict != nil:
		s.discard(lease, conflict)
	case done:
		s.publish(lease, l, lease.Transaction.Commit)
	case len(l.Mend) > 0 && h.LoggedMs > l.StalledMs+mendPatienceMs:
		s.conclude(lease, failed(errs.New(errs.Unavailable,
			"some of the uploaded bytes are on stores that are down, and could not be stored again; nothing was applied")))
	}
}

// check goes on looking for conflicts and degraded packs, and reports whether it has reached the end.
func (s step) check(l *pb.Landing, base uint64, b budget) (done bool, conflict *errs.Error) {
	if !l.IntentsChecked {
		if conflict = s.checkIntents(l, base, b); conflict != nil || !l.IntentsChecked {
			return false, conflict
		}
	}
	claims := s.rows.Scan(numberTextKey(tableClaims, l.Lease, l.Claim), numberKey(tableClaims, l.Lease+1))
	defer claims.Close()
	first := true
	for ; claims.Valid(); claims.Next() {
		if l.Claim = string(claims.Key()[numberedBytes:]); !first && b.spent() {
			return false, nil
		}
		first = false
		if done, conflict = s.checkClaim(l, base, b); !done {
			return false, conflict
		}
	}
	return true, nil
}

func (s step) checkIntents(l *pb.Landing, base uint64, b budget) *errs.Error {
	var conflicts []*varvepb.PathVersion
	head, stalled, start := s.head(), len(l.Mend) > 0, l.From
	intents := s.rows.Scan(numberTextKey(tableIntents, l.Lease, l.From), numberKey(tableIntents, l.Lease+1))
	defer intents.Close()
	l.Mend = nil
	for n := 0; intents.Valid() && (n == 0 || !b.spent()) && len(l.Mend) < maxPacksToMend; n++ {
		path, intent := pathOf(intents, numberedBytes, 0), &pb.Intent{}
		intents.Read(intent)
		intents.Next()
		// Past a degraded pack it only gathers more to mend, and will come this way again.
		if s.findDegraded(l, intent); len(l.Mend) > 0 {
			continue
		}
		file, changed := head.lastChange(path)
		if intent.Guarded && changed > base || intent.IfVersion != nil && *intent.IfVersion != file.GetBirth() {
			conflicts = append(conflicts, &varvepb.PathVersion{Path: path, Version: file.GetBirth()})
		}
		l.Files += countOf(intent.File) - countOf(file)
		l.Bytes += int64(intent.File.GetSize() - file.GetSize())
		l.Changes += uint64(max(countOf(intent.File), countOf(file)))
		l.From = path + "\x00"
	}
	if len(l.Mend) > 0 && (l.From != start || !stalled && l.StalledMs == 0) {
		l.StalledMs = s.header.LoggedMs
	}
	if len(conflicts) > 0 {
		return errConflict(s.header, "another commit came first, or a condition failed", conflicts)
	}
	if len(l.Mend) == 0 {
		l.StalledMs = 0
		if l.IntentsChecked = !intents.Valid(); l.IntentsChecked {
			l.From = ""
		}
	}
	return nil
}

// findDegraded notes an upload's packs that have lost a shard since they passed the gate (rule 3).
func (s step) findDegraded(l *pb.Landing, intent *pb.Intent) {
	if !intent.Uploaded || s.stores.down == 0 && !s.stores.anyReplaced && s.header.FaultyPacks == 0 {
		return
	}
	s.packsOf(intent.File, func(pack *blockpb.Pack) bool {
		if !s.stores.whole(pack) && !slices.ContainsFunc(l.Mend, func(id *blockpb.PackId) bool { return samePack(id, pack.Id) }) {
			l.Mend = append(l.Mend, pack.Id)
		}
		return len(l.Mend) < maxPacksToMend
	})
}

// checkClaim looks under a claimed folder for a file that has come, changed or gone since the base. One that
// has gone may have no intent to guard it, since a restore leaves alone what is already as it should be.
func (s step) checkClaim(l *pb.Landing, base uint64, b budget) (done bool, conflict *errs.Error) {
	from := l.From
	if l.From = ""; base == s.header.Head {
		return true, nil
	}
	if !isFolder(l.Claim) {
		if then, now := treeAt(s.rows, s.header, base).file(l.Claim), s.head().file(l.Claim); then.GetBirth() != now.GetBirth() || s.changedSince(base, l.Claim) {
			return false, errCameFirst(s.header, l.Claim, now.GetBirth())
		}
		return true, nil
	}
	atBase := treeAt(s.rows, s.header, base)
	atBase.withGhosts = base < s.header.Oldest
	walkBoth(atBase, s.head(), l.Claim, from, func(path string, then, now *pb.File) bool {
		if then.GetBirth() != now.GetBirth() || now == nil && s.changedSince(base, path) {
			conflict = errCameFirst(s.header, path, now.GetBirth())
		} else if b.spent() && path != from {
			l.From = path
		}
		return conflict == nil && l.From == ""
	})
	return conflict == nil && l.From == "", conflict
}

// changedSince also knows of a file that has come and gone again.
func (s step) changedSince(base uint64, path string) bool {
	_, changed := s.head().lastChange(path)
	return changed > base
}

func errCameFirst(h *pb.Header, path string, version uint64) *errs.Error {
	return errConflict(h, "another commit came first", []*varvepb.PathVersion{{Path: path, Version: version}})
}

// meetLanding comes before any other commit's change to a path. If the landing commit has its version,
// its own change to the path goes into the tables first. If it is being checked, what the check has
// passed must stay true: else it is doomed, so that its last entry has nothing left to look for.
func (s step) meetLanding(path string, before, after *pb.File) {
	l, intent := s.header.Landing, &pb.Intent{}
	if l == nil {
		return
	}
	touched := s.rows.Get(numberTextKey(tableIntents, l.Lease, path), intent)
	checked := touched && (l.IntentsChecked || path < l.From)
	switch {
	case l.Version != 0:
		if touched {
			s.fold(l, path, intent)
		}
	case before == nil && after == nil:
	case checked && (intent.Guarded || intent.IfVersion != nil) || claimed(s.rows, l.Lease, path):
		// The commit that came first may be this one's twin, with the same idempotency key.
		if lease := s.leases.open[l.Lease]; s.prejudgeTransaction(lease, lease.Transaction.Commit) == nil {
			s.discard(lease, errCameFirst(s.header, path, s.header.Head*uint64(countOf(after))))
		}
	case checked:
		l.Files -= countOf(after) - countOf(before)
		l.Bytes -= int64(after.GetSize() - before.GetSize())
	}
}

func claimed(rows *tables.Reader, lease uint64, path string) bool {
	for end := range len(path) {
		if (end == 0 || path[end-1] == '/') && marked(rows, numberTextKey(tableClaims, lease, path[:end])) {
			return true
		}
	}
	return marked(rows, numberTextKey(tableClaims, lease, path))
}

func isFolder(path string) bool { return path == "" || path[len(path)-1] == '/' }

// fold moves a committed intent into the tables, references and all. No reader can tell.
func (s step) fold(l *pb.Landing, path string, intent *pb.Intent) {
	before := &pb.File{}
	if !s.rows.Get(textKey(tableFiles, path), before) {
		before = nil
	}
	s.change(path, before, intent.File, layer{birth: l.Version, unixMs: l.UnixMs})
	s.batch.Delete(numberTextKey(tableIntents, l.Lease, path))
}

func (s step) foldSome(l *pb.Landing, b budget) {
	intents := s.rows.Scan(numberTextKey(tableIntents, l.Lease, l.From), numberKey(tableIntents, l.Lease+1))
	defer intents.Close()
	for ; intents.Valid(); intents.Next() {
		intent := &pb.Intent{}
		intents.Read(intent)
		l.From = pathOf(intents, numberedBytes, 0)
		if s.fold(l, l.From, intent); b.spent() {
			return
		}
	}
	s.header.Landing = nil
}
