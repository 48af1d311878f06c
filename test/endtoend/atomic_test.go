package endtoend

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// ledger is a folder that is only ever changed as a whole. In generation g it has the files g to g+files-1, so
// each commit adds one, deletes one and overwrites the rest, and every file's size and bytes tell its generation.
type ledger struct {
	folder string
	files  int
	// generations is how many must be committed before the test may end.
	generations int
	// commit makes one version of the changes.
	commit func(s *scene.Scene, changes []*varvepb.Change) error

	// confirmed is the last generation whose commit has returned.
	confirmed atomic.Int64
	checks    atomic.Int64
}

func (l *ledger) path(i int) string { return fmt.Sprintf("%s%07d", l.folder, i) }

func entryOf(generation int) []byte { return []byte(strings.Repeat("g", generation)) }

func (l *ledger) changes(generation int) []*varvepb.Change {
	var changes []*varvepb.Change
	if generation > 1 {
		changes = append(changes, scene.Deletion(l.path(generation-1)))
	}
	for i := range l.files {
		changes = append(changes, scene.InlinePut(l.path(generation+i), entryOf(generation)))
	}
	return changes
}

func inOneRequest(s *scene.Scene, changes []*varvepb.Change) error {
	_, err := s.Try("", changes...)
	return err
}

// inATransaction writes in several requests, each through another gateway.
func inATransaction(s *scene.Scene, changes []*varvepb.Change) error {
	txn, names := s.Begin(scene.LongTTL), s.Names()
	for i, share := 0, min(1000, len(changes)/3); len(changes) > 0; i++ {
		part := changes[:min(share, len(changes))]
		if _, err := s.Through(names[i%len(names)]).Try(txn, part...); err != nil {
			return err
		}
		changes = changes[len(part):]
	}
	_, err := s.TryEnd(txn)
	return err
}

func (l *ledger) write(ctx context.Context, s *scene.Scene) error {
	for generation := int(l.confirmed.Load()) + 1; ctx.Err() == nil; generation++ {
		if err := l.commit(s, l.changes(generation)); err != nil {
			return fmt.Errorf("commit generation %d of %s: %w", generation, l.folder, err)
		}
		l.confirmed.Store(int64(generation))
	}
	return nil
}

// checkListing lists the folder at the head, in pages, and reads some of its files at the version of the listing.
func (l *ledger) checkListing(ctx context.Context, c *client.Client) error {
	atLeast, folder := int(l.confirmed.Load()), client.Address{Namespace: "tiles", Path: l.folder}
	var files []client.File
	for page, err := range c.Pages(ctx, folder, client.ListOptions{Recursive: rand.N(2) == 0, Limit: 1 + l.files/(1+rand.N(4))}) {
		if err != nil {
			return err
		}
		files, folder = append(files, page.Files...), folder.Pin(page.At)
	}
	if len(files) != l.files || int(files[0].Size) < atLeast {
		return fmt.Errorf("%s has %d files of %d, and generation %d had been confirmed: %v", folder, len(files), l.files, atLeast, files[:min(1, len(files))])
	}
	generation := int(files[0].Size)
	for i, file := range files {
		if file.Path != l.path(generation+i) || file.Size != files[0].Size || file.Version != files[0].Version {
			return fmt.Errorf("%s mixes %+v with %+v", folder, files[0], file)
		}
	}
	for _, i := range []int{0, rand.N(l.files), l.files - 1} {
		data, _, err := c.Read(ctx, folder.WithPath(files[i].Path), client.ReadOptions{})
		if err != nil || string(data) != string(entryOf(generation)) {
			return fmt.Errorf("%s is listed in generation %d, and reads as %d: %w", folder.WithPath(files[i].Path), generation, len(data), err)
		}
	}
	return nil
}

// checkReads reads single files at the head, from both ends of the folder. Once one of them has shown a
// generation, none may show an earlier one.
func (l *ledger) checkReads(ctx context.Context, c *client.Client) error {
	seen := int(l.confirmed.Load())
	for i := range 6 {
		index := seen + []int{l.files / 4, l.files - 1}[i%2]
		data, _, err := c.Read(ctx, client.Address{Namespace: "tiles", Path: l.path(index)}, client.ReadOptions{})
		// The writer may be one commit ahead of what it has confirmed.
		if client.Code(err) == client.NotFound && int(l.confirmed.Load())+1 > index {
			return nil
		}
		if err != nil || len(data) < seen {
			return fmt.Errorf("%s is in generation %d after %d was seen: %w", l.path(index), len(data), seen, err)
		}
		seen = len(data)
	}
	return nil
}

