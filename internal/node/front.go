package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/api"
	"github.com/tidewater-imaging/varve/internal/errs"
	"github.com/tidewater-imaging/varve/internal/membership"
	"github.com/tidewater-imaging/varve/internal/repair"
	"github.com/tidewater-imaging/varve/internal/seating"
	"github.com/tidewater-imaging/varve/internal/upkeep"
	"github.com/tidewater-imaging/varve/internal/witness"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	headerTimeout  = 10 * time.Second
	maxHeaderBytes = 64 << 10
	// idleTimeout is longer than callers keep a connection, so that it is they who close it, and no request is cut off.
	idleTimeout = 10 * time.Minute
	// stopGrace is how long what is left after `leave` gets to finish.
	stopGrace = time.Second
)

// front is the node's HTTP server. It listens from the start, and the roles open behind it.
type front struct {
	newcomer *membership.Newcomer
	init     http.Handler
	metrics  http.Handler
	server   *http.Server
	running  atomic.Pointer[running]
	// opened is closed once `running` is set.
	opened chan struct{}
	failed atomic.Pointer[error]
	// requests counts clients' requests under way, and leaving refuses new ones.
	requests atomic.Int64
	leaving  atomic.Bool
}

// running is what a member serves with.
type running struct {
	seating *seating.Seating // nil without the meta role
	member  *membership.Member
	parts   membership.Parts
	upkeep  *upkeep.Upkeep
	witness *witness.Witness
	repair  *repair.Repair
	// api is nil without the gateway role.
	api http.Handler
}

func newFront(newcomer *membership.Newcomer, config Config) *front {
	f := &front{newcomer: newcomer, opened: make(chan struct{})}
	f.init = api.Method(f.found)
	f.metrics = newMetrics(&f.running, config.SharesProcess)
	f.server = &http.Server{
		Handler: f, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(config.Log.Handler(), slog.LevelWarn),
	}
	return f
}

// serve calls `stop` if the listener fails.
func (f *front) serve(listener net.Listener, stop context.CancelCauseFunc) {
	go func() {
		if err := f.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			f.failed.Store(&err)
			stop(err)
		}
	}()
}

func (f *front) failure() error {
	if err := f.failed.Load(); err != nil {
		return *err
	}
	return nil
}

func (f *front) open(r *running) {
	f.running.Store(r)
	close(f.opened)
}

func (f *front) stop() {
	ctx, cancel := context.WithTimeout(context.Background(), stopGrace)
	defer cancel()
	if f.server.Shutdown(ctx) != nil {
		_ = f.server.Close() // It can fail only to close the listener, which Shutdown has done.
	}
}

// ServeHTTP routes by hand, since a ServeMux would tidy the paths of files and redirect.
func (f *front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	running := f.running.Load()
	switch path := r.URL.Path; {
	case path == "/v1/Init":
		f.init.ServeHTTP(w, r)
	case strings.HasPrefix(path, "/v1/"):
		f.requests.Add(1)
		defer f.requests.Add(-1)
		if err := f.checkGateway(running); err != nil {
			api.WriteError(w, r, err)
			return
		}
		running.api.ServeHTTP(w, r)
	case strings.HasPrefix(path, "/peer/") && running == nil:
		f.newcomer.ServeHTTP(w, r)
	case path == membership.GreetPath || path == membership.JoinPath:
		running.member.ServeHTTP(w, r)
	case strings.HasPrefix(path, "/peer/"):
		running.parts.Net.ServeHTTP(w, r)
	case path == "/metrics":
		f.metrics.ServeHTTP(w, r)
	case strings.HasPrefix(path, "/debug/pprof/") && fromLoopback(r):
		serveProfile(w, r)
	default:
		http.NotFound(w, r)
	}
}

func (f *front) checkGateway(running *running) error {
	switch blank := running == nil && f.newcomer.Identity().ClusterId == ""; {
	case blank && f.newcomer.Obstacle() != "":
		return errs.New(errs.Unavailable, "this node cannot join its cluster yet: %s", f.newcomer.Obstacle())
	case blank:
		return errs.New(errs.Unavailable,
			"this node is not part of a cluster yet; found one with `varve init ADDRESS`, or start the node with --join and a member's address")
	case running == nil:
		return errs.New(errs.Unavailable, "this node is starting")
	case f.leaving.Load():
		return errStopping()
	case running.api == nil:
		return errs.New(errs.Unavailable, "this node is not a gateway; ask one that is")
	case running.parts.Maps.Map().Epoch() == 0:
		return errs.New(errs.Unavailable, "this node has lost its map of the cluster; it needs a member among its --join addresses")
	}
	return nil
}

// found answers only once the new cluster serves, so that the caller's next request works.
func (f *front) found(ctx context.Context, request *varvepb.InitRequest) (*varvepb.InitResponse, error) {
	clusterID, err := f.newcomer.Found(ctx, request.Force)
	if err != nil {
		return nil, err
	}
	select {
	case <-f.opened:
		return &varvepb.InitResponse{ClusterId: clusterID}, nil
	case <-ctx.Done():
		return nil, errs.New(errs.Unknown, "cluster %s is founded, but its first node has not started; see its log", clusterID)
	}
}

func fromLoopback(r *http.Request) bool {
	caller, err := netip.ParseAddrPort(r.RemoteAddr)
	return err == nil && caller.Addr().IsLoopback()
}

func serveProfile(w http.ResponseWriter, r *http.Request) {
	switch strings.TrimPrefix(r.URL.Path, "/debug/pprof/") {
	case "profile":
		pprof.Profile(w, r)
	case "trace":
		pprof.Trace(w, r)
	case "symbol":
		pprof.Symbol(w, r)
	default:
		pprof.Index(w, r)
	}
}
