package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/lab/faults"
	"github.com/tidewater-imaging/varve/lab/rig"
	"github.com/tidewater-imaging/varve/lab/simulation/disk"
	"github.com/tidewater-imaging/varve/lab/simulation/network"
)

const (
	clientsAddress = "clients:1"
	// labProcess holds the clients, the faults and the site itself. The nodes' processes follow it.
	labProcess = 1
	timeout    = 3 * time.Minute
	pollEvery  = 200 * time.Millisecond
)

// site is a faults.Site. Only a call that blocks or takes a lock lets another goroutine run, so its fields need no lock.
type site struct {
	kernel    Kernel
	settings  settings
	log       *slog.Logger
	trace     trace
	network   *network.Network
	clients   *network.Host
	transport http.RoundTripper
	// founder reaches the nodes with the token, if there is one, and admin is then the access key that transport adds.
	founder   http.RoundTripper
	admin     client.Config
	machines  []*machine
	wires     map[[2]string]*rig.Wire
	processes int
	endings   []faults.Ending
	// unsyncedLosses counts the losses of power that found something to drop or tear.
	unsyncedLosses          int
	logTrims, longSnapshots int

	aiming  sync.Mutex
	aimedAt time.Time
}

func newSite(kernel Kernel, settings settings, log *slog.Logger) *site {
	s := &site{
		kernel: kernel, settings: settings, log: log, trace: trace{began: time.Now()}, wires: map[[2]string]*rig.Wire{}, processes: labProcess,
	}
	s.network = network.New(s.carry, settings.BufferBytes)
	s.clients = s.network.Add(clientsAddress)
	// Apart from the dialler, this is the transport that a client makes for itself.
	s.transport = &http.Transport{
		DialContext:        func(ctx context.Context, _, to string) (net.Conn, error) { return s.clients.Dial(ctx, to) },
		DisableCompression: true, MaxIdleConnsPerHost: 64, IdleConnTimeout: 50 * time.Second, ExpectContinueTimeout: time.Hour,
	}
	s.founder = s.transport
	return s
}

// secure leaves the clients without TLS, which would only make a seed dearer.
func (s *site) secure() error {
	token := trust.NewToken()
	authority, err := trust.NewAuthority(token)
	if err != nil {
		return err
	}
	s.settings.Node.Token, s.settings.Node.PlainHTTP = token, true
	s.admin = client.Config{AccessKey: trust.FirstAccessKey, SecretKey: authority.Secret(trust.FirstAccessKey)}
	dial := authority.Identity().Dial(s.clients.Dial)
	s.founder = &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, to string) (net.Conn, error) { return dial(ctx, to) }}
	s.transport = s.admin.WithKey(s.transport)
	return nil
}

// found starts the nodes, founds their cluster, and waits until all have joined and the root is at its full size.
func (s *site) found(ctx context.Context) error {
	if s.settings.Secured {
		if err := s.secure(); err != nil {
			return err
		}
	}
	for i := range s.settings.Nodes {
		_, _ = s.Add(fmt.Sprint("zone-", 1+i%s.settings.Zones))
	}
	for _, m := range s.machines {
		m.start()
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	founder, err := client.New(client.Config{Endpoints: []string{s.machines[0].URL}, Transport: s.founder})
	if err != nil {
		return err
	}
	operator, err := client.New(client.Config{Endpoints: []string{s.machines[0].URL}, Transport: s.transport})
	if err != nil {
		return err
	}
	if _, err := founder.Init(ctx, client.InitOptions{}); err != nil {
		return fmt.Errorf("found the cluster: %w", err)
	}
	for ; ; time.Sleep(pollEvery) {
		status, err := operator.Status(ctx)
		if err == nil && status.NodesUp == len(s.machines) && len(status.RootReplicas) >= min(5, (len(s.machines)-1)|1) {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("the new cluster is not whole after %v: %+v, %v", timeout, status, err)
		}
	}
}

func (s *site) machine(name string) *machine {
	return s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.Name == name })]
}

func (s *site) wire(from, to string) *rig.Wire {
	ends := [2]string{from, to}
	if s.wires[ends] == nil {
		s.wires[ends] = rig.NewWire(rand.Uint64())
	}
	return s.wires[ends]
}

func (s *site) Traits() faults.Traits {
	n := s.settings.Node
	return faults.Traits{
		PowerOff: true, Pause: true, ShiftClock: true, ExactTime: true, Timeout: timeout,
		Tick: n.Tick, DownAfter: n.DownAfter, LeaseLife: n.LeaseLife, RepairAfter: n.RepairAfter, ReplaceAfter: n.ReplaceAfter,
		HungAfter: n.HungAfter, TrashFor: n.TrashFor, ReserveBytes: uint64(n.ReserveBytes),
	}
}

