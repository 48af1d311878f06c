package consensus

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const deletedGroup = 99

// office is a notary on a disk of its own, whose calls can be held up.
type office struct {
	s    *stage
	node int
	fs   *disktest.FS
	stop func()

	mu       sync.Mutex
	notary   *notary
	holdFrom []int
	deafTo   int
	held     []func()
}

// newNotarisedStage has voters from node 1 on, with node 1 leading, and then two spare nodes. The first of those is the group's notary.
func newNotarisedStage(t *testing.T, voters int, config Config) (*stage, *office) {
	all := []int{1, 2, 3, 4, 5}[:voters]
	s := newStage(t, voters+2, config, all...)
	o := s.openOffice(voters + 1)
	s.name(o.node)
	s.awaitNotaries([]int{o.node}, all...)
	s.eventually("node 1 leads", func() bool {
		s.host(s.leader(1)).Transfer(1, id(1))
		return s.leader(1) == 1
	})
	s.commit(1, 1, 0) // This syncs the word that the naming is committed.
	s.verify(1, all...)
	return s, o
}

func (s *stage) openOffice(n int) *office {
	o := &office{s: s, node: n, fs: disktest.New()}
	o.open()
	s.t.Cleanup(func() { o.stop() })
	return o
}

func (o *office) open() {
	net := o.s.mesh.Net(uint32(o.node))
	n := openNotary(NotaryConfig{
		FS: o.fs, Dir: "/", MustExist: o.stop != nil, Net: net, Log: slog.New(slog.DiscardHandler),
		Deleted: func(group uint64) bool { return group == deletedGroup }, Upgraded: o.s.nodes[o.node].knows.Upgraded,
	})
	o.mu.Lock()
	o.notary = n
	o.mu.Unlock()
	for kind, handle := range map[transport.Kind]func(*notary, transport.Peer, []byte, transport.Reply){kindNotes: (*notary).handle, kindLook: (*notary).handleLook} {
		net.Handle(kind, func(from transport.Peer, request []byte, reply transport.Reply) {
			o.mu.Lock()
			defer o.mu.Unlock()
			if o.deafTo == int(from.Node) {
				reply(nil, transport.ErrNotSent)
				return
			}
			if slices.Contains(o.holdFrom, int(from.Node)) {
				o.held = append(o.held, func() { handle(o.notary, from, request, reply) })
				return
			}
			handle(n, from, request, reply)
		})
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { n.run(ctx) })
	o.stop = func() { cancel(); running.Wait() }
}

func (o *office) losePower() {
	left := o.fs.PowerLoss(0, 0)
	o.stop()
	o.fs = left
	o.open()
}

func (o *office) loseNotes() {
	o.stop()
	o.fs = disktest.New()
	o.open()
}

func (o *office) jam() { o.fs.SetHook(func(disktest.Op, string) error { return syscall.EIO }) }

// hold keeps the calls of these nodes waiting, and lets in those that waited before.
func (o *office) hold(from ...int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, call := range o.held {
		call()
	}
	o.holdFrom, o.held = from, nil
}

func (o *office) deafen(to int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.deafTo = to
}

func (o *office) awaitHeld() {
	o.s.eventually("a note is held up", func() bool {
		o.mu.Lock()
		defer o.mu.Unlock()
		return len(o.held) > 0
	})
}

// awaitAsked returns once the notary has heard of a node's present start.
func (o *office) awaitAsked(n int) {
	o.s.eventually("the notary is asked", func() bool {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.notary.mu.Lock()
		defer o.notary.mu.Unlock()
		return o.notary.starts[id(n).Peer()] == o.s.host(n).starts.own.Load()
	})
}

// tell returns the answer to one note.
func (o *office) tell(note *consensuspb.Note) *consensuspb.Note {
	response, err := o.s.mesh.Net(1).Call(o.s.t.Context(), id(o.node).Peer(), transport.Control, kindNotes, &consensuspb.Notes{Notes: []*consensuspb.Note{note}})
	must(o.s.t, err)
	answers := &consensuspb.Notes{}
	must(o.s.t, answers.UnmarshalVT(response))
	return answers.Notes[0]
}

func peersOf(nodes []int) (peers []transport.Peer) {
	for _, n := range nodes {
		peers = append(peers, id(n).Peer())
	}
	return peers
}

func (s *stage) name(notaries ...int) {
	s.t.Helper()
	s.eventually("the notaries are named", func() bool {
		return s.host(s.leader(1)).NameNotaries(s.t.Context(), 1, PlainNotaries(peersOf(notaries))) == nil
	})
}

func (s *stage) awaitNotaries(notaries []int, at ...int) {
	s.t.Helper()
	for _, n := range at {
		s.eventually("the naming is applied", func() bool {
			return slices.EqualFunc(s.status(n, 1).Notaries, peersOf(notaries), func(id ReplicaID, peer transport.Peer) bool { return id.Peer() == peer })
		})
	}
}

func (s *stage) cutOff(nodes ...int) {
	s.deliver(func(l letter) bool { return !slices.Contains(nodes, l.from) && !slices.Contains(nodes, l.to) })
}

// staysInRecovery lets a node ask several times after the silent have been silent for long enough.
func (s *stage) staysInRecovery(n int) {
	s.t.Helper()
	if s.passTicks(n, silenceTicks+3*maxProbeTicks); !s.status(n, 1).Recovering {
		s.t.Fatalf("node %d has passed over a voter", n)
	}
}

func (s *stage) awaitRecovered(n int) {
	s.t.Helper()
	s.eventually("recovery ends", func() bool { return !s.status(n, 1).Recovering })
}

// giveTime restarts a node of a stage that has none, so that it alone has ticks.
func (s *stage) giveTime(n int, image *disktest.FS) {
	s.config.Tick = testTick
	s.rollBack(n, image, true)
}

// hurry has a leader or candidate without ticks turn to the notaries, once a majority has given what it waits for.
func (s *stage) hurry(n int) {
	s.t.Helper()
	s.eventually("a majority has answered", func() (waits bool) {
		s.inside(n, func(r *replica) {
			b := &r.backing
			waits = !b.backed.covers(b.due)
			b.overdue = waits
		})
		return waits
	})
}
