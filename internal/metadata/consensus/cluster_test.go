package consensus

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	testTick = 20 * time.Millisecond
	timeout  = 30 * time.Second
	totalKey = "total"
	seedKey  = "seed"
)

// tally is a small real machine. A command is a number and padding; its row counts how often it was applied.
type tally struct {
	total  uint64
	poison *atomic.Uint64 // the number that this node's machines fail on
	effort *atomic.Int64  // the nanoseconds that they take for a command
	sum    *atomic.Uint64 // unless it is 0, results are checked, and have this sum
}

func (m *tally) Apply(batch *tables.Batch, _ uint64, command []byte) any {
	number := binary.BigEndian.Uint64(command)
	if number == m.poison.Load() {
		batch.Fail(errors.New("poisoned"))
	}
	time.Sleep(time.Duration(m.effort.Load()))
	key, row := append([]byte("n"), command[:8]...), &consensuspb.Entry{}
	batch.Get(key, row)
	batch.Put(key, &consensuspb.Entry{Term: row.Term + 1, Data: command[8:]})
	m.total++
	if sum := m.sum.Load(); sum != 0 {
		return Checked{Result: number, Sum: sum}
	}
	return number
}

func (m *tally) Finish(batch *tables.Batch) {
	batch.Put([]byte(totalKey), &consensuspb.Entry{Term: m.total})
}

func (m *tally) Applied() {}

func (m *tally) MayApplyAhead() {}

type testNode struct {
	fs     *disktest.FS
	wrap   func(vfs.FS) vfs.FS  // or nil
	host   atomic.Pointer[Host] // nil while it is down
	poison atomic.Uint64
	effort atomic.Int64
	sum    atomic.Uint64
	opens  atomic.Int64 // machines made
	knows  directory
}

// directory is what a test lets a node know from outside its groups.
type directory struct {
	presumed   atomic.Pointer[quorum.Notaries]
	grown      atomic.Bool // it has machines enough for a set, be one presumed or not
	nodes      int
	unsure     atomic.Bool
	unchecked  atomic.Bool
	voters     atomic.Pointer[[]ReplicaID]
	left, lost [16]atomic.Bool // by node
}

func (d *directory) MayHaveHad(uint64, ReplicaID) bool    { return d.unsure.Load() }
func (d *directory) Left(_ uint64, id ReplicaID) bool     { return d.left[id.Peer().Node].Load() }
func (d *directory) LostDisk(_ uint64, id ReplicaID) bool { return d.lost[id.Peer().Node].Load() }
func (d *directory) Checked() bool                        { return !d.unchecked.Load() }
func (d *directory) Current() (bool, []transport.Peer)    { return true, nil }
func (d *directory) PresumedNotaries(uint64, []ReplicaID) quorum.Notaries {
	if set := d.presumed.Load(); set != nil {
		return *set
	}
	return nil
}

func (d *directory) PossibleNotaries([]ReplicaID) []transport.Peer {
	if len(d.PresumedNotaries(0, nil)) == 0 && !d.grown.Load() {
		return nil
	}
	return peersOf(upTo(d.nodes))
}

func (d *directory) DoneWithout(transport.Peer) {}
func (d *directory) Leads(uint64)               {}

func (d *directory) Voters(uint64) []ReplicaID {
	if voters := d.voters.Load(); voters != nil {
		return slices.Clone(*voters)
	}
	return nil
}

// cluster is real hosts on real links, and a record of what their callers were told.
type cluster struct {
	firstNotaries quorum.Notaries

	t      testing.TB
	mesh   *transporttest.Mesh
	config Config
	nodes  []*testNode // from 1
	last   atomic.Uint64

	mu       sync.Mutex
	outcomes map[uint64]map[uint64]bool // group → number → applied; one that is in doubt is absent
}

// onSimulatedTime reports whether the caller runs under synctest.Test, whose clock begins in 2000. No loop is ever late
// there, so it suits a test that a needless election would upset. Time stands still while anything waits for a mutex.
func onSimulatedTime() bool { return time.Now().Year() == 2000 }

func newCluster(t testing.TB, nodes int, config Config) *cluster {
	if t, ok := t.(*testing.T); ok && !onSimulatedTime() {
		t.Parallel()
	}
	return newLoneCluster(t, nodes, config)
}

// newLoneCluster is for a test that must not share the process with the others.
func newLoneCluster(t testing.TB, nodes int, config Config) *cluster {
	if onSimulatedTime() {
		return newClusterOn(t, transporttest.InMemory(t, nodes), nodes, config)
	}
	return newClusterOn(t, transporttest.New(t, nodes), nodes, config)
}

