package api

import (
	"context"
	"net/http"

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

// sendFirstInTurn follows a reply that found no room. One file cannot end early, so its reader waits, and keeps only its path.
func (d *door) sendFirstInTurn(ctx context.Context, w http.ResponseWriter, binary bool, r *varvepb.ReadFilesRequest, bytes int) error {
	r.Paths, r.Versions = []string{r.Paths[0]}, r.Versions[:min(len(r.Versions), 1)]
	return d.replies.SendInTurn(ctx, admit.CallerOf(ctx), w, bytes, func() ([]byte, func(), error) {
		reply, err := d.readFiles(ctx, r)
		if err != nil {
			return nil, nil, err
		}
		contentType, body := encode(binary, reply)
		return body, func() { beginMessage(w, http.StatusOK, contentType, body) }, nil
	})
}
