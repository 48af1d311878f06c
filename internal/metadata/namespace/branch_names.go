package namespace

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A branch's name can be given again, so a merge or a deletion that is repeated may meet a later branch. The branch's ID, which is
// its lease, says which one it means. For a day after a branch has ended, no later one is ended without that. From then on the name
// means whoever has it now. An idempotency key remembers the names that it was answered for, so that its refusal can say so.

const branchRestMs = 24 * 3600_000

// maxBranchesOfKey bounds a key's row, for a job that names its branch anew in each run.
const maxBranchesOfKey = 16

func formerOutcomeKey(name string, id uint64) []byte {
	return schema.TextKey(schema.TransactionOutcomes, fmt.Sprintf("%s#%d", name, id))
}

// previousOutcomeKey is that of the branch before the name's last.
func previousOutcomeKey(name string) []byte { return formerOutcomeKey(name, 0) }

// noteEnd completes the outcome of a branch.
func (s step) noteEnd(outcome *pb.TransactionOutcome, id uint64) {
	outcome.BranchId = id
	if s.Header.Level >= level.One {
		outcome.RestsUntilMs = s.Header.LoggedMs + branchRestMs
	}
}

// keepFormerOutcome comes before a name is given again.
func (s step) keepFormerOutcome(name string) {
	outcome := &pb.TransactionOutcome{}
	if s.LoggedBefore(apply.Format4) || !s.Rows.Get(schema.TextKey(schema.TransactionOutcomes, name), outcome) {
		return
	}
	if outcome.BranchId != 0 {
		s.Batch.Put(formerOutcomeKey(name, outcome.BranchId), outcome)
	}
	if s.Header.Level >= level.One {
		// One that ended at level 0 may have done so just now.
		outcome.RestsUntilMs = cmp.Or(outcome.RestsUntilMs, s.Header.LoggedMs+branchRestMs)
		s.Batch.Put(previousOutcomeKey(name), outcome)
	}
}

// checkMeant refuses a merge or a deletion that gives only a name, while it may be a repeat of one that ended an earlier branch.
// The outcome is that of the name's last branch.
func (s step) checkMeant(name string, id uint64, outcome *pb.TransactionOutcome, merges bool) error {
	if id != 0 || s.Header.Level < level.One || !names.IsName(name) {
		return nil
	}
	if earlier := s.resting(name); earlier != nil {
		return errs.New(errs.Invalid, "the name %q has been given again within a day, so say which branch is meant, with --branch-id or branch_id: "+
			"%s, or the earlier %s; nothing was applied", name, describeTransactionOutcome(outcome), describeTransactionOutcome(earlier))
	}
	if s.Header.Level >= level.Two && s.Header.EraOffset != 0 && (outcome.Lease != 0 || hasEnded(outcome)) && s.resting(names.AnyBranch) != nil &&
		(!merges || !schema.Marked(s.Rows, broughtKey(cmp.Or(outcome.Lease, outcome.BranchId)))) {
		return errs.New(errs.Invalid, "the namespace was mirrored within a day from a source that does not tell which branches have ended, so say which %q is meant, "+
			"with --branch-id or branch_id: %s; nothing was applied", name, describeTransactionOutcome(outcome))
	}
	return nil
}

// broughtKey marks a branch that came from a source which tells of no ended ones. It is merged by its name, as it would be there.
// A deletion cannot be undone, and needs its ID.
func broughtKey(id uint64) []byte { return formerOutcomeKey(names.AnyBranch, id) }

// untoldKey marks a mirror whose own source is such a one.
func untoldKey() []byte { return schema.TextKey(schema.TransactionOutcomes, names.AnyBranch) }

// resting returns the outcome of the branch before a name's last, unless its day is over.
func (s step) resting(name string) *pb.TransactionOutcome {
	if earlier := (&pb.TransactionOutcome{}); s.Rows.Get(previousOutcomeKey(name), earlier) && earlier.RestsUntilMs > s.Header.LoggedMs {
		return earlier
	}
	return nil
}

// keyMerged reports whether a merge's key has the version of that branch, so that the answer is the same whichever it means.
func (s step) keyMerged(options *varvepb.CommitOptions, outcome *pb.TransactionOutcome) bool {
	used := &pb.Key{}
	return outcome.Version != 0 && requests.FindKey(s.Rows, s.Header, options.GetIdempotencyKey(), used) != nil && used.Version == outcome.Version
}

func describeTransactionOutcome(outcome *pb.TransactionOutcome) string {
	switch {
	case outcome.Lease != 0:
		return fmt.Sprintf("ID %d, which is open", outcome.Lease)
	case outcome.BranchId == 0:
		return "one, which had no ID"
	case outcome.Version != 0:
		return fmt.Sprintf("ID %d, merged as version %d", outcome.BranchId, outcome.Version)
	}
	return fmt.Sprintf("ID %d, deleted", outcome.BranchId)
}

