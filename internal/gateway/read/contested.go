package read

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Bounds on the contested paths of one diff.
const (
	maxContested     = 10_000
	contestedTimeout = 5 * time.Second
)

// contested returns, in order, the paths under a prefix at which the merge of a branch or a transaction would stop, and whether there may be more.
func (rd *Reader) contested(ctx context.Context, namespace, ref, prefix string) (found []*varvepb.Contested, more bool, _ error) {
	byPath, next := map[string]*varvepb.Contested{}, &pb.Review{}
	for began := time.Now(); next != nil && len(byPath) <= maxContested && time.Since(began) < contestedTimeout; {
		answer, err := rd.askByName(ctx, namespace, &pb.Query{Ref: ref, Op: &pb.Query_Review{Review: next}})
		if errs.Is(err, errs.Invalid) {
			break // The namespace is below level 2.
		} else if err != nil {
			return nil, false, err
		}
		for _, each := range answer.Reviewed.GetContested() {
			if strings.HasPrefix(each.Path, prefix) && (byPath[each.Path] == nil || !each.Doubted) {
				byPath[each.Path] = each
			}
		}
		next = answer.Reviewed.GetNext()
	}
	for _, path := range slices.Sorted(maps.Keys(byPath))[:min(len(byPath), maxContested)] {
		found = append(found, byPath[path])
	}
	return found, next != nil || len(found) < len(byPath), nil
}
