package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// maxReplyBytes bounds a message from a gateway. The largest is the Stat of a file with very many blocks.
const maxReplyBytes = 256 << 20

// A reply of up to shortReplyBytes arrives in time over any link, and so is spared a timer.
const shortReplyBytes = 16 << 10

type request interface{ MarshalVT() ([]byte, error) }

type reply interface{ UnmarshalVT([]byte) error }

// query calls a method that changes nothing.
func (c *Client) query(ctx context.Context, r *retrier, method string, in request, out reply) error {
	return r.read(ctx, func(gateway route) *failure { return c.call(ctx, gateway, method, in, out) })
}

// call makes one attempt at a method.
func (c *Client) call(ctx context.Context, gateway route, method string, in request, out reply) *failure {
	body, err := in.MarshalVT()
	if err != nil {
		return localFailure(err)
	}
	return c.post(ctx, gateway, "/v1/"+method, body, out)
}

// post makes one attempt with a body that is in memory.
func (c *Client) post(ctx context.Context, gateway route, path string, body []byte, out reply) *failure {
	data, f := hedged(ctx, c, gateway, func(w *watchdog) ([]byte, *failure) { return c.fetch(w, path, body) }, nil)
	return unmarshal(gateway.url, data, f, out)
}

// exchange is post to just one gateway, under a given watchdog, which it stops.
func (c *Client) exchange(w *watchdog, path string, body []byte, out reply) *failure {
	data, f := c.fetch(w, path, body)
	return unmarshal(w.url, data, f, out)
}

func (c *Client) fetch(w *watchdog, path string, body []byte) ([]byte, *failure) {
	defer w.stop()

	// Only this makes it sure that an attempt whose time is up goes nowhere: a transport may send what it is given.
	if err := w.ended(); err != nil {
		f := w.lost(err)
		f.doubt = false
		return nil, f
	}
	a, err := w.ask(&message{method: http.MethodPost, path: path, body: body})
	if err != nil {
		f := w.lost(err)
		f.doubt = !f.local && !w.unsent.Load() && !isDialError(err)
		return nil, f
	}
	defer a.release()
	return receive(w, a)
}

func isDialError(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}

// decode reads a reply into out and closes it. With a nil out, only a refusal is expected.
func decode(w *watchdog, a *incoming, out reply) *failure {
	defer a.close()
	data, f := receive(w, a)
	return unmarshal(w.url, data, f, out)
}

func unmarshal(gateway string, data []byte, f *failure, out reply) *failure {
	if f == nil && (out == nil || out.UnmarshalVT(data) != nil) {
		return noAnswer(gateway, errors.New("its reply is not Varve's"))
	}
	return f
}

// receive returns the body of a success. Whatever is not Varve's own word, such as a proxy's error
// page, says nothing about what became of the request.
func receive(w *watchdog, a *incoming) ([]byte, *failure) {
	foreign := func() *failure {
		return noAnswer(w.url, fmt.Errorf("its reply (%s) is not Varve's", a.status))
	}
	if !strings.HasPrefix(a.contentType, varvepb.ContentType) || a.length > maxReplyBytes || a.unframed {
		return nil, foreign()
	}
	var from io.Reader = a.body
	if a.length < 0 || a.length > shortReplyBytes {
		from = io.LimitReader(watchedReader{from, w}, maxReplyBytes+1)
	}
	body, err := readAll(from, a.length)
	switch {
	case err != nil:
		return nil, w.lost(err)
	case len(body) > maxReplyBytes:
		return nil, foreign()
	}
	if w.hear(a); a.code/100 == 2 {
		return body, hearSame(w.parent, a)
	}
	var refusal varvepb.Failure
	if refusal.UnmarshalVT(body) != nil || !isCode(refusal.GetError().GetCode()) {
		return nil, foreign()
	}
	return nil, &failure{err: refusal.Error, answered: true, doubt: refusal.Error.Code == Unknown && !refusal.Error.StaleRequest}
}

// watchedReader begins the wait anew at each read, since a long reply over a slow link is no stall.
type watchedReader struct {
	body     io.Reader
	watchdog *watchdog
}

func (r watchedReader) Read(into []byte) (int, error) {
	r.watchdog.wait()
	return r.body.Read(into)
}

// readAll reads `size` bytes in one allocation. If the size is unknown, or too large to take on trust,
// it reads to the end instead.
func readAll(r io.Reader, size int64) ([]byte, error) {
	if size < 0 || size > maxReplyBytes {
		return io.ReadAll(r)
	}
	data := make([]byte, size)
	_, err := io.ReadFull(r, data)
	return data, err
}

func noAnswer(gateway string, cause error) *failure {
	return &failure{err: errs.New(Unavailable, "no answer from %s: %v", gateway, cause), doubt: true}
}

// localFailure keeps the code of a source that is itself read from Varve.
func localFailure(err error) *failure {
	return &failure{err: errs.From(err, Invalid), local: true}
}
