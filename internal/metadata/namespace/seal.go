package namespace

import (
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// seal makes the namespace refuse everything from now on, which is what lets the root delete it (rule 5).
func (s step) seal(seal *pb.Seal) *pb.Result {
	if s.Header.SealIndex == 0 {
		if refused := s.requests.RefuseFenced(seal.GetTurn()); refused != nil {
			return refused
		} else if seal.GetTurn() != nil {
			s.requests.Fence(seal.Turn) // In case it is refused.
		}
		if seal.GetIfMirror() && s.Header.Mirror == nil {
			return apply.Failed(errNoMirror())
		}
		transactions := s.leases.Writers
		if !seal.GetIfMirror() && (s.Header.Snapshots > 0 || transactions > 0) {
			return apply.Failed(errs.New(errs.Conflict, "the namespace still has snapshots (%d) or branches and open transactions (%d); remove or abort them first",
				s.Header.Snapshots, transactions))
		}
		if seal.GetIfEmpty() && s.Header.Files > 0 {
			return apply.Failed(errs.New(errs.Conflict, "the namespace still has files (%d)", s.Header.Files))
		}
		thinned := s.Header.Thinning.GetCount()
		if seal.GetIfNoHistory() && (s.Header.Oldest < s.Header.Head || thinned > 0) {
			return apply.Failed(errs.New(errs.Conflict, "the namespace still has older versions (%d)", tree.CountOlder(s.Header)+thinned))
		}
		s.Header.SealIndex = s.Index
		if s.Header.Level == level.Zero {
			s.Rows.Uncounted(func() { s.Header.Retried = s.requests.ListRetried() })
		}
	}
	return &pb.Result{Header: s.Header.CloneVT()}
}
