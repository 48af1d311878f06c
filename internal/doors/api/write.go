package api

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// write is a publish whose changes are still arriving, and are held to its caller's limits as they do.
type write struct {
	publish     *commit.Publish
	writer      access.Writer
	ctx         context.Context
	transaction string
	// receivedBytes are those of its files so far.
	receivedBytes uint64
}

// tally counts the bytes of a file that comes as a plain body.
type tally uint64

func (t *tally) Write(data []byte) (int, error) {
	*t += tally(len(data))
	return len(data), nil
}

func (w *write) LookUp(idempotencyKey string) error {
	return w.publish.LookUp(w.writer.IdempotencyKey(idempotencyKey))
}

func (w *write) Add(change *varvepb.Change, content upload.Content) error {
	if err := w.writer.MayChange(w.ctx, w.transaction, change); err != nil {
		return err
	}
	return w.writer.Screen(w.publish.Add(change, content))
}

func (w *write) Commit(options *varvepb.CommitOptions) (*varvepb.Outcome, error) {
	w.writer.Count(access.Traffic{Requests: 1, ReceivedBytes: w.receivedBytes})
	w.writer.Own(options)
	outcome, err := w.publish.Commit(options)
	return outcome, w.writer.Screen(err)
}
