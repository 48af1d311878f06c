package healing

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// repairScene has copies, and stripes with small and large shards. Nothing is re-coded, so only repair changes a layout.
type repairScene struct {
	operator
	sizes map[string]int
}

func newRepairScene(t *testing.T, nodes, files int, serveArgs ...string) repairScene {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: nodes, ServeArgs: append(serveArgs, "--recode-after", "1h")})
	s := repairScene{operator{cluster, t, cluster.Client()}, map[string]int{"large": 3 << 20, "medium": 1 << 20}}
	// With five replicas, any two nodes may die.
	_, err := s.api.CreateNamespace(t.Context(), "tiles", client.CreateOptions{Replicas: 5})
	s.must(err)
	for i := range files {
		s.sizes[fmt.Sprint(i)] = 2000
	}
	for path, size := range s.sizes {
		s.must(s.put(path, s.content(path, size)))
	}
	return s
}

func (s repairScene) awaitCleanAudit() {
	s.t.Helper()
	harness.Eventually(s.t, "a clean audit", func() error {
		audit, err := s.api.Audit(s.t.Context(), "tiles")
		if err == nil && !audit.Clean {
			err = fmt.Errorf("%d faults: %v", audit.FaultCount, audit.Faults)
		}
		return err
	})
	for path, size := range s.sizes {
		s.must(s.check("", path, s.content(path, size)))
	}
}

func (s repairScene) awaitFirstReplacements() {
	s.t.Helper()
	harness.Eventually(s.t, "shards to be repaired", func() error {
		if s.Metric("varve_repaired_shards_total") == 0 {
			return errors.New("none has been")
		}
		return nil
	})
}

func (s repairScene) namespace() (ns client.Namespace) {
	s.t.Helper()
	harness.Eventually(s.t, "the namespace to answer", func() (err error) {
		ns, err = s.api.GetNamespace(s.t.Context(), "tiles")
		return err
	})
	return ns
}

func TestRepairGoesOnWhenItsLeaderDiesAndEndsWithEveryShardInPlace(t *testing.T) {
	// The budget makes the repair last some seconds.
	s := newRepairScene(t, 12, 300, "--repair-after", "1s", "--repair-budget", "512KiB")
	first := s.holders("large")[0]
	s.Kill(first)
	s.awaitFirstReplacements()
	leader := s.namespace().Leader
	s.Kill(leader)
	s.awaitCleanAudit()
	for path := range s.sizes {
		if holders := s.holders(path); slices.Contains(holders, first) || slices.Contains(holders, leader) {
			t.Fatalf("%s lies on %v, of which %s and %s are dead", path, holders, first, leader)
		}
	}
}

func TestACrashedStoreThatReturnsCostsOnlyTheShardsThatItLacks(t *testing.T) {
	// No node is ever marked down, so nothing but the crash calls for repair.
	s := newRepairScene(t, 9, 20, "--down-after", "1h")
	peer, id := s.Peer(), s.namespace().ID
	named := func() (shards []harness.Shard) {
		for path := range s.sizes {
			shards = append(shards, peer.Layout(id, "", path)...)
		}
		return shards
	}
	before, lost := named(), peer.Layout(id, "", "large")[0]
	s.Kill(lost.Node)
	s.must(os.Remove(filepath.Join(s.Node(lost.Node).Dir, "store", "large", lost.Name.String())))
	s.Restart(lost.Node)
	s.awaitCleanAudit()
	after := named()
	if replaced := slices.DeleteFunc(before, func(shard harness.Shard) bool { return slices.Contains(after, shard) }); !slices.Equal(replaced, []harness.Shard{lost}) {
		t.Errorf("%v were replaced, want only %v", replaced, lost)
	}
}
