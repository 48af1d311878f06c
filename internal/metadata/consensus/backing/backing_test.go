package backing

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// leader is node 1 of three voters. Its calls stay out until the test answers them.
type leader struct {
	t       *testing.T
	b       Backing
	outbox  *Outbox
	members consensuspb.Applied
	state   State
	starts  map[transport.Peer]uint64

	delays      map[uint32]time.Duration // of the notaries that take longer than a millisecond
	calls       []*Call
	heard       map[uint32]uint64 // by Raft, of each node
	awaited     []quorum.ReplicaID
	doneWithout []transport.Peer
}

func peer(node uint32) transport.Peer { return transport.Peer{Node: node, Incarnation: 1} }

func voter(node uint32) quorum.ReplicaID { return quorum.NewReplicaID(peer(node), 1) }

// setOf needs three holders.
func setOf(nodes ...uint32) quorum.Notaries {
	var peers []transport.Peer
	for _, node := range nodes {
		peers = append(peers, peer(node))
	}
	return quorum.StrictNotaries(peers, quorum.Silence{}, quorum.OneZone)
}

func newLeader(t *testing.T, set quorum.Notaries) *leader {
	l := &leader{
		t: t, outbox: NewOutbox(), state: State{Group: 7, Term: 2, Start: 1, Leads: true},
		starts: map[transport.Peer]uint64{}, heard: map[uint32]uint64{},
	}
	l.members.Voters, l.members.Notaries = []uint64{uint64(voter(1)), uint64(voter(2)), uint64(voter(3))}, set.ToWire()
	l.b = New(l, l.outbox)
	l.b.Reset()
	return l
}

func (l *leader) ID() quorum.ReplicaID               { return voter(1) }
func (l *leader) Members() *consensuspb.Applied      { return &l.members }
func (l *leader) State() State                       { return l.state }
func (l *leader) StartOf(p transport.Peer) uint64    { return l.starts[p] }
func (l *leader) IsSuspect(transport.Peer) bool      { return false }
func (l *leader) IsGone(quorum.ReplicaID) bool       { return false }
func (l *leader) DoneWithout(p transport.Peer)       { l.doneWithout = append(l.doneWithout, p) }
func (l *leader) Await(ids []quorum.ReplicaID)       { l.awaited = ids }
func (l *leader) HasStopped() bool                   { return false }
func (l *leader) IsFencedOut(*consensuspb.Note) bool { return false }
func (l *leader) Do(step func())                     { step() }

func (l *leader) LearnStarts(later []*consensuspb.Start) {
	for _, start := range later {
		l.starts[notary.PeerOf(start)] = start.Number
	}
}

func (l *leader) turn() {
	tally := l.b.Count()
	l.b.Release(func(from quorum.ReplicaID, index uint64) { l.heard[from.Peer().Node] = index })
	l.b.AskNotaries(tally)
	l.outbox.Flush(func(call *Call) { l.calls = append(l.calls, call) })
}

func (l *leader) tick(count int) {
	for range count {
		l.outbox.Tick()
		l.b.Tick()
		l.turn()
	}
}

func (l *leader) acknowledge(index uint64, nodes ...uint32) {
	l.state.Last = max(l.state.Last, index)
	for _, node := range nodes {
		withheld := l.b.Acknowledge(voter(node), 1, index)
		if !withheld {
			l.heard[node] = index
		}
	}
	l.turn()
}

// acknowledgeWithout3 ends with a note out.
func (l *leader) acknowledgeWithout3(index uint64) {
	l.acknowledge(index, 1, 2)
	l.b.MarkOverdue()
	l.turn()
}

// answer ends the oldest call of a kind that is meant for a node's notary. With nil it fails.
func (l *leader) answer(kind transport.Kind, node uint32, answer *consensuspb.Note) *Call {
	l.t.Helper()
	i := slices.IndexFunc(l.calls, func(call *Call) bool { return call.Kind == kind && call.way.notary.Peer() == peer(node) })
	if i < 0 {
		l.t.Fatalf("node %d has not been called", node)
	}
	call := l.calls[i]
	l.calls = slices.Delete(l.calls, i, i+1)
	l.outbox.Hear(call, slices.Repeat([]*consensuspb.Note{answer}, len(call.Notes.Notes)), cmp.Or(l.delays[node], time.Millisecond))
	l.turn()
	return call
}

func (l *leader) wantHeard(index uint64) {
	l.t.Helper()
	if l.heard[1] != index || l.heard[2] != index {
		l.t.Fatalf("Raft has heard %v, and should have heard nodes 1 and 2 up to entry %d", l.heard, index)
	}
}

func TestWithoutNotariesNothingIsWithheld(t *testing.T) {
	l := newLeader(t, nil)
	l.acknowledge(5, 1, 2)
	l.wantHeard(5)
}

func TestVotersWhoseLogsAreEnoughHoldersNeedNoNote(t *testing.T) {
	l := newLeader(t, setOf(1, 2, 3, 4))
	l.acknowledge(5, 1, 2)
	l.wantHeard(0)
	l.acknowledge(5, 3)
	l.wantHeard(5)
	if len(l.calls) > 0 {
		t.Errorf("it has made %d calls", len(l.calls))
	}
}

