package read

import (
	"cmp"
	"context"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// MeasureHistory returns one page of the sums of the files that only older versions have.
func (rd *Reader) MeasureHistory(ctx context.Context, r *varvepb.MeasureHistoryRequest) (*varvepb.MeasureHistoryResponse, error) {
	if err := rd.namespaces.CheckLevel(level.Three, "measuring history"); err != nil {
		return nil, err
	}
	answer, err := rd.askByName(ctx, r.Namespace, &pb.Query{Op: &pb.Query_MeasureHistory{MeasureHistory: r}})
	return cmp.Or(answer.GetHistory(), &varvepb.MeasureHistoryResponse{}), err
}
