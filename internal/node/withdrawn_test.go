package node_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/node"
)

// hasty is far, with a shorter timeout.
func (l laggard) hasty() *client.Client {
	c, err := client.New(client.Config{
		Endpoints: []string{l.fellows[0].Advertise, l.fellows[1].Advertise}, OnlyEndpoints: true, Transport: l.transport(), RetryBudget: 5 * time.Second,
	})
	must(l.t, err)
	l.t.Cleanup(c.Close)
	return c
}

// wantUnheard is for a removal that the follower cannot be told of. It is applied all the same.
func (l laggard) wantUnheard(ref string, remove func(*client.Client) error) {
	l.t.Helper()
	var err error
	c := l.hasty()
	l.await("the removal reaches the log", func() bool { err = remove(c); return client.Code(err) != client.Unavailable })
	if l.t.Log(err); client.Code(err) != client.Unknown || client.UnheardBy(err) != nil && !slices.Contains(client.UnheardBy(err), l.follower.Name) {
		l.t.Fatalf("the removal gave %v, and %s then gave %q at a replica that is cut off", err, ref, l.answer(l.t.Context(), ref))
	}
	l.await("the others have applied the removal", func() bool {
		_, err := l.far.List(l.t.Context(), client.Address{Namespace: "tiles", Ref: ref}, client.ListOptions{})
		return client.Code(err) == client.NotFound
	})
}

// The follower never gets the entry. Other nodes pass the news on, and then it loses them too.
func TestARemovedSnapshotIsGoneAtAReplicaThatIsCutOffOnceTheRemovalIsAcknowledged(t *testing.T) {
	l, ctx := newLaggard(t, "draft"), t.Context()
	l.cut(l.follower, l.fellows)
	l.removeSnapshot("draft")
	l.cut(l.follower, l.rest)
	if got := l.answer(ctx, "draft"); got != client.NotFound {
		t.Fatalf("the removed snapshot gave %q", got)
	}
	l.heal()
	if got := l.answer(ctx, "v1"); got != "old" {
		t.Fatalf("its version gave %q", got)
	}
}

// The follower has neither the entry nor the news, and its fellows stop before it is back.
func TestTheLastReplicaServesAllButTheSnapshotWhoseRemovalItHasMissed(t *testing.T) {
	l, ctx := newLaggardReplacedAfter(t, "draft", time.Hour), t.Context()
	_, err := l.far.CreateSnapshot(ctx, "tiles", "", "paper")
	must(t, err)
	l.reachFollower()
	l.cut(l.follower, l.rest)
	l.wantUnheard("draft", func(c *client.Client) error { return c.DeleteSnapshot(ctx, "tiles", "draft") })
	for _, p := range l.fellows {
		must(t, p.stop())
	}
	l.heal()
	for ref, want := range map[string]string{"paper": "old", "v1": "old", "draft": client.NotFound} {
		if got := l.answer(ctx, ref); got != want {
			t.Errorf("%s gave %q", ref, got)
		}
	}
}

func TestRemovingASnapshotThatWasNeverMadeDoesNotHideALaterOne(t *testing.T) {
	l, ctx := newLaggard(t, ""), t.Context()
	if err := l.far.DeleteSnapshot(ctx, "tiles", "draft"); client.Code(err) != client.NotFound {
		t.Fatalf("the removal gave %v", err)
	}
	_, err := l.far.CreateSnapshot(ctx, "tiles", "", "draft")
	must(t, err)
	replicas := []string{l.follower.Advertise, l.fellows[0].Advertise, l.fellows[1].Advertise}
	l.partition(func(a, b string) bool { return a != b && slices.Contains(replicas, a) && slices.Contains(replicas, b) })
	l.askOutsider()
	if got := l.answer(ctx, "draft"); got != "old" {
		t.Fatalf("in an outage the snapshot gave %q", got)
	}
}

// Its name is never given again, so a replica serves its versions without the root.
func TestTheDeletionOfANamespaceThatHadASnapshotWaitsForAReplicaThatReachesNobody(t *testing.T) {
	l, ctx := newLaggardReplacedAfter(t, "draft", time.Hour), t.Context()
	l.removeSnapshot("draft")
	l.cut(l.follower, l.rest)
	l.await("the others have a root and a leader", func() bool {
		_, rootErr := l.far.ListNamespaces(ctx)
		_, err := l.far.GetNamespace(ctx, "tiles")
		return rootErr == nil && err == nil
	})
	for range 2 { // The second finds no such name, and must not say so either.
		l.wantUnheard("v1", func(c *client.Client) error { return c.DeleteNamespace(ctx, "tiles") })
	}
	l.heal()
	l.await("a repeat says that it is gone", func() bool { return client.Code(l.far.DeleteNamespace(ctx, "tiles")) == client.NotFound })
}

// newReplacedLaggard returns once the follower is cut off, and has been replaced.
func newReplacedLaggard(t *testing.T, repairAfter time.Duration) laggard {
	s := newSite(t)
	s.replaceAfter, s.adjustFounded = 5*time.Second, func(config *node.Config) { config.RepairAfter = repairAfter }
	l := s.foundWithLaggard("draft")
	l.cut(l.follower, l.rest)
	l.await("the follower is replaced", func() bool {
		return !slices.ContainsFunc(l.rest, func(p *process) bool {
			m := l.mapAt(p)
			ns := m.Namespace("tiles")
			return ns == nil || slices.ContainsFunc(ns.Replicas, func(id uint64) bool {
				return m.Node(consensus.ReplicaID(id).Peer().Node).Name == l.follower.Name
			})
		})
	})
	return l
}

