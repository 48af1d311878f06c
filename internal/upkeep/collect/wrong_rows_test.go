package collect

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// The wrong replica does the round without leading, so that no objection has to come in time.
func TestAPreviousCopyDoesNotEndOnTheWordOfRowsThatLackItsBlock(t *testing.T) {
	r, data := newRig(t), random(1<<10)
	ns := r.create("tiles", 1<<20)
	r.commit(ns, files{"cited": data})
	old, cited := r.packOf(ns, "", "cited"), block.Describe(data)
	lease := r.propose(ns, &pb.Command{Op: &pb.Command_Reserve{Reserve: &pb.Reserve{LifeMs: 600_000, NeedBytes: 1 << 10}}}).Lease
	fresh := &blockpb.Pack{Id: &blockpb.PackId{Lease: lease.Id, Writer: 1, Number: 1}, Scheme: old.Scheme, Blocks: []*blockpb.Block{cited}}
	must(t, r.packs.Write(t.Context(), ns.Id, fresh, append(make([]byte, 0, block.CodedBytes(old.Scheme, len(data))), data...)))
	r.propose(ns, &pb.Command{Op: &pb.Command_Swap{Swap: &pb.Swap{Packs: []*blockpb.Pack{fresh}, From: []*blockpb.PackId{old.Id}}}})
	r.eachShard(ns.Id, fresh, (*store.Store).Trash)
	r.eachShard(ns.Id, fresh, func(s *store.Store, names []block.ShardName) error {
		_, err := s.Purge(names)
		return err
	})

	plan := &pb.Survey{PreviousCopies: []byte{}, MostBytes: releasingBytes}
	query, odd := &pb.Query{Op: &pb.Query_Survey{Survey: plan}}, uint32(firstMeta)
	before, leader, err := r.meta.Query(t.Context(), ns, query)
	if must(t, err); leader == odd {
		odd++
	}
	hasPreviousCopy := func() bool {
		answer, err := r.servers[odd].Ask(ns.Id, query)
		return err == nil && len(answer.PreviousCopies.Found) == 1
	}
	r.eventually("the replica has the previous copy", hasPreviousCopy)
	r.stopServer(odd)
	db, err := tables.Open(tables.Options{FS: r.disks[odd], Dir: "meta/tables", Parts: schema.Parts()})
	must(t, err)
	batch := db.Batch(ns.Id)
	batch.Delete(append([]byte("b"), cited.Sha256...))
	must(t, batch.Commit())
	batch.Close()
	must(t, db.Flush(t.Context()))
	must(t, db.Close())
	r.startServer(odd)
	r.eventually("it has it again", hasPreviousCopy)

	r.run(firstStore, gatewayNode, nil)
	wrong := newRewriter(r.config(odd))
	defer wrong.mover.leases.Close()
	_, err = wrong.releaseCopies(t.Context(), ns, &turn{plan: plan.CloneVT(), state: &state{}})
	r.eventually("the previous copies are listed", func() bool {
		after, _, failed := r.meta.Query(t.Context(), ns, query)
		if found := after.GetPreviousCopies().GetFound(); failed == nil && (len(found) == 0 || string(found[0].Key) != string(before.PreviousCopies.Found[0].Key)) {
			t.Fatalf("the block's last copy was given up, in a round that gave %v", err)
		}
		return failed == nil
	})
}
