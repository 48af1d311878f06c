package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/lab/faults"
	"github.com/tidewater-imaging/varve/lab/rig"
	"github.com/tidewater-imaging/varve/lab/simulation/disk"
	"github.com/tidewater-imaging/varve/lab/simulation/network"
)

const (
	nodeDir = "/varve"
	// A crash waits for up to maxAimedCalls of its node's calls to the disk, but no longer than aimLimit.
	maxAimedCalls = 12
	aimLimit      = 300 * time.Millisecond
)

// machine is what outlasts a node's process.
type machine struct {
	faults.Node
	site        *site
	host        *network.Host
	disk, image *disk.Disk
	syncs       latency
	fault       rig.Disk
	shift       time.Duration
	// blank holds from a wipe until the node serves, or its image is restored.
	blank bool
	// running is nil while there is no process.
	running *process
	// busy is closed when the disk's calls have brought countdown to 0.
	countdown int
	busy      chan struct{}
}

// process is one run of a node.
type process struct {
	id    int
	files *rig.FS
	stop  context.CancelFunc
	asked bool
	// served says that it has logged that it serves.
	served bool
	// ended is closed when nothing of it can run any more. err is what node.Run returned, if it did.
	ended chan struct{}
	err   error
}

func (m *machine) address() string { return m.Name + ":7700" }

const strainSeconds = 7

func (m *machine) start() {
	s := m.site
	s.processes++
	ctx, stop := context.WithCancel(context.Background())
	p := &process{id: s.processes, files: rig.NewFS(m.disk, rand.Uint64()), stop: stop, ended: make(chan struct{})}
	m.running = p
	p.files.Set(m.fault)
	config := s.settings.Node
	config.Dir, config.Name, config.Zone, config.Log = nodeDir, m.Name, m.Zone, s.nodeLog(m.Name)
	config.FS, config.Listener, config.Dial, config.SharesProcess = p.files, listener{m.host.Listen(), m}, m.dial, true
	// Nodes are short of cores in turn, since they batch more then, and otherwise read ahead and go round slow stores sooner.
	config.Strain = func() float64 { return float64((time.Now().Unix()/strainSeconds + int64(p.id)) % 2) }
	for _, other := range s.machines {
		config.Join = append(config.Join, other.address())
	}
	returned := make(chan error, 1)
	s.kernel.ShiftClock(p.id, int64(m.shift))
	s.kernel.Go(p.id, func() { labelled(ctx, m.Name, func() { returned <- node.Run(ctx, config) }) })
	go func() {
		select {
		case <-p.ended:
		case p.err = <-returned:
			s.log.Info("the process has ended", "at", m.Name, "error", p.err)
			if !p.asked {
				s.endings = append(s.endings, faults.Ending{Node: m.Name, NeverServed: !p.served, Why: fmt.Sprint(p.err)})
			}
			m.end(p, m.host.Hangup)
		}
	}()
}

// end is the end of a process, however it comes. No goroutine of it runs again, not even a deferred call.
func (m *machine) end(p *process, sockets func()) {
	if p == nil {
		return
	}
	if m.site.kernel.Kill(p.id); m.running == p {
		sockets()
		m.disk.Unlock()
		m.running = nil
		close(p.ended)
	}
}

// aim puts every other crash off until the node is in the middle of changing its disk, where a random moment seldom finds it.
// The rest come at the moment that their scene chose, and crashes that are asked for together still come together.
func (m *machine) aim() {
	s := m.site
	s.aiming.Lock()
	defer s.aiming.Unlock()
	if m.running != nil && time.Since(s.aimedAt) > 0 && rand.N(2) == 0 {
		m.countdown, m.busy = 1+rand.N(maxAimedCalls), make(chan struct{})
		select {
		case <-m.busy:
		case <-time.After(aimLimit):
		}
	}
	s.aimedAt = time.Now()
}

func (m *machine) dial(ctx context.Context, to string) (net.Conn, error) {
	out, back := m.site.wire(m.address(), to), m.site.wire(to, m.address())
	for _, wire := range []*rig.Wire{out, back} {
		if err := wire.Pass(ctx); err != nil {
			return nil, err
		}
	}
	conn, err := m.host.Dial(ctx, to)
	if err != nil {
		return nil, err
	}
	return out.Wrap(conn), nil
}

// listener sends a node's answers to other nodes over their wires.
type listener struct {
	net.Listener
	machine *machine
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil || conn.RemoteAddr().String() == clientsAddress {
		return conn, err
	}
	return l.machine.site.wire(l.machine.address(), conn.RemoteAddr().String()).Wrap(conn), nil
}
