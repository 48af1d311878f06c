package raftlog

import (
	"slices"
	"sync"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

const (
	backlogEntries    = 200
	backlogEntryBytes = 1000
)

// pileUp queues many frames' worth of group 1's entries behind the writing goroutine, which it holds until release.
func pileUp(t *testing.T, l *Log, done func(error)) (release func()) {
	held, gate := make(chan struct{}), make(chan struct{})
	release = sync.OnceFunc(func() { close(gate) })
	t.Cleanup(release)
	l.Append(Append{Group: 1}, func(error) { close(held); <-gate })
	<-held
	for index := uint64(1); index <= backlogEntries; index++ {
		l.Append(Append{Group: 1, Term: 1, Entries: []*raftpb.Entry{entry(index, 1, backlogEntryBytes)}}, done)
	}
	return release
}

func TestAVoteDoesNotWaitForAnotherGroupsBacklog(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs, 1, 2)
	written := 0 // Only the writing goroutine uses it.
	release := pileUp(t, l, func(error) { written++ })
	ahead := make(chan int, 1)
	l.Append(Append{Group: 2, Term: 1, Entries: []*raftpb.Entry{entry(1, 1, 100)}}, func(error) {})
	l.Append(Append{Group: 2, Term: 2, Vote: 9}, func(error) { ahead <- written })
	release()
	if n := <-ahead; n*backlogEntryBytes > segmentBytes/4 {
		t.Errorf("the vote waited for %d of another group's %d entries, which is more than a frame", n, backlogEntries)
	}
	must(t, l.Wait())

	l = open(t, fs.PowerLoss(0, 1))
	wantTerms(t, l, 1, 1, slices.Repeat([]uint64{1}, backlogEntries)...)
	wantTerms(t, l, 2, 1, 1)
	if state := l.State(2); state.Term != 2 || state.Vote != 9 {
		t.Fatalf("the vote reads as %v", state)
	}
}

func TestAVoteAndAWaitFollowWhatTheyVouchFor(t *testing.T) {
	l := open(t, disktest.New(), 1)
	release := pileUp(t, l, func(error) {})
	last := make(chan uint64, 2)
	note := func() { index, _ := l.Reader(1).LastIndex(); last <- index }
	l.Append(Append{Group: 1, Term: 2, Vote: 9}, func(error) { note() })
	go func() { _ = l.await(request{alone: func() error { note(); return nil }}) }()
	eventually(t, "all is queued", func() bool {
		l.queueMu.Lock()
		defer l.queueMu.Unlock()
		return len(l.queue) == backlogEntries+2
	})
	release()
	if a, b := <-last, <-last; a != backlogEntries || b != backlogEntries {
		t.Fatalf("they ended after entries %d and %d of %d", a, b, backlogEntries)
	}
}

func TestATrickleOfSmallAppendsDoesNotKeepALargeOneWaiting(t *testing.T) {
	const frameBytes = 1000
	waiting := turns{lastDue: map[uint64]int64{}}
	waiting.add(request{Append: Append{Group: 1}, bytes: 100 * frameBytes})
	for range 2 {
		waiting.add(request{Append: Append{Group: 2}, bytes: 10})
		if waiting.takeFrame(nil, frameBytes)[0].Group == 1 {
			return
		}
	}
	t.Fatal("the large append was in neither of the first two frames")
}