func newClusterOn(t testing.TB, mesh *transporttest.Mesh, nodes int, config Config) *cluster {
	c := &cluster{t: t, mesh: mesh, config: config, nodes: []*testNode{nil}, outcomes: map[uint64]map[uint64]bool{}}
	if config.Tick == 0 {
		c.config.Tick = testTick
	}
	if config.MaxLogBytes == 0 {
		c.config.MaxLogBytes = 2 << 20
	}
	for n := 1; n <= nodes; n++ {
		c.nodes = append(c.nodes, &testNode{fs: disktest.New(), knows: directory{nodes: nodes}})
		c.start(n)
		t.Cleanup(func() { c.stop(n) })
	}
	return c
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func id(n int) ReplicaID { return NewReplicaID(transport.Peer{Node: uint32(n), Incarnation: 1}, 1) }

func (c *cluster) host(n int) *Host { return c.nodes[n].host.Load() }

func (c *cluster) open(n int) (*Host, error) {
	node, config := c.nodes[n], c.config
	config.FS, config.Dir, config.Net = node.fs, "/meta", c.mesh.Restart(uint32(n), 1)
	if c.config.Dir != "" {
		config.FS, config.Dir = vfs.Default, vfs.Default.PathJoin(c.config.Dir, id(n).String())
	}
	if node.wrap != nil {
		config.FS = node.wrap(config.FS)
	}
	config.Log, config.Directory = slog.New(slog.DiscardHandler), &node.knows
	config.Open = func(_ uint64, rows *tables.Reader) (Machine, error) {
		node.opens.Add(1)
		var total consensuspb.Entry
		rows.Get([]byte(totalKey), &total)
		return &tally{total: total.Term, poison: &node.poison, effort: &node.effort, sum: &node.sum}, nil
	}
	return Open(config)
}

func (c *cluster) start(n int) {
	c.t.Helper()
	h, err := c.open(n)
	must(c.t, err)
	c.nodes[n].host.Store(h)
}

func (c *cluster) stop(n int) {
	c.mesh.Stop(uint32(n))
	if h := c.nodes[n].host.Swap(nil); h != nil {
		if err := h.Close(); err != nil {
			c.t.Errorf("closing node %d: %v", n, err)
		}
	}
}

// crash is a power loss just before the disk's next change that `when` chooses, or a second from now; with
// no `when`, at once. Nothing that the node says from then on is heard.
func (c *cluster) crash(n, unsyncedPercent int, when func(disktest.Op, string) bool) {
	node := c.nodes[n]
	h, fs, crashed := node.host.Load(), node.fs, make(chan struct{})
	cut := sync.OnceFunc(func() {
		node.host.Store(nil)
		c.mesh.Cut(uint32(n))
		node.fs = fs.PowerLoss(unsyncedPercent, c.last.Load())
		close(crashed)
	})
	var due atomic.Bool
	fs.SetHook(func(op disktest.Op, path string) error {
		if due.Load() || when != nil && when(op, path) {
			due.Store(true)
			cut()
		}
		return nil
	})
	if when == nil {
		due.Store(true)
		cut()
	}
	select {
	case <-crashed:
	case <-time.After(time.Second):
		due.Store(true)
		cut()
	}
	c.mesh.Stop(uint32(n))
	must(c.t, h.Close())
	c.mesh.Heal(uint32(n))
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("never happened: %s", what)
		}
	}
}

// passTicks waits until the node's loop has ticked that often.
func (c *cluster) passTicks(n int, ticks uint64) {
	now := func() uint64 {
		h, answer := c.host(n), make(chan uint64)
		h.inbox.post(func() { answer <- h.loop.ticks })
		return <-answer
	}
	until := now() + ticks
	c.eventually("time passes", func() bool { return now() >= until })
}

func (c *cluster) foundOn(n int, group uint64, members ...int) error {
	var founders []ReplicaID
	for _, member := range members {
		founders = append(founders, id(member))
	}
	return c.host(n).FoundWith(group, founders, c.firstNotaries, func(b *tables.Batch) { b.Put([]byte(seedKey), &consensuspb.Entry{Term: group}) })
}

func (c *cluster) found(group uint64, members ...int) {
	c.t.Helper()
	for _, n := range members {
		must(c.t, c.foundOn(n, group, members...))
	}
}

func (c *cluster) status(n int, group uint64) Status {
	if h := c.host(n); h != nil {
		s, _ := h.Status(group)
		return s
	}
	return Status{}
}

// leader waits for a node, other than those named, to prove that it leads.
func (c *cluster) leader(group uint64, not ...int) (leader int) {
	c.t.Helper()
	c.eventually("a leader", func() bool {
		for leader = 1; leader < len(c.nodes); leader++ {
			if !slices.Contains(not, leader) && c.host(leader) != nil && c.fresh(leader, group) == nil {
				return true
			}
		}
		return false
	})
	return leader
}

