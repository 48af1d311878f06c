package patient

import (
	"context"
	"net/http"

	"github.com/tidewater-imaging/varve/internal/base/admission"
)

const (
	// A reply of up to smallReplyBytes is bounded by its connection.
	smallReplyBytes = 32 << 10
	replyBytesHeld  = 48 << 20
)

// Replies bounds the memory of one door's replies that have been made, and that their clients have not taken yet.
type Replies struct{ shares *admission.Shares }

// NewReplies returns a bound of which nothing is used.
func NewReplies() *Replies { return &Replies{admission.NewShares("replies", replyBytesHeld)} }

// Send writes a reply, or else refuses it at once and writes nothing: to wait would be to hold it. So it is only for
// requests that have changed nothing. A client that stalls while others are refused is dropped.
func (r *Replies) Send(ctx context.Context, key string, w http.ResponseWriter, body []byte, begin func()) error {
	if len(body) > smallReplyBytes {
		flow, weight := admission.Flow{Key: key}, int64(min(len(body), replyBytesHeld*3/4))
		if err := r.shares.Take(ctx, flow, weight, 0); err != nil {
			return err
		}
		defer r.shares.Give(flow, weight)
	}
	begin()
	_, _ = WriterUnless(w, r.shares.Wanted).Write(body) // The client has gone, and will ask again.
	return nil
}
