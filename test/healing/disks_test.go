package healing

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// diskScene is a cluster with one namespace, whose file "head" is overwritten by every commit.
type diskScene struct {
	*harness.Cluster
	t    *testing.T
	c    *client.Client
	head uint64
}

// newDiskScene keeps the replicas of nodes that are away, since its tests are about those very replicas.
func newDiskScene(t *testing.T) *diskScene { return newDiskSceneOf(t, 7) }

// restartsWithoutOne is the fewest machines on which a voter's restart bears another's silence.
const restartsWithoutOne = 8

func newDiskSceneOf(t *testing.T, nodes int) *diskScene {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: nodes, ServeArgs: []string{"--replace-after", "1h", "--max-log-bytes", "4MiB"}})
	s := &diskScene{Cluster: cluster, t: t, c: cluster.Client()}
	_, err := s.c.CreateNamespace(t.Context(), "tiles", client.CreateOptions{})
	s.must(err)
	s.commit()
	return s
}

func (s *diskScene) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *diskScene) commit() {
	s.t.Helper()
	data := fmt.Append(nil, s.head+1)
	changes := []client.Change{client.Put("head", client.Bytes(data)), client.Put(string(data), client.Bytes(data))}
	outcome, err := s.c.Publish(s.t.Context(), "tiles", changes, client.PublishOptions{})
	if s.head++; err != nil || outcome.Version != s.head {
		s.t.Fatalf("commit %d gave %+v, %v", s.head, outcome, err)
	}
}

// commitWitnessed goes on committing until the node's watchers know of writes that came after this call.
func (s *diskScene) commitWitnessed(name string) {
	s.t.Helper()
	// One more count may have been on its way to the disk.
	before := s.NodeMetric(name, "varve_disk_counter") + 1
	harness.Eventually(s.t, "the counter of "+name+" to rise", func() error {
		if s.commit(); s.NodeMetric(name, "varve_disk_counter_witnessed") <= before {
			return fmt.Errorf("it has not passed %v", before)
		}
		return nil
	})
}

func (s *diskScene) readHead(c *client.Client) error {
	s.t.Helper()
	data, _, err := c.Read(s.t.Context(), client.Address{Namespace: "tiles", Path: "head"}, client.ReadOptions{})
	if err == nil && string(data) != fmt.Sprint(s.head) || err != nil && client.Code(err) != client.Unavailable {
		s.t.Errorf("after commit %d a read gives %q, %v", s.head, data, err)
	}
	return err
}

// expectServing allows for a recovery, during which the only answer is unavailable.
func (s *diskScene) expectServing() {
	s.t.Helper()
	harness.Eventually(s.t, "the namespace to serve", func() error {
		if s.t.Failed() {
			s.t.FailNow()
		}
		return s.readHead(s.c)
	})
	s.commit()
}

// expectRefusing tries a read and a write through each of the gateways, for longer than many elections take.
func (s *diskScene) expectRefusing(gateways ...string) {
	s.t.Helper()
	var tries sync.WaitGroup
	for _, gateway := range gateways {
		c := s.ClientWith(client.Config{Endpoints: s.Endpoints(gateway), RetryBudget: 3 * time.Second})
		tries.Go(func() {
			if s.readHead(c) == nil {
				s.t.Errorf("%s answers a fresh read", gateway)
			}
		})
		tries.Go(func() {
			_, err := c.Publish(s.t.Context(), "tiles", []client.Change{client.Delete("head")}, client.PublishOptions{})
			if client.Code(err) != client.Unavailable {
				s.t.Errorf("a write through %s gives %v", gateway, err)
			}
		})
	}
	tries.Wait()
}

// replicas waits until the namespace has three voters, and no node has anything left to mend. The status does not
// show a node that is still starting, or in recovery, and until that ends its groups can spare no other voter.
func (s *diskScene) replicas() []string {
	s.t.Helper()
	s.AwaitRecovery()
	s.awaitStatus("to be healthy", func(status client.Status) bool { return status.Health == "ok" })
	var ns client.Namespace
	harness.Eventually(s.t, "three replicas", func() (err error) {
		if ns, err = s.c.GetNamespace(s.t.Context(), "tiles"); err == nil && len(ns.Replicas) != 3 {
			err = fmt.Errorf("they are %v", ns.Replicas)
		}
		return err
	})
	return ns.Replicas
}