// outcomeMeant is readTransactionOutcome for a request that may give a branch's ID.
func (s step) outcomeMeant(ref string, id uint64) (*pb.TransactionOutcome, error) {
	outcome, err := readTransactionOutcome(s.Rows, s.Header, ref)
	if id == 0 || names.IsName(ref) && id == cmp.Or(outcome.Lease, outcome.BranchId) {
		return outcome, err
	}
	outcome = (&pb.TransactionOutcome{})
	if !s.Rows.Get(formerOutcomeKey(ref, id), outcome) {
		return outcome, errs.New(errs.NotFound, "no branch %.80q has had the ID %d", ref, id)
	} else if outcome.BranchId != id { // A mirror's source gave that ID.
		return s.outcomeMeant(ref, outcome.BranchId)
	}
	return outcome, explainBranch(s.Rows, ref, outcome, true)
}

// errIDTaken has a branch begin in a later entry, since a mirror's source has given this one's number to another of its name. It is not recorded.
func errIDTaken() error {
	err := errs.New(errs.Unavailable, "the branch needs another ID; nothing was applied")
	err.InProgress = true
	return err
}

// checkBranchMeant keeps a write that gives a branch's ID from any other of that name.
func (s step) checkBranchMeant(name string, id uint64) error {
	if id == 0 {
		return nil
	} else if s.Header.Level < level.Two {
		return errLevelLags()
	}
	_, err := s.outcomeMeant(name, id)
	return err
}

// errLevelLags answers a command of level 2 whose leader has yet to hear that the cluster is there. It is not recorded.
func errLevelLags() error {
	err := errs.New(errs.Unavailable, "the namespace is about to rise to the cluster's level; nothing was applied")
	err.InProgress = true
	return err
}

// useTarget is `use` for the transaction that an upload is for. A branch that is younger than the upload only has its name.
func (s step) useTarget(upload *pb.Lease) error {
	ref := upload.Transaction.Upload.GetTransaction()
	target, err := s.use(ref)
	if err == nil && target.Id > upload.Id && s.Header.Level >= level.Two {
		return errs.New(errs.NotFound, "the branch %q that the upload began in has ended, and another has its name", ref)
	}
	return err
}

// replayMerge answers a merge by its key, before the branch that the name now has can matter. It is nil if that branch is to decide.
func (s step) replayMerge(commit *pb.CommitTransaction, outcome *pb.TransactionOutcome) *pb.Result {
	name, options, used := commit.GetTransaction(), commit.GetOptions(), &pb.Key{}
	key := options.GetIdempotencyKey()
	if s.LoggedBefore(apply.Format4) || !names.IsName(name) || key == "" {
		return nil
	}
	found := requests.FindKey(s.Rows, s.Header, key, used) != nil
	switch {
	case outcome.Version != 0 && (!found || used.Version == outcome.Version):
		if !found {
			s.requests.KeepKey(key, requests.Contents{}.Compared(options).Key(outcome.Version))
		}
		s.noteMerge(name, options)
		return requests.Replayed(outcome.Version)
	case !found:
		return nil
	case commit.BranchId == 0 && slices.Contains(used.Branches, name) && !s.isRerun(outcome, used):
		if outcome.Lease != 0 {
			// It is a repeat, or it means the open branch. Success would be false of the second, and a merge of the first.
			return apply.Failed(errs.New(errs.Invalid, "the idempotency key %q was answered with version %d, for an earlier branch %q; "+
				"the branch that is now open under that name has not been merged", key, used.Version, name))
		}
		if s.Header.Level >= level.One {
			return apply.Failed(errOtherBranch(key, used.Version, name))
		} else if len(options.KeyDigest) > 0 {
			return s.requests.Replay(key, requests.Contents{}.Compared(options))
		}
		return requests.Replayed(used.Version)
	case outcome.Lease != 0:
		return nil
	case outcome.Version != 0 || outcome.Error != nil:
		return apply.Failed(errOtherBranch(key, used.Version, name))
	}
	return nil
}

func errOtherBranch(key string, version uint64, name string) error {
	return errs.New(errs.Invalid, "the idempotency key %q made version %d, but not of this branch %q, which has ended", key, version, name)
}

// isRerun reports whether a branch is open and holds just what the key has published, as when a whole job runs again. Its merge ends it.
func (s step) isRerun(outcome *pb.TransactionOutcome, used *pb.Key) bool {
	t := s.leases.Open[outcome.Lease].GetTransaction()
	return t != nil && t.Commit == nil && len(t.Jobs) == 0 && s.requests.ContentsOf(t).Match(used)
}

// noteMerge follows a transaction's commit that was answered with a version.
func (s step) noteMerge(ref string, options *varvepb.CommitOptions) {
	if s.LoggedBefore(apply.Format4) || !names.IsName(ref) || options.GetIdempotencyKey() == "" {
		return
	}
	used := &pb.Key{}
	if key := requests.FindKey(s.Rows, s.Header, options.IdempotencyKey, used); key != nil && !slices.Contains(used.Branches, ref) {
		used.Branches = append(used.Branches[max(0, len(used.Branches)+1-maxBranchesOfKey):], ref)
		s.Batch.Put(key, used)
	}
}
