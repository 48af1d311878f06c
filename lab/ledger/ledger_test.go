package ledger

import (
	"context"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/content"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/workload"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// story tells a ledger what a store answered. Its namespace has four files, preloaded as version 1.
type story struct{ *Namespace }

func newStory(t *testing.T, adjust func(*Config)) story {
	w, err := workload.Parse([]byte(`{"duration_s": 1, "namespaces": 1, "preload": {"files_per_namespace": 4, "size": {"fixed": 20}},
		"groups": [{"name": "g", "op": "publish", "jobs": 1, "size": {"fixed": 20}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	config := Config{Workload: w, Abilities: target.Abilities{Versioned: true, Consecutive: true, Expires: true}, Parts: 1}
	if adjust != nil {
		adjust(&config)
	}
	n := New(config).Namespaces[0]
	n.Loaded(0, 1)
	n.Start(1)
	return story{n}
}

// sent is a commit and its request.
type sent struct {
	*Commit
	changes []target.Change
}

func (s story) send(condition string, writes ...Write) sent {
	c, request := s.Begin(nil, writes, condition)
	return sent{c, request.Changes}
}

func (s story) put(condition string, slots ...uint32) sent {
	var writes []Write
	for _, slot := range slots {
		writes = append(writes, Write{Key: workload.Key{Slot: slot}, Content: content.Content{Seed: rand.Uint64(), Size: 20}})
	}
	return s.send(condition, writes...)
}

func (s story) remove(slot uint32) sent {
	return s.send(none, Write{Key: workload.Key{Slot: slot}, Delete: true})
}

func (s story) ack(c sent, version uint64) sent {
	s.End(c.Commit, target.Outcome{Version: version}, nil)
	return c
}

func (s story) fail(c sent, err error) sent {
	s.End(c.Commit, target.Outcome{}, err)
	return c
}

func (s story) original(slot uint32) target.Change {
	c, _ := s.Preload(slot)
	return s.Put(workload.Key{Slot: slot}, c, 0)
}

// found tells of a read of a key that was answered, at one version, with what a change wrote as another.
func (s story) found(v View, key workload.Key, change target.Change, version, at uint64) {
	file := &target.File{At: at, Version: version, Size: change.Size, Label: change.Label, Body: io.NopCloser(change.Open())}
	_, _ = s.CheckFile(v, key, target.Read{}, file, make([]byte, 64))
}

func (s story) read(slot uint32, change target.Change, version, at uint64) {
	s.found(s.Head(), workload.Key{Slot: slot}, change, version, at)
}

func (s story) list(limit int, at uint64, keys ...workload.Key) {
	listing := &target.Listing{At: at}
	for _, key := range keys {
		version := uint64(1)
		if key.Serial != 0 {
			version = at
		}
		listing.Files = append(listing.Files, target.Entry{Path: s.ledger.Tree.Path(key), Version: version, Size: 20})
	}
	_ = s.CheckListing(s.Head(), workload.Folder{End: 4}, limit, listing)
}

func (s story) copyOf(slot uint32) (sent, workload.Key) {
	key := s.ledger.NewPath(slot)
	return s.send(none, Write{Key: key, Copy: true}), key
}

const none, onPaths, onHead = workload.NoCondition, workload.OnPaths, workload.OnHead

func slot(n uint32) workload.Key { return workload.Key{Slot: n} }
func unknown() error             { return errs.New(errs.Unknown, "in doubt") }
func unversioned(c *Config)      { c.Abilities = target.Abilities{} }
func expiring(c *Config)         { c.Workload.Retain.Versions = 2 }

// ofTwo leaves slot 0 to the other generator.
func ofTwo(c *Config) { c.Part, c.Parts = 1, 2 }

type scenario struct {
	name   string
	adjust func(*Config)
	tell   func(s story)
	// wrong is part of the one complaint that is due, if any is.
	wrong string
}

func play(t *testing.T, scenarios []scenario) {
	for _, c := range scenarios {
		t.Run(c.name, func(t *testing.T) {
			s := newStory(t, c.adjust)
			c.tell(s)
			count, examples := s.ledger.Wrong()
			if (c.wrong == "" && count != 0) || (c.wrong != "" && (count != 1 || !strings.Contains(examples[0], c.wrong))) {
				t.Errorf("got %q, want %q", examples, c.wrong)
			}
		})
	}
}

func TestReadsAreJudgedByWhatWasAcknowledgedBeforeTheyStarted(t *testing.T) {
	play(t, []scenario{
		{"old bytes at an old version", nil, func(s story) { s.ack(s.put(none, 0), 2); s.read(0, s.original(0), 1, 1) }, "had been seen before"},
		{"old bytes at the new version", nil, func(s story) { s.ack(s.put(none, 0), 2); s.read(0, s.original(0), 1, 2) }, "expected"},
		{"old bytes called new", nil, func(s story) { s.ack(s.put(none, 0), 2); s.read(0, s.original(0), 2, 2) }, "expected"},
		{"another path's file", nil, func(s story) { s.read(0, s.original(1), 1, 1) }, "never wrote there"},
		{"a preloaded file is gone", nil, func(s story) { _ = s.CheckAbsent(s.Head(), slot(0)) }, "absent"},
		{"a deleted file is back", nil, func(s story) { s.ack(s.remove(0), 2); s.read(0, s.original(0), 1, 2) }, "expected absent"},
		{"a read that overlaps a write may be old", nil, func(s story) {
			before := s.Head()
			s.ack(s.put(none, 0), 2)
			s.found(before, slot(0), s.original(0), 1, 1)
		}, ""},
		{"but not at a version that turns out to hold the write", nil, func(s story) {
			c := s.put(none, 0)
			s.read(0, s.original(0), 1, 2)
			s.ack(c, 2)
		}, "yet a read at version 2"},
		{"a snapshot that moves", nil, func(s story) {
			c := s.ack(s.put(none, 0), 2)
			s.found(s.View(workload.AtSnapshot, nil), slot(0), c.changes[0], 1, 1)
		}, "at version 1"},
		{"a snapshot that starts out stale", nil, func(s story) { s.ack(s.put(none, 0), 2); s.Pinned(s.Head(), "x", 1) }, "snapshot x"},
		{"a copy of the source as it was", nil, func(s story) {
			c, key := s.copyOf(0)
			s.ack(s.put(none, 0), 3)
			s.ack(c, 2)
			s.found(s.Head(), key, s.original(0), 2, 3)
		}, ""},
		{"a copy of a stale source", nil, func(s story) {
			c, key := s.copyOf(0)
			s.ack(s.put(none, 0), 2)
			s.ack(c, 3)
			s.found(s.Head(), key, s.original(0), 3, 3)
		}, "the copy of version 3"},
	})
}

func TestAWriteInDoubtMayGoEitherWayButOnlyOnce(t *testing.T) {
	play(t, []scenario{
		{"it lands late, after a newer write", nil, func(s story) {
			c := s.fail(s.put(none, 0), context.DeadlineExceeded)
			s.read(0, s.original(0), 1, 1)
			s.ack(s.put(none, 0), 2)
			s.read(0, c.changes[0], 3, 3)
		}, ""},
		{"a delete excuses an absence", nil, func(s story) { s.fail(s.remove(0), unknown()); _ = s.CheckAbsent(s.Head(), slot(0)) }, ""},
		{"a put does not", nil, func(s story) { s.fail(s.put(none, 0), unknown()); _ = s.CheckAbsent(s.Head(), slot(0)) }, "absent"},
		{"half of it is seen", nil, func(s story) {
			c := s.fail(s.put(none, 0, 1), unknown())
			s.read(0, c.changes[0], 2, 2)
			s.read(1, s.original(1), 1, 2)
		}, "expected"},
		{"it is applied twice", nil, func(s story) {
			c := s.fail(s.put(none, 0), unknown())
			s.read(0, c.changes[0], 2, 2)
			s.read(0, c.changes[0], 3, 3)
		}, "expected"},
		{"a refused write is seen later", nil, func(s story) {
			s.read(0, s.fail(s.put(none, 0), errs.New(errs.Overloaded, "no")).changes[0], 2, 2)
		}, "expected"},
		{"a write that was seen is then refused", nil, func(s story) {
			c := s.put(onPaths, 0)
			s.read(0, c.changes[0], 2, 2)
			s.fail(c, errs.New(errs.Conflict, "no"))
		}, "yet its writer was told"},
	})
}

func TestAConditionHasOneWinner(t *testing.T) {
	play(t, []scenario{
		{"two on a path", nil, func(s story) { a, b := s.put(onPaths, 0), s.put(onPaths, 0); s.ack(a, 2); s.ack(b, 3) }, "on the condition"},
		{"two, the later told first", nil, func(s story) { a, b := s.put(onPaths, 0), s.put(onPaths, 0); s.ack(b, 3); s.ack(a, 2) }, "on the condition"},
		{"two on the head", nil, func(s story) { a, b := s.put(onHead, 0), s.put(onHead, 1); s.ack(a, 2); s.ack(b, 3) }, "the head was 1"},
		{"two on an absence", nil, func(s story) {
			s.ack(s.remove(0), 2)
			a, b := s.put(onPaths, 0), s.put(onPaths, 0)
			s.ack(a, 3)
			s.ack(b, 4)
		}, "on the condition"},
		{"two on an absence, with a delete between them not yet answered", nil, func(s story) {
			s.ack(s.remove(0), 2)
			a, d, b := s.put(onPaths, 0), s.remove(0), s.put(onPaths, 0)
			s.ack(a, 3)
			s.ack(b, 5)
			s.ack(d, 4)
		}, ""},
		{"one version for two commits", nil, func(s story) { a, b := s.put(none, 0), s.put(none, 1); s.ack(a, 2); s.ack(b, 2) }, "both made"},
		{"a version from the past", nil, func(s story) { s.ack(s.put(none, 0), 5); s.ack(s.put(none, 1), 4) }, "existed before"},
		{"a delete that misses a file", nil, func(s story) { s.fail(s.remove(0), errs.New(errs.NotFound, "no")) }, "a delete or a copy"},
	})
}

func TestAConditionNamesTheVersionLastLearnedFromACommitOrAConflict(t *testing.T) {
	s := newStory(t, nil)
	names := func(want uint64) sent {
		t.Helper()
		c := s.put(onPaths, 0)
		if got := *c.changes[0].IfVersion; got != want {
			t.Fatalf("the condition names version %d, want %d", got, want)
		}
		return c
	}
	doubtful := s.fail(names(1), unknown())
	s.read(0, doubtful.changes[0], 2, 2)
	loser, slowLoser := names(1), names(1)
	conflict := &errs.Error{Code: errs.Conflict, Head: 2, Paths: []*varvepb.PathVersion{{Path: loser.changes[0].Path, Version: 2}}}
	s.fail(loser, conflict)
	s.ack(names(2), 3)
	s.fail(slowLoser, conflict)
	names(3)
	s.ack(s.remove(0), 4)
	names(0)
}

func TestAListingHoldsEveryKnownFileInOrder(t *testing.T) {
	play(t, []scenario{
		{"whole", nil, func(s story) { s.list(9, 1, slot(0), slot(1), slot(2), slot(3)) }, ""},
		{"cut off by its limit", nil, func(s story) { s.list(2, 1, slot(0), slot(1)) }, ""},
		{"cut off early", nil, func(s story) { s.list(9, 1, slot(0), slot(1), slot(2)) }, "absent"},
		{"with a gap", nil, func(s story) { s.list(2, 1, slot(0), slot(2)) }, "absent"},
		{"out of order", nil, func(s story) { s.list(2, 1, slot(1), slot(0)) }, "after"},
		{"with a new path", nil, func(s story) { c, key := s.copyOf(0); s.ack(c, 2); s.list(3, 2, slot(0), key, slot(1)) }, ""},
		{"without it", nil, func(s story) { c, _ := s.copyOf(0); s.ack(c, 2); s.list(2, 2, slot(0), slot(1)) }, "absent"},
		{"with one that was never sent", nil, func(s story) { s.list(2, 2, slot(0), workload.Key{Serial: 7}) }, "expected absent"},
	})
}

func TestWhatCannotBeKnownIsNotCalledWrong(t *testing.T) {
	recentIsGone := func(newer uint64) func(s story) {
		return func(s story) {
			view := s.View(workload.AtRecent, rand.New(rand.NewPCG(1, 1)))
			for i := range newer {
				s.ack(s.put(none, 1), 2+i)
			}
			_ = s.CheckAbsent(view, slot(0))
		}
	}
	foreign := func(s story) target.Change { return s.Put(slot(0), content.Content{Seed: 5, Size: 9}, 77) }
	play(t, []scenario{
		{"a version past its retention", expiring, recentIsGone(2), ""},
		{"a version within it", expiring, recentIsGone(1), "absent"},
		{"a version that nothing expires", nil, recentIsGone(2), "absent"},
		{"another generator's write", ofTwo, func(s story) { s.read(0, foreign(s), 5, 6) }, ""},
		{"the same in the preload's snapshot", ofTwo, func(s story) { s.found(s.View(workload.AtSnapshot, nil), slot(0), foreign(s), 1, 1) }, "expected"},
		{"its file, which no group deletes, is gone", ofTwo, func(s story) { _ = s.CheckAbsent(s.Head(), slot(0)) }, "absent"},
		{"objects whose writes overlapped", unversioned, func(s story) {
			a, b := s.put(none, 0), s.put(none, 0)
			s.ack(a, 0)
			s.ack(b, 0)
			s.read(0, a.changes[0], 0, 0)
		}, ""},
		{"objects whose writes did not", unversioned, func(s story) {
			a := s.ack(s.put(none, 0), 0)
			s.ack(s.put(none, 0), 0)
			s.read(0, a.changes[0], 0, 0)
		}, "expected"},
		{"a history too long to keep, whose end is still checked", nil, func(s story) {
			first := s.ack(s.put(none, 0), 2)
			old := s.Pinned(s.Head(), "old", 2)
			for i := range uint64(2 * maxHistory) {
				s.ack(s.put(none, 0), 3+i)
			}
			s.found(old, slot(0), first.changes[0], 2, 2)
			s.read(0, first.changes[0], 2, 2+2*maxHistory)
		}, "at version 2050"},
	})
}