func (s *diskScene) awaitStatus(what string, condition func(client.Status) bool) (status client.Status) {
	s.t.Helper()
	harness.Eventually(s.t, "the cluster "+what, func() (err error) {
		if status, err = s.c.Status(s.t.Context()); err == nil && !condition(status) {
			err = fmt.Errorf("the status is %+v", status)
		}
		return err
	})
	return status
}

func (s *diskScene) incarnation(status client.Status, name string) uint32 {
	return status.Nodes[slices.IndexFunc(status.Nodes, func(n client.Node) bool { return n.Name == name })].Incarnation
}

// expectWhole waits until every shard that a row names is there, and reads every file.
func (s *diskScene) expectWhole() {
	s.t.Helper()
	harness.Eventually(s.t, "a clean audit", func() error {
		if result := s.Varve("audit", "tiles"); result.Exit != 0 {
			return fmt.Errorf("%v", result)
		}
		return nil
	})
	s.Varve("verify", "varve://tiles").OK(s.t)
}

// oldDisk is one way for a node to come back with less than it had.
type oldDisk struct {
	// take makes the image, and leaves the node running.
	take func(s *diskScene, name string) harness.Image
	// putBack ends the node and changes its disk.
	putBack func(s *diskScene, name string, image harness.Image)
	renews  bool
}

func oldDisks() map[string]oldDisk {
	stopped := func(s *diskScene, name string) harness.Image {
		s.Stop(name)
		image := s.TakeImage(name)
		s.Restart(name)
		s.AwaitMap()
		return image
	}
	running := func(s *diskScene, name string) harness.Image {
		s.Pause(name)
		defer s.Resume(name)
		return s.TakeImage(name)
	}
	whole := func(s *diskScene, name string, image harness.Image) { s.Kill(name); s.Restore(image) }
	// With the newest ledger left in place the counter shows nothing, as with an image that is under a second old.
	roles := func(end func(*harness.Cluster, ...string)) func(*diskScene, string, harness.Image) {
		return func(s *diskScene, name string, image harness.Image) {
			end(s.Cluster, name)
			s.Restore(image, "meta", "meta.end", "store")
		}
	}
	return map[string]oldDisk{
		"empty":                     {running, func(s *diskScene, name string, _ harness.Image) { s.Kill(name); s.Wipe(name) }, true},
		"stopped image":             {stopped, whole, true},
		"running image":             {running, whole, true},
		"unnoticed after a crash":   {running, roles((*harness.Cluster).Kill), false},
		"unnoticed at a clean stop": {stopped, roles((*harness.Cluster).Stop), false},
	}
}

func (s *diskScene) expectBack(name string, disk oldDisk, before client.Status) {
	s.t.Helper()
	if !disk.renews {
		return
	}
	s.awaitStatus("to have a new incarnation of "+name, func(now client.Status) bool {
		return s.incarnation(now, name) == s.incarnation(before, name)+1
	})
}

func TestANodeThatComesBackWithAnOldDiskLosesNoCommitAndGivesNoStaleAnswer(t *testing.T) {
	for name, disk := range oldDisks() {
		t.Run(name, func(t *testing.T) {
			s := newDiskScene(t)
			victim, before := s.replicas()[0], s.awaitStatus("to answer", func(client.Status) bool { return true })
			image := disk.take(s, victim)
			s.commitWitnessed(victim)
			disk.putBack(s, victim, image)
			s.Restart(victim)
			s.expectBack(victim, disk, before)
			s.expectServing()
			s.expectWhole()

			// Now the victim and a stale replica would be a majority, and the only other that has the newest commits is cut off.
			replicas := s.replicas()
			victim, stale, keeper := replicas[0], replicas[1], replicas[2]
			before = s.awaitStatus("to answer", func(client.Status) bool { return true })
			image = disk.take(s, victim)
			s.replicas()
			s.Stop(stale)
			s.commitWitnessed(victim)
			s.Pause(keeper)
			disk.putBack(s, victim, image)
			s.Restart(stale, victim)
			s.expectRefusing(stale, victim, s.Names(replicas...)[0])
			s.Resume(keeper)
			s.expectBack(victim, disk, before)
			s.expectServing()
			s.expectWhole()
			harness.Eventually(t, "the old replicas to be deleted", func() error {
				if left, err := filepath.Glob(filepath.Join(s.Node(victim).Dir, "meta.former-*")); err != nil || len(left) > 0 {
					return fmt.Errorf("%v is left: %v", left, err)
				}
				return nil
			})
		})
	}
}

