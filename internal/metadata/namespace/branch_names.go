package namespace

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A branch's name can be given again, so a merge or a deletion that is repeated may meet a later branch. Two things say which
// one it means: the branch's ID, which is its lease, and an idempotency key, which remembers the name that it was answered for.

// maxBranchesOfKey bounds a key's row, for a job that names its branch anew in each run.
const maxBranchesOfKey = 16

func formerFateKey(name string, id uint64) []byte {
	return textKey(tableFates, fmt.Sprintf("%s#%d", name, id))
}

// keepFormerFate comes before a name is given again.
func (s step) keepFormerFate(name string) {
	if fate := (&pb.Fate{}); s.tellsBranchesApart && s.rows.Get(textKey(tableFates, name), fate) && fate.BranchId != 0 {
		s.batch.Put(formerFateKey(name, fate.BranchId), fate)
	}
}

// fateMeant is readFate for a request that may give a branch's ID.
func (s step) fateMeant(ref string, id uint64) (*pb.Fate, error) {
	fate, err := readFate(s.rows, s.header, ref)
	if id == 0 || names.IsName(ref) && id == cmp.Or(fate.Lease, fate.BranchId) {
		return fate, err
	}
	if fate = (&pb.Fate{}); !s.rows.Get(formerFateKey(ref, id), fate) {
		return fate, errs.New(errs.NotFound, "no branch %.80q has had the ID %d", ref, id)
	}
	return fate, explainBranch(s.rows, ref, fate, true)
}

// replayMerge answers a merge by its key, before the branch that the name now has can matter. It is nil if that branch is to decide.
func (s step) replayMerge(commit *pb.CommitTransaction, fate *pb.Fate) *pb.Result {
	name, options, used := commit.GetTransaction(), commit.GetOptions(), &pb.Key{}
	key := options.GetIdempotencyKey()
	if !s.tellsBranchesApart || !names.IsName(name) || key == "" {
		return nil
	}
	found := s.rows.Get(textKey(tableKeys, key), used)
	switch {
	case fate.Version != 0 && (!found || used.Version == fate.Version):
		if !found {
			s.keepKey(key, &pb.Key{Fingerprint: compared(options, nil), Version: fate.Version})
		}
		s.noteMerge(name, options)
		return replayed(fate.Version)
	case !found:
		return nil
	case commit.BranchId == 0 && slices.Contains(used.Branches, name) && !s.isRerun(fate, used):
		if fate.Lease != 0 {
			// It is a repeat, or it means the open branch. Success would be false of the second, and a merge of the first.
			return failed(errs.New(errs.Invalid, "the idempotency key %q was answered with version %d, for an earlier branch %q; "+
				"the branch that is now open under that name has not been merged", key, used.Version, name))
		}
		if len(options.KeyDigest) > 0 {
			return s.replay(key, compared(options, nil))
		}
		return replayed(used.Version)
	case fate.Lease != 0:
		return nil
	case fate.Version != 0 || fate.Error != nil:
		return failed(errs.New(errs.Invalid, "the idempotency key %q made version %d, but not of this branch %q, which has ended", key, used.Version, name))
	}
	return nil
}

// isRerun reports whether a branch is open and holds just what the key has published, as when a whole job runs again. Its merge ends it.
func (s step) isRerun(fate *pb.Fate, used *pb.Key) bool {
	t := s.leases.open[fate.Lease].GetTransaction()
	return t != nil && t.Commit == nil && len(t.Jobs) == 0 && bytes.Equal(used.Fingerprint, fingerprintOf(t))
}

// noteMerge follows a transaction's commit that was answered with a version.
func (s step) noteMerge(ref string, options *varvepb.CommitOptions) {
	if !s.tellsBranchesApart || !names.IsName(ref) || options.GetIdempotencyKey() == "" {
		return
	}
	key, used := textKey(tableKeys, options.IdempotencyKey), &pb.Key{}
	if s.rows.Get(key, used) && !slices.Contains(used.Branches, ref) {
		used.Branches = append(used.Branches[max(0, len(used.Branches)+1-maxBranchesOfKey):], ref)
		s.batch.Put(key, used)
	}
}
