package limp

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	ms   = time.Millisecond
	hold = 20 * time.Second
	// findWithin leaves a second of the promised five for the hand-over.
	findWithin = 4 * time.Second
)

// ailment is how a node of two cores fares. It runs on, and waits for, so many of them.
type ailment struct {
	link, log, store time.Duration
	runs, waits      float64
	pool             string // of cores, if it is shared
	idle             bool
	// It applies a thousand entries a second and `more`, each in 100 µs and `entry`.
	entry time.Duration
	more  float64
	// Its machine asks for one core, and the host withholds this share.
	withheld float64
}

type testNode struct {
	*Monitor
	ailment atomic.Pointer[ailment]
	conns   chan net.Conn
	ctx     context.Context
}

func (n *testNode) Close() error   { return nil }
func (n *testNode) Addr() net.Addr { return &net.UnixAddr{} }

func (n *testNode) Accept() (net.Conn, error) {
	select {
	case conn := <-n.conns:
		return conn, nil
	case <-n.ctx.Done():
		return nil, net.ErrClosed
	}
}

type slowConn struct {
	net.Conn
	from, to *testNode
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	time.Sleep(c.from.ailment.Load().link + c.to.ailment.Load().link)
	return n, err
}

func (n *testNode) sync(delays *Delays, more func(*ailment) time.Duration) {
	for n.ctx.Err() == nil {
		a := n.ailment.Load()
		if time.Sleep(50*ms + more(a)); !a.idle {
			delays.Note(2*ms + more(a))
		}
	}
}

func (n *testNode) cpuTimes() func() (time.Duration, time.Duration) {
	ran, waited, at := 0.0, 0.0, time.Now()
	return func() (time.Duration, time.Duration) {
		a, passed := n.ailment.Load(), float64(time.Since(at))
		ran, waited, at = ran+a.runs*passed, waited+a.waits*passed, time.Now()
		return time.Duration(ran), time.Duration(waited)
	}
}

func (n *testNode) hostTimes() func() (time.Duration, time.Duration) {
	withheld, began, at := time.Duration(0), time.Now(), time.Now()
	return func() (time.Duration, time.Duration) {
		withheld, at = withheld+time.Duration(n.ailment.Load().withheld*float64(time.Since(at))), time.Now()
		return at.Sub(began) - withheld, withheld
	}
}

func (n *testNode) applied() func() (uint64, float64) {
	entries, logs, at := uint64(0), 0.0, time.Now()
	return func() (uint64, float64) {
		a := n.ailment.Load()
		count := uint64((1000 + a.more) * time.Since(at).Seconds())
		entries, logs, at = entries+count, logs+float64(count)*math.Log(float64(ms/10+a.entry)), time.Now()
		return entries, logs
	}
}

type fleet []*testNode

// withFleet runs a test on simulated time, with five nodes that have fared so for a while.
func withFleet(t *testing.T, at ailment, test func(*testing.T, fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f, delta := fleet{}, &clusterpb.Delta{ClusterId: "c", Epoch: 1, Homes: []*clusterpb.Home{{Id: 1, Epoch: 1, Nodes: []uint32{1, 2, 3}}}}
		for id := uint32(1); id <= 5; id++ {
			f = append(f, &testNode{conns: make(chan net.Conn, 16), ctx: t.Context()})
			delta.Nodes = append(delta.Nodes, &clusterpb.Node{Id: id, Incarnation: 1, Epoch: 1, Gateway: true})
		}
		f.ail(at)
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		for i, n := range f {
			maps := cluster.NewCache()
			maps.Merge(delta)
			n.Monitor = New(Config{
				Net: f.connect(t, i), Maps: maps, Hold: hold, LogSyncs: &Delays{}, StoreSyncs: &Delays{},
				Serving: func() bool { return false }, CPUTimes: n.cpuTimes(), HostTimes: n.hostTimes(),
				Applied:  n.applied(),
				CorePool: func() string { return cmp.Or(n.ailment.Load().pool, strconv.Itoa(i)) }, Cores: 2, Log: slog.New(slog.DiscardHandler),
			})
			running.Go(func() { n.Run(n.ctx) })
			running.Go(func() { n.sync(n.LogSyncs, func(a *ailment) time.Duration { return a.log }) })
			running.Go(func() { n.sync(n.StoreSyncs, func(a *ailment) time.Duration { return a.store }) })
		}
		time.Sleep(5 * time.Second)
		test(t, f)
	})
}

func (f fleet) connect(t *testing.T, i int) *transport.Net {
	links := transport.New(transport.Config{
		ClusterID: "c", Self: transport.Peer{Node: uint32(i + 1), Incarnation: 1},
		Address: func(node uint32) (string, bool) { return strconv.Itoa(int(node)), true },
		Dial: func(_ context.Context, address string) (net.Conn, error) {
			id, err := strconv.Atoi(address)
			near, far := net.Pipe()
			f[id-1].conns <- far
			return slowConn{near, f[i], f[id-1]}, err
		},
	})
	server := &http.Server{Handler: links}
	go func() { _ = server.Serve(f[i]) }()
	t.Cleanup(func() { links.Close(); _ = server.Close() })
	return links
}

func (f fleet) ail(a ailment) {
	for _, n := range f {
		n.ailment.Store(&a)
	}
}

// want checks all through a time that the first node is marked so, and no other at all.
func (f fleet) want(t *testing.T, first cluster.Slowness, length time.Duration) {
	t.Helper()
	for began := time.Now(); time.Since(began) <= length; time.Sleep(100 * ms) {
		if f[0].Slowness() != first || slices.ContainsFunc(f[1:], func(n *testNode) bool { return n.Slowness() != 0 }) {
			t.Fatalf("after %v the first node has the marks %b, want %b, or another has some", time.Since(began), f[0].Slowness(), first)
		}
	}
}

