package namespace

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// ImportsThinned reports whether a step brings thinning or a folder's snapshot, and so needs level 3.
func ImportsThinned(r *varvepb.ImportRequest) bool {
	ofFolder := func(snapshot *varvepb.Snapshot) bool { return snapshot.GetFolder() != "" }
	bringsLayer := r.GetPart().GetOfFolder() != nil || r.GetSnapshots().GetTransaction() != ""
	return r.GetKept() != nil || bringsLayer || slices.ContainsFunc(r.GetSnapshots().GetSnapshots(), ofFolder) || NamesThinning(r.GetFinish().GetSettings())
}

// importKept pins the versions that the source's thinning keeps, before a skip lets them expire here.
func (s step) importKept(listed []*varvepb.Kept) *pb.Result {
	for i, kept := range listed {
		inOrder := i == 0 || kept.GetVersion() > listed[i-1].GetVersion()
		if i == schema.MaxPieceChanges || !inOrder || kept.GetVersion() <= s.Header.Origin {
			return apply.Failed(errs.New(errs.Invalid, "import at most %d kept versions at once, in order", schema.MaxPieceChanges))
		}
		_, err := tree.Resolve(s.Rows, s.Header, names.VersionRef(kept.Version))
		if err != nil {
			return apply.Failed(err)
		}
	}
	for _, kept := range listed {
		s.tree.ImportKept(kept)
	}
	return apply.Succeeded(s.Header.Head)
}
