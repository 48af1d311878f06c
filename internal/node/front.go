package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/backup"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/stages"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/doors/api"
	"github.com/tidewater-imaging/varve/internal/doors/console"
	"github.com/tidewater-imaging/varve/internal/doors/lean"
	"github.com/tidewater-imaging/varve/internal/doors/patient"
	"github.com/tidewater-imaging/varve/internal/doors/s3"
	"github.com/tidewater-imaging/varve/internal/fleet/limp"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/fleet/replicas"
	"github.com/tidewater-imaging/varve/internal/fleet/rollback"
	"github.com/tidewater-imaging/varve/internal/fleet/salvage"
	"github.com/tidewater-imaging/varve/internal/gateway"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/internal/upkeep/collect"
	"github.com/tidewater-imaging/varve/internal/upkeep/repair"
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

const recoverRootPath = "/v1/RecoverRoot"

// front is the node's HTTP server. It listens from the start, and the roles open behind it.
type front struct {
	newcomer *membership.Newcomer
	init     http.Handler
	metrics  http.Handler
	server   *lean.Server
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
	manager        *replicas.Manager // nil without the meta role
	server         *host.Server      // likewise
	member         *membership.Member
	parts          membership.Parts
	upkeep         *collect.Upkeep
	witness        *rollback.Witness
	repair         *repair.Repair
	readForCommits func() map[uint64]uint64 // nil without the meta role
	salvage        *salvage.Salvage
	keeper         *backup.Keeper // nil without the store role
	disks          []*watchedFS
	times          *stages.Times
	monitor        *limp.Monitor
	guard          *access.Guard
	connections    *connections
	// The doors are nil without the gateway role.
	api, s3, console http.Handler
	gateway          *gateway.Gateway
	clusterMetrics   http.Handler
	accessLog        *access.Log // nil unless one is kept
}

