package replicas

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

type emptyMachine struct{}

func (emptyMachine) Apply(*tables.Batch, uint64, []byte) any { return nil }
func (emptyMachine) Finish(*tables.Batch)                    {}
func (emptyMachine) Applied()                                {}

func eventually(t *testing.T, what string, holds func() bool) {
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

// foundOnThree returns a root whose three voters keep pace.
func foundOnThree(t *testing.T) (hosts []*consensus.Host, disks []*disktest.FS, ids []consensus.ReplicaID, listed *clusterpb.ReplicaSet, leader int) {
	mesh, log, listed := transporttest.New(t, 3), slog.New(slog.DiscardHandler), &clusterpb.ReplicaSet{Generation: 1, Epoch: 1}
	for node := uint32(1); node <= 3; node++ {
		ids = append(ids, consensus.NewReplicaID(mesh.Net(node).Self(), 1))
		listed.Replicas = append(listed.Replicas, &clusterpb.Replica{Id: uint64(ids[node-1])})
	}
	hosts, disks = make([]*consensus.Host, 3), []*disktest.FS{disktest.New(), disktest.New(), disktest.New()}
	for i := range hosts {
		host, err := consensus.Open(consensus.Config{
			FS: disks[i], Dir: "/meta", Net: mesh.Net(uint32(i + 1)), Log: log, MaxLogBytes: 1 << 20,
			Open: func(uint64, *tables.Reader) (consensus.Machine, error) { return emptyMachine{}, nil },
		})
		if err != nil || host.Found(cluster.RootGroup, ids, nil) != nil {
			t.Fatal("cannot found the group: ", err)
		}
		hosts[i] = host
		t.Cleanup(func() { _ = host.Close() })
	}
	eventually(t, "all follow a leader", func() bool {
		leader = (leader + 1) % 3
		status, _ := hosts[leader].Status(cluster.RootGroup)
		return len(status.CaughtUp) == 3
	})
	return hosts, disks, ids, listed, leader
}

// The leader and the replica that leaves commit the removal, while the third answers heartbeats and syncs nothing.
// If the one that leaves were erased then, the leader's disk would be the only one with those entries.
func TestARemovedReplicaIsErasedOnlyOnceThoseThatRemainHaveCommittedWithoutIt(t *testing.T) {
	t.Parallel()
	hosts, disks, ids, listed, leader := foundOnThree(t)
	slow, leaving, synced := (leader+1)%3, (leader+2)%3, make(chan struct{})
	release := sync.OnceFunc(func() { close(synced) })
	defer release()
	disks[slow].SetHook(func(disktest.Op, string) error { <-synced; return nil })
	if err := hosts[leader].Remove(t.Context(), cluster.RootGroup, ids[leaving]); err != nil {
		t.Fatal(err)
	}

	listed.Replicas[leaving].Stage = cluster.Leaving
	m := cluster.NewMap(&clusterpb.Delta{Epoch: 1, Root: []uint64{uint64(ids[0]), uint64(ids[1]), uint64(ids[2])}, RootReplicaSet: listed})
	s := &Manager{self: ids[leader].Peer(), Config: Config{Host: hosts[leader], DownAfter: time.Second, Log: slog.New(slog.DiscardHandler)}, reports: newReports()}
	remove := step{report, ids[leaving], clusterpb.Act_ACT_REMOVE}
	if err := s.take(t.Context(), m, cluster.RootGroup, remove); err == nil || len(s.reports.take()) > 0 {
		t.Fatal("it is to be erased while one disk alone of the others has its removal")
	}
	release()
	eventually(t, "it is to be erased", func() bool {
		return s.take(t.Context(), m, cluster.RootGroup, remove) == nil && len(s.reports.take()) == 1
	})
}

type slowDisk struct{}

func (slowDisk) Slowness() cluster.Slowness { return cluster.SlowLogDisk }
func (slowDisk) Changed() <-chan struct{}   { return nil }

func TestASlowLeaderHandsOverBeforeItMovesAReplicaUnlessNoHeirTakesOver(t *testing.T) {
	t.Parallel()
	hosts, _, ids, listed, leader := foundOnThree(t)
	delta := &clusterpb.Delta{Epoch: 1, RootReplicaSet: listed}
	for _, id := range ids {
		delta.Root = append(delta.Root, uint64(id))
		delta.Nodes = append(delta.Nodes, &clusterpb.Node{Id: id.Peer().Node, Incarnation: id.Peer().Incarnation, Meta: true})
	}
	newcomer := consensus.NewReplicaID(transport.Peer{Node: 4, Incarnation: 1}, 2)
	listed.Generation, listed.Replicas = 2, append(listed.Replicas, &clusterpb.Replica{Id: uint64(newcomer), Stage: cluster.Learner})
	m := cluster.NewMap(delta)
	// A crowded machine may hold an election at any time, so only a look within one term counts.
	firstStep := func(failedHandOvers int) (taken action) {
		eventually(t, "a leader takes a step", func() bool {
			leader = (leader + 1) % 3
			u := newReconciler(&Manager{self: ids[leader].Peer(), reports: newReports(), Config: Config{
				Host: hosts[leader], Pace: slowDisk{}, LowOnRoom: func(uint32) bool { return false }, DownAfter: time.Second, Log: slog.New(slog.DiscardHandler),
			}})
			status, _ := u.leading(cluster.RootGroup)
			c := &charge{group: cluster.RootGroup, id: ids[leader], term: status.Term, turn: failedHandOvers}
			u.charges[c.group] = c
			u.look(t.Context(), m)
			u.running.Wait()
			taken = c.doing.action
			return c.busy && c.term == status.Term
		})
		return taken
	}
	if taken := firstStep(0); taken != handOver {
		t.Fatalf("its first step is %q", taken)
	}
	if taken := firstStep(2); taken != add {
		t.Fatalf("with both heirs tried, its step is %q", taken)
	}
}
