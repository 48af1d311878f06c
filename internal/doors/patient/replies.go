package patient

import (
	"context"
	"net/http"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/admission"
)

const (
	// A reply of up to smallReplyBytes is bounded by its connection.
	smallReplyBytes = 32 << 10
	replyBytesHeld  = 48 << 20
	// A reply that can end early takes one of so many parts of its key's room.
	roomParts = 8
	// roomTimeout is as long as a download waits for its memory.
	roomTimeout = 8 * time.Second
)

// Replies bounds the memory of one door's replies that have been made, and that their clients have not taken yet.
type Replies struct{ shares *admission.Shares }

// NewReplies returns a bound of which nothing is used.
func NewReplies() *Replies { return &Replies{admission.NewShares("replies", replyBytesHeld)} }

// Advise returns the size for a reply that can end early. Many slow clients of one key then each get short ones, and not refusals.
func (r *Replies) Advise(key string) (bytes int) {
	return max(smallReplyBytes/2, int(r.shares.Room(admission.Flow{Key: key})/roomParts))
}

// Hold sets room aside for a reply that is written some other way, or refuses at once.
func (r *Replies) Hold(ctx context.Context, key string, bytes int) (release func(), err error) {
	return r.hold(ctx, key, bytes, 0)
}

func (r *Replies) hold(ctx context.Context, key string, bytes int, timeout time.Duration) (release func(), err error) {
	if bytes <= smallReplyBytes {
		return func() {}, nil
	}
	flow, weight := admission.Flow{Key: key}, int64(min(bytes, replyBytesHeld*3/4))
	if err := r.shares.Take(ctx, flow, weight, timeout); err != nil {
		return nil, err
	}
	return func() { r.shares.Give(flow, weight) }, nil
}

// Send writes a reply, or else refuses it at once and writes nothing: to wait would be to hold it. So it is only for
// requests that have changed nothing. A client that stalls while others are refused is dropped.
func (r *Replies) Send(ctx context.Context, key string, w http.ResponseWriter, body []byte, begin func()) error {
	release, err := r.Hold(ctx, key, len(body))
	if err != nil {
		return err
	}
	defer release()
	r.write(w, body, begin)
	return nil
}

func (r *Replies) write(w http.ResponseWriter, body []byte, begin func()) {
	begin()
	_, _ = WriterUnless(w, r.shares.Wanted).Write(body) // The client has gone, and will ask again.
}

// SendInTurn is for a reply that Send has refused. It waits for that much room, holding nothing, and only then makes the reply anew.
func (r *Replies) SendInTurn(ctx context.Context, key string, w http.ResponseWriter, bytes int, remake func() (body []byte, begin func(), err error)) error {
	release, err := r.hold(ctx, key, bytes, roomTimeout)
	if err != nil {
		return err
	}
	defer release()
	body, begin, err := remake()
	if err != nil {
		return err
	}
	releaseGrowth, err := r.Hold(ctx, key, len(body)-bytes)
	if err != nil {
		return err
	}
	defer releaseGrowth()
	r.write(w, body, begin)
	return nil
}
