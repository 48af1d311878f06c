package node_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// laggard is a follower of "tiles", which has one file. It has applied all that there is, and is about to miss the rest.
type laggard struct {
	*site
	follower      *process
	fellows, rest []*process
	// near asks the follower's gateway, once, and far those of its fellows.
	near, far *client.Client
}

func newLaggard(t *testing.T, snapshot string) laggard {
	return newLaggardReplacedAfter(t, snapshot, 0)
}

func newLaggardReplacedAfter(t *testing.T, snapshot string, replaceAfter time.Duration) laggard {
	s := newSite(t)
	s.replaceAfter = replaceAfter
	return s.foundWithLaggard(snapshot)
}

func (s *site) foundWithLaggard(snapshot string) laggard {
	t, ctx := s.t, s.t.Context()
	nodes := s.found("abcde")
	l := laggard{site: s, far: s.client(nodes[0])}
	_, err := l.far.CreateNamespace(ctx, "tiles", copiesOn(2))
	must(t, err)
	l.put("old")
	if snapshot != "" {
		_, err = l.far.CreateSnapshot(ctx, "tiles", "", snapshot)
		must(t, err)
	}
	ns, err := l.far.GetNamespace(ctx, "tiles")
	must(t, err)
	for _, p := range nodes {
		if l.follower == nil && p.Name != ns.Leader && slices.Contains(ns.Replicas, p.Name) {
			l.follower = p
		} else if slices.Contains(ns.Replicas, p.Name) {
			l.fellows = append(l.fellows, p)
		}
	}
	l.rest = without(nodes, l.follower)
	l.far, err = client.New(client.Config{
		Endpoints: []string{l.fellows[0].Advertise, l.fellows[1].Advertise}, Transport: s.transport(), RetryBudget: timeout,
	})
	must(t, err)
	t.Cleanup(l.far.Close)
	l.near, err = client.New(client.Config{Endpoints: []string{l.follower.Advertise}, Transport: s.transport(), RetryBudget: time.Millisecond})
	must(t, err)
	t.Cleanup(l.near.Close)
	l.reachFollower()
	return l
}

// reachFollower has it apply all that there is. It may not have heard of the last commit, but alone with the leader it must have.
func (l laggard) reachFollower() {
	ctx, nodes := l.t.Context(), append([]*process{l.follower}, l.rest...)
	ns, err := l.far.GetNamespace(ctx, "tiles")
	must(l.t, err)
	for _, p := range l.fellows {
		if p.Name != ns.Leader {
			l.cut(p, without(nodes, p))
		}
	}
	for range 3 {
		l.await("an entry commits", func() bool {
			_, err := l.far.Begin(ctx, "tiles", client.BeginOptions{ReadOnly: true, TTL: time.Second})
			return err == nil
		})
	}
	l.heal()
	l.awaitSettled(nodes)
}

func (l laggard) put(path string) {
	l.t.Helper()
	_, err := l.far.Publish(l.t.Context(), "tiles", []client.Change{client.Put(path, client.Bytes(nil))}, client.PublishOptions{})
	must(l.t, err)
}

// cut parts one node from some others, both ways.
func (l laggard) cut(one *process, from []*process) {
	among := func(address string) bool {
		return slices.ContainsFunc(from, func(p *process) bool { return p.Advertise == address })
	}
	l.partition(func(a, b string) bool { return a == one.Advertise && among(b) || b == one.Advertise && among(a) })
}

// list returns the path that the follower's gateway finds at a ref, or else the code of its error.
func (l laggard) list(ctx context.Context, ref string) string {
	page, err := l.near.List(ctx, client.Address{Namespace: "tiles", Ref: ref}, client.ListOptions{})
	if err != nil {
		return client.Code(err)
	}
	return page.Files[0].Path
}

// answer is list, repeated until the gateway can say.
func (l laggard) answer(ctx context.Context, ref string) (got string) {
	l.t.Helper()
	l.await("the follower's gateway answers", func() bool { got = l.list(ctx, ref); return got != client.Unavailable })
	return got
}

func (l laggard) removeSnapshot(name string) {
	l.t.Helper()
	must(l.t, l.far.DeleteSnapshot(l.t.Context(), "tiles", name))
}

func TestARemovedSnapshotIsGoneAtAFollowerThatIsCutOffFromItsFellows(t *testing.T) {
	l := newLaggard(t, "draft")
	l.cut(l.follower, l.fellows)
	l.removeSnapshot("draft")
	for range 2 {
		if got := l.list(t.Context(), "draft"); got != client.Unavailable && got != client.NotFound {
			t.Fatalf("the removed snapshot gave %q", got)
		}
	}
}

