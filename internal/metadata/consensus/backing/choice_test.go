package backing

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// newLeaderOfTwelve needs six holders, of which at most two count in any of four zones. Its first entry is committed, and no call is out.
func newLeaderOfTwelve(t *testing.T) *leader {
	var peers []transport.Peer
	for node := range uint32(12) {
		peers = append(peers, peer(1+node))
	}
	l := newLeader(t, quorum.StrictNotaries(peers, quorum.WidestSilence(), func(p transport.Peer) string { return string(rune('a' + p.Node%4)) }))
	l.delays = map[uint32]time.Duration{}
	for _, node := range []uint32{4, 5, 6, 7, 8, 12} {
		l.delays[node] = 2 * time.Millisecond
	}
	l.acknowledge(1, 1, 2, 3)
	l.agree(notary.KindNotes, 9, 10, 11)
	l.wantHeard(1)
	l.agree(notary.KindNotes, l.called(notary.KindNotes)...)
	return l
}

// called returns the nodes that have calls of a kind out.
func (l *leader) called(kind transport.Kind) (nodes []uint32) {
	for _, call := range l.calls {
		if call.Kind == kind {
			nodes = append(nodes, call.To.Node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

func (l *leader) agree(kind transport.Kind, nodes ...uint32) {
	l.t.Helper()
	for _, node := range nodes {
		l.answer(kind, node, &consensuspb.Note{})
	}
}

func (l *leader) wantRead(round uint64) {
	l.t.Helper()
	if backed := l.b.Backed().Read; backed != round {
		l.t.Fatalf("round %d is backed, want %d", backed, round)
	}
}

func (l *leader) beginRound() uint64 {
	l.state.Reading = true
	round := l.b.BeginRound()
	l.turn()
	return round
}

func (l *leader) echo(round uint64, nodes ...uint32) {
	for _, node := range nodes {
		l.b.Echo(voter(node), 1, round)
	}
	l.turn()
}

func TestANoteGoesToTheQuickestAndOneMoreAndWaitsForNoSingleNotary(t *testing.T) {
	for slow := range 4 {
		l := newLeaderOfTwelve(t)
		l.acknowledge(2, 1, 2, 3)
		called := l.called(notary.KindNotes)
		if !slices.Equal(called, []uint32{4, 9, 10, 11}) {
			t.Fatalf("it has called %v", called)
		}
		l.agree(notary.KindNotes, slices.Delete(called, slow, slow+1)...)
		l.wantHeard(2)
	}
}

// commitForTicks has all who are called answer, and returns those that were called for the last entry.
func (l *leader) commitForTicks(ticks int) (called []uint32) {
	for range ticks {
		l.tick(1)
		for range 10 {
			l.acknowledge(l.state.Last+1, 1, 2, 3)
			called = l.called(notary.KindNotes)
			l.agree(notary.KindNotes, called...)
		}
	}
	return called
}

func TestANotaryThatTurnsSlowIsLeftOutUntilItIsQuickAgain(t *testing.T) {
	l := newLeaderOfTwelve(t)
	l.delays[9] = 10 * time.Millisecond
	if called := l.commitForTicks(5); len(called) != 4 || slices.Contains(called, 9) {
		t.Errorf("node 9 is slow, and it has called %v", called)
	}
	delete(l.delays, 9)
	if called := l.commitForTicks(5 * exploreTicks); !slices.Contains(called, 9) {
		t.Errorf("node 9 is quick again, and it has called %v", called)
	}
}

func TestANoteThatIsLateGoesToTheRestAndTheSilentAreThenSpared(t *testing.T) {
	l := newLeaderOfTwelve(t)
	l.acknowledge(2, 1, 2, 3)
	l.agree(notary.KindNotes, 9, 10)
	l.b.MarkOverdue()
	l.turn()
	l.agree(notary.KindNotes, 12)
	l.wantHeard(2)
	l.agree(notary.KindNotes, 5, 6, 7, 8)
	l.tick(SlowNoteTicks)
	l.calls = nil
	l.acknowledge(3, 1, 2, 3)
	if called := l.called(notary.KindNotes); len(called) != 4 || slices.Contains(called, 4) || slices.Contains(called, 11) {
		t.Errorf("nodes 4 and 11 are silent, and it has called %v", called)
	}
}

func TestAnEntryDoesNotWaitForTheNoteOfTheOneBefore(t *testing.T) {
	l := newLeaderOfTwelve(t)
	l.acknowledge(2, 1, 2, 3)
	l.calls = nil
	l.acknowledge(3, 1, 2, 3)
	l.agree(notary.KindNotes, 9, 10, 11)
	l.wantHeard(3)
}

func TestAReadAsksVotersAndNotariesAtOnceAndNeedsBoth(t *testing.T) {
	l := newLeaderOfTwelve(t)
	round := l.beginRound()
	l.b.MarkOverdue()
	l.b.widen()
	l.turn()
	l.agree(notary.KindReadCheck, l.called(notary.KindReadCheck)...)
	l.wantRead(0)
	l.echo(round, 2)
	l.wantRead(round)

	l.echo(l.beginRound(), 2, 3)
	l.wantRead(round)
	l.agree(notary.KindReadCheck, l.called(notary.KindReadCheck)[:4]...)
	l.wantRead(round + 1)
	if called := l.called(notary.KindNotes); len(called) > 0 {
		t.Errorf("the reads have had %v take notes", called)
	}
}

func TestAReadCheckServesNoRoundThatBeganAfterIt(t *testing.T) {
	l := newLeaderOfTwelve(t)
	first := l.beginRound()
	asked := l.called(notary.KindReadCheck)
	l.echo(l.beginRound(), 2, 3)
	l.agree(notary.KindReadCheck, asked...)
	l.wantRead(first)
	l.agree(notary.KindReadCheck, asked...)
	l.wantRead(first + 1)
}

func TestAReadCheckCountsOnlyWithTheEchoesOfTheStartsThatItNamed(t *testing.T) {
	l := newLeaderOfTwelve(t)
	l.b.Echo(voter(2), 9, 0)
	round := l.beginRound()
	asked := l.called(notary.KindReadCheck)
	l.echo(round, 2, 3)
	l.agree(notary.KindReadCheck, asked...)
	l.wantRead(0)
	l.agree(notary.KindReadCheck, l.called(notary.KindReadCheck)...)
	l.wantRead(round)
}

func TestAReadWhoseChecksAreSlowIsNotedSoThatItsWaitIsReported(t *testing.T) {
	l := newLeaderOfTwelve(t)
	l.echo(l.beginRound(), 2)
	l.tick(SlowNoteTicks + StalledTicks)
	if !slices.Equal(l.awaited, []quorum.ReplicaID{voter(3)}) {
		t.Errorf("it waits for %v", l.awaited)
	}
}
