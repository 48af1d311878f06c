package endtoend

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func wantLog(s *scene.Scene, of string, want ...string) {
	s.T.Helper()
	var entries []client.LogEntry
	s.Varve("log", "varve://"+of).JSON(s.T, &entries)
	var got []string
	for _, e := range entries {
		if got = append(got, fmt.Sprint(e.Version, " ", e.Author, " ", e.Message, " ", e.Action)); time.Since(e.Time).Abs() > time.Hour {
			s.T.Errorf("version %d is dated %v", e.Version, e.Time)
		}
	}
	if !slices.Equal(got, want) {
		s.T.Errorf("the log of %s is %q, not %q", of, got, want)
	}
}

func wantDiff(s *scene.Scene, from, to string, want ...string) {
	s.T.Helper()
	var differences []client.Difference
	s.Varve("diff", "varve://"+from, "varve://"+to).JSON(s.T, &differences)
	var got []string
	for _, d := range differences {
		got = append(got, d.Kind+" "+d.Path)
	}
	if !slices.Equal(got, want) {
		s.T.Errorf("from %s to %s the diff is %q, not %q", from, to, got, want)
	}
}

func TestLogDiffAndRollbackTellAndUndoWhatHappened(t *testing.T) {
	s := scene.New(t, 4, client.Settings{}, scene.Hasty()...)
	file := func(path, data string) client.Change { return client.Put(path, client.Bytes([]byte(data))) }
	for i, changes := range [][]client.Change{
		{file("a", "one"), file("dir/b", "one"), file("same", "same")},
		{file("a", "two"), file("dir/c", "two"), file("same", "same")},
		{client.Delete("a"), file("fleeting", "three")},
		{client.Delete("fleeting"), client.Move("dir/b", "b")},
	} {
		_, err := s.C.Publish(t.Context(), "tiles", changes, client.PublishOptions{Author: "ada", Message: fmt.Sprint("m", i+1)})
		must(t, err)
	}
	wantLog(s, "tiles", "4 ada m4 ", "3 ada m3 ", "2 ada m2 ", "1 ada m1 ")
	wantLog(s, "tiles@v2", "2 ada m2 ", "1 ada m1 ")
	wantLog(s, "tiles/a", "3 ada m3 deleted", "2 ada m2 written", "1 ada m1 written")
	wantLog(s, "tiles/dir/", "4 ada m4 ", "2 ada m2 ", "1 ada m1 ")
	wantDiff(s, "tiles@v1", "tiles@v2", "modified a", "added dir/c")
	wantDiff(s, "tiles@v1", "tiles", "deleted a", "added b", "deleted dir/b", "added dir/c")
	wantDiff(s, "tiles@v4", "tiles@v1", "added a", "deleted b", "added dir/b", "deleted dir/c")

	// A snapshot is all that is left of version 1 when it is compared and restored.
	_, err := s.C.CreateSnapshot(t.Context(), "tiles", "v1", "first")
	must(t, err)
	s.Keep(1)
	s.Collect()
	wantDiff(s, "tiles@first", "tiles", "deleted a", "added b", "deleted dir/b", "added dir/c")
	s.Varve("diff", "varve://tiles@v2", "varve://tiles").Fails(t, client.NotFound)
	s.Varve("rollback", "varve://tiles@v2").Fails(t, client.NotFound)
	head := s.Show().Head
	s.Varve("rollback", "varve://tiles@first").OK(t)
	scene.WantTree(t, s.C, "tiles", head+1, "a", "dir/b", "same")
	wantDiff(s, "tiles@first", "tiles")
	must(t, s.C.DeleteSnapshot(t.Context(), "tiles", "first"))
	s.Collect()
	scene.WantFile(t, s.C, "tiles/a", []byte("one"))
	s.WantClean()
}

func TestALargeDeletionIsOneVersionAndARollbackUndoesItInOne(t *testing.T) {
	const thousands = 5
	s := scene.New(t, 4, client.Settings{})
	fill(s, "", "big/", thousands)
	want := scene.Paths(t, s.C, "tiles")
	s.Varve("rm", "-r", "varve://tiles/big/").OK(t)
	scene.WantTree(t, s.C, "tiles", thousands+1)
	var deleted []string
	for difference, err := range s.C.Diff(t.Context(), "tiles", client.DiffOptions{FromRef: client.VersionRef(thousands)}) {
		if must(t, err); difference.Kind == "deleted" {
			deleted = append(deleted, difference.Path)
		}
	}
	if !slices.Equal(deleted, want) || len(want) != thousands*1000 {
		t.Fatalf("the diff has %d deletions of %d", len(deleted), len(want))
	}
	s.Varve("rollback", fmt.Sprint("varve://tiles@v", thousands)).OK(t)
	scene.WantTree(t, s.C, "tiles", thousands+2, want...)
	wantDiff(s, fmt.Sprint("tiles@v", thousands), "tiles")
	s.WantClean()
}

func TestRetentionByCountKeepsJustTheNewestVersions(t *testing.T) {
	const versions, kept = 8, 3
	s := scene.New(t, 4, scene.Keeping(kept), scene.Hasty()...)
	var expired, retained []harness.Shard
	for i := 1; i <= versions; i++ {
		if _, shards := s.Place("a", scene.Content(fmt.Sprint(i), 10*kib)); i <= versions-kept {
			expired = append(expired, shards...)
		} else {
			retained = append(retained, shards...)
		}
	}
	s.AwaitPurged(expired)
	s.WantKept(retained)
	for i := 1; i <= versions; i++ {
		if file := fmt.Sprintf("tiles@v%d/a", i); i <= versions-kept {
			scene.WantSays(t, file, s.Get(file).Failure(), client.NotFound, "expired")
		} else {
			scene.WantFile(t, s.C, file, scene.Content(fmt.Sprint(i), 10*kib))
		}
	}
	wantLog(s, "tiles", "8   ", "7   ", "6   ")
	s.WantClean()
}

func TestRetentionByAgeCountsFromWhenAVersionWasReplaced(t *testing.T) {
	const age = 3 * time.Second
	s := scene.New(t, 4, client.Settings{KeepFor: new(age)}, scene.Hasty()...)
	_, shards := s.Place("a", []byte("0"))
	// The second round's version is older than the limit when it is replaced.
	for version := uint64(1); version <= 2; version++ {
		replaced := time.Now()
		s.Commit(text("a", fmt.Sprint(version)))
		s.AwaitExpired(version)
		if took := time.Since(replaced); took < age {
			t.Fatalf("version %d expired %v after it was replaced", version, took)
		}
	}
	s.AwaitPurged(shards)
	scene.WantFile(t, s.C, "tiles/a", []byte("2"))
	s.WantClean()
}

func TestAVersionIsKeptWhileEitherLimitCoversIt(t *testing.T) {
	s := scene.New(t, 4, client.Settings{KeepVersions: new(uint64(1)), KeepFor: new(time.Hour)}, scene.Hasty()...)
	for i := range 4 {
		s.Commit(text("a", fmt.Sprint(i+1)))
	}
	txn := s.Begin(scene.LongTTL)
	garbage := s.Stored(3, func() { s.Write(txn, text("garbage", "garbage")) })
	s.Abort(txn)
	s.AwaitPurged(garbage)
	scene.WantFile(t, s.C, "tiles@v1/a", []byte("1"))
	s.Varve("ns", "set", "tiles", "--keep-versions", "2", "--keep-for", "1ms", "--yes").OK(t)
	s.AwaitExpired(2)
	scene.WantFile(t, s.C, "tiles@v3/a", []byte("3"))
}
