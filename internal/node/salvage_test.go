package node_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/node"
)

// salvaging is a cluster whose namespace "tiles" has a file on every store, in version 1.
type salvaging struct {
	*site
	nodes []*process
}

func newSalvaging(t *testing.T, zones string, copies uint32, adjust ...func(*site)) salvaging {
	s := salvaging{site: newSite(t)}
	for _, change := range adjust {
		change(s.site)
	}
	s.nodes = s.found(zones)
	c := s.client(s.nodes[0])
	_, err := c.CreateNamespace(t.Context(), "tiles", copiesOn(copies))
	must(t, err)
	_, err = c.Publish(t.Context(), "tiles", []client.Change{client.Put("a", client.Bytes([]byte("kept")))}, client.PublishOptions{})
	must(t, err)
	s.awaitSettled(s.nodes)
	s.awaitReplicated(s.nodes[0])
	return s
}

// withoutBackup leaves a recovery only the replicas.
func withoutBackup(s *site) { s.adjustFounded = func(c *node.Config) { c.NoBackup = true } }

func (s salvaging) lose(nodes ...*process) {
	for _, p := range nodes {
		must(s.t, p.stop())
	}
}

// expectFile recovers the namespace if it needs that.
func (s salvaging) expectFile(c *client.Client) {
	s.t.Helper()
	if _, err := c.RecoverNamespace(s.t.Context(), "tiles", client.RecoverNamespaceOptions{}); client.Code(err) != client.Conflict {
		must(s.t, err)
	}
	got, _, err := c.Read(s.t.Context(), client.Address{Namespace: "tiles", Path: "a"}, client.ReadOptions{})
	if must(s.t, err); string(got) != "kept" {
		s.t.Fatalf("the file reads as %q", got)
	}
}

func (s salvaging) expectConflict(err error, words string) {
	s.t.Helper()
	if client.Code(err) != client.Conflict || !strings.Contains(err.Error(), words) {
		s.t.Fatalf("got %v, want a conflict with %q", err, words)
	}
}

func TestNeitherRecoveryTouchesAGroupWhoseMajorityAnswers(t *testing.T) {
	s := newSalvaging(t, "abc", 3)
	s.lose(s.nodes[2])
	c := s.client(s.nodes[0])
	_, err := c.RecoverNamespace(t.Context(), "tiles", client.RecoverNamespaceOptions{})
	s.expectConflict(err, "needs no recovery")
	_, err = c.RecoverRoot(t.Context(), client.RecoverRootOptions{Force: true})
	s.expectConflict(err, "needs no recovery")
	if _, err := c.RecoverNamespace(t.Context(), "other", client.RecoverNamespaceOptions{}); client.Code(err) != client.NotFound {
		t.Errorf("a namespace that is not there gives %v", err)
	}
	if m := s.mapAt(s.nodes[0]); m.Era() != 0 || m.EraEndedEpoch() != 0 {
		t.Errorf("an era has ended: %v", m.Since(0))
	}
}

func TestTheLastNodeOfThreeServesAndTakesTheOthersBackOnEmptyDisks(t *testing.T) {
	s := newSalvaging(t, "abc", 3)
	s.lose(s.nodes[:2]...)
	c := s.client(s.nodes[2])
	recovered, err := c.RecoverRoot(t.Context(), client.RecoverRootOptions{Force: true})
	if must(t, err); !slices.Equal(recovered.Silent, []string{"n1", "n2"}) || !strings.Contains(fmt.Sprint(recovered.Notes), "tiles") {
		t.Errorf("the report is %+v", recovered)
	}
	s.expectFile(c)
	for i, p := range s.nodes[:2] {
		s.nodes[i] = s.start(blank(p.Name, p.Zone, s.nodes[2].Advertise))
	}
	s.awaitSettled(s.nodes)
	s.await("the cluster is whole", func() bool { status, _ := c.Status(t.Context()); return status.Health == "ok" })
	s.lose(s.nodes[2])
	s.expectFile(s.client(s.nodes[0]))
}

// Each would take the same era, and so give the same versions.
func TestTwoNodesThatAreEachAloneDoNotBothRecoverTheRoot(t *testing.T) {
	s := newSalvaging(t, "abc", 3)
	s.partition(func(from, to string) bool { return from != to })
	for _, p := range s.nodes[:2] {
		_, err := s.client(p).RecoverRoot(t.Context(), client.RecoverRootOptions{})
		s.expectConflict(err, "--force")
	}
}

func (s salvaging) replicasAt(via *process) []*process {
	ns, err := s.client(via).GetNamespace(s.t.Context(), "tiles")
	must(s.t, err)
	return slices.DeleteFunc(slices.Clone(s.nodes), func(p *process) bool { return !slices.Contains(ns.Replicas, p.Name) })
}

