package endtoend

import (
	"cmp"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

const (
	busyThousands = 20
	listedFiles   = 15_000
	// Three writers together commit 30 times a second.
	writerPause = 100 * time.Millisecond
	// maxHoldUp is a second or so, with room for a crowded machine.
	maxHoldUp = 3 * time.Second
)

// sizes stands for a tree. No two commits of a writer give a file the same size.
type sizes map[string]int64

func sizesAt(s *scene.Scene, version uint64) sizes {
	tree := sizes{}
	at := scene.Address(s.T, "tiles@"+client.VersionRef(version))
	for file, err := range s.C.Files(s.T.Context(), at, client.ListOptions{Recursive: true, Limit: 10_000}) {
		must(s.T, err)
		tree[file.Path] = int64(file.Size)
	}
	return tree
}

// carried returns the tree with the files whose paths begin with `from` copied, moved or, with no `to`, deleted.
func (tree sizes) carried(from, to string, keep bool) sizes {
	after := maps.Clone(tree)
	for path, size := range tree {
		if rest, found := strings.CutPrefix(path, from); found {
			if !keep {
				delete(after, path)
			}
			if to != "" {
				after[to+rest] = size
			}
		}
	}
	return after
}

// busyFolder has 1,000 files in "seed/", as version 1, and then 20,000 in "a/".
func busyFolder(t *testing.T) *scene.Scene {
	s := scene.New(t, 4, client.Settings{})
	fill(s, "", "seed/", 1)
	var copies []*varvepb.Change
	for i := range busyThousands {
		copies = append(copies, scene.Copying("seed/000/", "", fmt.Sprintf("a/%02d/", i)))
	}
	s.Commit(copies...)
	return s
}

func listedPath(i int) string { return fmt.Sprintf("a/%02d/%03d", i/1000, i%1000) }

// whileBusy runs `during` while a Go client, a plain HTTP caller and a series of transactions each overwrite, add and
// delete files in "a/". None of their commits may fail or take long.
func whileBusy(s *scene.Scene, during func()) {
	ctx, stop := s.T.Context(), make(chan struct{})
	writers := []func(path, data, gone string) error{
		func(path, data, gone string) error {
			changes := []client.Change{client.Put(path, client.Bytes([]byte(data))), client.Delete(gone).MissingOK()}
			_, err := s.C.Publish(ctx, "tiles", changes, client.PublishOptions{})
			return err
		},
		func(path, data, _ string) error {
			_, err := scene.Commit(s.T, s.Endpoint(), scene.CommitOf("tiles", nil, text(path, data)))
			return err
		},
		func(path, data, _ string) error {
			txn := s.Begin(scene.LongTTL)
			s.Write(txn, text(path, data))
			if _, err := s.TryEnd(txn); client.Code(err) != client.Conflict { // It has a base, and may lose to the large commit.
				return err
			}
			return nil
		},
	}
	var running sync.WaitGroup
	for w, write := range writers {
		running.Go(func() {
			var worst time.Duration
			for n := 0; ; n++ {
				path, began := listedPath((n*997*len(writers)+w)%listedFiles), time.Now()
				if n%3 == 1 {
					path = fmt.Sprintf("a/%02d/new-%d-%d", n%busyThousands, w, n)
				}
				err := write(path, strings.Repeat("x", 10+n), listedPath(listedFiles+n*991%(busyThousands*1000-listedFiles)))
				if worst = max(worst, time.Since(began)); err != nil || worst > maxHoldUp {
					s.T.Errorf("writer %d was held up for %v, and got %v", w, worst, err)
					return
				}
				select {
				case <-stop:
					s.T.Logf("writer %d made %d commits, and the slowest took %v", w, n+1, worst)
					return
				case <-time.After(writerPause - time.Since(began)):
				}
			}
		})
	}
	defer running.Wait()
	defer close(stop)
	during()
}

// largeChange is a commit with no condition, and what it must make of the version before its own.
type largeChange struct {
	changes []client.Change
	want    func(before sizes) sizes
}

func listed(change func(path string) client.Change, to string, keep bool) (c largeChange) {
	for i := range listedFiles {
		c.changes = append(c.changes, change(listedPath(i)))
	}
	c.want = func(before sizes) sizes {
		after := maps.Clone(before)
		for i := range listedFiles {
			if path := listedPath(i); keep {
				after[to+path] = before[path]
			} else {
				delete(after, path)
			}
		}
		return after
	}
	return c
}

func whole(change client.Change, to string, keep bool) largeChange {
	return largeChange{[]client.Change{change.Recursive()}, func(before sizes) sizes { return before.carried("a/", to, keep) }}
}

func TestALargeCommitWithNoConditionSucceedsAtOneMomentInABusyFolder(t *testing.T) {
	for name, commits := range map[string][]largeChange{
		"copy":   {whole(client.Copy("a/", "b/"), "b/", true)},
		"move":   {whole(client.Move("a/", "b/"), "b/", false)},
		"delete": {whole(client.Delete("a/"), "", false)},
		"rollback": {{
			[]client.Change{client.Restore("", "v1")},
			func(before sizes) sizes { return before.carried("a/", "", false) },
		}},
		"listed copies":  {listed(func(path string) client.Change { return client.Copy(path, "b/"+path) }, "b/", true)},
		"listed deletes": {listed(client.Delete, "", false)},
		"two at once":    {whole(client.Copy("a/", "b/").MissingOK(), "b/", true), listed(client.Delete, "", false)},
	} {
		t.Run(name, func(t *testing.T) {
			s := busyFolder(t)
			versions, failures := make([]uint64, len(commits)), make([]error, len(commits))
			whileBusy(s, func() {
				var sent sync.WaitGroup
				for i, commit := range commits {
					sent.Go(func() {
						outcome, err := s.C.Publish(t.Context(), "tiles", commit.changes, client.PublishOptions{})
						versions[i], failures[i] = outcome.Version, err
					})
				}
				sent.Wait()
			})
			must(t, cmp.Or(failures...))
			for i, commit := range commits {
				if got, want := sizesAt(s, versions[i]), commit.want(sizesAt(s, versions[i]-1)); !maps.Equal(got, want) {
					t.Errorf("version %d has %d files, and is not the one before with the commit's changes, which has %d", versions[i], len(got), len(want))
				}
			}
			s.WantClean()
		})
	}
}

// Each of the rival's commits makes more paths stale than one entry can plan again, so that writers have to wait.
func TestALargeCommitCatchesUpWithARivalThatRewritesItsSourceWithoutPause(t *testing.T) {
	s := busyFolder(t)
	var version uint64
	done := make(chan error, 1)
	whileBusy(s, func() {
		go func() {
			outcome, err := s.C.Publish(t.Context(), "tiles", []client.Change{client.Copy("a/", "b/").Recursive()}, client.PublishOptions{})
			version = outcome.Version
			done <- err
		}()
		for n, began := 0, time.Now(); len(done) == 0 && time.Since(began) < harness.Timeout; n++ {
			var changes []*varvepb.Change
			for i := range 1000 {
				changes = append(changes, text(fmt.Sprintf("a/rival/%03d", i), strings.Repeat("x", n)))
			}
			_, err := scene.Commit(t, s.Endpoint(), scene.CommitOf("tiles", nil, changes...))
			must(t, err)
		}
		must(t, unless(len(done) == 1, "the large commit never caught up"))
	})
	must(t, <-done)
	if !maps.Equal(sizesAt(s, version), sizesAt(s, version-1).carried("a/", "b/", true)) {
		t.Errorf("version %d does not have a copy of the folder as it was just before", version)
	}
	s.WantClean()
}

func TestALargeCommitWhoseSenderStallsHoldsUpNobodyAndSeesWhatTheyWrote(t *testing.T) {
	s := busyFolder(t)
	body := scene.PublishBody{}.Change(scene.Moving("a/", "b/"))
	for i := range 1500 {
		body = body.Change(scene.Copying("seed/000/000", "", fmt.Sprint("c/", i)))
	}
	release := s.Withhold("publish/tiles", body.Commit())
	harness.Eventually(t, "the commit's first piece to be staged", func() error { return unless(len(s.Transactions()) == 1, "it is not") })
	whileBusy(s, func() {
		harness.Eventually(t, "the writers to commit", func() error { return unless(s.Show().Head > 30, "they have not") })
	})
	before := s.Show().Head
	must(t, release().Failure())
	if got, want := sizesAt(s, before+1).carried("c/", "", false), sizesAt(s, before).carried("a/", "b/", false); !maps.Equal(got, want) {
		t.Errorf("the move left %d files, and not the %d that there were just before it", len(got), len(want))
	}
}
