package client

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// script plays a cluster whose gateways misbehave on cue. Each method has a list of steps, one for each
// request whichever gateway it reaches, and the last step repeats.
type script struct {
	t *testing.T

	mu      sync.Mutex
	steps   map[string][]step
	calls   map[string]int
	hosts   []string
	bodies  []published
	settled []*varvepb.RequestId
}

type step func(s *script, w http.ResponseWriter, r *http.Request)

// published is a body that arrived whole.
type published struct {
	files   map[string]string
	options *varvepb.CommitOptions
}

func newScript(t *testing.T, steps map[string][]step) *script {
	if steps["GetNamespace"] == nil {
		steps["GetNamespace"] = []step{answer(&varvepb.Namespace{Name: "tiles", Id: 77, LoggedMs: 5000})}
	}
	return &script{t: t, steps: steps, calls: map[string]int{}}
}

func (s *script) gateway() *httptest.Server {
	server := httptest.NewServer(s)
	s.t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server
}

// client returns a client of three gateways that never gives up by itself, unless config says otherwise.
func (s *script) client(config Config) *Client {
	for len(config.Endpoints) < 3 {
		config.Endpoints = append(config.Endpoints, s.gateway().URL)
	}
	return newClient(s.t, config)
}

func newClient(t *testing.T, config Config) *Client {
	if config.RetryBudget == 0 {
		config.RetryBudget = time.Minute
	}
	config.HedgeAfter = cmp.Or(config.HedgeAfter, time.Hour) // A script counts its requests.
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func (s *script) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	method, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/v1/"), "/")
	if method == "" {
		return // A probe.
	}
	s.mu.Lock()
	steps, n := s.steps[method], s.calls[method]
	s.calls[method]++
	if method != "GetNamespace" {
		s.hosts = append(s.hosts, r.Host)
	}
	s.mu.Unlock()
	if len(steps) == 0 {
		s.t.Errorf("%s was not to be called", method)
		panic(http.ErrAbortHandler)
	}
	if method == "Settle" {
		var in varvepb.SettleRequest
		body, _ := io.ReadAll(r.Body)
		_ = in.UnmarshalVT(body)
		s.mu.Lock()
		s.settled = append(s.settled, in.RequestId)
		s.mu.Unlock()
	}
	steps[min(n, len(steps)-1)](s, w, r)
}

func (s *script) count(method string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.calls[method]
}

// ids returns the request ID of each whole body as a letter: "aab" is two attempts under one, then another.
func (s *script) ids() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	letters, text := map[string]rune{}, ""
	for _, body := range s.bodies {
		id := body.options.RequestId.String()
		if letters[id] == 0 {
			letters[id] = 'a' + rune(len(letters))
		}
		text += string(letters[id])
	}
	return text
}

func (s *script) body(i int) published {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bodies[i]
}

func send(w http.ResponseWriter, status int, m request) {
	body, _ := m.MarshalVT()
	w.Header().Set("Content-Type", varvepb.ContentType)
	w.WriteHeader(status)
	_, _ = w.Write(body)
}

func answer(m request) step {
	return func(_ *script, w http.ResponseWriter, _ *http.Request) { send(w, http.StatusOK, m) }
}

func outcome(version uint64) step { return answer(&varvepb.Outcome{Version: version, LoggedMs: 9000}) }

func fail(e *Error) step {
	return func(_ *script, w http.ResponseWriter, _ *http.Request) {
		send(w, http.StatusServiceUnavailable, &varvepb.Failure{Error: e})
	}
}

func refuse(code string) step  { return fail(&Error{Code: code, Message: "refused"}) }
func settled(code string) step { return fail(&Error{Code: code, Message: "recorded", Settled: true}) }
func stale() step              { return fail(&Error{Code: Unavailable, Message: "stale", StaleRequest: true}) }

// drop closes the connection at once, as a gateway that is killed does.
func drop(_ *script, w http.ResponseWriter, _ *http.Request) {
	if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
		_ = conn.Close()
	}
}

func stall(_ *script, _ http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body) // Only then does the server notice that the client has gone.
	<-r.Context().Done()
}

// midway takes some of the body, and then does `next`.
func midway(next step) step {
	return func(s *script, w http.ResponseWriter, r *http.Request) {
		_, _ = io.CopyN(io.Discard, r.Body, 100_000)
		next(s, w, r)
	}
}

// take reads and records a whole publish, and then does `next`.
func take(next step) step {
	return func(s *script, w http.ResponseWriter, r *http.Request) {
		body, err := parsePublish(bufio.NewReader(r.Body))
		if err != nil {
			fail(errs.New(Invalid, "%v", err))(s, w, r)
			return
		}
		s.mu.Lock()
		s.bodies = append(s.bodies, body)
		s.mu.Unlock()
		next(s, w, r)
	}
}

func parsePublish(r *bufio.Reader) (published, error) {
	body := published{files: map[string]string{}}
	var path string
	var data []byte
	for body.options == nil {
		size, err := binary.ReadUvarint(r)
		if err != nil {
			return body, err
		}
		var part varvepb.PublishPart
		encoded, err := readAll(r, int64(size))
		if err := errors.Join(err, part.UnmarshalVT(encoded)); err != nil {
			return body, err
		}
		switch p := part.Part.(type) {
		case *varvepb.PublishPart_Change:
			path, data = p.Change.Path, nil
		case *varvepb.PublishPart_DataBytes:
			more, err := readAll(r, int64(p.DataBytes))
			if err != nil {
				return body, err
			}
			data = append(data, more...)
		case *varvepb.PublishPart_EndCrc32C:
			if updateCRC(0, data) != p.EndCrc32C {
				return body, errors.New("wrong checksum")
			}
			body.files[path] = string(data)
		case *varvepb.PublishPart_Commit:
			body.options = p.Commit
		}
	}
	_, err := io.Copy(io.Discard, r)
	return body, err
}

func wantCode(t *testing.T, err error, code string) {
	t.Helper()
	if Code(err) != code || code == "" && err != nil {
		t.Fatalf("got the error %v, want the code %q", err, code)
	}
}
