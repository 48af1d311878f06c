package namespace

import (
	"cmp"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A review is the check of a commit without a choice of sides, run by a query. So it marks just what a merge would list.
// It cannot write, and its caller keeps what a staged commit would between the pieces.

// reviewWork is that of one page.
const reviewWork = 5 * pieceWork

// review takes what a check would write.
type review struct {
	guards    []*pb.Review_Guard
	conflicts []string
}

func (q query) review(ref string, from *pb.Review, work int) (*pb.Reviewed, error) {
	if q.header.Level < level.Two {
		return nil, errUnknownQuery()
	}
	lease, err := readTransaction(q.rows, q.header, ref)
	if err != nil || lease.Transaction.Kind != pb.Transaction_KIND_LONG || lease.Transaction.Base == q.header.Head {
		return &pb.Reviewed{}, err
	}
	r, l := &review{guards: from.CloneVT().GetGuards()}, cmp.Or(from.GetCheck().CloneVT(), &pb.StagedCommit{})
	lease.Transaction.OnConflict, l.Lease = "", lease.Id
	reviewer := &Machine{header: q.header, pieceWork: work}
	s := reviewer.newStep(&scratch{applying: applying{review: r}}, apply.Context{Rows: q.rows})
	b, checkedBefore := s.Budget(), l.ClaimsChecked
	if s.check(l, lease, b) {
		for first := checkedBefore; len(r.guards) > 0 && (first || !b.Spent()); first = false {
			l.Claim = r.guards[0].Metadata
			if !s.checkClaim(l, lease, r.guards[0].Shallow, b) {
				break
			}
			r.guards = r.guards[1:]
		}
	}
	page := &pb.Reviewed{}
	for _, path := range r.conflicts {
		page.Contested = append(page.Contested, &varvepb.Contested{Path: path, Version: s.tree.Head().File(path).GetBirth()})
	}
	for _, path := range l.Doubts {
		page.Contested = append(page.Contested, &varvepb.Contested{Path: path, Doubted: true})
	}
	l.Doubts = nil
	if !l.ClaimsChecked || len(r.guards) > 0 {
		page.Next = &pb.Review{Check: l, Guards: r.guards}
	}
	return page, nil
}

// guard is called for each path of an array, and those come together.
func (r *review) guard(metadata string, shallow bool) {
	if n := len(r.guards); n > 0 && r.guards[n-1].Metadata == metadata {
		r.guards[n-1].Shallow = r.guards[n-1].Shallow && shallow
	} else {
		r.guards = append(r.guards, &pb.Review_Guard{Metadata: metadata, Shallow: shallow})
	}
}

func (r *review) add(path string) {
	if n := len(r.conflicts); n == 0 || r.conflicts[n-1] != path {
		r.conflicts = append(r.conflicts, path)
	}
}

func errUnknownQuery() error { return errs.New(errs.Invalid, "unknown query") }
