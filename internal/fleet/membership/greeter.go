package membership

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// These two paths under /peer/ belong to this package, and the rest to the transport.
const (
	GreetPath = "/peer/greet"
	JoinPath  = "/peer/join"
)

const (
	greetTimeout    = 2 * time.Second
	joinTimeout     = 15 * time.Second
	maxRequestBytes = 16 << 10
	// statusRefused marks a reply whose body is an errs.Error.
	statusRefused = http.StatusUnprocessableEntity
)

// Dial opens a connection to a node's address.
type Dial = func(ctx context.Context, address string) (net.Conn, error)

// Greeter calls nodes by address, over HTTP on whatever its Dial gives. It keeps no connections.
type Greeter struct {
	client http.Client
	// distrust is why a node that was greeted would not deal with this one, or nil.
	distrust atomic.Pointer[error]
}

// NewGreeter returns a Greeter that dials with `dial`, or by TCP if that is nil.
func NewGreeter(dial Dial) *Greeter {
	connections := &http.Transport{DisableKeepAlives: true}
	if dial != nil {
		connections.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) }
	}
	return &Greeter{client: http.Client{Transport: connections}}
}

// GreetAll returns the standing of the node at each address, or nil for one that did not answer.
func (g *Greeter) GreetAll(ctx context.Context, addresses []string, greeting *membershippb.Greeting) []*membershippb.Standing {
	standings := make([]*membershippb.Standing, len(addresses))
	var calls sync.WaitGroup
	for i, address := range addresses {
		calls.Go(func() {
			standing := new(membershippb.Standing)
			if err := g.call(ctx, greetTimeout, address, GreetPath, greeting, standing); err == nil {
				standings[i] = standing
			} else if errs.Is(err, errs.Denied) {
				g.distrust.Store(new(fmt.Errorf("%s: %w", address, errs.From(err, errs.Denied))))
			}
		})
	}
	calls.Wait()
	return standings
}

func (g *Greeter) call(ctx context.Context, timeout time.Duration, address, path string, request, response message) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var body bytes.Buffer
	if err := writeRecord(&body, wireFormat, request); err != nil {
		return err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+path, &body)
	if err != nil {
		return err
	}
	reply, err := g.client.Do(post)
	if err != nil {
		return err
	}
	switch refusal := new(errs.Error); {
	case reply.StatusCode == http.StatusOK:
		err = readRecord(reply.Body, wireFormat, response)
	case reply.StatusCode == statusRefused && readRecord(reply.Body, wireFormat, refusal) == nil:
		err = refusal
	case reply.StatusCode == http.StatusForbidden:
		err = errs.New(errs.Denied, "it lets in only those who hold the cluster's token; give --token-file")
	default:
		err = fmt.Errorf("%s answers %s", address, reply.Status)
	}
	return errors.Join(err, reply.Body.Close())
}

// answer reads a request into `request`, and replies with what `handle` makes of it.
func answer(w http.ResponseWriter, r *http.Request, request message, handle func() (message, error)) {
	var response message
	err := readRecord(http.MaxBytesReader(w, r.Body, maxRequestBytes), wireFormat, request)
	if err != nil {
		err = errs.New(errs.Invalid, "unreadable request: %v", err)
	} else {
		response, err = handle()
	}
	if err != nil {
		w.WriteHeader(statusRefused)
		response = errs.From(err, errs.Unavailable)
	}
	_ = writeRecord(w, wireFormat, response) // A caller that has gone asks again.
}

// Distrust returns why a node that was greeted would not deal with this one, or nil.
func (g *Greeter) Distrust() error {
	if why := g.distrust.Load(); why != nil {
		return *why
	}
	return nil
}
