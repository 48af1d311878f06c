//go:build long

package long

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// longPaths returns puts whose rows take about 2 KiB each, and do not compress.
func longPaths(count int) (changes []client.Change) {
	for range count {
		var path strings.Builder
		for path.Len() < 950 {
			path.WriteString(rand.Text())
		}
		changes = append(changes, tiny(path.String()))
	}
	return changes
}

// keepWriting publishes at that pace until finish is called, which says how it went.
func keepWriting(t *testing.T, c *client.Client, namespaces []string, every time.Duration, files int) (finish func()) {
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	var commits atomic.Int64
	slowest, began := make([]time.Duration, len(namespaces)), time.Now()
	for i, name := range namespaces {
		writers.Go(func() {
			for pace := time.Tick(every); ctx.Err() == nil; <-pace {
				slowest[i] = max(slowest[i], timed(func() {
					if _, err := c.Publish(t.Context(), name, longPaths(files), client.PublishOptions{}); err != nil {
						t.Errorf("a commit to %s: %v", name, err)
					}
				}))
				commits.Add(1)
			}
		})
	}
	finish = sync.OnceFunc(func() {
		stop()
		writers.Wait()
		t.Logf("%.0f commits a second, of %d files each; the slowest took %v",
			float64(commits.Load())/time.Since(began).Seconds(), files, slices.Max(slowest).Round(time.Millisecond))
	})
	t.Cleanup(finish)
	return finish
}

func TestScaleALargeReplicaIsReplacedUnderWrites(t *testing.T) {
	for _, logMiB := range []int{256, 16} {
		t.Run(fmt.Sprintf("with a log of %d MiB", logMiB), func(t *testing.T) {
			cluster := harness.Start(t, harness.Options{Nodes: 5, ServeArgs: []string{"--max-log-bytes", fmt.Sprint(logMiB * mib)}})
			s := &space{cluster: cluster, Client: cluster.Client()}
			_, err := s.CreateNamespace(t.Context(), namespace, client.CreateOptions{})
			must(t, err)
			s.fill(t, longPaths(200_000))
			ns := s.describe(t)
			finish := keepWriting(t, s.Client, slices.Repeat([]string{namespace}, 4), 50*time.Millisecond, 100)
			victim := slices.DeleteFunc(ns.Replicas, func(name string) bool { return name == ns.Leader })[0]
			cluster.Kill(victim)
			cluster.Wipe(victim)
			cluster.Restart(victim)
			harness.Eventually(t, "the loss", func() error { return wantVoters(t, s, 2) })
			t.Logf("replacing it took %v", timed(func() {
				harness.Eventually(t, "a new voter", func() error { return wantVoters(t, s, 3) })
			}).Round(time.Millisecond))
			finish()
			t.Logf("the namespace has %d files, and its leader peaked at %d MiB", s.describe(t).Files, cluster.PeakBytes(ns.Leader)/mib)
		})
	}
}

func wantVoters(t *testing.T, s *space, count int) error {
	entries, err := s.ListNamespaces(t.Context())
	if err == nil && len(entries[0].Replicas) != count {
		err = fmt.Errorf("the voters are %v", entries[0].Replicas)
	}
	return err
}

func TestScaleTwoHundredNamespacesLeaveADeadNodeAndSpreadBackOntoIt(t *testing.T) {
	cluster := harness.Start(t, harness.Options{})
	c := cluster.Client()
	var names []string
	for i := range 200 {
		names = append(names, fmt.Sprint("tiles", i))
		_, err := c.CreateNamespace(t.Context(), names[i], client.CreateOptions{})
		must(t, err)
	}
	measure := func(what string, shared int) {
		began, moves, handOvers := time.Now(), cluster.Metric("varve_replicas_promoted_total"), cluster.Metric("varve_hand_overs_total")
		harness.Eventually(t, "even homes", func() error {
			if held := cluster.Metric("varve_replicas"); held != 605 {
				return fmt.Errorf("there are %v replicas", held)
			}
			return cluster.CheckHomes(4, shared)
		})
		t.Logf("%s: the homes were even after %v, by %v moves and %v hand-overs", what,
			time.Since(began).Round(time.Millisecond),
			cluster.Metric("varve_replicas_promoted_total")-moves, cluster.Metric("varve_hand_overs_total")-handOvers)
	}
	measure("made", 0)
	finish := keepWriting(t, c, names, time.Second, 1)
	cluster.Kill("n2")
	measure("killed", 1)
	finish()
	finish = keepWriting(t, c, names, time.Second, 1)
	cluster.Restart("n2")
	measure("restarted", 0)
	finish()
}