func newFront(newcomer *membership.Newcomer, config Config) *front {
	f := &front{newcomer: newcomer, opened: make(chan struct{})}
	f.init = api.Method(f.found)
	f.metrics = newMetrics(&f.running, config.SharesProcess)
	f.server = lean.New(&http.Server{
		Handler: config.screen(config.screenPages(useConnection(f))), ConnContext: withConnection,
		ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(config.Log.Handler(), slog.LevelWarn),
	}, "/v1/")
	f.server.Strain = f.strain
	if config.port != nil {
		config.port.PaceWhile(f.server.Busy)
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
	f.server.Stop(ctx)
}

// ServeHTTP routes by hand, since a ServeMux would tidy the paths of files and redirect.
func (f *front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	running := f.running.Load()
	switch path := r.URL.Path; {
	case forS3(r):
		f.enter(w, r, running, true)
	case path == "/v1/Init":
		f.init.ServeHTTP(w, r)
	case path == recoverRootPath:
		f.recoverRoot(w, r, running)
	case path == trafficPath:
		f.serveTraffic(w, r, running)
	case path == "/v1/metrics":
		f.serveClusterMetrics(w, r, running)
	case strings.HasPrefix(path, "/v1/") || console.Serves(r):
		f.enter(w, r, running, false)
	case strings.HasPrefix(path, "/peer/") && running == nil:
		f.newcomer.ServeHTTP(w, r)
	case path == membership.GreetPath || path == membership.JoinPath:
		running.member.ServeHTTP(w, r)
	case strings.HasPrefix(path, "/peer/"):
		running.parts.Net.ServeHTTP(w, r)
	case path == "/metrics":
		patient.LimitLeftovers(w, r)
		f.metrics.ServeHTTP(w, r)
	case path == "/healthz":
		answerProbe(w, r, nil)
	case path == "/readyz":
		answerProbe(w, r, f.checkReady(running))
	case strings.HasPrefix(path, profilePath):
		f.serveProfile(w, r, running)
	default:
		patient.LimitLeftovers(w, r)
		http.NotFound(w, r)
	}
}

// forS3 gives that door every path but the node's own. Those too are buckets, to a request that is signed as for S3.
func forS3(r *http.Request) bool {
	path := r.URL.Path
	return s3.Signed(r) || !strings.HasPrefix(path, "/v1/") && !strings.HasPrefix(path, "/peer/") &&
		!strings.HasPrefix(path, profilePath) && !console.Serves(r) && (!openToAll(path) || r.URL.Query().Has("list-type"))
}

// openToAll are the paths that hold no secret, for scrapers and load balancers that have no key and no TLS.
func openToAll(path string) bool {
	return path == "/metrics" || path == "/healthz" || path == "/readyz"
}

// enter lets a client's request through its door.
func (f *front) enter(w http.ResponseWriter, r *http.Request, running *running, byS3 bool) {
	f.requests.Add(1)
	defer f.requests.Add(-1)
	err := f.checkGateway(running)
	if err == nil {
		err = running.checkCluster(w, r)
	}
	switch {
	case err != nil:
		refuse(w, r, err)
	case byS3:
		running.pass(w, r, "s3", running.s3)
	case console.Serves(r):
		running.pass(w, r, "console", running.console)
	default:
		running.pass(w, r, "api", running.api)
	}
}

// checkCluster refuses a request that is meant for another cluster. Its key shows nothing, since two can have one token.
func (r *running) checkCluster(w http.ResponseWriter, request *http.Request) error {
	own := r.parts.Identity.ClusterId
	switch meant := request.Header.Get(varvepb.HeaderCluster); meant {
	case "":
		w.Header().Set(varvepb.HeaderCluster, own)
	case own:
	default:
		return errs.New(errs.Unavailable, "this node is of cluster %s, and the request is meant for %.64q", own, meant)
	}
	return nil
}

// refuse answers in the language of the request's door.
func refuse(w http.ResponseWriter, r *http.Request, err error) {
	if forS3(r) {
		s3.WriteError(w, r, err)
	} else {
		api.WriteError(w, r, err)
	}
}

func (f *front) checkGateway(running *running) error {
	if running != nil && running.api == nil {
		return errs.New(errs.Unavailable, "this node is not a gateway; ask one that is")
	}
	return f.checkServing(running)
}

func (f *front) checkServing(running *running) error {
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
	case running.parts.Maps.Map().Epoch() == 0:
		return errs.New(errs.Unavailable, "this node has lost its map of the cluster; it needs a member among its --join addresses")
	case running.server != nil && len(running.parts.Maps.Map().Root()) == 1:
		return running.server.CheckLone(cluster.RootGroup)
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

// recoverRoot goes through no door, since access keys are the root's.
func (f *front) recoverRoot(w http.ResponseWriter, r *http.Request, running *running) {
	if running == nil {
		api.Method(func(ctx context.Context, request *varvepb.RecoverRootRequest) (*varvepb.RecoverRootResponse, error) {
			meant := r.Header.Get(varvepb.HeaderCluster)
			if request.Force && (meant == "" || meant == f.newcomer.Identity().Former.GetClusterId()) && f.newcomer.RecallIfLast(ctx) {
				// It is settled, so that the client tries no other node.
				err := errs.New(errs.Unknown, "the disk of the node at %s seems old, and is all that is left; the node is starting on it. Run the command again", r.Host)
				err.Settled = true
				return nil, err
			}
			return nil, f.checkServing(nil)
		}).ServeHTTP(w, r)
	} else if err := running.checkCluster(w, r); err != nil {
		refuse(w, r, err)
	} else {
		api.Method(running.salvage.RecoverRoot).ServeHTTP(w, r)
	}
}

func fromLoopback(r *http.Request) bool {
	caller, err := netip.ParseAddrPort(r.RemoteAddr)
	return err == nil && caller.Addr().IsLoopback()
}

func (f *front) strain() float64 {
	if r := f.running.Load(); r != nil {
		return r.parts.Net.Strain()
	}
	return 0
}