// fresh has heartbeats go ahead of its read, so that a cluster whose clocks stand still hears some.
func (c *cluster) fresh(n int, group uint64) error {
	h, done := c.host(n), make(chan error, 1)
	if h.config.Tick == time.Hour {
		h.inbox.post(func() {
			if r := h.replica(group); r != nil && r.leads() {
				r.do(func() { r.step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)}) })
			}
		})
	}
	h.Fresh(group, func(err error) { done <- err })
	return <-done
}

// begin proposes a new command once, and records what its answer promises.
func (c *cluster) begin(n int, group uint64, paddingBytes int) <-chan error {
	h, number, done := c.host(n), c.last.Add(1), make(chan error, 1)
	if h == nil {
		done <- ErrNoGroup
		return done
	}
	command := make([]byte, 8+paddingBytes)
	binary.BigEndian.PutUint64(command, number)
	_, _ = rand.Read(command[8:]) // It never fails.
	h.Propose(group, command, func(result any, err error) {
		if err == nil && result != number {
			c.t.Errorf("command %d got the result of %v", number, result)
		}
		if c.host(n) == h && !errs.Is(err, errs.Unknown) {
			c.mu.Lock()
			if c.outcomes[group] == nil {
				c.outcomes[group] = map[uint64]bool{}
			}
			c.outcomes[group][number] = err == nil
			c.mu.Unlock()
		}
		done <- err
	})
	return done
}

func (c *cluster) propose(n int, group uint64, paddingBytes int) error {
	return <-c.begin(n, group, paddingBytes)
}

// commit gets that many commands applied, through whichever node leads.
func (c *cluster) commit(group uint64, count, paddingBytes int, not ...int) {
	c.t.Helper()
	c.eventually("the commands commit", func() bool {
		leader := c.leader(group, not...)
		var answers []<-chan error
		for range min(count, 16) {
			answers = append(answers, c.begin(leader, group, paddingBytes))
		}
		for _, answer := range answers {
			if <-answer == nil {
				count--
			}
		}
		return count == 0
	})
}

// load keeps proposing to all nodes until the returned function is called.
func (c *cluster) load(groups []uint64, writersPerGroup, paddingBytes int) (stop func()) {
	var stopped atomic.Bool
	var writers sync.WaitGroup
	for _, group := range slices.Repeat(groups, writersPerGroup) {
		writers.Go(func() {
			for n := 1; !stopped.Load(); {
				if c.propose(n, group, paddingBytes) != nil {
					n = 1 + n%(len(c.nodes)-1)
					time.Sleep(2 * time.Millisecond)
				}
			}
		})
	}
	stop = func() { stopped.Store(true); writers.Wait() }
	c.t.Cleanup(stop)
	return stop
}

// verify waits for the nodes to catch up, and holds their rows against all that callers were told.
func (c *cluster) verify(group uint64, nodes ...int) {
	c.t.Helper()
	applied := c.status(c.leader(group), group).Applied
	for _, n := range nodes {
		c.verifyAt(n, group, applied)
	}
}

func (c *cluster) verifyAt(n int, group, applied uint64) {
	c.t.Helper()
	var rows *tables.Reader
	c.eventually("node "+id(n).String()+" catches up", func() bool {
		if c.status(n, group).Applied < applied {
			return false
		}
		var err error
		rows, err = c.host(n).View(group)
		return err == nil
	})
	defer rows.Close()
	times, cursor := map[uint64]uint64{}, rows.ScanPrefix([]byte("n"))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		var row consensuspb.Entry
		cursor.Read(&row)
		times[binary.BigEndian.Uint64(cursor.Key()[1:])] = row.Term
	}
	var total, seed consensuspb.Entry
	rows.Get([]byte(totalKey), &total)
	rows.Get([]byte(seedKey), &seed)
	must(c.t, rows.Err())
	if total.Term != uint64(len(times)) || seed.Term != group {
		c.t.Fatalf("node %d applied %d commands to get %d rows, and has seed %d", n, total.Term, len(times), seed.Term)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for number, applied := range c.outcomes[group] {
		if applied != (times[number] == 1) {
			c.t.Fatalf("node %d applied command %d %d times, but its proposer was told: applied is %v", n, number, times[number], applied)
		}
	}
}

func (c *cluster) awaitIdle(groups []uint64, nodes ...int) {
	c.t.Helper()
	c.eventually("the groups go idle", func() bool {
		for _, n := range nodes {
			if slices.ContainsFunc(groups, func(group uint64) bool { return !c.status(n, group).Idle }) {
				return false
			}
		}
		return true
	})
}

func (c *cluster) sum(count func(*Host) uint64) (total uint64) {
	for n := 1; n < len(c.nodes); n++ {
		if h := c.host(n); h != nil {
			total += count(h)
		}
	}
	return total
}
