package host

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// trio is a group of three and a client on a fourth node, joined by pipes, in simulated time.
type trio struct {
	t          *testing.T
	client     *route.Client
	clientMaps *cluster.Cache
	ns         *clusterpb.Namespace
	doors      [5]door
	nets       [5]*transport.Net
	servers    [4]*Server
	hosts      [4]*consensus.Host
	maps       [4]*cluster.Cache
	// away is by node: whether it is cut off. pipes has the ends of all its connections.
	away  [5]atomic.Bool
	pipes [5]sync.Map
	// memoryBytes are those of the tables.
	memoryBytes int64
	// Each query that is run holds its worker for so long.
	takes atomic.Int64
	runs  atomic.Int64
	// Each sync takes so long.
	syncs atomic.Int64
	// Each read of the tables' files takes so long.
	reads atomic.Int64
	// ailing is by node: what its disk does before each operation, if anything.
	ailing [4]atomic.Pointer[func(errorfs.Op) error]
	// proposals have reached a leader.
	proposals atomic.Int64
	// These are set before it starts, if at all. seed adds to a node's first rows.
	compareEvery time.Duration
	mayNotAnswer bool
	seed         func(node uint32, batch *tables.Batch)
}

// door is a listener for pipes.
type door chan net.Conn

func (d door) Close() error   { close(d); return nil }
func (d door) Addr() net.Addr { return &net.UnixAddr{} }

func (d door) Accept() (net.Conn, error) {
	if conn, open := <-d; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// emptyPools takes two collections. Pebble's writer of tables pools its channels, and to use one outside the bubble that made it is fatal.
func emptyPools() {
	runtime.GC()
	runtime.GC()
}

func withTrio(t *testing.T, test func(g *trio)) { withPreparedTrio(t, func(*trio) {}, test) }

func withPreparedTrio(t *testing.T, prepare, test func(g *trio)) {
	defer emptyPools()
	synctest.Test(t, func(t *testing.T) {
		g := &trio{t: t, ns: &clusterpb.Namespace{Id: 7, Name: "tiles"}}
		prepare(g)
		var founders []consensus.ReplicaID
		for node := uint32(1); node <= 4; node++ {
			g.doors[node] = make(door)
			server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { g.nets[node].ServeHTTP(w, r) })}
			go func() { _ = server.Serve(g.doors[node]) }()
			defer server.Close()
		}
		for node := uint32(1); node <= 4; node++ {
			self := transport.Peer{Node: node, Incarnation: 1}
			g.nets[node] = transport.New(transport.Config{
				ClusterID: "c", Self: self, Dial: g.dialFrom(node),
				Address: func(node uint32) (string, bool) { return strconv.Itoa(int(node)), true },
			})
			defer g.nets[node].Close()
			if id := consensus.NewReplicaID(self, 1); node <= 3 {
				founders, g.ns.Replicas = append(founders, id), append(g.ns.Replicas, uint64(id))
			}
		}
		for _, n := range g.nets[1:4] {
			defer g.serve(n, founders).Close()
		}
		g.clientMaps = cluster.NewCache()
		g.client = route.NewClient(g.nets[4], g.clientMaps)
		for !g.mayNotAnswer && !g.isUp() {
		}
		g.runs.Store(0)
		test(g)
	})
}

func (g *trio) dialFrom(from uint32) func(context.Context, string) (net.Conn, error) {
	return func(_ context.Context, address string) (net.Conn, error) {
		node, err := strconv.Atoi(address)
		if g.away[from].Load() || g.away[node].Load() {
			return nil, net.ErrClosed
		}
		near, far := net.Pipe()
		g.pipes[from].Store(near, nil)
		g.pipes[node].Store(far, nil)
		g.doors[node] <- far
		return near, err
	}
}

// cutOff has nodes reach nobody until heal is called.
func (g *trio) cutOff(nodes ...uint32) (heal func()) {
	for _, node := range nodes {
		g.away[node].Store(true)
	}
	synctest.Wait() // A dial that is under way ends first.
	for _, node := range nodes {
		for pipe := range g.pipes[node].Range {
			_ = pipe.(net.Conn).Close()
		}
	}
	return func() {
		for _, node := range nodes {
			g.away[node].Store(false)
		}
	}
}

