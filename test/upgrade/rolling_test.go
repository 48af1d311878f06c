package upgrade

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestARollingUpgradeToTheNextLevelFailsNoCallAndCanGoBackUntilItIsFinished(t *testing.T) {
	t.Parallel()
	old, next := thisBuild.path(), nextBuild(t)
	s := start(t, thisBuild, 5)
	s.StopDev()
	s.startAs(thisBuild) // From now on the replicas compare their rows all the time.
	c := s.Client()
	for _, name := range []string{"tiles", "idle"} {
		_, err := c.CreateNamespace(t.Context(), name, client.CreateOptions{Settings: client.Settings{Protection: "replicated", Copies: 3}})
		must(t, err)
	}
	roll := func(binary, want string, nodes ...string) {
		t.Helper()
		if output := s.drill("A rolling upgrade", "BINARY="+binary, "NAMES="+strings.Join(nodes, " ")); !strings.Contains(output, want) {
			t.Fatalf("want %q in\n%s", want, output)
		}
	}
	stop := s.keepCiting(c)
	defer stop()

	roll(next, "`varve upgrade finish` takes it to level 2", s.Names()...)
	s.wantRules(c, "tiles", 1)
	ns, err := c.GetNamespace(t.Context(), "tiles")
	must(t, err)
	back := ns.Replicas[0]
	roll(old, "level 2 waits for "+back, back)
	s.Varve("upgrade", "finish").Fails(t, "conflict")
	roll(next, "`varve upgrade finish` takes it to level 2", back)
	if output := s.drill("Finishing an upgrade"); !strings.Contains(output, "the cluster is at level 2") {
		t.Fatal(output)
	}
	s.AwaitMap()
	s.wantRules(c, "tiles", 2)
	s.wantRules(c, "idle", 2)
	stop()
	s.wantSound()

	harness.Eventually(t, back+" may stop", func() error {
		if result := s.Varve("node", "ok-to-stop", back); result.Exit != 0 {
			return fmt.Errorf("%v", result)
		}
		return nil
	})
	s.Stop(back)
	s.wantShutOut(old, back, "nothing was changed")
	s.Wipe(back)
	s.wantShutOut(old, back, "the cluster has been upgraded to level 2")
}

// keepCiting has jobs publish, make snapshots and read them, and fails the test if any call does.
func (s *site) keepCiting(c *client.Client) (stop func()) {
	var jobs sync.WaitGroup
	var stopped atomic.Bool
	var rounds atomic.Int64
	for range 4 {
		jobs.Go(func() {
			for ; !stopped.Load(); time.Sleep(20 * time.Millisecond) {
				if err := cite(s.t.Context(), c, fmt.Sprint("paper-", rounds.Add(1))); err != nil {
					s.t.Errorf("a call has failed: %v", err)
					return
				}
			}
		})
	}
	return sync.OnceFunc(func() {
		stopped.Store(true)
		jobs.Wait()
		if ns, err := c.GetNamespace(s.t.Context(), "tiles"); err != nil || int64(ns.Files) != rounds.Load() {
			s.t.Errorf("after %d commits there are %d files (%v)", rounds.Load(), ns.Files, err)
		}
		s.t.Log(rounds.Load(), "files were published, cited and read")
	})
}

func cite(ctx context.Context, c *client.Client, name string) error {
	if _, err := c.Publish(ctx, "tiles", []client.Change{client.Put(name, client.Bytes([]byte(name)))}, client.PublishOptions{}); err != nil {
		return err
	}
	if _, err := c.CreateSnapshot(ctx, "tiles", "", name); err != nil {
		return err
	}
	got, _, err := c.Read(ctx, client.Address{Namespace: "tiles", Ref: name, Path: name}, client.ReadOptions{})
	if err == nil && string(got) != name {
		return fmt.Errorf("%s reads as %q", name, got)
	}
	return err
}

// wantRules makes a snapshot, to see by which level's rules that goes.
func (s *site) wantRules(c *client.Client, namespace string, level int) {
	s.t.Helper()
	_, err := c.CreateSnapshot(s.t.Context(), namespace, "", fmt.Sprint("at-level-", level))
	must(s.t, err)
	snapshots, err := c.ListSnapshots(s.t.Context(), namespace)
	must(s.t, err)
	for _, snapshot := range snapshots {
		if snapshot.Name == fmt.Sprint("at-level-", level) && (snapshot.Created.UnixMilli() == levelTwoUnixMs) == (level == 2) {
			return
		}
	}
	s.t.Fatalf("%s does not go by the rules of level %d", namespace, level)
}

func (s *site) wantShutOut(binary, node, words string) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), harness.Patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, binary, s.Node(node).Command[1:]...).CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(output), words) {
		s.t.Errorf("the old build ends with %v, and does not say %q:\n%s", err, words, output)
	}
}
