package consensus

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/backing"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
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
	notary   *notary.Notary
	holdFrom []int
	deafTo   int
	held     []func()
}

// offices are those of the nodes that a set has beside the voters.
type offices []*office

// newNotarisedStage has a set that lets a restart do without any minority of the voters.
func newNotarisedStage(t *testing.T, voters int, config Config) (*stage, offices) {
	return newStageBearing(t, voters, (voters-1)/2, config)
}

// newStageBearing has voters from node 1 on, with node 1 leading, and a strict set that lets a restart do without so many nodes.
// Beside the voters the set has just the nodes that a bare majority needs. As many spare nodes follow those.
func newStageBearing(t *testing.T, voters, silent int, config Config) (*stage, offices) {
	beside := quorum.FaultyDisks + 1 + silent - (voters/2 + 1)
	s := newStage(t, voters+2*beside, config, upTo(voters)...)
	for _, n := range upTo(voters) {
		s.openOfficeOnItsDisk(n)
	}
	o := s.openOffices(upTo(voters + beside)[voters:]...)
	s.name(silent, upTo(voters+beside)...)
	s.awaitNotaries(upTo(voters+beside), upTo(voters)...)
	s.eventually("node 1 leads", func() bool {
		s.host(s.leader(1)).Transfer(1, id(1))
		return s.leader(1) == 1
	})
	s.commit(1, 1, 0) // This syncs the word that the naming is committed.
	s.verify(1, upTo(voters)...)
	return s, o
}

func (s *stage) openOffices(nodes ...int) (opened offices) {
	for _, n := range nodes {
		opened = append(opened, s.openOffice(n))
	}
	return opened
}

// openOfficeOnItsDisk has the notes restart with the node, and go back with its log.
func (s *stage) openOfficeOnItsDisk(n int) {
	s.voterOffices[n] = s.openOfficeOn(n, s.nodes[n].fs)
}

func (s *stage) reopenOffice(n int) {
	if o := s.voterOffices[n]; o != nil {
		o.reopenOn(s.nodes[n].fs)
	}
}

// endNotaries leaves the voters' logs as the only holders.
func (s *stage) endNotaries(beside offices) {
	beside.each(func(o *office) { s.stop(o.node) })
	for _, o := range s.voterOffices {
		o.stop()
	}
	clear(s.voterOffices)
}

func (all offices) each(do func(*office)) {
	for _, o := range all {
		do(o)
	}
}

func (all offices) losePower()       { all.each((*office).losePower) }
func (all offices) loseNotes()       { all.each((*office).loseNotes) }
func (all offices) jam()             { all.each((*office).jam) }
func (all offices) awaitHeld()       { all.each((*office).awaitHeld) }
func (all offices) hold(from ...int) { all.each(func(o *office) { o.hold(from...) }) }
func (all offices) deafen(to int)    { all.each(func(o *office) { o.deafen(to) }) }
func (all offices) awaitAsked(n int) { all.each(func(o *office) { o.awaitAsked(n) }) }

// image returns what puts the present notes back.
func (all offices) image() (goBack func()) {
	notes := map[*office]*disktest.FS{}
	all.each(func(o *office) { notes[o] = o.fs.PowerLoss(0, 0) })
	return func() { all.each(func(o *office) { o.reopenOn(notes[o]) }) }
}

func (all offices) ids() (ids []ReplicaID) {
	all.each(func(o *office) { ids = append(ids, NewReplicaID(id(o.node).Peer(), 0)) })
	return ids
}

func (s *stage) openOffice(n int) *office { return s.openOfficeOn(n, disktest.New()) }

func (s *stage) openOfficeOn(n int, fs *disktest.FS) *office {
	o := &office{s: s, node: n, fs: fs}
	o.open()
	s.t.Cleanup(func() { o.stop() })
	return o
}

func (o *office) open() {
	net := o.s.mesh.Net(uint32(o.node))
	n := notary.Open(notary.Config{
		FS: o.fs, Dir: "/", MustExist: o.stop != nil, Net: net, Log: slog.New(slog.DiscardHandler),
		Deleted: func(group uint64) bool { return group == deletedGroup }, AtLevelThree: o.s.officesAtLevelThree,
	})
	o.mu.Lock()
	o.notary = n
	o.mu.Unlock()
	for kind, handle := range map[transport.Kind]func(*notary.Notary, transport.Peer, []byte, transport.Reply){
		notary.KindNotes: (*notary.Notary).HandleNotes, notary.KindReadCheck: (*notary.Notary).HandleReadCheck,
	} {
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
	running.Go(func() { n.Run(ctx) })
	o.stop = func() { cancel(); running.Wait() }
}

func (o *office) losePower() { o.reopenOn(o.fs.PowerLoss(0, 0)) }

func (o *office) loseNotes() { o.reopenOn(disktest.New()) }

func (o *office) reopenOn(fs *disktest.FS) {
	o.stop()
	o.fs = fs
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
		var known uint64
		o.hand((*notary.Notary).HandleReadCheck, notary.StartToWire(id(n).Peer(), 0), func(answers transport.Message, err error) {
			must(o.s.t, err)
			for _, later := range answers.(*consensuspb.Notes).Notes[0].Starts {
				known = later.Number
			}
		})
		return known == o.s.host(n).starts.own.Load()
	})
}

// hand gives the notary a question that rests on a start, past the network and whatever holds calls up.
func (o *office) hand(handle func(*notary.Notary, transport.Peer, []byte, transport.Reply), start *consensuspb.Start, reply transport.Reply) {
	request, err := (&consensuspb.Notes{Notes: []*consensuspb.Note{{Group: 1, Starts: []*consensuspb.Start{start}}}}).MarshalVT()
	must(o.s.t, err)
	o.mu.Lock()
	defer o.mu.Unlock()
	handle(o.notary, transport.Peer{}, request, reply)
}

// tell returns the answer to one note.
func (o *office) tell(note *consensuspb.Note) *consensuspb.Note {
	response, err := o.s.mesh.Net(1).Call(o.s.t.Context(), id(o.node).Peer(), transport.Control, notary.KindNotes, &consensuspb.Notes{Notes: []*consensuspb.Note{note}})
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

// setOf lets a restart do without so many of its nodes.
func setOf(silent int, nodes ...int) quorum.Notaries {
	return quorum.StrictNotaries(peersOf(nodes), quorum.Silence{Nodes: silent}, quorum.OneZone)
}

func (s *stage) name(silent int, notaries ...int) {
	s.t.Helper()
	s.nameSet(setOf(silent, notaries...))
}

func (s *stage) nameSet(set quorum.Notaries) {
	s.t.Helper()
	s.eventually("the notaries are named", func() bool { return s.host(s.leader(1)).NameNotaries(s.t.Context(), 1, set) == nil })
}

// proposeNaming does not first ask whether the set answers.
func (s *stage) proposeNaming(n int, set quorum.Notaries) {
	naming, err := backing.EncodeNaming(set)
	must(s.t, err)
	s.host(n).submit(1, &proposal{kind: backing.EntryNaming, data: naming, done: func(any, error) {}})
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
			waits = r.hurryIfWaiting()
		})
		return waits
	})
}

func (r *replica) hurryIfWaiting() bool {
	_, waits := r.backing.Due()
	if waits {
		r.backing.MarkOverdue()
	}
	return waits
}
