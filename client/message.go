package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// message is a request whose body, if it has one, is in memory. Nothing keeps the body once it has been sent.
type message struct {
	method, path string
	body         []byte
	fields       fields
	// cluster is the one that it is meant for, if that is known.
	cluster *[]string
}

// fields has room for all the headers that a request can have.
type fields struct {
	room  [9]field
	count int
}

// add leaves out a header without a value.
func (fs *fields) add(name, value string) {
	if value != "" {
		fs.room[fs.count] = field{name, value}
		fs.count++
	}
}

func (fs *fields) all() []field { return fs.room[:fs.count] }

// field is a header, with its name in canonical form.
type field struct{ name, value string }

// addUsual adds those of every request to the API.
func (fs *fields) addUsual(ctx context.Context, method string) {
	fs.add("Accept", varvepb.ContentType)
	fs.add(varvepb.HeaderNamespace, askSame(ctx))
	if method == http.MethodPost {
		fs.add("Content-Type", varvepb.ContentType)
	}
}

// ask sends a request to the API, and returns once the head of its answer has come.
func (w *watchdog) ask(m *message) (*incoming, error) {
	m.fields.addUsual(w.parent, m.method)
	if m.path == "/v1/List" || m.path == "/v1/Diff" {
		m.fields.add(varvepb.HeaderKnows, varvepb.KnowsFolders)
	}
	if w.asksProcessing {
		m.fields.add("Prefer", varvepb.PreferProcessing)
		m.fields.add(varvepb.HeaderDirect, "trailers")
	}
	a, err := w.send(m)
	if err == nil && a.busy != "" {
		w.client.pace.hearBusy()
	}
	return a, err
}

func (w *watchdog) hearInterim(header http.Header) {
	if header[varvepb.HeaderBusy] != nil {
		w.client.pace.hearBusy()
	}
	w.processing.Store(true)
}

// send takes the client's own pool if that can carry the message, and else its transport.
func (w *watchdog) send(m *message) (*incoming, error) {
	c := w.client
	if c.own.Transport == nil || !fitsPool(m) {
		return w.roundTrip(m)
	}
	m.cluster = c.cluster.id.Load()
	a, err := c.own.send(w, m)
	if err == nil && m.cluster == nil {
		if err = c.cluster.hear(a.cluster); err != nil {
			a.close()
		}
	}
	return a, err
}

func (w *watchdog) roundTrip(m *message) (*incoming, error) {
	// An attempt that never had a connection reached nobody. net/http sends a POST again by itself only
	// if it wrote none of it (or under an Idempotency-Key header, which is therefore never set), so it
	// is the last connection that counts. A transport that tells nothing leaves the doubt.
	trace := &httptrace.ClientTrace{
		GetConn:        func(string) { w.unsent.Store(true) },
		GotConn:        func(httptrace.GotConnInfo) { w.unsent.Store(false) },
		Got1xxResponse: func(_ int, h textproto.MIMEHeader) error { w.hearInterim(http.Header(h)); return nil },
	}
	var body io.Reader
	if m.method == http.MethodPost {
		body = bytes.NewReader(bytes.Clone(m.body)) // A transport may still be reading it after a refusal.
	}
	req, err := newRequest(httptrace.WithClientTrace(w.context(), trace), m.method, w.url+m.path, body, m.fields.all()...)
	if err != nil {
		return nil, unsendable{err}
	}
	return incomingOf(w.client.transport.RoundTrip(req)) //nolint:bodyclose // It is the answer's.
}

// unsendable is the error of a request that no gateway can be sent.
type unsendable struct{ error }

func newRequest(ctx context.Context, method, url string, body io.Reader, fields ...field) (*http.Request, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	for _, f := range fields {
		req.Header[f.name] = []string{f.value}
	}
	return req, nil
}