func (g *trio) serve(n *transport.Net, founders []consensus.ReplicaID) *Server {
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasPrefix(op.Path, "/meta/log/") {
			time.Sleep(time.Duration(g.syncs.Load()))
		}
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			time.Sleep(time.Duration(g.reads.Load()))
		}
		if ail := g.ailing[n.Self().Node].Load(); ail != nil {
			return (*ail)(op)
		}
		return nil
	}))
	s, err := Open(Config{
		FS: disk, Dir: "/meta", Net: n, Maps: cluster.NewCache(), Log: slog.New(slog.DiscardHandler), MaxLogBytes: 1 << 20,
		CompareEvery: g.compareEvery, ScrubEvery: g.compareEvery, MemoryBytes: g.memoryBytes,
	})
	if err == nil {
		err = s.host.Found(g.ns.Id, founders, func(batch *tables.Batch) {
			if namespace.Seed(batch, nil); g.seed != nil {
				g.seed(n.Self().Node, batch)
			}
		})
	}
	if err != nil {
		g.t.Fatal(err)
	}
	g.servers[n.Self().Node] = s
	g.hosts[n.Self().Node], g.maps[n.Self().Node] = s.host, s.maps
	s.handle(route.KindPropose, func(c call) {
		if status, _ := s.host.Status(c.Group); status.Leader == status.Self {
			g.proposals.Add(1)
		}
		s.propose(c)
	})
	// An answer is sent by the worker that made it, so a delay there is a query that takes long.
	s.handle(route.KindQuery, func(c call) {
		send := c.reply
		c.reply = func(m transport.Message, err error) {
			if reply, _ := m.(*metapb.Reply); len(reply.GetBody()) > 0 {
				g.runs.Add(1)
				time.Sleep(time.Duration(g.takes.Load()))
			}
			send(m, err)
		}
		s.query(c)
	})
	return s
}

// isUp asks for what the replicas agree on, whatever their first rows.
func (g *trio) isUp() bool {
	_, _, err := g.client.Query(g.t.Context(), g.ns, &pb.Query{Op: &pb.Query_List{List: &pb.List{Prefix: "none/"}}})
	return err == nil
}

func (g *trio) list(anyReplica bool) error {
	ask := g.client.Query
	if anyReplica {
		ask = g.client.QueryAny
	}
	_, _, err := ask(g.t.Context(), g.ns, &pb.Query{Op: &pb.Query_List{List: &pb.List{}}})
	return err
}

func (g *trio) expectSlowness(err error) {
	if !errs.Is(err, errs.Unavailable) || strings.Contains(err.Error(), "no leader") {
		g.t.Errorf("a group whose leader is only slow gave: %v", err)
	}
}

func TestASlowQueryIsAnsweredAndNoReplicaRunsItTwice(t *testing.T) {
	for anyReplica, mostRuns := range map[bool]int64{false: 1, true: 3} {
		for _, takes := range []time.Duration{2 * time.Second, 8 * time.Second} {
			withTrio(t, func(g *trio) {
				g.takes.Store(int64(takes))
				start := time.Now()
				err := g.list(anyReplica)
				if took := time.Since(start); err != nil || g.runs.Load() > mostRuns || took > takes+route.AttemptTimeout {
					g.t.Errorf("a query of %v (any replica: %v) was run %d times, and ended after %v with: %v", takes, anyReplica, g.runs.Load(), took, err)
				}
			})
		}
	}
}

func TestAQueryThatIsTooSlowEndsAndDoesNotBlameTheLeader(t *testing.T) {
	withTrio(t, func(g *trio) {
		g.takes.Store(int64(time.Minute))
		start := time.Now()
		if g.expectSlowness(g.list(false)); time.Since(start) > 12*time.Second {
			g.t.Errorf("it took %v", time.Since(start))
		}
	})
}

func TestQueriesThatWereGivenUpAreNotRun(t *testing.T) {
	withTrio(t, func(g *trio) {
		g.takes.Store(int64(20 * time.Second))
		var callers sync.WaitGroup
		for range 4 * queryWorkers {
			callers.Go(func() { g.expectSlowness(g.list(false)) })
		}
		callers.Wait()
		before := g.runs.Load()
		g.takes.Store(0)
		time.Sleep(time.Minute)
		if late := g.runs.Load() - before; late > 0 {
			g.t.Errorf("%d queries were run after their callers had gone", late)
		}
		if err := g.list(false); err != nil {
			g.t.Error(err)
		}
	})
}

func TestAQueryLeavesASlowLeaderThatDies(t *testing.T) {
	withTrio(t, func(g *trio) {
		leader := g.client.Leader(g.ns.Id)
		g.takes.Store(int64(time.Minute))
		time.AfterFunc(5*time.Second, func() {
			g.takes.Store(0)
			g.nets[leader.Peer().Node].Close()
		})
		if err := g.list(false); err != nil {
			g.t.Error(err)
		}
	})
}
