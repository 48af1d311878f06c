package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
)

// expectRefusal gives a call that is not tried again the time in which a group would have gone on.
func (s *site) expectRefusal(via *process, what string, call func(context.Context, *client.Client) error) {
	s.t.Helper()
	c, err := client.New(client.Config{Endpoints: []string{via.Advertise}, Transport: s.transport(), RetryBudget: time.Millisecond})
	must(s.t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	defer cancel()
	if err := call(ctx, c); client.Code(err) != client.Unavailable || ctx.Err() != nil {
		s.t.Fatalf("%s gave %v", what, err)
	}
}

func TestARootThatLosesTwoVotersAndAllOtherNodesSaysSoAndGoesOnWhenTheyReturn(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abcdabcdab")
	before := s.mapAt(nodes[0])
	voters, others := s.byRoot(nodes)
	s.awaitRootNotaries(voters[0], others)
	living := voters[2:]
	dead := without(nodes, living...)
	for _, p := range dead {
		must(t, p.stop())
	}

	w := watcher{site: s, c: s.client(living[0])}
	status := w.sees("ROOT_UNAVAILABLE", "GROUP_WAITING (root) for ", "GROUP_WAITING rm "+voters[0].Name+"`", "GROUP_WAITING rm "+voters[1].Name+"`")
	if silent := slices.IndexFunc(status.Problems, func(p client.Problem) bool { return p.Code == "NODE_SILENT" }); silent < 0 {
		t.Errorf("no dead node is named: %+v", status.Problems)
	}
	s.expectRefusal(living[0], "a new namespace", func(ctx context.Context, c *client.Client) error {
		_, err := c.CreateNamespace(ctx, "refused", copiesOn(2))
		return err
	})

	t.Log("With three of its notaries it marks the rest down, though most watchers are still dead.")
	restart := func(p *process) *process {
		i := slices.Index(nodes, p)
		nodes[i] = s.start(p.Config)
		return nodes[i]
	}
	back := []*process{restart(others[0]), restart(others[1]), restart(others[2])}
	s.awaitSettled(append(back, living...))
	for _, p := range without(dead, others[:3]...) {
		restart(p)
	}
	s.awaitSettled(nodes)
	s.expectUntouched(before, living)
	if all, err := w.c.ListNamespaces(t.Context()); err != nil || len(all) > 0 {
		t.Errorf("the namespaces are %v: %v", all, err)
	}
}

// A replica may lack the last commits, so a list of lost files from one could leave some out.
func TestLostIsRefusedWhileOnlyTwoVotersAreLeftOfAllNodesAndStatusStillCountsTheLoss(t *testing.T) {
	w, ctx := newWatcher(t, "a", "b"), t.Context()
	_, err := w.c.CreateSnapshot(ctx, "tiles", "", "kept")
	must(t, err)
	w.add("m4", "m4", "meta", nil)
	w.add("m5", "m5", "meta", nil)
	w.until("the root has five voters", func(s client.Status) bool { return len(s.RootReplicas) == 5 && s.Health == "ok" })
	var ns client.Namespace
	w.await("the namespace has three voters", func() bool { ns, _ = w.c.GetNamespace(ctx, "tiles"); return len(ns.Replicas) == 3 })
	nothingIsLost := func() bool {
		page, answered := w.lostFrom(nil)
		return answered && len(page.Files) == 0
	}
	w.await("a listing finds that nothing is lost", nothingIsLost)
	var metas []string
	for i := range 5 {
		if name := fmt.Sprint("m", i+1); !slices.Contains(ns.Replicas[1:], name) {
			metas = append(metas, name)
		}
	}
	w.stop(metas...)
	w.stop("s1", "s2")

	w.sees("ROOT_UNAVAILABLE", "PACKS_LOST tiles", "GROUP_WAITING tiles for "+ns.Replicas[0])
	w.expectRefusal(w.nodes["g"], "a list of what is lost", func(ctx context.Context, c *client.Client) error {
		for _, err := range c.ListLost(ctx, "tiles") {
			return err
		}
		return nil
	})
	w.expectRefusal(w.nodes["g"], "a commit", func(ctx context.Context, c *client.Client) error {
		_, err := c.Publish(ctx, "tiles", []client.Change{client.Delete("0")}, client.PublishOptions{})
		return err
	})
	w.expectRefusal(w.nodes["g"], "a snapshot, on two machines of seven", func(ctx context.Context, c *client.Client) error {
		_, err := c.List(ctx, client.Address{Namespace: "tiles", Ref: "kept"}, client.ListOptions{})
		return err
	})

	w.restart(metas...)
	w.await("all 8 files are listed as lost", func() bool {
		page, answered := w.lostFrom(nil)
		return answered && len(page.Files) == 8
	})
	w.restart("s1", "s2")
	w.await("nothing is lost", nothingIsLost)
	outcome, err := w.c.Publish(ctx, "tiles", []client.Change{client.Delete("0")}, client.PublishOptions{})
	if err != nil || outcome.Version != 9 {
		t.Fatalf("commit 9 made version %d: %v", outcome.Version, err)
	}
}

// orderVoters sorts them by the places of their zones in a string.
func (o *outage) orderVoters(zones string) {
	slices.SortFunc(o.voters, func(a, b string) int {
		return strings.Index(zones, o.nodes[a].Zone) - strings.Index(zones, o.nodes[b].Zone)
	})
}

func TestAfterAPowerCutFourNodesInThreeZonesWaitForAVoterThatIsAloneInItsZone(t *testing.T) {
	o := newOutage(t, "abca")
	o.orderVoters("bac")
	o.commit(o.voters[0])
	o.awaitRootCommit(o.voters[0], "earlier")
	disks := o.end(true, o.everyone()...)
	o.run(disks[1:]...)
	o.expectWait("tiles")
	o.run(disks[0])
	o.commit(o.voters[1])
	o.awaitRootCommit(o.voters[1], "later")
}

func TestTwoImagesFromTheSameBackupOfFourNodesInThreeZonesLoseNoCommit(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"abc", "bac", "bca"} {
		t.Run(order, func(t *testing.T) {
			o := newOutage(t, "abca")
			o.orderVoters(order)
			keeper, victim, laggard, notary := o.voters[0], o.voters[1], o.voters[2], o.nonVoters()[0]
			_, outsideRoot := o.byRoot([]*process{o.nodes[victim], o.nodes[notary]})
			o.goBackToImagesOfAVoterAnd(notary)
			o.expectNoAnswer(laggard)
			o.heal()
			if len(outsideRoot) == 0 {
				o.recoverRootIfBothAreFoundOut(keeper, victim, notary)
			}
			o.commit(laggard)
		})
	}
}

