package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

const tilesGroup = 7

// allFollowed has the root on n1. The namespace has replicas on n1 and n2, which were seen risen at entries 10 and 12, and its backup on n3.
func allFollowed() (*clusterpb.Delta, surveys) {
	delta := &clusterpb.Delta{RootReplicaSet: &clusterpb.ReplicaSet{}}
	ns := &clusterpb.Namespace{Id: tilesGroup, Name: "tiles", ReplicaSet: &clusterpb.ReplicaSet{}}
	for id := uint32(1); id <= 3; id++ {
		delta.Nodes = append(delta.Nodes, &clusterpb.Node{Id: id, Incarnation: 1, Name: fmt.Sprint("n", id), Meta: true, Store: true})
	}
	for _, node := range delta.Nodes[:2] {
		ns.ReplicaSet.Replicas = append(ns.ReplicaSet.Replicas, &clusterpb.Replica{Id: uint64(cluster.Replica(node, 1)), Stage: cluster.Voter})
	}
	delta.Namespaces, delta.RootReplicaSet.Replicas = []*clusterpb.Namespace{ns}, ns.ReplicaSet.Replicas[:1]
	delta.Root = []uint64{ns.ReplicaSet.Replicas[0].Id}
	return delta, surveys{
		1: {Replicas: []*fleetpb.ReplicaLevel{{Group: tilesGroup, RisenIndex: 10}, {Group: cluster.RootGroup, RisenIndex: 5}}},
		2: {Replicas: []*fleetpb.ReplicaLevel{{Group: tilesGroup, RisenIndex: 12}}},
		3: {BackupBases: map[uint64]uint64{tilesGroup: 10}},
	}
}

func TestWhatAFinishWaitsFor(t *testing.T) {
	for want, change := range map[string]func(surveys){
		"":                            func(surveys) {},
		"node n2":                     func(s surveys) { delete(s, 2) },
		"the replica of (root) on n1": func(s surveys) { s[1].Replicas[1].RisenIndex = 0 },
		"the replica of tiles on n2":  func(s surveys) { s[2].Replicas[0].RisenIndex = 0 },
		"the replica of tiles on n1":  func(s surveys) { s[1].Replicas = s[1].Replicas[1:]; s[3].BackupBases[tilesGroup] = 12 },
		"the notaries of tiles":       func(s surveys) { s[2].Replicas[0].OlderNotaries = true },
		"the removal of tiles":        func(s surveys) { s[2].Replicas[0].Sealed = true },
		"the backup of tiles on n3":   func(s surveys) { s[3].BackupBases[tilesGroup] = 9 },
	} {
		for _, removed := range []bool{false, true} {
			delta, s := allFollowed()
			ns := delta.Namespaces[0]
			change(s)
			awaited := groups(cluster.NewMap(delta))
			want := want
			if removed {
				ns.Tombstone = &clusterpb.Tombstone{}
			}
			if removed && strings.Contains(want, "tiles") {
				want = ""
			}
			if got := describeLeft(leftBehind(cluster.NewMap(delta), awaited, s)); got != want {
				t.Errorf("it waits for %q, want %q (removed meanwhile: %v)", got, want, removed)
			}
		}
	}
}

// The root records that there is no backup while the only keeper drains. If the drain is called off, the backup goes on from its old base.
func TestAFinishWaitsForAnOldBackupOnADrainingKeeperButNotForOneBesideAReplica(t *testing.T) {
	delta, s := allFollowed()
	delta.Nodes[2].Draining = true
	delta.Namespaces[0].Keepers = &clusterpb.Keepers{Lack: clusterpb.Lack_LACK_OF_STORES}
	s[2].BackupBases, s[3].BackupBases[tilesGroup] = map[uint64]uint64{tilesGroup: 9}, 9
	m := cluster.NewMap(delta)
	if got, want := describeLeft(leftBehind(m, groups(m), s)), "the backup of tiles on n3"; got != want {
		t.Errorf("it waits for %q, want %q", got, want)
	}
}
