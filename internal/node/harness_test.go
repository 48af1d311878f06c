package node_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/machine"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

const (
	downAfter = 1500 * time.Millisecond
	timeout   = 30 * time.Second
	tester    = "tester"
)

// site runs real nodes in this process. Their addresses are made-up names, which its dialler leads to loopback
// ports, so that a node keeps its address across restarts and links can be cut.
type site struct {
	t  *testing.T
	id string
	// replaceAfter, unless it is 0, is that of the nodes that found starts.
	replaceAfter time.Duration
	// adjustFounded, unless it is nil, changes their configs.
	adjustFounded func(*node.Config)
	// overhear, unless it is nil, is given each line that a node logs.
	overhear io.Writer

	mu    sync.Mutex
	ports map[string]string
	cut   func(from, to string) bool
	conns map[net.Conn][2]string
}

type process struct {
	node.Config
	stop func() error
	// ended is closed when Run has returned err.
	ended chan struct{}
	err   error
	limps limpWatch
}

// limpWatch reads a node's log, and notes whether it has ever marked itself slow. On a crowded machine any may.
type limpWatch struct{ seen atomic.Bool }

func (w *limpWatch) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "far slower than its peers") {
		w.seen.Store(true)
	}
	return len(line), nil
}

func newSite(t *testing.T) *site {
	t.Parallel()
	return &site{t: t, ports: map[string]string{}, conns: map[net.Conn][2]string{}, cut: func(string, string) bool { return false }}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// copiesOn is a namespace with a copy on each of so many stores.
func copiesOn(stores uint32) client.CreateOptions {
	return client.CreateOptions{Settings: client.Settings{Copies: stores, Stripe: client.Stripe{Data: 1, Parity: stores - 1}}}
}

func blank(name, zone string, join ...string) node.Config {
	return node.Config{
		FS: vfs.NewMem(), Dir: "/node", Name: name, Advertise: name + ":1", Zone: zone, Join: join, DownAfter: downAfter,
		MaxLogBytes: 1 << 20, // The log is written in advance, and here its disk is memory.
	}
}

// inThisProcess keeps a node from tuning the runtime for itself. Each would lay its own ballast, and hold the whole process to one
// node's limit of memory, so that a few clusters would have it collect garbage without a pause (journal 450).
func inThisProcess(config node.Config) node.Config {
	config.SharesProcess = true
	config.TableMemoryBytes = cmp.Or(config.TableMemoryBytes, machine.TableMemoryBytes(1))
	pulse.Begin() // As on a real node, periodic work falls due together.
	return config
}

// forgottenFirst leaves the site before its port is free. Else another test's node could get the port, and this site's calls.
type forgottenFirst struct {
	net.Listener
	forget func()
}

func (l forgottenFirst) Close() error {
	l.forget()
	return l.Listener.Close()
}

func (s *site) start(config node.Config) *process {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(s.t, err)
	s.mu.Lock()
	s.ports[config.Advertise] = listener.Addr().String()
	s.mu.Unlock()
	forget := func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.ports[config.Advertise] == listener.Addr().String() {
			delete(s.ports, config.Advertise)
		}
	}
	config.Listener, config.Dial = forgottenFirst{listener, sync.OnceFunc(forget)}, s.dialler(config.Advertise)
	p := &process{ended: make(chan struct{})}
	config.Log = slog.New(slog.NewTextHandler(io.MultiWriter(&p.limps, s.t.Output(), cmp.Or(s.overhear, io.Discard)), nil)).With("at", config.Advertise)
	p.Config = config
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer close(p.ended)
		p.err = node.Run(ctx, inThisProcess(config))
		config.Log.Info("ended", "error", p.err)
		forget()
	}()
	p.stop = func() error {
		cancel()
		<-p.ended
		return p.err
	}
	s.t.Cleanup(func() { _ = p.stop() })
	return p
}

// expectEnd waits for a node to stop by itself, with an error that has those words.
func (s *site) expectEnd(p *process, words string) {
	s.t.Helper()
	select {
	case <-p.ended:
	case <-time.After(timeout):
		s.t.Fatalf("%s runs on, and should stop with %q", p.Advertise, words)
	}
	if p.err == nil || !strings.Contains(p.err.Error(), words) {
		s.t.Fatalf("%s stopped with %v, want %q", p.Advertise, p.err, words)
	}
}

func (s *site) dialler(from string) membership.Dial {
	return func(ctx context.Context, to string) (net.Conn, error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.ports[to] == "" || (from != tester && s.cut(from, to)) {
			return nil, errors.New("no route to " + to)
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", s.ports[to])
		if err == nil && from != tester {
			s.conns[conn] = [2]string{from, to}
		}
		return conn, err
	}
}

// partition replaces the last one. A cut stops `from` calling `to`, but not answering it.
func (s *site) partition(cut func(from, to string) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cut = cut
	for conn, ends := range s.conns {
		if cut(ends[0], ends[1]) {
			_ = conn.Close()
			delete(s.conns, conn)
		}
	}
}

func (s *site) heal() { s.partition(func(string, string) bool { return false }) }

func (s *site) transport() *http.Transport {
	return &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, to string) (net.Conn, error) { return s.dialler(tester)(ctx, to) },
	}
}

func (s *site) client(p *process) *client.Client {
	c, err := client.New(client.Config{Endpoints: []string{p.Advertise}, Transport: s.transport()})
	must(s.t, err)
	s.t.Cleanup(c.Close)
	return c
}

func (s *site) await(what string, condition func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("still waiting until %s", what)
		}
	}
}

