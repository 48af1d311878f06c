package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestARollingUpgradeFromTheLastReleaseFailsNoCallAndCanGoBackUntilItIsFinished(t *testing.T) {
	t.Parallel()
	old, next := lastRelease.path(), thisBuild.path()
	s := start(t, lastRelease, 5)
	s.StopDev()
	s.launch(lastRelease, "--compare-every=1s") // From now on the replicas compare their rows all the time.
	s.AwaitRecovery()
	c := s.Client()
	_, err := c.CreateNamespace(t.Context(), "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated", Copies: 3}})
	must(t, err)
	idle := s.stock("idle", striped())
	probed, untouched := s.create("probed", striped()), s.create("untouched", striped())
	source := s.stockToMirror("source")
	source.do("Commit", object{"changes": []object{put("keyed", "1")}, "options": object{"idempotency_key": "job"}})
	roll := func(binary, want string, nodes ...string) {
		t.Helper()
		if output := s.drill("A rolling upgrade", "BINARY="+binary, "NAMES="+strings.Join(nodes, " ")); !strings.Contains(output, want) {
			t.Fatalf("want %q in\n%s", want, output)
		}
		s.wantNoMismatch()
	}
	stop := s.keepCiting(c)
	defer stop()

	roll(next, "level 3 waits for n", "n1", "n2")
	if upgrade, err := c.GetUpgrade(t.Context()); err != nil || !slices.Equal(slices.Sorted(slices.Values(upgrade.WaitingFor)), []string{"n3", "n4", "n5"}) {
		t.Fatalf("the upgrade waits for %v (%v)", upgrade.WaitingFor, err)
	}
	s.wantFacts()
	source.wantMirroredByBothBuilds("mixed")
	roll(next, "`varve upgrade finish` takes it to level 3", "n3", "n4", "n5")
	probed.wantRules(2)
	ns, err := c.GetNamespace(t.Context(), "tiles")
	must(t, err)
	back := ns.Replicas[0]
	roll(old, "level 3 waits for "+back, back)
	s.Varve("upgrade", "finish").Fails(t, "conflict")
	roll(next, "`varve upgrade finish` takes it to level 3", back)
	if output := s.drill("Finishing an upgrade"); !strings.Contains(output, "the cluster is at level 3") {
		t.Fatal(output)
	}
	probed.wantRules(3)
	untouched.wantRules(3)
	s.wantFacts()
	source.wantMirroredByBothBuilds("finished")
	idle.finish()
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
	s.wantShutOut(old, back, "the cluster has been upgraded to level 3")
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
	return errors.Join(err, refuse(ctx, c, name))
}

// wantRules sees by which level's rules the namespace goes: from level 3 on, a branch does not count a file that it has added and deleted again.
func (n namespace) wantRules(level int) {
	n.t.Helper()
	branch := fmt.Sprint("at-level-", level)
	n.begin(branch, put("kept", "x"), put("taken-back", "x"))
	n.do("Commit", object{"transaction": branch, "changes": []object{deletion("taken-back")}})
	listed := objects(n.call("ListTransactions", object{"namespace": n.name, "branches": true})["transactions"])
	if want := map[int]string{2: "2", 3: "1"}[level]; len(listed) != 1 || fmt.Sprint(listed[0]["changes"]) != want {
		n.t.Errorf("at level %d the branches of %s are %v, want %s changes", level, n.name, listed, want)
	}
	n.do("AbortTransaction", object{"transaction": branch})
}

// refuse makes writes that the log refuses. It records their errors, which both builds must word alike.
func refuse(ctx context.Context, c *client.Client, name string) error {
	for code, change := range map[string]client.Change{
		errs.Conflict: client.Put(name, client.Bytes(nil)).IfVersion(0),
		errs.NotFound: client.Delete("never-there"),
	} {
		if _, err := c.Publish(ctx, "tiles", []client.Change{change}, client.PublishOptions{}); !errs.Is(err, code) {
			return fmt.Errorf("a write ends with %v, want %s", err, code)
		}
	}
	return nil
}

// wantMirroredByBothBuilds runs the release's `mirror create` and this build's, within the cluster.
func (n namespace) wantMirroredByBothBuilds(stage string) {
	n.t.Helper()
	for _, by := range []build{lastRelease, thisBuild} {
		operator, mirror := *n.site, namespace{n.site, fmt.Sprint(stage, "-", by)}
		operator.build = by
		operator.command("mirror", "create", mirror.name, "--source", n.name, "--from", n.ConfigFile(), "--once")
		for _, snapshot := range []string{"paper", "wide-again"} {
			got, want := n.command("snapshot", "cite", mirror.name, snapshot)["digest"], n.command("snapshot", "cite", n.name, snapshot)["digest"]
			if got != want || got == nil {
				n.t.Errorf("%s@%s has the digest %v, and its source %v", mirror.name, snapshot, got, want)
			}
		}
	}
}

func (s *site) wantShutOut(binary, node, words string) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), harness.Timeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, binary, s.Node(node).Command[1:]...).CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(output), words) {
		s.t.Errorf("the old build ends with %v, and does not say %q:\n%s", err, words, output)
	}
}
