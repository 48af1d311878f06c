package namespace

import (
	"cmp"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A branch is a long transaction whose ref is a name, and whose life has no end. No shard is written under a transaction's
// lease, so that holds up no collection. To merge it is to commit it, and to delete it is to abort it.

// maxBranches leaves most leases to what expires.
const maxBranches = 1000

func (s step) beginBranch(begin *pb.Begin) *pb.Result {
	name := begin.Branch
	switch {
	case !names.IsName(name):
		return apply.Failed(errs.New(errs.Invalid, "%.80q cannot name a branch", name))
	case begin.Kind != pb.Transaction_KIND_LONG || begin.Upload != nil || begin.LifeMs != 0 || begin.ReserveBytes != 0:
		return apply.Failed(errs.New(errs.Invalid, "a branch takes writes, does not expire, and has no size"))
	case s.Rows.Get(schema.TextKey(schema.Snapshots, name), &pb.Snapshot{}):
		return apply.Failed(errs.New(errs.Conflict, "the name %q was given to a snapshot, and so can never be a branch's", name))
	case s.leaseOf(name) != 0:
		return apply.Failed(errs.New(errs.Conflict, "there is already a branch %q", name))
	case s.Header.Level >= level.Two && schema.Marked(s.Rows, formerOutcomeKey(name, s.Index)):
		return apply.Failed(errIDTaken())
	case s.leases.Branches >= maxBranches:
		return apply.Failed(s.leasing().NeverFits("", "the namespace has %d branches; merge or delete some", maxBranches))
	}
	base, err := tree.Resolve(s.Rows, s.Header, begin.Ref)
	err = cmp.Or(err, CheckOptions(&varvepb.CommitOptions{Author: begin.Author}))
	if err != nil {
		return apply.Failed(err)
	}
	s.tree.Pin(base, true)
	s.keepFormerOutcome(name)
	t := &pb.Transaction{Ref: name, Branch: true, Base: base, Pinned: []uint64{base}, BeganUnixMs: s.UnixMs, Author: begin.Author}
	if s.Header.Level >= level.Three {
		t.Maker = begin.Holder
	}
	result := s.open(&pb.Lease{LifeMs: schema.Never, Transaction: t}, base)
	if !s.LoggedBefore(apply.Format4) {
		result.Outcome.BranchId = new(s.Index)
	}
	return result
}

// countVoid keeps a branch's count of changes at what its merge will show in the log. A file that it has added and deleted again
// leaves an intent, which still conflicts with another commit's file there, but changes nothing.
func (s step) countVoid(t *pb.Transaction, path string, old, intent *pb.Intent) {
	if old.GetVoid() {
		t.VoidIntents--
	}
	// One that answers a conflict deletes the other side's file.
	deletesFromBase := intent != nil && intent.File == nil && intent.Base == 0
	if !deletesFromBase || !t.Branch || s.Header.Level < level.Three {
		return
	}
	intent.Void = tree.At(s.Rows, s.Header, t.Base).File(path) == nil
	if intent.Void {
		t.VoidIntents++
	}
}

// explainBranch is nil if a name is that of an open branch.
func explainBranch(rows *tables.Reader, name string, outcome *pb.TransactionOutcome, found bool) error {
	switch {
	case !found && rows.Get(schema.TextKey(schema.Snapshots, name), &pb.Snapshot{}):
		return errs.New(errs.Invalid, "%q is a snapshot's name, and snapshots never change", name)
	case !found:
		return errs.New(errs.NotFound, "there is no branch %q", name)
	case outcome.Version != 0:
		return errs.New(errs.NotFound, "the branch %q was merged, as version %d, which ended it", name, outcome.Version)
	case outcome.Error != nil:
		return errs.New(errs.NotFound, "the branch %q has been deleted", name)
	}
	return nil
}

func errStopped(branch string, cause *errs.Error) *errs.Error {
	return errs.New(cause.Code, "an earlier change to a large folder of %s could not be carried out (%s); look at the branch, and repeat this request, of which nothing was applied",
		branch, strings.TrimSuffix(cause.Message, "; nothing was applied"))
}
