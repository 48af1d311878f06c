package healing

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// followers are a watcher of "tiles" from its beginning, and a mirror of it at a second site.
type followers struct {
	t    *testing.T
	site *harness.Cluster

	mu          sync.Mutex
	watched     []client.WatchedVersion
	watchEnd    error
	mirrorEnded *harness.Result
}

func (o operator) startFollowers() *followers {
	f := &followers{t: o.t, site: harness.Start(o.t, harness.Options{Nodes: 3})}
	ctx, stop := context.WithCancel(o.t.Context())
	var running sync.WaitGroup
	o.t.Cleanup(func() { stop(); running.Wait() })
	watcher := o.Client()
	running.Go(func() {
		for version, err := range watcher.Watch(ctx, scene.Address(o.t, "tiles"), client.WatchOptions{After: new(uint64)}) {
			f.mu.Lock()
			f.watchEnd = err
			if err == nil {
				f.watched = append(f.watched, version)
			}
			f.mu.Unlock()
		}
	})
	running.Go(func() {
		args := []string{"--json", "mirror", "create", "tiles", "--from", o.ConfigFile(), "--protection", "replicated", "--copies", "3"}
		result := f.site.Run(harness.Command{Context: ctx, Args: args})
		f.mu.Lock()
		defer f.mu.Unlock()
		f.mirrorEnded = &result
	})
	return f
}

func (f *followers) await(what string, holds func() bool) {
	f.t.Helper()
	harness.Eventually(f.t, what, func() error {
		f.mu.Lock()
		defer f.mu.Unlock()
		if !holds() {
			return fmt.Errorf("the watcher has had %v, and %v; the mirror's command has given %v", f.watched, f.watchEnd, f.mirrorEnded)
		}
		return nil
	})
}

// awaitLevel returns once both have all that the source has now.
func (f *followers) awaitLevel(source *client.Client) {
	f.t.Helper()
	now, mirror := time.Now(), f.site.Client()
	head := logOf(f.t, source)[0].Version
	f.await("the watcher's last version", func() bool { return len(f.watched) > 0 && f.watched[len(f.watched)-1].Version == head })
	f.await("a whole round of the mirror", func() bool {
		ns, err := mirror.GetNamespace(f.t.Context(), "tiles")
		return err == nil && ns.Mirror.Following != nil && ns.Mirror.Following.LevelAt.After(now)
	})
}

func logOf(t *testing.T, c *client.Client) (log []client.LogEntry) {
	t.Helper()
	for entry, err := range c.Log(t.Context(), scene.Address(t, "tiles"), client.LogOptions{}) {
		if err != nil {
			t.Fatal(err)
		}
		log = append(log, entry)
	}
	return log
}

func sameCommit(a, b client.LogEntry) bool { return a.Version == b.Version && a.Time.Equal(b.Time) }

func TestAWatcherAndAMirrorGoOnThroughARecoveryOfTheirSource(t *testing.T) {
	o, _, replicas := newDrill(t, 9)
	o.Varve("branch", "create", "varve://tiles", "draft").OK(t)
	o.Varve("cp", "varve://tiles@paper/a", "varve://tiles@draft/early").OK(t)
	f := o.startFollowers()
	o.must(o.put("b", []byte("b")))
	f.awaitLevel(o.api) // All is then backed up too, so the recovery loses nothing.
	o.destroy(replicas[:2]...)
	o.Varve("ns", "recover", "tiles", "--yes", "--force", "--retry-for", "1m").OK(t)
	o.must(o.put("c", []byte("c")))
	o.Varve("snapshot", "create", "varve://tiles", "erratum").OK(t)
	o.Varve("cp", "varve://tiles@paper/a", "varve://tiles@draft/late").OK(t)
	f.awaitLevel(o.api)

	log := logOf(t, o.api)
	if mirrored := logOf(t, f.site.Client()); !slices.EqualFunc(log, mirrored, sameCommit) {
		t.Errorf("the mirror's log is %v, and the source's %v", mirrored, log)
	}
	slices.Reverse(log)
	f.await("each version once, and word of the recovery with the first after it", func() bool {
		return slices.EqualFunc(log, f.watched, func(entry client.LogEntry, got client.WatchedVersion) bool {
			return sameCommit(entry, got.LogEntry) && (got.RecoveredFrom != nil) == (entry.Version == log[len(log)-2].Version)
		})
	})
	f.site.Varve("mirror", "promote", "tiles").OK(t)
	for _, asked := range [][]string{{"ls", "varve://tiles@draft/"}, {"cat", "varve://tiles@erratum/c"}} {
		if theirs, ours := o.Varve(asked...).OK(t).Stdout, f.site.Varve(asked...).OK(t).Stdout; ours != theirs {
			t.Errorf("%q gives %q, and at the source %q", asked, ours, theirs)
		}
	}
	f.site.Varve("audit", "tiles").OK(t)
}