// recoverRootIfBothAreFoundOut is for two old disks among the root's three. Each that its counter gives away joins
// as an empty one. If the second does so before the first is replaced, the root has lost its majority.
func (o *outage) recoverRootIfBothAreFoundOut(via, one, other string) {
	o.t.Helper()
	c := o.client(o.nodes[via])
	foundOut := func(name string) bool {
		standing := o.greet(o.nodes[name], "")
		return standing != nil && standing.ClusterId == "" || o.mapAt(o.nodes[via]).NodeNamed(name).GetIncarnation() > 1
	}
	o.await("the namespace answers", func() bool {
		ctx, cancel := context.WithTimeout(o.t.Context(), 5*time.Second)
		defer cancel()
		_, err := c.GetNamespace(ctx, "tiles")
		if err != nil && foundOut(one) && foundOut(other) {
			_, err = c.RecoverRoot(o.t.Context(), client.RecoverRootOptions{Force: true})
			o.t.Log("recovering the root gave", err)
		}
		return err == nil
	})
}

func TestStatusNamesNoWaitWhileARestartedVoterPassesOverADeadOne(t *testing.T) {
	o := newOutage(t, "abcab")
	o.end(true, o.voters[0])
	o.commit(o.voters[1])
	c := o.client(o.nodes[o.voters[2]])
	o.await("it is marked down", func() bool { return o.hasProblem(c, "NODE_DOWN", o.voters[0]) })
	o.awaitLeftOut(o.voters[0])
	o.commit(o.voters[1])
	o.run(o.stopSeen(o.voters[1]))
	served := make(chan error, 1)
	go func() {
		_, err := c.GetNamespace(t.Context(), "tiles")
		served <- err
	}()
	o.await("the namespace answers", func() bool {
		if said := o.problem(c, "GROUP_WAITING"); said != "" {
			t.Fatal(said)
		}
		return len(served) > 0
	})
	must(t, <-served)
}

func TestOkToStopCountsNoNotaryWhoseDiskTakesNoWrites(t *testing.T) {
	o := newOutage(t, "abcab")
	o.awaitNotaries("n1", o.nonVoters())
	c := o.client(o.nodes[o.voters[1]])
	needed := func() []string {
		return slices.DeleteFunc(slices.Clone(o.voters), func(voter string) bool {
			var reasons []string
			says := func(word string) bool {
				return slices.ContainsFunc(reasons, func(why string) bool { return strings.Contains(why, word) && strings.Contains(why, "tiles") })
			}
			// While another voter lags, that is the reason given, and the notaries are not looked at.
			o.await("the other voters keep pace", func() bool {
				answer, err := c.OkToStop(t.Context(), voter)
				must(t, err)
				reasons = answer.Reasons
				return !says("keep pace")
			})
			return !says("notaries")
		})
	}
	notaries := o.nonVoters() // Each call gives another order.
	jamNotaries([]node.Config{o.nodes[notaries[0]].Config})
	if voters := needed(); len(voters) > 0 {
		t.Errorf("one notary of two is enough, but %v may not stop", voters)
	}
	jamNotaries([]node.Config{o.nodes[notaries[1]].Config})
	var voters []string
	o.await("it refuses to stop the voters", func() bool { voters = needed(); return len(voters) >= 2 })
	// A leader that has met the first jam has named two voters beside the other node. Only then may the third stop.
	if len(voters) < len(o.voters) {
		t.Logf("only %v are needed, so they must be notaries", voters)
		o.awaitNotaries("n1", voters)
	}
}
