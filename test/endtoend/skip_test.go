package endtoend

import (
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/scene"
)

// metered returns a config file whose only gateway is a proxy, which counts the bytes sent through it.
func metered(s *scene.Scene) (config string, sent *atomic.Int64) {
	s.T.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(s.T, err)
	s.T.Cleanup(func() { _ = listener.Close() })
	sent, target := new(atomic.Int64), s.Node(s.Gateway).Address()
	relay := func(from net.Conn) {
		defer from.Close()
		if to, err := net.Dial("tcp", target); err == nil {
			defer to.Close()
			go func() { _, _ = io.Copy(from, to) }()
			_, _ = io.Copy(to, io.TeeReader(from, counter{sent}))
		}
	}
	go func() {
		for from, err := listener.Accept(); err == nil; from, err = listener.Accept() {
			go relay(from)
		}
	}()
	through := s.Config()
	through.Endpoints = []string{"http://" + listener.Addr().String()}
	return s.WriteConfig(through), sent
}

type counter struct{ *atomic.Int64 }

func (c counter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

func TestSyncSendsOnlyWhatDiffersAndCommitsOnce(t *testing.T) {
	s := scene.New(t, 4, client.Settings{BlockSize: mib})
	dir := t.TempDir()
	config, sent := metered(s)
	syncs := func(least, most int64, head uint64, flags ...string) {
		t.Helper()
		sent.Store(0)
		s.Varve(slices.Concat([]string{"--config", config, "sync"}, flags, []string{dir, "varve://tiles/data/"})...).OK(t)
		if got := s.Show().Head; got != head || sent.Load() < least || sent.Load() > most {
			t.Fatalf("sync %v sent %d bytes, not %d to %d, and the head is %d, not %d", flags, sent.Load(), least, most, got, head)
		}
	}
	s.Commit(text("beside", "beside"))
	for name, size := range map[string]int64{"large": 8 * mib, "renamed": 4 * mib, "sub/same": 200 * kib, "sub/edited": 100, "gone": 100, "empty": 0} {
		scene.WriteLocal(t, filepath.Join(dir, name), name, size)
	}
	syncs(12*mib, 13*mib, 2)
	syncs(0, 20*kib, 2)

	// An edit that keeps the size and the time, one block of a large file, a new name, and a deletion.
	edited, large := filepath.Join(dir, "sub/edited"), scene.Content("large", 8*mib)
	before, err := os.Stat(edited)
	must(t, err)
	must(t, os.Chtimes(scene.WriteLocal(t, edited, "other", 100), before.ModTime(), before.ModTime()))
	large[3*mib+5]++
	must(t, os.WriteFile(filepath.Join(dir, "large"), large, 0o600))
	must(t, os.Rename(filepath.Join(dir, "renamed"), filepath.Join(dir, "sub/renamed")))
	must(t, os.Remove(filepath.Join(dir, "gone")))
	syncs(0, 20*kib, 2, "--dry-run", "--delete")
	syncs(mib, mib+50*kib, 3)
	wantDiff(s, "tiles@v2", "tiles", "modified data/large", "modified data/sub/edited", "added data/sub/renamed")
	syncs(0, 20*kib, 4, "--delete")
	scene.WantTree(t, s.C, "tiles", 4, "beside", "data/empty", "data/large", "data/sub/edited", "data/sub/renamed", "data/sub/same")
	scene.WantFile(t, s.C, "tiles/data/large", large)
	scene.WantFile(t, s.C, "tiles/data/sub/edited", scene.Content("other", 100))
	scene.WantFile(t, s.C, "tiles/data/sub/renamed", scene.Content("renamed", 4*mib))
	s.WantClean()
}

// putSkipping returns how many of the bytes were not uploaded.
func putSkipping(t *testing.T, c *client.Client, path, protection string, data []byte) int {
	t.Helper()
	outcome, err := c.Publish(t.Context(), "tiles", []client.Change{client.Put(path, client.Bytes(data))}, client.PublishOptions{SkipKnown: true, Protection: protection})
	must(t, err)
	scene.WantFile(t, c, "tiles/"+path, data)
	return int(outcome.SkippedBytes)
}

func TestAnUploadIsSkippedOnlyForABlockThatIsWholeAndAsStrongAsAsked(t *testing.T) {
	s := scene.New(t, 12, client.Settings{}, scene.NoRepair)
	data := scene.Content("a", 2*mib)
	putSkipping(t, s.C, "copies", "replicated", data)
	shards := s.Layout("", "copies")
	if skipped := putSkipping(t, s.C, "twin", "replicated", data); skipped != len(data) || !slices.Equal(s.Layout("", "twin"), shards) {
		t.Fatalf("%d bytes were skipped, and the block went from %v to %v", skipped, shards, s.Layout("", "twin"))
	}
	if skipped := putSkipping(t, s.C, "stripe", "erasure", data); skipped > 0 {
		t.Fatal("three copies passed for a stripe")
	}
	holders := scene.OnlyBlock(t, s.C, "tiles/stripe", "6+3", 9).Nodes
	lost := scene.Expendable(t, s.Cluster, scene.Without(holders, s.Gateway), 1, s.Tiles.Replicas)
	s.Kill(lost...)
	s.AwaitMap()
	if skipped := putSkipping(t, s.C, "whole", "erasure", data); skipped > 0 {
		t.Error("a degraded stripe passed for a whole one")
	}
	if holders := scene.OnlyBlock(t, s.C, "tiles/whole", "6+3", 9).Nodes; slices.Contains(holders, lost[0]) {
		t.Fatalf("the block lies on %v, though %v is dead", holders, lost)
	}
}

func TestTheClientSendsTheBytesOfABlockThatIsCollectedAfterItWasFound(t *testing.T) {
	s := scene.New(t, 4, scene.Keeping(1), scene.Hasty()...)
	data := scene.Content("a", 2*mib)
	_, shards := s.Place("old", data)
	var first sync.Once
	found, purged, done := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	c := s.ClientWith(client.Config{Transport: tap(func(r *http.Request) error {
		if strings.HasPrefix(r.URL.Path, "/v1/publish/") {
			first.Do(func() { close(found); <-purged })
		}
		return nil
	})})
	var outcome client.Outcome
	go func() {
		var err error
		outcome, err = c.Publish(t.Context(), "tiles", []client.Change{client.Put("new", client.Bytes(data))}, client.PublishOptions{SkipKnown: true})
		done <- err
	}()
	select {
	case <-found:
	case err := <-done:
		t.Fatalf("the publish returned %v without being sent", err)
	}
	s.Commit(scene.Deletion("old"))
	s.AwaitPurged(shards)
	close(purged)
	if must(t, <-done); outcome.SkippedBytes > 0 {
		t.Errorf("the outcome is %+v", outcome)
	}
	scene.WantTree(t, s.C, "tiles", 3, "new")
	scene.WantFile(t, s.C, "tiles/new", data)
	s.WantClean()
}
