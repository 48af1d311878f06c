package replicas

import (
	"log/slog"
	"sync"
	"testing"
	"time"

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

// The leader and the replica that leaves commit the removal, while the third answers heartbeats and syncs nothing.
// If the one that leaves were erased then, the leader's disk would be the only one with those entries.
func TestARemovedReplicaIsErasedOnlyOnceThoseThatRemainHaveCommittedWithoutIt(t *testing.T) {
	t.Parallel()
	mesh, log, listed := transporttest.New(t, 3), slog.New(slog.DiscardHandler), &clusterpb.ReplicaSet{Generation: 1, Epoch: 1}
	var ids []consensus.ReplicaID
	for node := uint32(1); node <= 3; node++ {
		ids = append(ids, consensus.NewReplicaID(mesh.Net(node).Self(), 1))
		listed.Replicas = append(listed.Replicas, &clusterpb.Replica{Id: uint64(ids[node-1])})
	}
	hosts, disks := make([]*consensus.Host, 3), []*disktest.FS{disktest.New(), disktest.New(), disktest.New()}
	for i := range hosts {
		host, err := consensus.Open(consensus.Config{
			FS: disks[i], Dir: "/meta", Net: mesh.Net(uint32(i + 1)), Log: log, MaxLogBytes: 1 << 20,
			Open: func(uint64, *tables.Reader) (consensus.Machine, error) { return emptyMachine{}, nil },
		})
		if err != nil || host.Found(cluster.RootGroup, ids, nil) != nil {
			t.Fatal("cannot found the group: ", err)
		}
		hosts[i] = host
		defer host.Close()
	}
	await := func(what string, holds func() bool) {
		for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("still waiting until %s", what)
			}
		}
	}
	leader := 0
	await("all follow a leader", func() bool {
		leader = (leader + 1) % 3
		status, _ := hosts[leader].Status(cluster.RootGroup)
		return len(status.CaughtUp) == 3
	})
	slow, leaving, synced := (leader+1)%3, (leader+2)%3, make(chan struct{})
	release := sync.OnceFunc(func() { close(synced) })
	defer release()
	disks[slow].SetHook(func(disktest.Op, string) error { <-synced; return nil })
	if err := hosts[leader].Remove(t.Context(), cluster.RootGroup, ids[leaving]); err != nil {
		t.Fatal(err)
	}

	listed.Replicas[leaving].Stage = cluster.Leaving
	m := cluster.NewMap(&clusterpb.Delta{Epoch: 1, Root: []uint64{uint64(ids[0]), uint64(ids[1]), uint64(ids[2])}, RootReplicaSet: listed})
	s := &Manager{self: ids[leader].Peer(), Config: Config{Host: hosts[leader], DownAfter: time.Second, Log: log}, reports: newReports()}
	strike := step{report, ids[leaving], clusterpb.Act_ACT_STRIKE}
	if err := s.take(t.Context(), m, cluster.RootGroup, strike); err == nil || len(s.reports.take()) > 0 {
		t.Fatal("it is to be erased while one disk alone of the others has its removal")
	}
	release()
	await("it is to be erased", func() bool {
		return s.take(t.Context(), m, cluster.RootGroup, strike) == nil && len(s.reports.take()) == 1
	})
}
