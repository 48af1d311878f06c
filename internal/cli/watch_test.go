package cli

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

func (s shell) watched(args ...string) (versions []uint64) {
	s.t.Helper()
	for line := range strings.Lines(s.want(0, append([]string{"watch", "--json", "--timeout", "30s"}, args...)...)) {
		var version client.WatchedVersion
		must(s.t, json.Unmarshal([]byte(line), &version))
		versions = append(versions, version.Version)
	}
	return versions
}

func TestAWatchGivesAFoldersVersionsWhetherItIsBehindOrWaits(t *testing.T) {
	s := newShell(t)
	s.put("a/before", "1")
	var many []client.Change
	for i := range 1500 {
		many = append(many, client.Put(fmt.Sprint("a/many/", i), client.Bytes(nil)))
	}
	commit := func(changes ...client.Change) {
		if _, err := s.client.Publish(t.Context(), "tiles", changes, client.PublishOptions{}); err != nil {
			t.Error(err)
		}
	}
	var requests atomic.Int64
	var writing sync.WaitGroup
	waiting := s.meddled(func(route string) {
		if route == "Watch" && requests.Add(1) == 2 {
			writing.Go(func() {
				s.put("ab/other", "2")
				s.put("a/b/c", "3")
				commit(many...)
				commit(many[:20]...)
				s.put("a", "6")
				commit(client.Delete("a/before"), client.Delete("a"))
			})
		}
	})
	got := waiting.watched("varve://tiles/a/", "-n", "4")
	writing.Wait()
	if want := []uint64{3, 4, 5, 7}; !slices.Equal(got, want) {
		t.Errorf("a watch that waits gives %v, want %v", got, want)
	}
	if got, want := s.watched("varve://tiles/a", "--after", "0", "-n", "5"), []uint64{1, 3, 4, 5, 7}; !slices.Equal(got, want) {
		t.Errorf("a watch from the start gives %v, want %v", got, want)
	}
	if text := s.want(0, "watch", "--timeout", "30s", "varve://tiles", "--after", "v5", "-n", "2"); !strings.HasPrefix(text, "v6\t") || !strings.Contains(text, "\nv7\t") {
		t.Errorf("it prints %q", text)
	}
}

func TestAWatchRefusesWhatItCannotFollow(t *testing.T) {
	s := newShell(t, "--keep-versions", "2", "--keep-for", "0")
	for i := range 5 {
		s.put("file", fmt.Sprint(i))
	}
	s.want(2, "watch", "--timeout", "30s", "varve://tiles/file")
	s.want(2, "watch", "--timeout", "30s", "varve://tiles@v5")
	s.want(2, "watch", "--timeout", "30s", "varve://tiles", "--after", "yesterday")
	s.want(4, "watch", "--timeout", "30s", "varve://absent")
	s.want(4, "watch", "--timeout", "30s", "varve://tiles", "--after", "6")
	for result[client.Namespace](s, "ns", "show", "tiles").Oldest < 4 {
		time.Sleep(10 * time.Millisecond)
	}
	s.want(4, "watch", "--timeout", "30s", "varve://tiles", "--after", "2")
	if got := s.watched("varve://tiles", "--after", "3", "-n", "2"); !slices.Equal(got, []uint64{4, 5}) {
		t.Errorf("from just before the oldest version it gives %v", got)
	}
}