func (s *site) Nodes() (nodes []faults.Node) {
	for _, m := range s.machines {
		nodes = append(nodes, m.Node)
	}
	return nodes
}

func (s *site) Transport() http.RoundTripper { return s.transport }

func (s *site) Credentials() client.Config { return s.admin }

func (s *site) Add(zone string) (faults.Node, error) {
	m := &machine{site: s, syncs: latency(s.settings.Sync.draw())}
	m.Name, m.Zone = fmt.Sprint("n", len(s.machines)+1), zone
	m.URL, m.host, m.disk = "http://"+m.address(), s.network.Add(m.address()), disk.New(m.wait)
	s.machines = append(s.machines, m)
	return m.Node, nil
}

// stopped calls `do` if the node has no process, and fails if it has.
func (s *site) stopped(node string, do func(*machine)) error {
	m := s.machine(node)
	if m.running != nil {
		return fmt.Errorf("%s is running", node)
	}
	do(m)
	return nil
}

// ifRunning does nothing to a node that has ended: Ended tells of those.
func (s *site) ifRunning(node string, do func(*process)) error {
	if p := s.machine(node).running; p != nil {
		do(p)
	}
	return nil
}

func (s *site) Start(node string) error { return s.stopped(node, (*machine).start) }

func (s *site) Stop(ctx context.Context, node string) error {
	p := s.machine(node).running
	if p == nil {
		return nil
	}
	p.asked = true
	s.kernel.Go(p.id, p.stop)
	select {
	case <-p.ended:
		return p.err
	case <-ctx.Done():
		s.log.Error("a stop hangs", "at", node, "stacks", stacksOf(node))
		return fmt.Errorf("%s has not stopped: %w", node, ctx.Err())
	}
}

func stacksOf(node string) string {
	var all strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&all, 1) // It writes to memory.
	others := func(stack string) bool { return !strings.Contains(stack, fmt.Sprintf("%q", node)) }
	return strings.Join(slices.DeleteFunc(strings.Split(all.String(), "\n\n"), others), "\n\n")
}

func (s *site) Kill(node string) error {
	m := s.machine(node)
	m.aim()
	m.end(m.running, m.host.Hangup)
	return nil
}

func (s *site) PowerOff(node string) error {
	m := s.machine(node)
	m.aim()
	m.end(m.running, m.host.PowerOff)
	if unsynced := m.disk.LosePower(rand.New(rand.NewPCG(rand.Uint64(), 0))); unsynced > 0 {
		s.unsyncedLosses++
		s.log.Info("the power is lost", "at", node, "unsynced", unsynced)
	}
	return nil
}

func (s *site) Pause(node string) error {
	s.machine(node).aim()
	return s.ifRunning(node, func(p *process) { s.kernel.Pause(p.id) })
}

func (s *site) Resume(node string) error {
	return s.ifRunning(node, func(p *process) { s.kernel.Resume(p.id) })
}

func (s *site) Ended() (endings []faults.Ending) {
	endings, s.endings = s.endings, nil
	return endings
}

func (s *site) SetLink(from, to string, link rig.Link) error {
	s.wire(s.machine(from).address(), s.machine(to).address()).Set(link)
	return nil
}

func (s *site) SetDisk(node string, fault rig.Disk) error {
	s.machine(node).fault = fault
	return s.ifRunning(node, func(p *process) { p.files.Set(fault) })
}

func (s *site) ShiftClock(node string, shift time.Duration) error {
	s.machine(node).shift = shift
	return s.ifRunning(node, func(p *process) { s.kernel.ShiftClock(p.id, int64(shift)) })
}

func (s *site) Wipe(node string) error {
	return s.stopped(node, func(m *machine) { m.disk, m.blank = disk.New(m.wait), true })
}

func (s *site) Blank(node string) bool { return s.machine(node).blank }

func (s *site) Image(node string) error {
	m := s.machine(node)
	m.image = m.disk.Image()
	return nil
}

func (s *site) Restore(node string) error {
	if s.machine(node).image == nil {
		return fmt.Errorf("there is no image of %s", node)
	}
	return s.stopped(node, func(m *machine) { m.disk, m.blank = m.image.Image(), false })
}

func (s *site) Files(node string) (vfs.FS, string) { return s.machine(node).disk, nodeDir }
