package mirror

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// rowsPerPage is how many snapshots, removed or not, an earlier release looks at for a page. It names the one after them.
const rowsPerPage = 1000

// findRemoved learns the names that an earlier release does not list. It puts a page of rows after all others, so that a page's
// `next` tells how many rows there are from any name on.
func (j *job) findRemoved(ctx context.Context) (removed []string, _ error) {
	prefix := fmt.Sprintf("zzzzzzzz%08x", rand.Uint32())
	var pads []string
	for i := range rowsPerPage + 1 {
		pads = append(pads, fmt.Sprintf("%s%04d", prefix, i))
	}
	if err := forEach(ctx, pads, func(ctx context.Context, name string) error {
		if _, err := j.From.CreateSnapshot(j.source.bind(ctx), j.Source, "", name); err != nil {
			return j.source.blamed(err)
		}
		return j.source.blamed(j.From.DeleteSnapshot(j.source.bind(ctx), j.Source, name))
	}); err != nil {
		return nil, err
	}
	for from := ""; ; {
		name, err := j.firstRow(ctx, from)
		if err != nil || name >= prefix {
			return removed, err
		}
		if _, err := ask[pb.ListResponse](ctx, j.source, "List", &pb.ListRequest{Namespace: j.Source, Ref: name, Limit: 1}); errs.Is(err, errs.NotFound) {
			removed = append(removed, name)
		} else if err != nil {
			return nil, err
		}
		from = name + "!"
	}
}

// firstRow spells the least name from one on: it is the greatest text whose page ends where that one's does.
func (j *job) firstRow(ctx context.Context, from string) (name string, _ error) {
	next := func(from string) (string, error) {
		page, err := ask[pb.ListSnapshotsResponse](ctx, j.source, "ListSnapshots", &pb.ListSnapshotsRequest{Namespace: j.Source, From: from})
		return page.Next, err
	}
	end, err := next(from)
	for err == nil {
		low, high := byte(' '), byte('~')
		for low < high && err == nil {
			middle, at := (low+high+1)/2, ""
			if at, err = next(max(from, name+string(middle))); at == end {
				low = middle
			} else {
				high = middle - 1
			}
		}
		if low == ' ' {
			break
		}
		name += string(low)
	}
	return name, err
}
