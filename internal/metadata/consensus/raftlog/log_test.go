package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

const segmentBytes = 32 << 10

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func config(fs vfs.FS) Config {
	return Config{FS: fs, Dir: "/log", SegmentBytes: segmentBytes, Log: slog.New(slog.DiscardHandler), Failed: func(error) {}}
}

func open(t *testing.T, fs vfs.FS, newGroups ...uint64) *Log {
	t.Helper()
	l, err := Open(config(fs))
	must(t, err)
	t.Cleanup(func() { _ = l.Close() })
	for _, group := range newGroups {
		must(t, l.Update(group, func(s *State) bool { s.Replica = 7; return true }))
	}
	return l
}

func entry(index, term uint64, size int) *raftpb.Entry {
	data := bytes.Repeat(fmt.Appendf(nil, "<%d of %d>", index, term), size)[:size]
	return &raftpb.Entry{Index: &index, Term: &term, Data: data}
}

func add(l *Log, group, first, last, term uint64, size int) error {
	a := Append{Group: group, Term: term}
	for index := first; index <= last; index++ {
		a.Entries = append(a.Entries, entry(index, term, size))
	}
	done := make(chan error, 1)
	l.Append(a, func(err error) { done <- err })
	return <-done
}

// terms reads all of a group's entries, checks their data, and returns the first index and the terms.
func terms(t *testing.T, l *Log, group uint64) (first uint64, terms []uint64) {
	t.Helper()
	r := l.Reader(group)
	first, _ = r.FirstIndex()
	last, _ := r.LastIndex()
	for next := first; next <= last; {
		entries, err := r.Entries(next, last+1, 3000)
		must(t, err)
		for _, e := range entries {
			term, err := r.Term(next)
			if err != nil || e.GetIndex() != next || e.GetTerm() != term || !bytes.Equal(e.Data, entry(next, term, len(e.Data)).Data) {
				t.Fatalf("entry %d of group %d reads as %v (%v)", next, group, e, err)
			}
			terms, next = append(terms, term), next+1
		}
	}
	return first, terms
}

func wantTerms(t *testing.T, l *Log, group, wantFirst uint64, want ...uint64) {
	t.Helper()
	if first, got := terms(t, l, group); first != wantFirst || !slices.Equal(got, want) {
		t.Fatalf("group %d has terms %v from %d, want %v from %d", group, got, first, want, wantFirst)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

// spoil flips a bit where the text first appears in the log.
func spoil(t *testing.T, fs vfs.FS, text string) {
	t.Helper()
	for _, path := range segmentPaths(t, fs) {
		f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		data, err := io.ReadAll(f)
		must(t, err)
		if at := bytes.Index(data, []byte(text)); at >= 0 {
			_, err = f.WriteAt([]byte{data[at] ^ 1}, int64(at))
			must(t, errors.Join(err, f.Close()))
			return
		}
		must(t, f.Close())
	}
	t.Fatalf("%q is not in the log", text)
}

func segmentPaths(t *testing.T, fs vfs.FS) (paths []string) {
	names, err := fs.List("/log")
	must(t, err)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, segmentSuffix) {
			paths = append(paths, "/log/"+name)
		}
	}
	return paths
}

func TestLaterAppendReplacesEntriesFromItsIndexOn(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs, 1, 2)
	must(t, add(l, 1, 1, 5, 1, 100))
	must(t, add(l, 2, 1, 2, 1, 3*segmentBytes))
	must(t, add(l, 1, 3, 4, 2, 100))
	for _, l := range []*Log{l, open(t, fs.PowerLoss(0, 0))} {
		wantTerms(t, l, 1, 1, 1, 1, 2, 2)
		wantTerms(t, l, 2, 1, 1, 1)
	}
}

func TestAppendsThatWaitShareOneSync(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs, 1, 2, 3)
	eventually(t, "a spare is ready", func() bool { return l.spares.count() > 0 })
	var syncs atomic.Int32
	gate := make(chan struct{})
	fs.SetHook(func(op disktest.Op, _ string) error {
		if op == disktest.Sync {
			syncs.Add(1)
			<-gate
		}
		return nil
	})
	for i := range uint64(60) {
		l.Append(Append{Group: 1 + i%3, Entries: []*raftpb.Entry{entry(1+i/3, 1, 10)}}, func(error) {})
	}
	close(gate)
	must(t, l.Wait())
	if syncs.Load() > 2 {
		t.Fatalf("%d syncs", syncs.Load())
	}
}

