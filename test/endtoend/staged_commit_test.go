package endtoend

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

const (
	// stagedThousands of files take some hundred entries to commit.
	stagedThousands = 30
	// stallEntries after its own, a large commit's first files have been checked, and its last have not.
	// The same goes for folding, after the entry that gave it a version.
	stallEntries = 8
	largeMessage = "the large commit"
	kindRaft     = transport.KindConsensus
)

// stagedCommit is a large commit on its way.
type stagedCommit struct {
	*scene.Scene
	txn  string
	base uint64
	done chan error
}

// stage makes a transaction that writes "new/" and deletes "old". Its base has the changes too.
func stage(t *testing.T, flags []string, changes ...*varvepb.Change) stagedCommit {
	t.Helper()
	s := scene.Tapped(t, 5, client.CreateOptions{Settings: scene.Keeping(1)}, scene.Hasty(flags...)...)
	fill(s, "", "seed/", 1)
	l := stagedCommit{Scene: s, base: s.Commit(append(changes, text("old", "old"))...), done: make(chan error, 1)}
	l.txn = s.Begin(scene.LongTTL)
	for i := range stagedThousands {
		s.Write(l.txn, scene.Copying("seed/", "", fmt.Sprintf("new/%02d/", i)))
	}
	s.Write(l.txn, scene.Deletion("old"))
	return l
}

// send commits it through all gateways.
func (l stagedCommit) send() {
	_, err := l.C.Transaction("tiles", l.txn).Commit(l.T.Context(), client.PublishOptions{Message: largeMessage})
	l.done <- err
}

// commitUntilChecking stops the log in the middle of the commit's check. The leader takes more entries, and the trap
// keeps them from its followers.
func commitUntilChecking(t *testing.T) (stagedCommit, *harness.Trap) {
	t.Helper()
	l := stage(t, nil)
	var commitIndex atomic.Uint64
	trap := l.Hold(t, harness.Requests, func(m harness.Message) (late bool) {
		for index, data := range l.entriesIn(m) {
			if bytes.Contains(data, []byte(largeMessage)) {
				commitIndex.CompareAndSwap(0, index)
			}
			late = late || len(data) > 0 && commitIndex.Load() != 0 && index > commitIndex.Load()+stallEntries
		}
		return late
	})
	go l.send()
	harness.Eventually(t, "a follower to be checking the commit, and the log to stop", func() error {
		caught := trap.Caught()
		return unless(len(caught) > 0 && slices.ContainsFunc(scene.Without(l.Tiles.Replicas, caught[0].From), l.checking), "%d messages are held", len(caught))
	})
	return l, trap
}

// commitUntilFolding stops the log a few entries after the one that gave the commit its version. The leader sends one
// piece of the work at a time, and the trap asks it before it lets each pass, so the moment cannot go by unseen.
func commitUntilFolding(t *testing.T, flags []string, before ...*varvepb.Change) (stagedCommit, *harness.Trap) {
	t.Helper()
	l := stage(t, flags, before...)
	var foldIndex atomic.Uint64
	trap := l.Hold(t, harness.Requests, func(m harness.Message) (late bool) {
		for index, data := range l.entriesIn(m) {
			if foldIndex.Load() == 0 && l.published(m.From) {
				foldIndex.CompareAndSwap(0, index)
			}
			late = late || len(data) > 0 && foldIndex.Load() != 0 && index > foldIndex.Load()+stallEntries
		}
		return late
	})
	go l.send()
	harness.Eventually(t, "the log to stop while the commit is folded", func() error {
		return unless(len(trap.Caught()) > 0, "the folding began at entry %d, and no message is held", foldIndex.Load())
	})
	return l, trap
}

// entriesIn returns the entries of the namespace's log that a message carries, by their indexes.
func (l stagedCommit) entriesIn(m harness.Message) map[uint64][]byte {
	var batch consensuspb.Batch
	if m.Kind != kindRaft || batch.UnmarshalVT(m.Request) != nil {
		return nil
	}
	entries := map[uint64][]byte{}
	for _, message := range batch.Messages {
		for i, entry := range message.Entries {
			if message.Group == l.Tiles.ID {
				entries[message.Index+1+uint64(i)] = entry.Data
			}
		}
	}
	return entries
}

// overtake commits changes, and lets the log go on once the leader has taken it. A put among them needs
// leases that outlast the test: once the gateway's is stale, the commit waits for the log that is stopped.
func (l stagedCommit) overtake(trap *harness.Trap, changes ...*varvepb.Change) (version uint64) {
	l.T.Helper()
	id, outcome, done := l.NewID(), &varvepb.Outcome{}, make(chan error, 1)
	go func() { done <- l.Call("Commit", scene.CommitOf("tiles", id, changes...), outcome) }()
	harness.Eventually(l.T, "the small commit to enter the log", func() error {
		carries := func(m harness.Message) bool { return bytes.Contains(m.Request, id.Nonce) }
		return unless(slices.ContainsFunc(trap.Caught(), carries), "it has not")
	})
	trap.Release()
	must(l.T, <-done)
	return outcome.Version
}