// A node that reaches nobody cannot tell whether the others have removed a snapshot, or have died.
func TestNoSnapshotReadsAtAReplicaThatReachesNobody(t *testing.T) {
	l := newLaggardReplacedAfter(t, "draft", time.Hour)
	l.cut(l.follower, l.rest)
	for _, ref := range []string{"draft", "v1"} {
		if got := l.list(t.Context(), ref); got != client.Unavailable {
			t.Fatalf("%s gave %q", ref, got)
		}
	}
	for range 2 { // The second finds it removed, and must not say so either.
		l.wantUnheard("draft", func(c *client.Client) error { return c.DeleteSnapshot(t.Context(), "tiles", "draft") })
	}
	l.heal()
	l.await("the snapshot is gone", func() bool { return l.list(t.Context(), "draft") == client.NotFound })
	l.await("its version reads", func() bool { return l.list(t.Context(), "v1") == "old" })
}

func TestADeletedNamespacesVersionIsNotServedUnderItsSuccessorsName(t *testing.T) {
	l, ctx := newLaggard(t, ""), t.Context()
	begun := client.WithSameNamespaces(ctx)
	l.await("a read begins", func() bool { return l.list(begun, "v1") == "old" })
	l.cut(l.follower, l.rest)

	// The follower cannot be told, so the deletion is not acknowledged. Its name can be had all the same.
	for range 2 {
		l.wantUnheard("v1", func(c *client.Client) error { return c.DeleteNamespace(ctx, "tiles") })
	}
	_, err := l.far.CreateNamespace(ctx, "tiles", reusing(copiesOn(2)))
	must(t, err)
	l.put("new")
	for _, ref := range []string{"", "v1", "v2", "v3"} {
		if got := l.list(ctx, ref); got != client.Unavailable {
			t.Fatalf("version 3 was acknowledged with \"new\", and at %q a node that knows nothing of that gave %q", ref, got)
		}
	}
	l.heal()
	l.await("the successor reads", func() bool { return l.list(ctx, "v3") == "new" })
	if bare, bound := l.answer(ctx, "v1"), l.answer(begun, "v3"); bare != client.NotFound || bound != client.NotFound {
		t.Fatalf("the deleted namespace's version gave %q, and a read that began there %q", bare, bound)
	}
}

func reusing(options client.CreateOptions) client.CreateOptions {
	options.Reuse = true
	return options
}

func TestANumberedVersionReadsWithoutItsGroup(t *testing.T) {
	l := newLaggard(t, "")
	if voters, _ := l.byRoot(l.rest); len(voters) < len(l.rest) {
		t.Fatalf("the root has only %d voters beside the follower", len(voters))
	}
	for _, p := range l.fellows {
		must(t, p.stop())
	}
	l.await("the version reads", func() bool { return l.list(t.Context(), "v1") == "old" })
}

func TestTheLastReplicaOfANamespaceServesNoVersionOnceMostMachinesHaveStopped(t *testing.T) {
	l := newLaggard(t, "")
	for _, p := range l.fellows {
		must(t, p.stop())
	}
	l.await("the version reads on three machines of five", func() bool { return l.list(t.Context(), "v1") == "old" })
	must(t, without(l.rest, l.fellows...)[0].stop())
	if got := l.list(t.Context(), "v1"); got != client.Unavailable {
		t.Fatalf("on two machines of five the version gave %q", got)
	}
}

func TestAListingDoesNotGoOnInItsNamespacesSuccessor(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	c := s.client(s.found("abc")[0])
	fill := func(paths ...string) {
		_, err := c.CreateNamespace(ctx, "tiles", reusing(copiesOn(2)))
		must(t, err)
		_, err = c.Publish(ctx, "tiles", []client.Change{client.Put(paths[0], client.Bytes(nil)), client.Put(paths[1], client.Bytes(nil))}, client.PublishOptions{})
		must(t, err)
	}
	fill("a-old", "b-old")
	var got []string
	for file, err := range c.Files(ctx, client.Address{Namespace: "tiles"}, client.ListOptions{Limit: 1}) {
		if got = append(got, file.Path+client.Code(err)); len(got) == 1 {
			must(t, c.DeleteNamespace(ctx, "tiles"))
			fill("a-new", "c-new")
		}
	}
	if !slices.Equal(got, []string{"a-old", client.NotFound}) {
		t.Fatalf("the listing gave %q", got)
	}
}