func (s *site) greet(p *process, clusterID string) *membershippb.Standing {
	greeting := &membershippb.Greeting{ClusterId: clusterID}
	return membership.NewGreeter(s.dialler(tester)).GreetAll(s.t.Context(), []string{p.Advertise}, greeting)[0]
}

// mapAt returns a node's map, which is empty if the node does not answer. A greeting that a stall has cut short is
// repeated, since callers would take the empty map for the node's word.
func (s *site) mapAt(p *process) *cluster.Map {
	const greetTimeout = 2 * time.Second
	for deadline := time.Now().Add(timeout); ; {
		sent := time.Now()
		if standing := s.greet(p, s.id); standing != nil || time.Since(sent) < greetTimeout || time.Now().After(deadline) {
			return cluster.NewMap(standing.GetDelta())
		}
	}
}

// initAt founds the cluster. If the answer is lost in a stall, it asks the node, as the error says.
func (s *site) initAt(p *process, options client.InitOptions) {
	s.t.Helper()
	var err error
	if s.id, err = s.client(p).Init(s.t.Context(), options); client.Code(err) != client.Unknown {
		must(s.t, err)
		return
	}
	s.await(fmt.Sprint("the node has a cluster, after: ", err), func() bool { s.id = s.greet(p, "").GetClusterId(); return s.id != "" })
}

// found starts a node in each of the zones, one letter each, and returns once the cluster has settled.
func (s *site) found(zones string) []*process {
	var nodes []*process
	join := []string{"n1:1", "n2:1"}[:min(2, len(zones))]
	for i, zone := range zones {
		config := blank(fmt.Sprint("n", i+1), string(zone), join...)
		config.SmallCluster, config.ReplaceAfter = len(zones), s.replaceAfter
		if len(zones) == 3 {
			config.SmallCluster = 4 // three copies, with no store to spare
		}
		if s.adjustFounded != nil {
			s.adjustFounded(&config)
		}
		nodes = append(nodes, s.start(config))
		s.await("the node listens", func() bool { return s.greet(nodes[i], "") != nil })
	}
	s.initAt(nodes[0], client.InitOptions{})
	s.awaitSettled(nodes)
	s.awaitNamings(nodes)
	return nodes
}

// awaitNamings waits until each group has the notaries that suit its leader's map. Which losses a group bears depends on that.
func (s *site) awaitNamings(nodes []*process) {
	s.t.Helper()
	for _, p := range nodes {
		s.await("the groups on "+p.Name+" have named their notaries", func() bool {
			_, metrics, _ := s.tryRequest("GET", p, "/metrics")
			return strings.Contains(metrics, "\nvarve_namings_due 0\n")
		})
	}
}

// rootIsShort reports whether the root has fewer voters than it will have. It passes over a newcomer for a while if that was slow to catch up.
func rootIsShort(m *cluster.Map) bool {
	if slices.ContainsFunc(m.Members(), (*clusterpb.Node).GetDown) {
		return false
	}
	metas := len(slices.DeleteFunc(m.Members(), func(member *clusterpb.Node) bool { return !member.Meta }))
	return len(m.Root()) < min(metas-1+metas%2, 5)
}

// awaitSettled waits until these nodes agree that just they are up, and the root wants no change.
func (s *site) awaitSettled(nodes []*process) {
	s.t.Helper()
	s.await(fmt.Sprintf("%d nodes have settled", len(nodes)), func() bool {
		epochs, settled := map[uint64]bool{}, false
		for _, p := range nodes {
			standing := s.greet(p, s.id)
			m := cluster.NewMap(standing.GetDelta())
			if self := m.NodeNamed(p.Name); int(standing.GetNodesUp()) != len(nodes) || self.GetDown() ||
				self.GetAddress() != p.Advertise || self.DiskId != standing.DiskId || !p.SingleVoter && rootIsShort(m) {
				return false
			}
			epochs[standing.Epoch], settled = true, settled || standing.LeadsSettledRoot
		}
		return settled && len(epochs) == 1
	})
}

// byRoot splits nodes into those that hold a replica of the root, and the rest.
func (s *site) byRoot(nodes []*process) (voters, others []*process) {
	var m *cluster.Map
	s.await(nodes[0].Name+" gives its map", func() bool { m = s.mapAt(nodes[0]); return m.Epoch() > 0 })
	for _, p := range nodes {
		self := cluster.Peer(m.NodeNamed(p.Name))
		if slices.ContainsFunc(m.Root(), func(id uint64) bool { return consensus.ReplicaID(id).Peer() == self }) {
			voters = append(voters, p)
		} else {
			others = append(others, p)
		}
	}
	return voters, others
}

func without(nodes []*process, gone ...*process) []*process {
	return slices.DeleteFunc(slices.Clone(nodes), func(p *process) bool { return slices.Contains(gone, p) })
}

// expectUntouched checks that nothing has been said of these nodes since an earlier map, but for their own word that they are slow.
func (s *site) expectUntouched(before *cluster.Map, nodes []*process) {
	s.t.Helper()
	now := s.mapAt(nodes[0])
	for _, p := range nodes {
		was, is := before.NodeNamed(p.Name), now.NodeNamed(p.Name)
		marked := was.CloneVT()
		// A founder's record leaves its fate's epoch out until it first changes.
		marked.Epoch, marked.FateEpoch, marked.Slow = is.GetEpoch(), cluster.FateEpoch(was), is.GetSlow()
		if was.Epoch != is.GetEpoch() && (!p.limps.seen.Load() || !proto.Equal(marked, is)) {
			s.t.Errorf("the record of %s was %v, and is %v", p.Name, was, is)
		}
	}
}
