package collect

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAFaultThatIsFoundBeforeItsPackEntersIsReportedAfterwards(t *testing.T) {
	r := newRig(t)
	ns := r.create("tiles", 1<<20)
	data := random(2 * store.SmallBytes) // so that each shard has a file of its own
	lease := r.propose(ns, &pb.Command{Op: &pb.Command_Reserve{Reserve: &pb.Reserve{LifeMs: 600_000, NeedBytes: 1 << 20}}}).Lease
	pack := &blockpb.Pack{
		Id: &blockpb.PackId{Lease: lease.Id, Writer: 1, Number: 1}, Scheme: &block.Scheme{Data: 1, Parity: 2}, Blocks: []*blockpb.Block{block.Describe(data)},
	}
	must(t, r.packs.Write(t.Context(), ns.Id, pack, data))
	node := pack.Shards[0].Node
	files, err := filepath.Glob(filepath.Join(r.dirs[node], "large", "*"))
	must(t, err)
	must(t, os.Remove(files[0]))
	_, err = r.stores[node].List(block.ShardName{}, 10) // It misses the file, and drops the row: no scrub will find it again.
	must(t, err)
	running := r.run(node, node+1, func(*Config) {})[0]
	r.eventually("the fault has been reported", func() bool { return running.collector.faults.Load() > 0 })

	put := &pb.Change{Change: &varvepb.Change{Path: "a", Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}, Blocks: pack.Blocks}
	r.propose(ns, &pb.Command{
		Request: &varvepb.RequestId{BirthMs: lease.RenewedMs, Nonce: random(16)},
		Op:      &pb.Command_Commit{Commit: &pb.Commit{Changes: []*pb.Change{put}, Packs: []*blockpb.Pack{pack}, Protection: block.Replicated}},
	})
	r.eventually("the shard is marked", func() bool { return slices.ContainsFunc(r.packOf(ns, "", "a").Shards, (*blockpb.Shard).GetFaulty) })
	r.endLease(ns, pack)
	r.eventually("the store has let go of the fault", func() bool { return len(r.stores[node].Faults()) == 0 })
}