func (s salvaging) recoverAt(via *process) *client.Recovery {
	return s.recoverWith(via, client.RecoverNamespaceOptions{})
}

func (s salvaging) recoverWith(via *process, options client.RecoverNamespaceOptions) (recovery *client.Recovery) {
	var last string
	s.await("the namespace is recovered", func() bool {
		recovered, err := s.client(via).RecoverNamespace(s.t.Context(), "tiles", options)
		if err != nil && err.Error() != last {
			last = err.Error()
			s.t.Logf("the recovery at %s gives: %s", via.Name, last)
		}
		// That is the last objection, and the tests have stopped those nodes. Ten machines bear the silence of any three.
		options.Force = options.Force || len(s.nodes) < 10 && strings.Contains(last, "may only be cut off")
		recovery = recovered.Recovery
		return err == nil
	})
	return recovery
}

// recoverBehindACut has the first of the namespace's first replicas miss a recovery, and a commit after it.
// The second is gone for good, so a later recovery may need force to do without its store.
func (s salvaging) recoverBehindACut() (first []*process) {
	first = s.replicasAt(s.nodes[0])
	s.partition(func(from, to string) bool { return (from == first[0].Advertise) != (to == first[0].Advertise) })
	s.lose(first[1])
	if recovery := s.recoverAt(first[2]); !recovery.Complete {
		s.t.Fatalf("the first recovery is %+v", recovery)
	}
	_, err := s.client(first[2]).Publish(s.t.Context(), "tiles", []client.Change{client.Put("b", client.Bytes(nil))}, client.PublishOptions{})
	must(s.t, err)
	return first
}

// phrase is a log that notes whether some line has had all its words.
type phrase struct {
	words atomic.Pointer[[]string]
	heard atomic.Bool
}

func (p *phrase) Write(line []byte) (int, error) {
	if words := p.words.Load(); words != nil && !slices.ContainsFunc(*words, func(w string) bool { return !strings.Contains(string(line), w) }) {
		p.heard.Store(true)
	}
	return len(line), nil
}

func TestTheLastRetiredReplicaOutlastsTheWordOfALostRoot(t *testing.T) {
	verdict := &phrase{}
	s := newSalvaging(t, "abcdefghijkl", 3, withoutBackup, func(s *site) { s.overhear, s.replaceAfter = verdict, time.Second })
	first := s.recoverBehindACut()
	s.await("the root has voters enough for two to be left", func() bool {
		voters, _ := s.byRoot(without(s.nodes, first[:2]...))
		return len(voters) == 5
	})
	s.awaitSettled(without(s.nodes, first[:2]...))
	second := s.replicasAt(first[2])
	_, outside := s.byRoot(without(s.nodes, slices.Concat(first, second)...))
	via := outside[0]
	s.lose(second...)
	apart := func(nodes ...*process) {
		s.partition(func(from, to string) bool {
			return slices.ContainsFunc(nodes, func(p *process) bool { return (from == p.Advertise) != (to == p.Advertise) })
		})
	}
	apart(first[0], via)
	_, err := s.client(via).RecoverRoot(t.Context(), client.RecoverRootOptions{Force: true})
	must(t, err)

	// It meets only nodes of the lost root, whose map gives the namespace three voters.
	verdict.words.Store(&[]string{"retired replica", "at=" + first[0].Advertise})
	apart(via)
	s.await("the node has judged its replica", verdict.heard.Load)
	s.heal()
	if recovery := s.recoverWith(via, client.RecoverNamespaceOptions{Force: true}); recovery.LastVersion != 1 {
		t.Fatalf("the second recovery is %+v", recovery)
	}
}

func TestAReplicaThatHasMissedAWholeEraDoesNotSayThatNothingIsLost(t *testing.T) {
	s := newSalvaging(t, "abcdefghijkl", 3, withoutBackup)
	first := s.recoverBehindACut()

	// A new root lets no node drop a replica of a namespace that it has yet to hear from.
	second, running := s.replicasAt(first[2]), slices.DeleteFunc(slices.Clone(s.nodes), func(p *process) bool { return slices.Contains(first[:2], p) })
	via := without(s.nodes, slices.Concat(first, second)...)[0]
	// The new voters fall silent at once. Two that outlived the third would tell the notaries, whose word would then suffice.
	s.partition(func(from, to string) bool { return from != to && from != tester })
	s.lose(slices.DeleteFunc(slices.Clone(running), func(p *process) bool { return p == via })...)
	_, err := s.client(via).RecoverRoot(t.Context(), client.RecoverRootOptions{Force: true})
	must(t, err)
	for _, p := range running {
		if p != via && !slices.Contains(second, p) {
			s.start(p.Config)
		}
	}
	s.heal()
	if recovery := s.recoverWith(via, client.RecoverNamespaceOptions{Force: true}); recovery.Complete || recovery.LastVersion != 1 {
		t.Fatalf("the second recovery is %+v", recovery)
	}
}