func (l laggard) awaitRemoval(name string) {
	l.t.Helper()
	l.await("the removal is acknowledged", func() bool {
		err := l.far.DeleteSnapshot(l.t.Context(), "tiles", name)
		return err == nil || client.Code(err) == client.NotFound
	})
}

func TestARemovalWaitsForAReplicaThatHasBeenReplacedUntilItIsDropped(t *testing.T) {
	l, ctx := newReplacedLaggard(t, time.Hour), t.Context()
	for range 2 { // The second finds it removed, and must not say so either.
		l.wantUnheard("draft", func(c *client.Client) error { return c.DeleteSnapshot(ctx, "tiles", "draft") })
	}
	// Its node learns only in its next run that the replica has left.
	must(t, l.follower.stop())
	l.heal()
	l.start(l.follower.Config)
	l.awaitRemoval("draft")
	if got := l.answer(ctx, "draft"); got != client.NotFound {
		t.Fatalf("the removed snapshot gave %q", got)
	}
	l.await("no replica is left to wait for but the group's own", func() bool {
		ns := l.mapAt(l.fellows[0]).Namespace("tiles")
		return ns != nil && len(ns.Former) == 0
	})
}

func TestTheDeletionOfANamespaceThatHadASnapshotWaitsForAReplicaThatHasBeenReplaced(t *testing.T) {
	l, ctx := newReplacedLaggard(t, time.Hour), t.Context()
	l.wantUnheard("draft", func(c *client.Client) error { return c.DeleteSnapshot(ctx, "tiles", "draft") })
	for range 2 { // The second has only the tombstone to go by.
		l.wantUnheard("v1", func(c *client.Client) error { return c.DeleteNamespace(ctx, "tiles") })
	}
	l.heal()
	l.await("a repeat says that it is gone", func() bool { return client.Code(l.far.DeleteNamespace(ctx, "tiles")) == client.NotFound })
}

// A node that has been silent for long may still be only cut off. That it is gone for good takes an operator's word.
func TestARemovalIsPendingForANodeThatIsDeclaredDeadUntilThatIsRemoved(t *testing.T) {
	l, ctx := newReplacedLaggard(t, 10*time.Second), t.Context()
	l.await("the follower is written off", func() bool {
		return !slices.ContainsFunc(l.fellows, func(p *process) bool { return !l.mapAt(p).NodeNamed(l.follower.Name).GetDeclaredDead() })
	})
	l.wantUnheard("draft", func(c *client.Client) error {
		err := c.DeleteSnapshot(ctx, "tiles", "draft")
		if client.Code(err) == client.Unknown && !slices.Equal(client.UnheardBy(err), []string{l.follower.Name}) {
			t.Errorf("it is not said to be pending for just %s: %v", l.follower.Name, err)
		}
		return err
	})
	must(t, l.follower.stop())
	l.await("the node is removed", func() bool {
		_, err := l.far.RemoveNode(ctx, l.follower.Name, client.RemoveOptions{Force: true})
		return err == nil
	})
	l.awaitRemoval("draft")
}

// Callers take Settle's word for the request's own.
func TestSettleWaitsForTheReplicasAsTheRemovalDid(t *testing.T) {
	l := newLaggardReplacedAfter(t, "draft", time.Hour)
	ns, err := l.far.GetNamespace(t.Context(), "tiles")
	must(t, err)
	l.cut(l.follower, l.rest)
	request := fmt.Sprintf(`{"namespace": "tiles", "request_id": {"namespace_id": "%d", "nonce": "AAAAAAAAAAAAAAAAAAAAAA=="}`, ns.ID)
	post := func(method, body string) answer {
		return locked{site: l.site}.send(client.Key{}, l.fellows[0], "POST /v1/"+method, strings.NewReader(body))
	}
	l.await("the removal is applied", func() bool {
		return strings.Contains(post("DeleteSnapshot", request+`, "name": "draft"}`).body, "cannot be told")
	})
	var settled answer
	l.await("an answer", func() bool {
		settled = post("Settle", request+"}")
		return settled.status == http.StatusOK || strings.Contains(settled.body, "cannot be told")
	})
	if settled.status == http.StatusOK {
		t.Fatalf("Settle calls the removal applied, and a replica that is cut off gives %q", l.answer(t.Context(), "draft"))
	}
	l.heal()
	l.await("it is settled", func() bool { return post("Settle", request+"}").status == http.StatusOK })
}

// The copy answers for the replica, and nothing tells the cluster that the original runs too.
func TestTheOriginalOfACopiedNodeServesNoRemovedSnapshot(t *testing.T) {
	s := newSite(t)
	s.replaceAfter, s.adjustFounded = time.Hour, func(config *node.Config) { config.FS = vfs.NewCrashableMem() }
	l := s.foundWithLaggard("draft")
	l.partition(func(a, b string) bool {
		return a != tester && a != b && (a == l.follower.Advertise || b == l.follower.Advertise)
	})
	copied := l.follower.Config
	copied.FS, copied.Advertise = l.follower.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), "copy:1"
	l.start(copied)
	l.awaitRemoval("draft")
	for range 2 { // The second read finds the outage known, and goes to the replica at once.
		if got := l.list(t.Context(), "draft"); got != client.Unavailable {
			t.Fatalf("the original gave %q for a snapshot whose removal has succeeded", got)
		}
	}
}
