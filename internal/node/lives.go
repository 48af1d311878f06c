package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/ballast"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/fleet/rollback"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/internal/storage/store"
)

// maxRenewals keeps a fault that every new incarnation meets again from using up the node's incarnations.
const maxRenewals = 8

// reopenPause lies between the tries to begin a life on a disk that gives errors.
const reopenPause = 2 * time.Second

// Run runs a node until ctx ends, and then returns nil once all has been closed. A node whose disk turns out rolled back
// begins a new life, as the next incarnation, without letting go of its directory or its address.
func Run(ctx context.Context, config Config) (err error) {
	if config.Listener != nil {
		defer config.Listener.Close()
	}
	config, err = config.withDefaults()
	if err != nil {
		return err
	}
	lock, err := lockDirectory(config.FS, config.Dir)
	if err != nil {
		return cannotStart(err)
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := checkFormats(config); err != nil {
		return cannotStart(err)
	}
	if config.Listener == nil {
		config.Listener, err = new(net.ListenConfig).Listen(ctx, "tcp", config.Listen)
		if err != nil {
			return err
		}
	}
	config.connections = limitConnections(config.Listener, config.Token != "")
	config.Listener = config.connections
	if err := config.secure(); err != nil {
		return cannotStart(errors.Join(err, config.Listener.Close()))
	}
	defer config.followTokens(ctx)()
	if err := config.confirmFinish(ctx); err != nil {
		return cannotStart(errors.Join(err, config.Listener.Close()))
	}
	port := sharePort(config.Listener)
	defer port.close()
	var rolledBack *membership.RolledBack
	withdrawals := new(host.Withdrawals)
	for renewals, resumed, served := 0, false, false; ; renewals++ {
		n := &node{Config: config, syncs: &rollback.Syncs{FS: config.FS}, rolledBack: rolledBack, resumed: resumed, withdrawals: withdrawals}
		n.diskBallast = ballast.New(n.FS, n.FS.PathJoin(n.Dir, ballastFolder))
		n.storeFS = watchFS(n.syncs, &n.times)
		n.metaFS, n.ownFS = watchFS(n.diskBallast.Behind(n.syncs), &n.times), watchFS(n.diskBallast.Behind(n.FS), &n.times)
		n.Listener = port.turn(ctx)
		err := n.run(ctx)
		resumed, served = n.resumable, served || n.served
		found, renew := errors.AsType[membership.RolledBack](err)
		if asksToReopen(err) && !renew {
			// The incarnation goes on, with its shards. Each cause bounds how often this can happen.
			rolledBack, renewals = nil, renewals-1
			if ctx.Err() != nil {
				return nil
			}
			continue
		}
		if errors.Is(err, membership.ErrReinstated) {
			config.Log.Warn("the node goes on as the incarnation that it was", "because", err)
		}
		if (errors.Is(err, store.ErrReopen) || errors.Is(err, membership.ErrReinstated)) && !renew && renewals < maxRenewals {
			rolledBack = nil
			if ctx.Err() != nil {
				return nil
			}
			continue
		}
		// Nobody asked for this start, so nobody is there to read a refusal. Lack of room is waited out at any start.
		// The next try is as a new process's would be.
		if !n.served && !n.stopping && !renew && (served && byFailingDisk(err) || errs.QuotesNoRoom(err)) {
			config.Log.Error("the node cannot open its disk anew, and goes on trying", "error", err)
			rolledBack, resumed, renewals = nil, false, renewals-1
			if !port.refuseFor(ctx, reopenPause) {
				return nil
			}
			continue
		}
		if !renew || renewals == maxRenewals {
			if err != nil && !n.served && !n.stopping {
				return cannotStart(err)
			}
			return err
		}
		rolledBack = &found
		if ctx.Err() != nil {
			return nil
		}
	}
}

// asksToReopen reports whether a life has ended because a role's trouble is over, and it must be opened anew.
func asksToReopen(err error) bool {
	causes := []error{host.ErrSetAside, host.ErrReadable, errDiskBack, errRoomBack, store.ErrPassed}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// cannotStart tells a node that refused to begin a life from one that gave up while it served.
func cannotStart(err error) error { return fmt.Errorf("cannot start: %w", err) }

// byFailingDisk goes by the words, which outlast the errors that only quote their cause.
func byFailingDisk(err error) bool {
	return err != nil && strings.Contains(err.Error(), syscall.EIO.Error())
}

// run is one life.
func (n *node) run(ctx context.Context) (err error) {
	defer func() {
		var closing error
		for _, closer := range slices.Backward(n.closers) {
			closing = errors.Join(closing, closer())
		}
		n.resumable = errors.Is(err, errDiskBack) && closing == nil && n.mayResume()
		err = errors.Join(err, closing)
	}()
	// The last life may have ended between the renaming of a record and the sync of that, and this one vouches for what it reads.
	if err := syncDirectory(n.FS, n.Dir); err != nil && !errs.QuotesNoRoom(err) {
		return err
	}
	identity, err := n.prepare()
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	front := newFront(membership.NewNewcomer(n.members, identity, n.describe), n.Config)
	front.serve(n.Listener, stop)
	defer front.stop()
	err = n.live(ctx, front)
	if ctx.Err() != nil && (err == nil || errors.Is(err, ctx.Err())) {
		n.stopping = true
		front.leave()
		return front.failure()
	}
	return err
}

// port lends one listener to each life in turn, since an HTTP server closes the one that it is given.
type port struct {
	listener net.Listener
	arrivals chan arrival
	close    context.CancelFunc
}

type arrival struct {
	conn net.Conn
	err  error
}

func sharePort(listener net.Listener) *port {
	ctx, cancel := context.WithCancel(context.Background())
	p := &port{listener: listener, arrivals: make(chan arrival)}
	p.close = func() { cancel(); _ = listener.Close() } // It fails only if it is closed already.
	go func() {
		for ctx.Err() == nil {
			conn, err := listener.Accept()
			if ctx.Err() == nil {
				select {
				case p.arrivals <- arrival{conn, err}:
					continue
				case <-ctx.Done():
				}
			}
			if err == nil {
				_ = conn.Close()
			}
		}
	}()
	return p
}

// refuseFor turns callers away between two lives, so that they try another node. It reports false if ctx ends.
func (p *port) refuseFor(ctx context.Context, pause time.Duration) bool {
	for over := time.After(pause); ; {
		select {
		case a := <-p.arrivals:
			if a.err == nil {
				_ = a.conn.Close()
			}
		case <-over:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

// turn returns a life's listener. Once ctx has ended no life will follow, so to close it is to close the port.
func (p *port) turn(ctx context.Context) net.Listener {
	over := make(chan struct{})
	return &turn{port: p, over: over, end: sync.OnceFunc(func() {
		close(over)
		if ctx.Err() != nil {
			p.close()
		}
	})}
}

type turn struct {
	port *port
	over chan struct{}
	end  func()
}

func (t *turn) Accept() (net.Conn, error) {
	select {
	case a := <-t.port.arrivals:
		return a.conn, a.err
	case <-t.over:
		return nil, net.ErrClosed
	}
}

func (t *turn) Close() error {
	t.end()
	return nil
}

func (t *turn) Addr() net.Addr { return t.port.listener.Addr() }