// checking reports whether a replica has the commit, and has not yet given it a version.
func (l stagedCommit) checking(replica string) bool {
	answer, err := l.Peer.Ask(replica, l.Tiles.ID, &pb.Query{Op: &pb.Query_ListTransactions{ListTransactions: &pb.ListTransactions{}}})
	return err == nil && slices.ContainsFunc(answer.Transactions.GetTransactions(), func(t *varvepb.Transaction) bool { return t.State == "committing" })
}

func (l stagedCommit) published(replica string) bool {
	_, err := l.Peer.Ask(replica, l.Tiles.ID, &pb.Query{Ref: client.VersionRef(l.base + 1), Op: &pb.Query_List{List: &pb.List{Limit: 1}}})
	return err == nil
}

func (l stagedCommit) wantPublished(head uint64, more int) {
	l.T.Helper()
	scene.AwaitServing(l.T, l.C, "tiles")
	const files = (stagedThousands + 1) * 1000
	all, ns := scene.Paths(l.T, l.C, "tiles"), scene.Describe(l.T, l.C, "tiles")
	if ns.Head != head || len(all) != files+more || int(ns.Files) != len(all) || slices.Contains(all, "old") {
		l.T.Fatalf("want version %d with %d files; version %d lists %d and counts %d", head, files+more, ns.Head, len(all), ns.Files)
	}
	scene.WantFile(l.T, l.C, fmt.Sprintf("tiles/new/%02d/000/999", stagedThousands-1), []byte("999"))
	l.WantClean()
}

func TestALargeCommitIsAppliedOnceThoughItsLeaderDiesWhileItIsChecked(t *testing.T) {
	l, trap := commitUntilChecking(t)
	leader := scene.Describe(t, l.C, "tiles").Leader
	l.Kill(leader)
	if !slices.ContainsFunc(scene.Without(l.Tiles.Replicas, leader), l.checking) {
		t.Fatal("the commit had its version before the leader could be stopped")
	}
	trap.Drop()
	must(t, <-l.done)
	l.Restart(leader)
	l.AwaitMap()
	l.wantPublished(l.base+1, 0)
}

func TestALargeCommitStaysWholeThoughEveryNodeDiesWhileItIsFolded(t *testing.T) {
	l, trap := commitUntilFolding(t, nil)
	l.Kill(l.Names()...)
	trap.Drop()
	l.Restart(l.Names()...)
	l.AwaitMap()
	scene.AwaitServing(t, l.C, "tiles")
	must(t, <-l.done)
	l.wantPublished(l.base+1, 0)
}

func TestASmallCommitOvertakesALargeOneAndDoomsItOnlyIfTheyShareAPath(t *testing.T) {
	for _, path := range []string{"apart", "new/00/000/000", fmt.Sprintf("new/%02d/000/999", stagedThousands-1)} {
		t.Run(path, func(t *testing.T) {
			l, trap := commitUntilChecking(t)
			if version := l.overtake(trap, scene.Copying("old", "", path)); version != l.base+1 {
				t.Fatalf("the small commit waited for the large one, and made version %d", version)
			}
			if path == "apart" {
				must(t, <-l.done)
				l.wantPublished(l.base+2, 1)
				return
			}
			scene.WantSays(t, "the large commit", <-l.done, client.Conflict, path)
			wantPaths(t, l.C, "tiles/new/", path)
			scene.WantFile(t, l.C, "tiles/old", []byte("old"))
			l.WantClean()
		})
	}
}

func TestACommitOverALargeOneThatIsStillBeingFoldedComesAfterIt(t *testing.T) {
	overwritten, deleted := fmt.Sprintf("new/%02d/000/997", stagedThousands-1), fmt.Sprintf("new/%02d/000/998", stagedThousands-1)
	for name, test := range map[string]struct {
		flags       []string
		before      []*varvepb.Change
		conditional *varvepb.Change
	}{
		"a move":              {before: []*varvepb.Change{text("later", "later")}, conditional: scene.Moving("later", overwritten)},
		"a put of a new pack": {flags: []string{"--lease-life", "10m"}, conditional: text(overwritten, "later")},
	} {
		t.Run(name, func(t *testing.T) {
			l, trap := commitUntilFolding(t, test.flags, test.before...)
			test.conditional.IfVersion = new(l.base + 1)
			if version := l.overtake(trap, test.conditional, scene.Deletion(deleted)); version != l.base+2 {
				t.Fatalf("the small commit made version %d, on a base of %d", version, l.base)
			}
			must(t, <-l.done)
			harness.Eventually(t, "the large commit's version to expire", func() error { return unless(l.Show().Oldest == l.base+2, "it has not") })
			scene.WantFile(t, l.C, "tiles/"+overwritten, []byte("later"))
			l.wantPublished(l.base+2, -1)
		})
	}
}
