package consensus

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// stage is a cluster with one group, whose disks can be rolled back and whose messages can be lost by kind.
type stage struct {
	*cluster
	rule atomic.Pointer[func(letter) bool]
	// voterOffices share their nodes' disks.
	voterOffices map[int]*office
	// officesAtLevelThree is for those that are opened from now on. Nil means that they are.
	officesAtLevelThree func() bool

	mu      sync.Mutex
	letters []letter // all that have reached a node, delivered or not
}

type letter struct {
	from, to int
	kind     raftpb.MessageType
	message  *consensuspb.Message
}

// newStage founds group 1, and returns once the founders have the same log.
func newStage(t *testing.T, nodes int, config Config, founders ...int) *stage {
	return stageOn(newCluster(t, nodes, config), founders...)
}

func stageOn(c *cluster, founders ...int) *stage {
	nodes := len(c.nodes) - 1
	s := &stage{cluster: c, voterOffices: map[int]*office{}}
	s.deliverAll()
	for n := 1; n <= nodes; n++ {
		s.intercept(n)
	}
	s.connect()
	s.found(1, founders...)
	s.commit(1, 3, 0)
	s.eventually("the founders agree", func() bool {
		applied := s.status(s.leader(1), 1).Applied
		return !slices.ContainsFunc(founders, func(n int) bool { return s.status(n, 1).Applied != applied })
	})
	return s
}

// withAndWithoutRecovery runs a scenario twice. Without recovery it must do harm, or it would prove nothing.
func withAndWithoutRecovery(t *testing.T, scenario func(t *testing.T, recovery bool)) {
	t.Parallel()
	t.Run("in recovery", func(t *testing.T) { scenario(t, true) })
	t.Run("harm is done without", func(t *testing.T) { scenario(t, false) })
}

func (s *stage) deliver(rule func(letter) bool) { s.rule.Store(&rule) }

func (s *stage) deliverAll() { s.deliver(func(letter) bool { return true }) }

func (s *stage) intercept(n int) {
	h := s.host(n)
	s.mesh.Net(uint32(n)).Handle(kindBatch, func(from transport.Peer, request []byte, reply transport.Reply) {
		batch := &consensuspb.Batch{}
		_ = batch.UnmarshalVT(request) // A host wrote it.
		s.mu.Lock()
		defer s.mu.Unlock()
		batch.Messages = slices.DeleteFunc(batch.Messages, func(m *consensuspb.Message) bool {
			l := letter{from: int(from.Node), to: n, kind: raftpb.MessageType(m.Type), message: m}
			s.letters = append(s.letters, l)
			return !(*s.rule.Load())(l)
		})
		request, _ = batch.MarshalVT() // It cannot fail.
		h.receive(from, request, reply)
	})
}

// await returns the first such message that has reached a node.
func (s *stage) await(from, to int, kind raftpb.MessageType, term uint64) (found letter) {
	s.t.Helper()
	s.eventually("a message arrives: "+kind.String(), func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.IndexFunc(s.letters, func(l letter) bool {
			return l.from == from && l.to == to && l.kind == kind && l.message.Term == term
		})
		if i >= 0 {
			found = s.letters[i]
			s.letters = slices.Delete(s.letters, i, i+1)
		}
		return i >= 0
	})
	return found
}

// deliverLate hands over a message that was lost.
func (s *stage) deliverLate(l letter) { s.inside(l.to, func(r *replica) { r.hear(l.message) }) }

// connect waits for all links between running nodes, so that nothing is lost but by the rule.
func (s *stage) connect() {
	for from := 1; from < len(s.nodes); from++ {
		for to := 1; to < len(s.nodes); to++ {
			s.eventually("the link is up", func() bool {
				if s.host(from) == nil || s.host(to) == nil {
					return true
				}
				_, err := s.mesh.Net(uint32(from)).Call(s.t.Context(), id(to).Peer(), transport.Control, kindBatch, &consensuspb.Batch{Format: wireFormat})
				return err == nil
			})
		}
	}
}

// restart keeps the node cut off until the rule applies to it.
func (s *stage) restart(n int, recovery bool) {
	s.config.Recovering = recovery
	s.mesh.Cut(uint32(n))
	s.start(n)
	s.intercept(n)
	s.reopenOffice(n)
	s.mesh.Heal(uint32(n))
	s.connect()
	// Its first probes, or their answers, may have met links that were not up, and some tests have no ticks to repeat them.
	if s.status(n, 1).Recovering {
		s.inside(n, func(r *replica) {
			if r.inRecovery() {
				r.askAgain()
			}
		})
	}
}

// image copies the disk of a running node.
func (c *cluster) image(n int) *disktest.FS {
	must(c.t, c.host(n).log.Wait())
	return c.nodes[n].fs.PowerLoss(100, 0)
}

func (s *stage) rollBack(n int, image *disktest.FS, recovery bool) {
	s.stop(n)
	s.nodes[n].fs = image
	s.restart(n, recovery)
}

// inside runs a step of group 1's replica, and returns once its outcome is published.
func (c *cluster) inside(n int, step func(*replica)) {
	h, done := c.host(n), make(chan struct{})
	h.inbox.post(func() {
		r := h.replica(1)
		r.do(func() { step(r) })
		h.inbox.post(func() { close(done) })
	})
	<-done
}

// campaign skips the pre-vote and the leader's lease, which only make bad timing rare.
func (s *stage) campaign(n int) {
	s.inside(n, func(r *replica) { r.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()}) })
}

func (s *stage) leads(n int, term uint64) bool {
	status := s.status(n, 1)
	return status.Leader == id(n) && status.Term == term
}

func (c *cluster) awaitWaitingFor(n int, group uint64, others ...ReplicaID) {
	c.t.Helper()
	c.eventually("it says for whom it waits", func() bool { return slices.Equal(c.status(n, group).WaitingFor, others) })
}

// staysLeaderless lets three of the longest election time-outs pass.
func (c *cluster) staysLeaderless(nodes ...int) {
	c.t.Helper()
	before := uint64(0)
	for _, n := range nodes {
		before += c.host(n).Elections() + c.host(n).HandOvers()
	}
	c.passTicks(nodes[0], 6*electionTicks)
	for _, n := range nodes {
		before -= c.host(n).Elections() + c.host(n).HandOvers()
		if c.fresh(n, 1) == nil {
			c.t.Fatalf("node %d leads", n)
		}
	}
	if before != 0 {
		c.t.Fatal("a leader was elected")
	}
}

// applied returns how many commands the node's rows reflect.
func (c *cluster) applied(n int) uint64 {
	rows := c.host(n).db.View(1)
	defer rows.Close()
	var total consensuspb.Entry
	rows.Get([]byte(totalKey), &total)
	return total.Term
}
