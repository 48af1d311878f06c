package client

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"strconv"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// maxClockAge is how long an upload trusts its own count of logged time, which may run slower than real time.
// A stale ID would cost the whole upload again.
const maxClockAge = 10 * time.Second

// upload is a publish that is streamed, across all its attempts. It is too dear to send again on the
// chance that it was lost, so doubt is ended by Settle, and each attempt has an ID of its own.
type upload struct {
	client  *Client
	to      Address
	changes []Change
	options PublishOptions
	// fileBytes is negative if it is not known.
	fileBytes int64
	known     skips
	// keyAhead has the gateway look the idempotency key up before it looks for room.
	keyAhead bool
	// arrived, if set, has the transaction keep the blocks and drop the changes. It is called whenever a gateway
	// says that it has all the bytes, and will go on without the client.
	arrived func()
}

func (u *upload) run(ctx context.Context) (Outcome, error) {
	c, r := u.client, u.client.anywhere()
	var last *failure
	var furthest int64
	for {
		// Not from the cache: one more round is cheap, beside learning at the end that the namespace is another.
		_, k, err := c.fetchNamespace(ctx, u.to.Namespace)
		if err != nil {
			return Outcome{}, err
		}
		var out varvepb.Outcome
		sent, f := u.attempt(ctx, r.next(), k, &out)
		r.record(ctx, f)
		took := time.Since(r.started)
		if f != nil && f.doubt {
			f = c.settle(ctx, c.near(u.to.Namespace), u.to.Namespace, sent.id, &out, f, u.options.advice(u.to))
		}
		if f == nil {
			outcome := c.applied(u.to.Namespace, sent.id, &out)
			outcome.SkippedBytes = u.known.bytes()
			return outcome, nil
		}
		if f.err.SendBytes && !f.doubt && len(u.known) > 0 {
			u.known = nil
			r.progressed()
			continue
		}
		if f.doubt || !c.mayStartOver(u.to.Namespace, f) && !f.passing() {
			return Outcome{}, f.err
		}
		if sent.spent {
			f.err.Message += "; the input can be read only once, so it was not sent again"
			return Outcome{}, f.err
		}
		// Only an attempt that gets much further than all before it is progress, or failing at the same
		// place could go on for ever.
		if sent.bytes > 2*furthest {
			furthest = sent.bytes
			r.progressed()
		}
		if f.working() && u.to.Ref != "" {
			c.awaitIdle(ctx, u.to)
		}
		last = telling(last, f)
		if f.answered && !hasTimeFor(ctx, took) || !r.again(ctx, f) {
			return Outcome{}, last.err
		}
	}
}

func (u *upload) attempt(ctx context.Context, gateway route, k clock, out *varvepb.Outcome) (sent, *failure) {
	w := u.client.watch(ctx, gateway)
	defer w.stop()
	attempt := w.context()
	body := newUploadBody(w, u.changes, u.known, u.options.Progress, func() *varvepb.CommitOptions {
		return u.options.encode(u.freshen(attempt, k).mint())
	})
	var usual fields
	usual.addUsual(ctx, http.MethodPost)
	req, err := newRequest(attempt, http.MethodPost, gateway.url+u.path(), body, usual.all()...)
	if err != nil {
		return sent{}, localFailure(err)
	}
	// The gateway can then refuse, or be found dead, before a source is touched.
	req.Header.Set("Expect", "100-continue")
	if u.keyAhead && u.options.Key != "" {
		req.Header.Set(varvepb.HeaderKeyAhead, url.QueryEscape(u.options.Key))
	}
	if u.arrived != nil {
		req = u.askForArrival(req)
	}

	var f *failure
	if a, err := incomingOf(u.client.transport.RoundTrip(req)); err != nil { //nolint:bodyclose // It is the answer's.
		f = w.lost(err)
	} else {
		f = decode(w, a, out)
	}
	s := body.seal()
	switch {
	case s.id != nil:
		return s, f
	case s.sourceErr != nil && ctx.Err() == nil:
		return s, localFailure(s.sourceErr)
	case f == nil:
		f = noAnswer(gateway.url, invalid("it claimed success before it had the whole request"))
	}
	// Without its commit part, a body publishes nothing.
	f.doubt = false
	if f.err.Code == Unknown {
		f.err.Code = Unavailable
	}
	return s, f
}

func (u *upload) askForArrival(req *http.Request) *http.Request {
	req.Header.Set("Prefer", varvepb.PreferProcessing)
	return req.WithContext(httptrace.WithClientTrace(req.Context(), &httptrace.ClientTrace{
		Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
			if status == http.StatusProcessing {
				u.arrived()
			}
			return nil
		},
	}))
}

func (u *upload) path() string {
	query := url.Values{}
	if u.options.Protection != "" {
		query.Set("protection", u.options.Protection)
	}
	if u.arrived != nil {
		query.Set("hold", "true")
	}
	if u.fileBytes >= 0 {
		query.Set("bytes", strconv.FormatInt(u.fileBytes-u.known.bytes(), 10))
	}
	return "/v1/publish/" + u.to.host() + "?" + query.Encode()
}

// freshen asks for the logged time again if k is old. The gateway is waiting, so it does not insist.
func (u *upload) freshen(ctx context.Context, k clock) clock {
	if time.Since(k.heard) < maxClockAge {
		return k
	}
	ctx, cancel := context.WithTimeout(ctx, u.client.config.SilenceTimeout)
	defer cancel()
	if _, fresh, err := u.client.fetchNamespace(ctx, u.to.Namespace); err == nil && fresh.namespaceID == k.namespaceID {
		return fresh
	}
	return k
}
