package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// askOutsider has list go through a node that holds no replica.
func (l *laggard) askOutsider() *process {
	outsider := without(l.rest, l.fellows...)[0]
	near, err := client.New(client.Config{Endpoints: []string{outsider.Advertise}, Transport: l.transport(), RetryBudget: time.Millisecond})
	must(l.t, err)
	l.t.Cleanup(near.Close)
	l.near = near
	return outsider
}

// To this gateway the leader is like one that is too far behind to answer: others say that it leads, and it confirms nothing.
func TestAMajorityVouchesForASnapshotWhoseLeaderDoesNotAnswer(t *testing.T) {
	l, ctx := newLaggard(t, "draft"), t.Context()
	outsider := l.askOutsider()
	// It is cut off anew each time, in case another leads by then.
	answer := func(ref string) (got string) {
		l.await("the gateway answers", func() bool {
			ns, err := l.far.GetNamespace(ctx, "tiles")
			must(t, err)
			l.cut(outsider, slices.DeleteFunc(append([]*process{l.follower}, l.fellows...), func(p *process) bool { return p.Name != ns.Leader }))
			got = l.list(ctx, ref)
			return got != client.Unavailable
		})
		return got
	}
	for _, ref := range []string{"draft", "v1"} {
		if got := answer(ref); got != "old" {
			t.Fatalf("%s gave %q", ref, got)
		}
	}
	l.removeSnapshot("draft")
	if got := answer("draft"); got != client.NotFound {
		t.Fatalf("the removed snapshot gave %q", got)
	}
}

func TestARemovedSnapshotIsGoneInAnOutageIfAnyReplicaInReachKnowsThat(t *testing.T) {
	l, ctx := newLaggardReplacedAfter(t, "draft", time.Hour), t.Context()
	l.cut(l.follower, l.rest) // It must not be told.
	l.wantUnheard("draft", func(c *client.Client) error { return c.DeleteSnapshot(ctx, "tiles", "draft") })
	// No two replicas reach each other, and the other nodes reach them all.
	replicas := []string{l.follower.Advertise, l.fellows[0].Advertise, l.fellows[1].Advertise}
	l.partition(func(a, b string) bool { return a != b && slices.Contains(replicas, a) && slices.Contains(replicas, b) })
	l.askOutsider()
	l.await("the group has no leader", func() bool { return l.list(ctx, "") == client.Unavailable })
	l.await("the snapshot is gone", func() bool { return l.list(ctx, "draft") == client.NotFound })
}

func TestACallersOwnPagesDoNotGoOnInASuccessor(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	c, tiles := s.client(s.found("abc")[0]), client.Address{Namespace: "tiles"}
	fill := func(paths ...string) {
		_, err := c.CreateNamespace(ctx, "tiles", reusing(copiesOn(2)))
		must(t, err)
		_, err = c.Publish(ctx, "tiles", []client.Change{client.Put(paths[0], client.Bytes(nil)), client.Put(paths[1], client.Bytes(nil))}, client.PublishOptions{})
		must(t, err)
	}
	fill("a-old", "b-old")
	first, err := c.List(ctx, tiles, client.ListOptions{Limit: 1})
	must(t, err)
	second, err := c.List(ctx, tiles.Pin(first.At), client.ListOptions{From: first.Next})
	if must(t, err); len(second.Files) != 1 || second.Files[0].Path != "b-old" || len(second.Next) > 0 {
		t.Fatalf("the second page is %v", second)
	}
	must(t, c.DeleteNamespace(ctx, "tiles"))
	fill("a-new", "c-new")
	if second, err = c.List(ctx, tiles.Pin(first.At), client.ListOptions{From: first.Next}); client.Code(err) != client.NotFound {
		t.Fatalf("the second page is %v, %v", second, err)
	}
}