func TestCommitIndexBecomesDurableByItself(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs, 1)
	must(t, add(l, 1, 1, 3, 1, 10))
	l.Append(Append{Group: 1, Term: 1, Commit: 3}, func(error) {})
	eventually(t, "the commit index survives a power loss", func() bool {
		after, err := Open(config(fs.PowerLoss(0, 0)))
		must(t, err)
		defer func() { must(t, after.Close()) }()
		return after.State(1).Commit == 3
	})
}

func TestTornTailIsDropped(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs, 1)
	must(t, add(l, 1, 1, 2, 1, 100))
	eventually(t, "a spare is ready", func() bool { return l.spares.count() > 0 })
	var torn *disktest.FS
	fs.SetHook(func(op disktest.Op, _ string) error {
		if op == disktest.Sync && torn == nil {
			torn = fs.PowerLoss(100, 0)
		}
		return nil
	})
	must(t, add(l, 1, 3, 5, 1, 100))
	spoil(t, torn, "<4 of 1>")
	after := open(t, torn)
	wantTerms(t, after, 1, 1, 1, 1)
	must(t, add(after, 1, 3, 3, 2, 100))
	wantTerms(t, open(t, torn.PowerLoss(0, 0)), 1, 1, 1, 1, 2)
}

func TestDamageToWhatWasSyncedIsAnError(t *testing.T) {
	remove := func(which func(paths []string) string) func(*testing.T, vfs.FS) {
		return func(t *testing.T, fs vfs.FS) { must(t, fs.Remove(which(segmentPaths(t, fs)))) }
	}
	for name, damage := range map[string]func(*testing.T, vfs.FS){
		"in an old segment":     func(t *testing.T, fs vfs.FS) { spoil(t, fs, "<5 of 1>") },
		"in the newest segment": func(t *testing.T, fs vfs.FS) { spoil(t, fs, "<99 of 1>") },
		"in the very last sync": func(t *testing.T, fs vfs.FS) { spoil(t, fs, "<100 of 1>") },
		"the first file lost":   remove(func(paths []string) string { return paths[0] }),
		"a middle file lost":    remove(func(paths []string) string { return paths[1] }),
		"the last file lost":    remove(func(paths []string) string { return paths[len(paths)-1] }),
	} {
		t.Run(name, func(t *testing.T) {
			fs := disktest.New()
			l := open(t, fs, 1)
			for index := uint64(1); index <= 100; index++ {
				must(t, add(l, 1, index, index, 1, 1000))
			}
			must(t, l.Wait())
			must(t, l.Wait()) // A second round, so the writer has been idle once.
			killed := fs.PowerLoss(100, 0)
			damage(t, killed)
			if _, err := Open(config(killed)); !errors.Is(err, ErrDamaged) {
				t.Fatalf("Open said %v", err)
			}
		})
	}
}

func TestEntryThatRotsLaterIsNotReturned(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs, 1)
	must(t, add(l, 1, 1, 3, 1, 100))
	l.Reader(1).Release(3)
	spoil(t, fs, "<2 of 1>")
	if _, err := l.Reader(1).Entries(1, 4, math.MaxUint64); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
}

func TestRetireTruncatesWhatItMayAndCarriesTheRest(t *testing.T) {
	fs := disktest.New()
	const idle, unflushed, wanted, replaced, hot = 1, 2, 3, 4, 5
	l := open(t, fs, idle, unflushed, wanted, replaced, hot)
	for group := uint64(idle); group < hot; group++ {
		must(t, add(l, group, 1, 4, 1, 100))
	}
	marks := map[uint64]Mark{
		idle: {Replica: 7, Flushed: 4}, unflushed: {Replica: 7, Flushed: 2},
		wanted: {Replica: 7, Flushed: 4, Wanted: 1}, replaced: {Replica: 6, Flushed: 4},
	}
	churn := func(from, to uint64, wantedBytes int64) {
		for index := from; index <= to; index++ {
			must(t, add(l, hot, index, index, 1, 5000))
			marks[hot] = Mark{Replica: 7, Flushed: index}
			for l.Bytes() > 2*segmentBytes {
				_, _, err := l.Retire(marks, wantedBytes)
				must(t, err)
			}
		}
	}
	churn(1, 100, 1000)
	for _, l := range []*Log{l, open(t, fs.PowerLoss(0, 0))} {
		wantTerms(t, l, idle, 5)
		wantTerms(t, l, unflushed, 3, 1, 1)
		wantTerms(t, l, wanted, 2, 1, 1, 1)
		wantTerms(t, l, replaced, 1, 1, 1, 1, 1)
	}
	churn(101, 130, 100)
	wantTerms(t, l, wanted, 5)
	wantTerms(t, l, unflushed, 3, 1, 1)
}