func TestAWholeClusterComesBackAsItWasAfterAKillOrAStop(t *testing.T) {
	s := newDiskScene(t)
	for _, end := range []func(...string){s.Kill, s.Stop, s.Stop, s.Kill} {
		s.commitWitnessed(s.replicas()[0])
		began := time.Now()
		end(s.Names()...)
		ended := time.Now()
		s.Restart(s.Names()...)
		s.expectServing()
		t.Logf("it ended in %v, and served %v later", ended.Sub(began), time.Since(ended))
	}
	s.expectWhole()
	for _, node := range s.awaitStatus("to be up", func(status client.Status) bool { return status.NodesUp == 7 }).Nodes {
		if node.Incarnation != 1 {
			t.Errorf("%s was taken for an old disk", node.Name)
		}
	}
}

func TestAClusterThatStoppedCleanlyGoesOnWithoutAVoterThatNeverReturns(t *testing.T) {
	s := newDiskSceneOf(t, restartsWithoutOne)
	replicas := s.replicas()
	root := s.awaitStatus("to have a root", func(status client.Status) bool { return len(status.RootReplicas) == 5 }).RootReplicas
	// It is a voter of the root too, unless the namespace lies on the three nodes that are not.
	gone := replicas[max(0, slices.IndexFunc(replicas, func(name string) bool { return slices.Contains(root, name) }))]
	for _, name := range replicas {
		s.commitWitnessed(name)
	}
	s.Stop(s.Names()...)
	s.Restart(s.Names(gone)...)
	s.expectServing()
	s.awaitStatus("to have a root again", func(status client.Status) bool { return status.RootLeader != "" })
}

func TestWithAVoterAwayAnotherRestartsAndWithTwoAwayTheLastWaits(t *testing.T) {
	s := newDiskSceneOf(t, restartsWithoutOne)
	replicas := s.replicas()
	s.Kill(replicas[0])
	for _, end := range []func(...string){s.Stop, s.Kill} {
		end(replicas[1])
		s.Restart(replicas[1])
		s.expectServing()
	}

	s.Restart(replicas[0])
	replicas = s.replicas()
	s.Kill(replicas...)
	s.Restart(replicas[2])
	s.expectRefusing(replicas[2])
	s.awaitStatus("to name both that it waits for, and to advise the removal of neither", func(status client.Status) bool {
		return slices.ContainsFunc(status.Problems, func(p client.Problem) bool {
			says := func(words string) bool { return strings.Contains(p.Message, words) }
			return p.Code == "GROUP_WAITING" && says("may be older than it looks") && says(replicas[0]) && says(replicas[1]) && !says("node rm")
		})
	})
	s.Restart(replicas[1])
	s.expectServing()
}

func (s *diskScene) awaitWaiting(words string) {
	s.t.Helper()
	s.awaitStatus("to say that it waits", func(status client.Status) bool {
		return slices.ContainsFunc(status.Problems, func(p client.Problem) bool {
			return p.Code == "GROUP_WAITING" && strings.Contains(p.Message, words)
		})
	})
}

// Of eight nodes, the three that are no voters of the root are its notaries.
func TestARootThatWaitsForAVoterTakesTheOperatorsWordThatItIsGone(t *testing.T) {
	s := newDiskSceneOf(t, restartsWithoutOne)
	replicas := s.replicas()
	root := s.awaitStatus("to have a root", func(status client.Status) bool { return len(status.RootReplicas) == 5 }).RootReplicas
	notary := s.Names(root...)[0]
	// The namespace must keep its majority.
	away := root[slices.IndexFunc(root, func(name string) bool { return !slices.Contains(replicas, name) })]
	s.Kill(s.Names()...)
	s.Restart(s.Names(away, notary)...)
	s.awaitWaiting("(root) for " + away)
	s.Varve("node", "rm", away).OK(t)
	s.Restart(notary)
	s.expectServing()
	s.awaitStatus("to be healthy without it", func(status client.Status) bool { return status.Health == "ok" && status.NodesUp == 7 })
}
