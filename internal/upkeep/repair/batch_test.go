package repair

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/repairpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestRepairGoesOnWhileUploadsHoldAllTheRoomForStaging(t *testing.T) {
	r := newRig(t, 5)
	ns := r.create("tiles", stripe(2, 2), 3)
	r.eventually("the gateway's lease has ended", func() bool {
		answer, _, err := r.meta.Query(t.Context(), ns.Namespace, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}})
		return err == nil && answer.Description.StagedBytes == 0
	})
	for bytes := uint64(1 << 40); bytes > 0; {
		reserve := &pb.Reserve{LifeMs: uint64(time.Hour.Milliseconds()), NeedBytes: bytes}
		if _, err := r.config(leaderNode).propose(t.Context(), ns.Id, &pb.Command{Op: &pb.Command_Reserve{Reserve: reserve}}); err != nil {
			bytes /= 2
		}
	}
	r.destroy(r.packOf(ns, "0").Shards[0].Node)
	r.startWorkers(ample)
	r.startLeader(time.Hour)
	r.awaitMended(ns)
	r.wantWhole(ns)
}

func TestABlockOnTheLastNodeOfALostPackIsSaved(t *testing.T) {
	r := newRig(t, 7)
	ns := r.create("tiles", stripe(2, 2), 0)
	r.publish(ns, fileBytes, "first", "second")
	r.startMovers()
	for _, shard := range r.placeOf(ns, "first").Pack.Shards[1:] {
		r.destroy(shard.Node)
	}
	r.startWorkers(ample)
	r.startLeader(time.Hour)
	r.eventually("the first file has a new pack", func() bool { return r.placeOf(ns, "first").Pack.Size == fileBytes })
	r.wantFile(ns, "first")
}

func TestABatchStopsWaitingForAStoreOnceItIsMarkedDown(t *testing.T) {
	r := newRig(t, 1)
	asked, failed := make(chan struct{}), make(chan error, 1)
	r.mesh.Net(firstStore).Handle(kindBatch, func(transport.Peer, []byte, transport.Reply) { close(asked) })
	c := &batch{planner: &planner{Config: r.config(leaderNode)}}
	go func() {
		_, err := c.call(t.Context(), cluster.Peer(r.maps.Map().Node(firstStore)), nil)
		failed <- err
	}()
	<-asked
	r.update(firstStore, &clusterpb.UpdateNode{Down: new(true)})
	if err := <-failed; !errors.Is(err, context.Canceled) {
		t.Errorf("the call ended with %v, and not because it was given up", err)
	}
}

func TestAJobThatAStoreFailedIsAFailureAndOneThatWasNeverBegunIsNot(t *testing.T) {
	r := newRig(t, 7)
	ns := r.create("tiles", stripe(2, 2), 1)
	p := newPlanner(r.config(leaderNode))
	defer p.leases.Close()
	c, need := &batch{planner: p, group: ns.Id}, &pb.Need{Pack: r.packOf(ns, "0"), Shards: []uint32{0}, Rank: 1}
	c.enlist([]*pb.Need{need, need, need})
	c.tasks[0].outcome = &repairpb.Outcome{Kind: repairpb.Outcome_KIND_UNWRITTEN, Store: c.tasks[0].job.Shards[0].Node}
	c.sort()
	if c.countLeft(nil); len(c.tasks) != 3 || c.tally.failed != 1 || c.tally.postponed != 2 {
		t.Errorf("%d tasks are left, and count as %+v", len(c.tasks), c.tally)
	}
}

func TestAPackThatWasCollectedUnderItsRepairIsNoFailureAndOneThatIsLostIs(t *testing.T) {
	r := newRig(t, 5)
	ns := r.create("tiles", stripe(1, 2), 2)
	collected, lost := r.packOf(ns, "0"), r.packOf(ns, "1")
	_, err := r.gateway.Commits.UpdateNamespace(t.Context(), &varvepb.UpdateNamespaceRequest{Name: ns.Name, Settings: &varvepb.Settings{KeepVersions: new(uint64(1))}})
	must(t, err)
	r.publish(ns, fileBytes, "0")
	r.eventually("the first pack is garbage", func() bool {
		judge := &pb.Judge{Names: block.NameOf(ns.Id, collected, collected.Shards[0]).Append(nil)}
		answer, _, err := r.meta.Query(t.Context(), ns.Namespace, &pb.Query{Op: &pb.Query_Judge{Judge: judge}})
		return err == nil && answer.Verdicts[0] == pb.Verdict_VERDICT_ERASE
	})
	r.startWorkers(ample)
	config := r.config(leaderNode)
	config.Server = r.server
	p := newPlanner(config)
	defer p.leases.Close()
	rebuild := func(pack *blockpb.Pack) tally {
		for place := range pack.Shards {
			r.forget(ns, pack, place)
		}
		c := &batch{planner: p, group: ns.Id}
		c.enlist([]*pb.Need{{Pack: pack, Shards: []uint32{0}, Rank: 1}})
		c.run(t.Context())
		return c.tally
	}
	if got := rebuild(collected); got != (tally{postponed: 1}) {
		t.Errorf("the pack that was collected counts as %+v", got)
	}
	if got := rebuild(lost); got.failed != 1 || !errs.Is(got.cause, errs.Damaged) {
		t.Errorf("the pack that is lost counts as %+v", got)
	}
}