func TestARunOfSegmentsHoldsUpTheAppendsForTwoSyncs(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs, 1)
	var last uint64
	for l.Bytes() < (longestRun+2)*segmentBytes {
		last++
		must(t, add(l, 1, last, last, 1, 5000))
	}
	for l.spares.count() == 0 {
		runtime.Gosched()
	}
	before := l.Syncs()
	_, freed, err := l.RetireWhile(map[uint64]Mark{1: {Replica: 7, Flushed: last}}, 0, func(int64) bool { return true })
	must(t, err)
	if syncs := l.Syncs() - before; syncs != 2 || freed != longestRun*segmentBytes {
		t.Errorf("the writer took %d syncs to free %d segments", syncs, freed/segmentBytes)
	}
}

// history is what a writer has been told is durable.
type history struct {
	mu            sync.Mutex
	acked, wanted [3]uint64 // by group: the last entry, and the highest truncation allowed
}

func TestPowerLossAtAnyStepLosesNothingDurable(t *testing.T) {
	fs, random := disktest.New(), rand.New(rand.NewPCG(1, 1))
	l := open(t, fs, 0, 1, 2)
	type crash struct {
		fs            *disktest.FS
		acked, wanted [3]uint64
	}
	var h history
	var crashes []crash
	fs.SetHook(func(disktest.Op, string) error {
		h.mu.Lock()
		defer h.mu.Unlock()
		n := len(crashes)
		crashes = append(crashes, crash{fs.PowerLoss(n%3*50, uint64(n)), h.acked, h.wanted})
		return nil
	})
	marks := map[uint64]Mark{}
	for range 120 {
		group, count := random.Uint64N(3), 1+random.Uint64N(3)
		last := h.acked[group] + count
		must(t, add(l, group, h.acked[group]+1, last, 1, 20+random.IntN(3000)))
		h.mu.Lock()
		h.acked[group] = last
		// Group 0 lags, so that its entries are carried again and again.
		h.wanted[group] = last - min(last, map[bool]uint64{true: 20}[group == 0])
		h.mu.Unlock()
		marks[group] = Mark{Replica: 7, Flushed: h.wanted[group]}
		if l.Bytes() > 5*segmentBytes {
			_, _, err := l.RetireWhile(marks, 0, func(freedBytes int64) bool { return freedBytes < 3*segmentBytes })
			must(t, err)
		}
	}
	fs.SetHook(nil)
	h.mu.Lock()
	defer h.mu.Unlock()
	for n, c := range crashes {
		after, err := Open(config(c.fs))
		must(t, err)
		for group := range uint64(3) {
			if first, got := terms(t, after, group); first > c.wanted[group]+1 || first-1+uint64(len(got)) < c.acked[group] {
				t.Fatalf("crash %d: group %d has %d entries from %d, but %d were durable", n, group, len(got), first, c.acked[group])
			}
		}
		must(t, after.Close())
	}
}

func TestFailedSyncIsFinal(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs, 1)
	eventually(t, "a spare is ready", func() bool { return l.spares.count() > 0 })
	fs.SetHook(func(op disktest.Op, _ string) error {
		if op != disktest.Sync {
			return nil
		}
		fs.SetHook(nil) // A second try would seem to succeed.
		return syscall.EIO
	})
	for range 2 {
		if add(l, 1, 1, 1, 1, 10) == nil {
			t.Fatal("an append was believed")
		}
	}
}

func TestFullDiskIsReportedEarlyAndWritesWaitForRoom(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs, 1)
	eventually(t, "a spare is ready", func() bool { return l.spares.count() > 0 })
	fs.SetHook(disktest.Full)
	must(t, add(l, 1, 1, 1, 1, 20<<10))
	must(t, add(l, 1, 2, 2, 1, 20<<10))
	eventually(t, "the log is full", l.Full)
	must(t, add(l, 1, 3, 3, 1, 100))
	done := make(chan error, 1)
	go func() { done <- add(l, 1, 4, 4, 1, 20<<10) }()
	eventually(t, "the append waits", func() bool { return l.QueuedBytes() > 0 })
	fs.SetHook(nil)
	must(t, <-done)
	eventually(t, "the log has room", func() bool { return !l.Full() })
	wantTerms(t, open(t, fs.PowerLoss(0, 0)), 1, 1, 1, 1, 1, 1)
}