func TestARootWithNoSurvivorIsRecoveredFromTheMapsOfMostOtherNodes(t *testing.T) {
	s := newSalvaging(t, "abcdefgh", 8)
	voters, others := s.byRoot(s.nodes)
	s.lose(slices.Concat(voters, others[1:])...)
	c := s.client(others[0])
	_, err := c.RecoverRoot(t.Context(), client.RecoverRootOptions{})
	s.expectConflict(err, "most of the nodes outside the root must answer")
	for i, p := range others[1:] {
		others[i+1] = s.start(p.Config)
		s.await("the node is back", func() bool { return s.mapAt(p).Epoch() > 0 })
	}
	_, err = c.RecoverRoot(t.Context(), client.RecoverRootOptions{})
	s.expectConflict(err, "may only be cut off") // That is the last objection.
	recovered, err := c.RecoverRoot(t.Context(), client.RecoverRootOptions{Force: true})
	if must(t, err); recovered.Namespaces != 1 || len(recovered.Silent) != len(voters) {
		t.Errorf("the report is %+v", recovered)
	}
	s.awaitSettled(others)
	_, err = c.RemoveNodes(t.Context(), recovered.Silent, client.RemoveOptions{Force: true})
	must(t, err)
	created, err := c.CreateNamespace(t.Context(), "later", copiesOn(2))
	if must(t, err); !era.Begins(created.Head) {
		t.Errorf("a namespace whose name the lost root may have given begins at version %d", created.Head)
	}
}

func TestANodeThatOnlyTheLostRootHadAdmittedJoinsAgain(t *testing.T) {
	s := newSalvaging(t, "abc", 3)
	last := s.nodes[2]
	s.partition(func(from, to string) bool { return (from == last.Advertise) != (to == last.Advertise) })
	late := s.start(blank("late", "c", "n1:1", "n2:1"))
	s.await("the old root admits a node", func() bool { return s.mapAt(late).NodeNamed("late") != nil })
	_, err := s.client(last).RecoverRoot(t.Context(), client.RecoverRootOptions{Force: true})
	must(t, err)
	s.heal()
	s.awaitSettled(append(s.nodes, late))
	if m := s.mapAt(s.nodes[0]); m.Era() == 0 || m.NodeNamed("late").Incarnation == 1 {
		t.Errorf("the map is %v", m.Since(0))
	}
	s.expectFile(s.client(late))
}

func TestAChangeOfNamesIsNotAcknowledgedWhileOnlyTheRootHasIt(t *testing.T) {
	s := newSalvaging(t, "abcdefghi", 3)
	voters, others := s.byRoot(s.nodes)
	s.lose(others...)
	c, err := client.New(client.Config{Endpoints: []string{voters[0].Advertise}, OnlyEndpoints: true, Transport: s.transport(), RetryBudget: time.Second})
	must(t, err)
	defer c.Close()
	if _, err := c.CreateNamespace(t.Context(), "early", copiesOn(2)); client.Code(err) != client.Unknown {
		t.Fatalf("with no node outside the root, the creation gave %v", err)
	}
	s.start(others[0].Config)
	_, err = s.client(voters[0]).CreateNamespace(t.Context(), "later", copiesOn(2))
	must(t, err)
}

func TestARootThatHasLostTwoVotersAndItsNotariesIsRecoveredByForce(t *testing.T) {
	s := newSalvaging(t, "abcdefgh", 8)
	voters, notaries := s.byRoot(s.nodes)
	s.awaitRootNotaries(voters[0], notaries)
	gone := append(notaries, voters[0], voters[2])
	s.partition(func(from, to string) bool {
		return slices.ContainsFunc(gone, func(p *process) bool { return p.Advertise == from || p.Advertise == to })
	})
	s.lose(gone...)
	c := s.client(voters[1])
	_, err := c.RecoverRoot(t.Context(), client.RecoverRootOptions{})
	s.expectConflict(err, "--force")
	_, err = c.RecoverRoot(t.Context(), client.RecoverRootOptions{Force: true})
	must(t, err)
	for _, p := range gone {
		_, err = c.RemoveNode(t.Context(), p.Name, client.RemoveOptions{Force: true})
		must(t, err)
	}
	_, err = c.CreateNamespace(t.Context(), "later", copiesOn(2))
	must(t, err)
}
