package api

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// readFiles ends its reply early if the caller's key has little room left (journal 178).
func (d *door) readFiles(ctx context.Context, r *varvepb.ReadFilesRequest) (*varvepb.ReadFilesResponse, error) {
	key := admit.CallerOf(ctx)
	reply, err := d.gateway.Reads.ReadFiles(ctx, r, d.replies.Advise(key))
	if err != nil {
		return nil, err
	}
	// Requests that came together have all seen the same room.
	leftBytes := d.replies.Advise(key)
	for i, content := range reply.Contents {
		if leftBytes -= content.SizeVT(); leftBytes < 0 && i > 0 {
			return &varvepb.ReadFilesResponse{Contents: reply.Contents[:i], At: reply.At}, nil
		}
	}
	return reply, nil
}
