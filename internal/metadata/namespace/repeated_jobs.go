package namespace

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A job that runs again begins where its first run did (baseOf). If that version has expired, level 3 refuses it there (journal 338).
// Level 2 let it begin at the head, where it sees what its first run has done, and this file keeps that from counting against it.
// Only judgeRepeat also serves a transaction that begins at level 3: one that names its key no sooner than at the commit.

// excuses reports whether a path may have failed a condition, or be absent, only because of the first run or what came after it.
func (p *plan) excuses(path string) bool {
	t := p.leases.Open[p.lease].GetTransaction()
	if !seesFirstRun(t) {
		return false
	} else if intent := intentAt(p.Rows, p.lease, path); intent != nil {
		return intent.Retaken
	}
	file := p.base.File(path)
	if file != nil && file.Birth < t.Repeat.Version {
		return false
	}
	t.Repeat.Excused = true
	p.inDoubt = p.inDoubt || file.GetBirth() != t.Repeat.Version
	return true
}

// excusesCondition leaves one that is in doubt to fail if the write takes other files, since the key could not be compared without those.
// None is in doubt if the first run's refusals are known.
func (p *plan) excusesCondition(path string) bool {
	t := p.leases.Open[p.lease].GetTransaction()
	if !seesFirstRun(t) || t.Repeat.Awaited == nil && slices.ContainsFunc(p.whole, takesFiles) && p.base.File(path).GetBirth() != t.Repeat.Version {
		return false
	}
	return p.excuses(path)
}

func takesFiles(c *pb.Change) bool { return c.Change.GetCopy() != nil || c.Change.GetRestore() != nil }

func isClaim(c *pb.Change) bool { return requests.ClaimsAbsence(c.Change) }

func seesFirstRun(t *pb.Transaction) bool { return t.GetRepeat() != nil && t.Base >= t.Repeat.Version }

// excuseSource follows a change that has found nothing to take. It reports whether the first run may have taken that.
func (p *plan) excuseSource(change *varvepb.Change) (excused bool, _ error) {
	t := p.leases.Open[p.lease].GetTransaction()
	if !seesFirstRun(t) || sourceRef(change) != "" {
		return false, nil
	}
	if change.GetDelete() != nil {
		return p.excuses(change.Path), nil
	}
	// A copied file counts for the key, and is known only if it still lies where the first run has put it.
	made := p.base.File(change.Path)
	if !change.Recursive && (made.GetBirth() == t.Repeat.Version || intentAt(p.Rows, p.lease, change.Path).GetRetaken()) && p.excuses(sourcePath(change)) {
		return true, p.reuse(change.Path, change.Path, made, nil)
	}
	if p.excusesFolder(p.leases.Open[p.lease], change) {
		return true, p.retake(change, "")
	}
	return false, nil
}

// excusesFolder follows a copy or a move that has found none. It reports whether the first run is known to have found one.
func (s step) excusesFolder(lease *pb.Lease, change *varvepb.Change) bool {
	t := lease.Transaction
	if !seesFirstRun(t) || t.Repeat.Awaited == nil || !change.Recursive || change.GetCopy() == nil || sourceRef(change) != "" ||
		overlaps(change) || s.hasWritten(lease.Id, sourcePath(change)) {
		return false
	}
	t.Repeat.Excused = true
	return true
}

// isRetaking reports whether a job goes on in the folder that it writes, which only retake's does.
func (p *plan) isRetaking(change *varvepb.Change, from string) bool {
	t := p.leases.Open[p.lease].GetTransaction()
	return seesFirstRun(t) && from != "" && change.GetCopy() != nil && sourceRef(change) == "" && strings.HasPrefix(from, change.Path)
}

// retake stands in for the copy or move of a folder that is gone. It writes again what the first run has left in the other.
func (p *plan) retake(change *varvepb.Change, from string) error {
	made, w := p.leases.Open[p.lease].Transaction.Repeat.Version, p.base.Walk(change.Path, from)
	defer w.Close()
	p.retakes = true
	for next := w.Peek(); next != ""; next = w.Peek() {
		if p.full(next, from) {
			return errPlanFull
		}
		if file := w.Take(next); file.GetBirth() == made && p.edits.Find(next) == nil {
			if err := p.reuse(next, next, file, nil); err != nil {
				return err
			}
			p.edits.Find(next).retaken = true
		}
	}
	return nil
}

// errAbsentFor is errNoSuchPath for a write to a transaction, which may be nil.
func errAbsentFor(t *pb.Transaction, path string) *errs.Error {
	err := errNoSuchPath(path)
	if seesFirstRun(t) {
		err.Message += fmt.Sprintf("; the transaction's idempotency key has made version %d already, and the version before that has expired", t.Repeat.Version)
	}
	return err
}

// judgeRepeat takes what its key and its condition say of a transaction's commit, which is nil if they let it be published.
func (s step) judgeRepeat(t *pb.Transaction, options *varvepb.CommitOptions, result *pb.Result) *pb.Result {
	if s.Header.Level < level.Two || t.Kind != pb.Transaction_KIND_LONG || t.Branch || result.GetOutcome() != nil {
		return result
	}
	key, used := options.GetIdempotencyKey(), &pb.Key{}
	found := key != "" && requests.FindKey(s.Rows, s.Header, key, used) != nil
	switch {
	case !found && t.Repeat.GetExcused():
		return apply.Failed(errs.New(errs.Invalid, "%s began as the repeat of version %d, and its conditions have not been checked; begin another; nothing was applied",
			t.Ref, t.Repeat.Version))
	case !found || t.Base < used.Version || len(options.KeyDigest) > 0:
		return result
	}
	why := "name the key when the transaction begins"
	if t.Repeat != nil {
		why = "keep the version before that for longer"
	}
	return apply.Failed(errs.New(errs.Invalid, "the idempotency key %q made version %d. This transaction began after that, and asks for other changes. "+
		"If it is the same job, that is done; to have it replayed, %s. If it is another, use a new key", key, used.Version, why))
}
