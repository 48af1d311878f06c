package host

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// withWrongRowsAndTheirCopy has the file "ghost" on node 1 and on node 2, which took a snapshot of it. Node 3 has "real", and has crashed
// since they compared.
func withWrongRowsAndTheirCopy(t *testing.T, test func(g *trio)) {
	withPreparedTrio(t, func(g *trio) {
		g.compareEvery, g.seed = 20*time.Second, func(node uint32, batch *tables.Batch) {
			machine, err := namespace.Open(&batch.Reader)
			entry := namespace.NewEntry(level.Newest, 0, route.Encode(emptyFiles(0, "same", map[bool]string{true: "real", false: "ghost"}[node == 3])))
			if err != nil || machine.Apply(batch, 1, route.Encode(entry)).Error != nil {
				g.t.Fatalf("the files were not made: %v", err)
			}
			if machine.Finish(batch); node == 2 {
				batch.Put([]byte("\x00copied"), &consensuspb.Copied{Origin: g.ns.Replicas[0]})
			}
		}
	}, func(g *trio) {
		defer g.openNotaries()()
		time.Sleep(2 * g.compareEvery)
		if read, write := g.locateCode("same"), g.createIfAbsent(1, "same"); read != "" || write != errs.Conflict {
			g.t.Errorf("of a file that all three have, a read gave %q and a write %q", read, write)
		}
		g.nets[3].Close()
		time.Sleep(2 * g.compareEvery)
		test(g)
	})
}

func TestWrongRowsAndTheirCopyGiveNoAnswerWhileTheRightReplicaIsAway(t *testing.T) {
	withWrongRowsAndTheirCopy(t, func(g *trio) {
		for i, path := range []string{"ghost", "real"} {
			if code := g.locateCode(path); code != errs.Unavailable {
				g.t.Errorf("a read of %q gave %q", path, code)
			}
			for _, led := range []bool{true, false} {
				if answer := g.client.QueryStale(g.t.Context(), g.ns, locating("v1", path), led); answer != nil {
					g.t.Errorf("the replicas themselves gave %v", answer)
				}
			}
			if code := g.createIfAbsent(byte(2+i), path); code != errs.Unknown {
				g.t.Errorf("to create %q, if it is absent, gave %q", path, code)
			}
		}
	})
}

func TestAReplicaAndItsCopyGoOnAtOnceWhenTheThirdIsRemoved(t *testing.T) {
	withWrongRowsAndTheirCopy(t, func(g *trio) {
		status, _ := g.hosts[1].Status(g.ns.Id)
		if err := g.hosts[status.Leader.Peer().Node].Remove(g.t.Context(), g.ns.Id, consensus.ReplicaID(g.ns.Replicas[2])); err != nil {
			g.t.Fatal(err)
		}
		if read, write := g.locateCode("ghost"), g.createIfAbsent(2, "new"); read != "" || write != "" {
			g.t.Errorf("a read gave %q and a write %q", read, write)
		}
	})
}