func TestANodeThatLimpsIsMarkedSoonAndForAsLongAsItDoes(t *testing.T) {
	for want, a := range map[cluster.Slowness]ailment{
		cluster.SlowProcess: {runs: 0.2, waits: 1.8}, cluster.SlowLink: {link: 30 * ms}, cluster.SlowLogDisk: {log: 30 * ms},
		cluster.SlowStoreDisk: {store: 300 * ms}, cluster.SlowLogDisk | cluster.SlowStoreDisk: {log: time.Second, store: 700 * ms},
	} {
		withFleet(t, ailment{}, func(t *testing.T, f fleet) {
			f[:1].ail(a)
			time.Sleep(findWithin)
			f.want(t, want, 2*hold)
			if lasted := f[0].Lasted(); lasted < 2*hold-time.Second {
				t.Errorf("%+v has lasted %v", a, lasted)
			}
			f.ail(ailment{})
			time.Sleep(hold + 3*time.Second)
			f.want(t, 0, time.Second)
		})
	}
}

func TestATroubleThatAllOrMostShareMarksNobody(t *testing.T) {
	for _, ailing := range []int{4, 5} {
		withFleet(t, ailment{}, func(t *testing.T, f fleet) {
			for _, a := range []ailment{{runs: 0.2, waits: 1.8}, {link: 30 * ms}, {log: 300 * ms, store: 300 * ms}, {}} {
				f[:ailing].ail(a)
				f.want(t, 0, 8*time.Second)
			}
		})
	}
}

func TestANodeIsNotBlamedForItsOwnLoadNorForAMomentsTrouble(t *testing.T) {
	withFleet(t, ailment{}, func(t *testing.T, f fleet) {
		f[:1].ail(ailment{runs: 1.9, waits: 6, link: 50 * ms, log: 50 * ms, store: 50 * ms})
		f.want(t, 0, 10*time.Second)
		for range 3 {
			f.ail(ailment{})
			f.want(t, 0, 2*time.Second)
			f[:1].ail(ailment{log: 3 * time.Second, store: 100 * ms, link: 100 * ms})
			f.want(t, 0, 700*ms)
			f.ail(ailment{})
			f.want(t, 0, 2*time.Second)
		}
	})
}

func TestANodeThatLimpsOnlyUnderWorkIsSparedForLongerEachTime(t *testing.T) {
	withFleet(t, ailment{}, func(t *testing.T, f fleet) {
		for _, holds := range []time.Duration{1, 2, 4} {
			f[:1].ail(ailment{log: 100 * ms})
			time.Sleep(findWithin)
			f.ail(ailment{})
			f.want(t, cluster.SlowLogDisk, holds*hold-time.Second)
			time.Sleep(3 * time.Second)
			f.want(t, 0, 0)
		}
	})
}

func TestANodeIsOutpacedOnlyByOneOfItsHomeThatDoesTheSameWorkMuchSooner(t *testing.T) {
	withFleet(t, ailment{}, func(t *testing.T, f fleet) {
		f[4:].ail(ailment{entry: ms})
		for _, a := range []ailment{{entry: ms, more: 500}, {entry: ms / 25}} {
			f[:1].ail(a)
			f.want(t, 0, 4*speedSpan)
		}
		f[:1].ail(ailment{entry: ms / 10})
		time.Sleep(8 * speedSpan)
		f.want(t, cluster.Outpaced, 0)
	})
}

func TestANodeIsStarvedWhileItsHostWithholdsMuchMoreThanAPeersDoes(t *testing.T) {
	withFleet(t, ailment{withheld: 0.3}, func(t *testing.T, f fleet) {
		f[:1].ail(ailment{withheld: 0.4})
		f.want(t, 0, 20*time.Second)
		f[:1].ail(ailment{withheld: 0.6})
		time.Sleep(7 * time.Second)
		f[:1].ail(ailment{withheld: 0.6, idle: true})
		f.want(t, cluster.Starved, 2*hold)
		f[:1].ail(ailment{withheld: 0.3})
		time.Sleep(hold + 3*hungerSpan)
		f.want(t, 0, time.Second)
	})
}

func TestAGatewayIsStarvedOnlyOnceItsHostWithholdsHalf(t *testing.T) {
	withFleet(t, ailment{}, func(t *testing.T, f fleet) {
		gateway := f[4:] // It has no home.
		gateway.ail(ailment{withheld: 0.4})
		f.want(t, 0, 20*time.Second)
		gateway.ail(ailment{withheld: 0.6})
		time.Sleep(7 * time.Second)
		if got := gateway[0].Slowness(); got != cluster.Starved {
			t.Errorf("it is marked %b", got)
		}
	})
}

func TestANodeIsNotStarvedBesideOthersOnTheSameCores(t *testing.T) {
	withFleet(t, ailment{pool: "shared"}, func(t *testing.T, f fleet) {
		f[:1].ail(ailment{pool: "shared", withheld: 0.6})
		f.want(t, 0, 20*time.Second)
	})
}

func TestNodesOnTheSameCoresAreNotJudgedByWhoWaitsForThem(t *testing.T) {
	withFleet(t, ailment{pool: "shared"}, func(t *testing.T, f fleet) {
		f[:1].ail(ailment{pool: "shared", runs: 0.2, waits: 1.8})
		f.want(t, 0, 2*findWithin)
	})
}

func TestAnIdleNodeCallsNobody(t *testing.T) {
	withFleet(t, ailment{idle: true}, func(t *testing.T, f fleet) {
		if links := f[0].Net.Links(); links > 0 {
			t.Fatalf("it has %d links", links)
		}
	})
}
