package namespace

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// This file has what makes a review count: a merge of only the state that was looked at, and a namespace in which only admins merge.

// mergeState is another after any write to a branch, and for any other branch of its name. It leaves out what a failed merge notes,
// so that one can be repeated with a side. It is empty while a large write is being carried out.
func mergeState(lease *pb.Lease) string {
	t := lease.GetTransaction()
	if !t.GetBranch() || len(t.Jobs) > 0 {
		return ""
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %d %d %x/%x/%x", lease.Id, t.BeganUnixMs, t.Written, t.Fingerprint, t.Removals, t.DoorHeaders))
	return hex.EncodeToString(sum[:12])
}

// checkState needs to be asked only once, since a branch takes no write while it waits to merge.
func checkState(lease *pb.Lease, wanted string) error {
	switch {
	case wanted == "" || wanted == mergeState(lease):
		return nil
	case !lease.Transaction.Branch:
		return errs.New(errs.Invalid, "only a branch has a state")
	}
	return errs.New(errs.Conflict, "the branch %s is no longer in the state %.40q, so it has been written since; look at it again. Nothing was applied", lease.Transaction.Ref, wanted)
}

// checkProtected lets a mirror take its source's versions, whoever made those.
func (s step) checkProtected(options *varvepb.CommitOptions) error {
	if !s.Header.Settings.GetProtected() || options.GetByAdmin() || s.Header.Mirror != nil {
		return nil
	}
	return errs.New(errs.Denied, "the namespace is protected, so only its admins make versions; write to a branch, and have one of them merge it. Nothing was applied")
}

// checkRemover is for an abort. A branch that was made below level 3, or at a mirror's source, is no writer's own.
func (s step) checkRemover(lease *pb.Lease, writer string) error {
	t := lease.GetTransaction()
	if !s.Header.Settings.GetProtected() || !t.GetBranch() || writer == "" || writer == t.Maker {
		return nil
	}
	return errs.New(errs.Denied, "the namespace is protected, so the branch %s is removed only by an admin, or by the key that made it (%s); nothing was applied",
		t.Ref, cmp.Or(t.Maker, "which is not known"))
}
