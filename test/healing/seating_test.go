package healing

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/test/harness"
)

// seatScene is a cluster with some namespaces, and the last version that was acknowledged in each.
type seatScene struct {
	*harness.Cluster
	t          *testing.T
	c          *client.Client
	namespaces []client.Namespace
	heads      []atomic.Uint64
}

func newSeatScene(t *testing.T, nodes, namespaces int) *seatScene {
	t.Parallel()
	s := &seatScene{Cluster: harness.Start(t, harness.Options{Nodes: nodes}), t: t, heads: make([]atomic.Uint64, namespaces)}
	s.c = s.Client()
	narrow := client.Settings{Stripe: client.Stripe{Data: 2, Parity: 1}, Copies: 2} // It leaves stores to spare.
	for i := range namespaces {
		ns, err := s.c.CreateNamespace(t.Context(), fmt.Sprint("tiles", i), client.CreateOptions{Settings: narrow})
		s.must(err)
		s.namespaces = append(s.namespaces, ns)
		s.must(s.commit(i))
	}
	return s
}

func (s *seatScene) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// commit checks that the version is the next, so that no commit was lost or applied twice.
func (s *seatScene) commit(i int) error {
	want := s.heads[i].Load() + 1
	put := client.Put("counter", client.Bytes(fmt.Append(nil, want)))
	outcome, err := s.c.Publish(s.t.Context(), s.namespaces[i].Name, []client.Change{put}, client.PublishOptions{})
	if err == nil && outcome.Version != want {
		err = fmt.Errorf("it made version %d, not %d", outcome.Version, want)
	}
	s.heads[i].Store(want)
	return err
}

// keepCommitting fails the test if any call fails before finish is called.
func (s *seatScene) keepCommitting() (finish func()) {
	var stopped atomic.Bool
	var writers sync.WaitGroup
	for i := range s.namespaces {
		writers.Go(func() {
			for pace := time.Tick(100 * time.Millisecond); !stopped.Load(); <-pace {
				if err := s.commit(i); err != nil {
					s.t.Errorf("a commit to %s: %v", s.namespaces[i].Name, err)
					return
				}
			}
		})
	}
	finish = func() { stopped.Store(true); writers.Wait() }
	s.t.Cleanup(finish)
	return finish
}

// seats counts, for each running node, the replicas that the directory lists, once all groups are whole on those nodes.
func (s *seatScene) seats() (map[string]int, error) {
	status, err := s.c.Status(s.t.Context())
	if err != nil {
		return nil, err
	}
	// A name does not tell a node's old disk from its new one, but the status does.
	if slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return strings.HasPrefix(p.Code, "GROUP_") }) {
		return nil, fmt.Errorf("there are the problems %v", status.Problems)
	}
	entries, err := s.c.ListNamespaces(s.t.Context())
	if err != nil {
		return nil, err
	}
	running, counts := s.Running(), map[string]int{}
	for _, group := range append(entries, client.NamespaceEntry{Name: "(root)", Replicas: status.RootReplicas}) {
		want := 3
		if group.Name == "(root)" {
			want = min(5, (len(running)-1)|1)
		}
		if len(group.Replicas) != want || slices.ContainsFunc(group.Replicas, func(name string) bool { return !slices.Contains(running, name) }) {
			return nil, fmt.Errorf("%s is on %v", group.Name, group.Replicas)
		}
		for _, name := range group.Replicas {
			counts[name]++
		}
	}
	for _, name := range running {
		if held := int(s.NodeMetric(name, "varve_replicas")); held != counts[name] {
			return nil, fmt.Errorf("%s holds %d replicas, and is listed for %d", name, held, counts[name])
		}
	}
	return counts, nil
}

func (s *seatScene) awaitWhole() {
	s.t.Helper()
	harness.Eventually(s.t, "whole groups", func() error { _, err := s.seats(); return err })
}

func (s *seatScene) even() error {
	if _, err := s.seats(); err != nil {
		return err
	}
	return s.CheckHomes(len(s.Running())/3, 0)
}

func TestADeadNodesReplicasAreReplacedAndItGetsItsShareBackWithNoFailedCall(t *testing.T) {
	s := newSeatScene(t, 9, 24)
	finish := s.keepCommitting()
	status, err := s.c.Status(t.Context())
	s.must(err)
	s.Kill(status.RootLeader)
	s.awaitWhole()
	s.Restart(status.RootLeader)
	harness.Eventually(t, "even shares", s.even)
	finish()

	// This outlasts the time for which a node is new, and a leader is left alone.
	const quiet = 6 * time.Second
	var moves float64
	var since time.Time
	harness.Eventually(t, "quiet", func() error {
		if now := s.Metric("varve_replicas_promoted_total") + s.Metric("varve_hand_overs_total"); now != moves {
			moves, since = now, time.Now()
		}
		if time.Since(since) < quiet {
			return fmt.Errorf("there have been %v moves and hand-overs", moves)
		}
		return s.even()
	})
}

func TestThreeNodesAreWipedInTurnAndNoCommitIsLost(t *testing.T) {
	s := newSeatScene(t, 3, 3)
	for _, name := range s.Names() {
		s.Kill(name)
		s.Wipe(name)
		s.Restart(name)
		harness.Eventually(t, "new replicas on "+name, func() error {
			if now := s.NodeMetric(name, "varve_replicas"); int(now) <= len(s.namespaces) {
				return fmt.Errorf("it has %v", now)
			}
			return nil
		})
		s.awaitWhole()
		for i := range s.namespaces {
			s.must(s.commit(i))
		}
	}
}

func TestAGatewayWithAnOldMapFindsAGroupThatHasLeftAllItsNodes(t *testing.T) {
	s := newSeatScene(t, 8, 1)
	peer, ns := s.Peer(), s.namespaces[0]
	peer.Namespace(ns.ID) // It hears of no change unless it asks.
	finish := s.keepCommitting()
	for _, name := range ns.Replicas {
		s.must(s.c.DrainNode(t.Context(), name))
	}
	harness.Eventually(t, "the founders to drop their replicas", func() error {
		for _, name := range ns.Replicas {
			if held := s.NodeMetric(name, "varve_replicas"); held > 0 {
				return fmt.Errorf("%s has %v", name, held)
			}
		}
		return nil
	})
	finish()
	if result := peer.Propose(ns.ID, &pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}); result.Error != nil {
		t.Fatal(result.Error)
	}
	s.awaitWhole()
}
