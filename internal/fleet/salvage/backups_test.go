package salvage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/backuppb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestOnlyAForcedRecoveryGoesOnWhereABackupMayHaveHadMore(t *testing.T) {
	const group, end = 7, 5
	keeper, other := transport.Peer{Node: 1, Incarnation: 2}, transport.Peer{Node: 2, Incarnation: 1}
	oldDisk := transport.Peer{Node: 1, Incarnation: 1}
	for name, c := range map[string]struct {
		record  *clusterpb.Keepers
		had     uint64
		refusal string
	}{
		"every listed disk answers":    {&clusterpb.Keepers{}, end, "<nil>"},
		"every store has a replica":    {&clusterpb.Keepers{Lack: clusterpb.Lack_LACK_OF_STORES, Incomplete: true}, end, "<nil>"},
		"a former keeper is silent":    {&clusterpb.Keepers{Former: []uint32{cluster.DiskNumber(other)}}, end, "no answer from n2,"},
		"a keeper's disk was replaced": {&clusterpb.Keepers{Former: []uint32{cluster.DiskNumber(oldDisk)}}, end, "may have been on n1,"},
		"a keeper's files have rotted": {&clusterpb.Keepers{}, end + 1, "may have been on n1,"},
		"a lone keeper has all it had": {&clusterpb.Keepers{ReachedAlone: end}, end, "<nil>"},
		"a lone keeper has gone back":  {&clusterpb.Keepers{ReachedAlone: end + 1}, end, "on an old disk"},
		"the backup was given up":      {&clusterpb.Keepers{Incomplete: true}, end, "none has caught up since on n1;"},
	} {
		c.record.Current = []uint32{cluster.DiskNumber(keeper)}
		m := cluster.NewMap(&clusterpb.Delta{
			Nodes:      []*clusterpb.Node{{Id: 1, Name: "n1", Incarnation: 2, Store: true}, {Id: 2, Name: "n2", Incarnation: 1}},
			Namespaces: []*clusterpb.Namespace{{Id: group, Keepers: c.record}},
		})
		found := backups{keeper: m.Node(1), end: &clusterpb.BackupEnd{Index: end}}
		found.account(m, group, map[transport.Peer]*backuppb.Holding{keeper: {Index: end, Had: c.had}})
		survivors := findings{{node: m.Node(2)}}
		if got, forced := found.check("tiles", survivors, false), found.check("tiles", survivors, true); !strings.Contains(fmt.Sprint(got), c.refusal) || forced != nil {
			t.Errorf("where %s, a recovery gives %v, and a forced one %v", name, got, forced)
		}
	}
}

func TestANamespaceThatHasNeverHadABackupNeedsForceWhereAStoreCouldHaveOne(t *testing.T) {
	const group = 7
	for _, hasStore := range []bool{true, false} {
		m := cluster.NewMap(&clusterpb.Delta{
			Nodes:      []*clusterpb.Node{{Id: 1, Name: "n1", Incarnation: 1, Store: hasStore}, {Id: 2, Name: "n2", Incarnation: 1}},
			Namespaces: []*clusterpb.Namespace{{Id: group}},
		})
		var found backups
		found.account(m, group, map[transport.Peer]*backuppb.Holding{cluster.Peer(m.Node(1)): {}})
		if got := found.check("tiles", findings{{node: m.Node(2)}}, false); strings.Contains(fmt.Sprint(got), "--force") != hasStore {
			t.Errorf("with a store: %v, the recovery gives %v", hasStore, got)
		}
	}
}

func TestARecoveryNeedsForceIfTheOnlyKeeperMayBeOnAnOldDisk(t *testing.T) {
	const group = 7
	keeper := transport.Peer{Node: 1, Incarnation: 1}
	m := cluster.NewMap(&clusterpb.Delta{
		Nodes:      []*clusterpb.Node{{Id: 1, Name: "n1", Incarnation: 1, Store: true}, {Id: 2, Name: "n2", Incarnation: 1}},
		Namespaces: []*clusterpb.Namespace{{Id: group, Keepers: &clusterpb.Keepers{Current: []uint32{cluster.DiskNumber(keeper)}}}},
	})
	for _, mayBeOld := range []bool{true, false} {
		found := backups{keeper: m.Node(1), end: &clusterpb.BackupEnd{Index: 5}}
		found.account(m, group, map[transport.Peer]*backuppb.Holding{keeper: {Index: 5, MayBeOld: mayBeOld}})
		if got := found.check("tiles", findings{{node: m.Node(2)}}, false); strings.Contains(fmt.Sprint(got), "--force") != mayBeOld {
			t.Errorf("the keeper may be old: %v, and the recovery gives %v", mayBeOld, got)
		}
	}
}

func TestAKeeperThatWasGivenAReplicaIsNotSaidToHaveANewerBackup(t *testing.T) {
	const group = 7
	former := &clusterpb.Node{Id: 1, Name: "n1", Incarnation: 1, Store: true}
	replica := uint64(cluster.Replica(former, 1))
	m := cluster.NewMap(&clusterpb.Delta{
		Nodes: []*clusterpb.Node{former, {Id: 2, Name: "n2", Incarnation: 1}},
		Namespaces: []*clusterpb.Namespace{{
			Id: group, Replicas: []uint64{replica}, ReplicaSet: &clusterpb.ReplicaSet{Replicas: []*clusterpb.Replica{{Id: replica}}},
			Keepers: &clusterpb.Keepers{Lack: clusterpb.Lack_LACK_OF_STORES, Incomplete: true, Former: []uint32{cluster.DiskNumber(cluster.Peer(former))}},
		}},
	})
	var found backups
	found.account(m, group, nil)
	if err := found.check("tiles", findings{{node: m.Node(2)}}, false); err != nil {
		t.Error(err)
	}
	if got := found.check("tiles", nil, false); !strings.Contains(fmt.Sprint(got), "n1 may have a backup") {
		t.Errorf("with no survivor, the recovery gives %v", got)
	}
}