func TestABareMajorityCountsOnceAThirdDiskHasItsNote(t *testing.T) {
	l := newLeader(t, setOf(1, 2, 3, 4))
	l.acknowledgeWithout3(5)
	l.answer(notary.KindNotes, 2, &consensuspb.Note{})
	l.answer(notary.KindNotes, 3, &consensuspb.Note{Unsaved: true})
	l.wantHeard(0)
	note := l.answer(notary.KindNotes, 4, &consensuspb.Note{}).Notes.Notes[0]
	l.wantHeard(5)
	if note.Group != 7 || note.LastTerm != 2 || note.LastIndex != 5 {
		t.Errorf("the note was %v", note)
	}
}

func TestAPromiseIsVoidOnceANotaryTellsOfALaterStart(t *testing.T) {
	l := newLeader(t, setOf(1, 2, 3, 4, 5))
	l.acknowledgeWithout3(5)
	l.answer(notary.KindNotes, 4, &consensuspb.Note{Starts: []*consensuspb.Start{notary.StartToWire(peer(2), 9)}})
	l.answer(notary.KindNotes, 5, &consensuspb.Note{})
	l.wantHeard(0)
	if promised := l.b.Promised(voter(2)); promised != (Extent{}) {
		t.Errorf("the former start is still counted with %v", promised)
	}
}

func TestBothSetsMustHoldWhatFollowsANamingUntilThatIsApplied(t *testing.T) {
	l := newLeader(t, setOf(1, 2, 3, 4))
	data, err := EncodeNaming(setOf(1, 2, 3, 5))
	if err != nil {
		t.Fatal(err)
	}
	l.b.TakeEntries([]*raftpb.Entry{{Index: new(uint64(5)), Type: EntryNaming.Enum(), Data: data}})
	l.acknowledgeWithout3(5)
	l.answer(notary.KindNotes, 5, &consensuspb.Note{})
	l.wantHeard(0)
	l.answer(notary.KindNotes, 4, &consensuspb.Note{})
	l.wantHeard(5)
}

func TestANotaryThatFailsIsTriedThroughAnotherVoter(t *testing.T) {
	l := newLeader(t, setOf(1, 2, 3, 4))
	l.acknowledgeWithout3(5)
	l.answer(notary.KindNotes, 4, nil)
	l.tick(1)
	if call := l.answer(notary.KindNotes, 4, &consensuspb.Note{}); call.To != peer(2) || quorum.ReplicaID(call.Notes.PassTo).Peer() != peer(4) {
		t.Errorf("the call went to %v, for %v", call.To, quorum.ReplicaID(call.Notes.PassTo))
	}
	l.wantHeard(5)
}

func TestALaterNoteCountsThoughTheFirstIsStillOut(t *testing.T) {
	l := newLeader(t, setOf(1, 2, 3, 4))
	l.acknowledgeWithout3(5)
	l.calls = nil // They are lost.
	l.acknowledge(6, 1, 2)
	l.tick(OverlapTicks)
	l.answer(notary.KindNotes, 4, &consensuspb.Note{})
	l.wantHeard(6)
}

func TestReadsOvertakeASlowNoteAndTheEntryStillWaits(t *testing.T) {
	l := newLeader(t, setOf(1, 2, 3, 4))
	l.acknowledgeWithout3(5)
	l.state.Reading = true
	round := l.b.BeginRound()
	l.b.Echo(voter(2), 1, round)
	l.tick(SlowNoteTicks)
	if backed := l.b.Backed(); backed != (Extent{}) {
		t.Fatalf("two voters alone have backed %v", backed)
	}
	l.answer(notary.KindReadCheck, 4, &consensuspb.Note{})
	if backed := l.b.Backed(); backed != (Extent{Read: round}) {
		t.Errorf("the read check has backed %v", backed)
	}
}

func TestAStalledGroupNamesWhomItLacksAndGoesOnOnceOneIsGivenUp(t *testing.T) {
	l := newLeader(t, setOf(1, 2, 3, 4))
	l.acknowledgeWithout3(5)
	l.tick(StalledTicks)
	if !slices.Equal(l.awaited, []quorum.ReplicaID{voter(3)}) {
		t.Fatalf("it waits for %v", l.awaited)
	}
	l.wantHeard(0)
	l.b.GiveUp(peer(3))
	l.turn()
	l.wantHeard(5)
	if l.awaited != nil || !slices.Equal(l.doneWithout, []transport.Peer{peer(3)}) {
		t.Errorf("it waits for %v, and has owned up to doing without %v", l.awaited, l.doneWithout)
	}
}

func TestRequestsThatGatherBehindAFewCallsShareTheNext(t *testing.T) {
	l := newLeader(t, nil)
	for group := range uint64(maxCalls + 3) {
		l.outbox.NewRequest(l, &consensuspb.Note{Group: group}, [][]uint64{setOf(4).ToWire()}, func(*consensuspb.Note) {}).Send()
		l.turn()
	}
	var sizes []int
	for len(l.calls) > 0 {
		sizes = append(sizes, len(l.answer(notary.KindNotes, 4, &consensuspb.Note{}).Notes.Notes))
	}
	if want := append(slices.Repeat([]int{1}, maxCalls), 3); !slices.Equal(sizes, want) || len(l.outbox.desks) > 0 {
		t.Errorf("the calls had %v notes, and %d desks are left", sizes, len(l.outbox.desks))
	}
}