func TestReadersNeverSeePartOfACommit(t *testing.T) {
	for _, kept := range []time.Duration{0, 5 * time.Second} {
		t.Run(fmt.Sprint("history kept for ", kept), func(t *testing.T) {
			s := scene.New(t, 4, client.Settings{KeepFor: &kept}, scene.Hasty()...)
			ledgers := []*ledger{
				{folder: "commit/", files: 24, generations: 100, commit: inOneRequest},
				{folder: "txn/", files: 60, generations: 30, commit: inATransaction},
				{folder: "large-txn/", files: 4000, generations: 6, commit: inATransaction},
				{folder: "large-commit/", files: 4000, generations: 6, commit: inOneRequest},
			}
			runLedgers(s, ledgers)
			files := 0
			for _, l := range ledgers {
				t.Logf("%s had %d generations and %d checks", l.folder, l.confirmed.Load(), l.checks.Load())
				must(t, l.checkListing(t.Context(), s.C))
				files += l.files
			}
			if got := s.Show().Files; got != uint64(files) {
				t.Errorf("the namespace counts %d files, not %d", got, files)
			}
			s.WantClean()
		})
	}
}

func runLedgers(s *scene.Scene, ledgers []*ledger) {
	s.T.Helper()
	ctx, stop := context.WithCancel(s.T.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	report := func(err error) {
		if err != nil {
			s.T.Error(err)
			stop()
		}
	}
	for i, l := range ledgers {
		must(s.T, l.commit(s, l.changes(1)))
		l.confirmed.Store(1)
		running.Go(func() { report(l.write(ctx, s.Through(s.Names()[i]))) })
		for j, check := range []func(context.Context, *client.Client) error{l.checkListing, l.checkReads} {
			c := s.Client(s.Names()[(i+j+1)%len(s.Names())])
			running.Go(func() {
				for ; ctx.Err() == nil; l.checks.Add(1) {
					report(check(s.T.Context(), c))
				}
			})
		}
	}
	for _, l := range ledgers {
		harness.Eventually(s.T, "commits and checks of "+l.folder, func() error {
			done := int(l.confirmed.Load()) >= l.generations && l.checks.Load() >= 200
			return unless(done || ctx.Err() != nil, "there were %d and %d", l.confirmed.Load(), l.checks.Load())
		})
	}
}

// fill writes many small files to a transaction, or commits them if that is empty.
func fill(s *scene.Scene, txn, folder string, thousands int) {
	s.T.Helper()
	for i := range thousands {
		var changes []*varvepb.Change
		for j := range 1000 {
			changes = append(changes, scene.InlinePut(fmt.Sprintf("%s%03d/%03d", folder, i, j), []byte(strconv.Itoa(j))))
		}
		s.Write(txn, changes...)
	}
}

func TestReadersNeverSeePartOfALargeMove(t *testing.T) {
	const thousands, moves = 6, 6
	s := scene.New(t, 4, client.Settings{})
	fill(s, "", "0/", thousands)
	done := make(chan error, 1)
	go func() {
		var err error
		defer func() { done <- err }()
		for i := 0; i < moves && err == nil; i++ {
			_, err = s.Try("", scene.Moving(fmt.Sprint(i, "/"), fmt.Sprint(i+1, "/")))
		}
	}()
	defer func() { must(t, <-done) }()
	for last := false; !last && !t.Failed(); {
		last = len(done) > 0
		top, err := s.C.List(t.Context(), scene.Address(t, "tiles"), client.ListOptions{})
		must(t, err)
		folder := fmt.Sprint(top.At-thousands, "/")
		if len(top.Files) != 1 || top.Files[0].Path != folder {
			t.Fatalf("version %d has the folders %v, not %s alone", top.At, top.Files, folder)
		}
		scene.WantFile(t, s.C, fmt.Sprintf("tiles@v%d/%s%03d/999", top.At, folder, thousands-1), []byte("999"))
		all := scene.Paths(t, s.C, "tiles")
		if len(all) != thousands*1000 || all[0][:2] != all[len(all)-1][:2] || s.Show().Files != thousands*1000 {
			t.Fatalf("the head has %d files, from %s to %s, and counts %d", len(all), all[0], all[len(all)-1], s.Show().Files)
		}
	}
	s.WantClean()
}
