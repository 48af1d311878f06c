package admin

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/gateway"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestADrainedNodeIsNotRemovedUntilItsFallbacksHaveEnded(t *testing.T) {
	r := newRig(t)
	old := r.publish("cited")
	r.lose(r.supersede("cited", old), 0, 1, 2)
	r.lose(old, 1, 2)
	node := old.Shards[0].Node
	_, err := r.DrainNode(t.Context(), &varvepb.DrainNodeRequest{Name: nameOf(node), SeenEpoch: new(r.maps.Map().Epoch())})
	must(t, err)
	r.eventually("the namespace has heard of the drain", func() bool {
		drain, err := r.GetDrain(t.Context(), &varvepb.GetDrainRequest{Name: nameOf(node)})
		return err == nil && len(drain.Uncounted) == 0
	})
	r.wantWords(r.remove(node), "still draining, with shards of 1 packs")

	r.publish("cited")
	answer, _, err := r.meta.Query(t.Context(), r.ns, &pb.Query{Op: &pb.Query_Survey{Survey: &pb.Survey{Fallbacks: []byte{}, MostBytes: 1 << 20}}})
	must(t, err)
	for _, found := range answer.Fallbacks.Found {
		r.propose(&pb.Command{Op: &pb.Command_Relieve{Relieve: &pb.Relieve{Keys: [][]byte{found.Key}}}})
	}
	must(t, r.remove(node))
}

func TestANodeWithTheLastCopyInAFallbackIsNotRemovedThoughNoLossIsReported(t *testing.T) {
	r := newRig(t)
	old := r.publish("cited")
	r.lose(r.supersede("cited", old), 0, 1, 2)
	r.lose(old, 1, 2)
	r.markDown(old.Shards[0].Node)
	r.wantWords(r.remove(old.Shards[0].Node), "may be lost for good")
}

func TestAFallbackHoldsUpNoRemovalWhileItsBlockCanBeReadWithoutTheNode(t *testing.T) {
	t.Parallel()
	for _, left := range []string{"successor", "fallback"} {
		t.Run("from the "+left, func(t *testing.T) {
			r := newRig(t)
			old := r.publish("cited")
			fresh := r.supersede("cited", old)
			r.lose(old, 1)
			if r.lose(fresh, 0, 1); left == "successor" {
				r.lose(old, 2)
			} else {
				r.lose(fresh, 2)
			}
			r.markDown(old.Shards[0].Node)
			must(t, r.remove(old.Shards[0].Node))
			must(t, r.read("cited"))
		})
	}
}

func TestOkToStopSeesALossThatNothingHasReported(t *testing.T) {
	r := newRig(t)
	pack := r.publish("cited")
	r.wantLeaveToStop(pack.Shards[0], pack.Shards[1])
	r.lose(pack, 2)
	r.wantWords(r.whyNotStop(pack.Shards[0], pack.Shards[1]), "packs would become unreadable")
	r.wantLeaveToStop(pack.Shards[0])
	r.lose(pack, 1)
	r.wantWords(r.whyNotStop(pack.Shards[0]), "packs would become unreadable")
	// A pack that is lost already forbids nothing.
	r.lose(pack, 0)
	r.wantLeaveToStop(pack.Shards[0])
}

func TestOkToStopSeesALastCopyInAFallback(t *testing.T) {
	r := newRig(t)
	old := r.publish("cited")
	fresh := r.supersede("cited", old)
	r.lose(old, 1, 2)
	r.wantLeaveToStop(old.Shards[0])
	r.lose(fresh, 0, 1, 2)
	r.wantWords(r.whyNotStop(old.Shards[0]), "packs would become unreadable")
	r.wantWords(r.whyNotStop(old.Shards[1], old.Shards[0]), "packs would become unreadable")
}

// Nothing here moves the block again, as nothing can while too few stores are left for the pack that is lost.
func TestABlockReadsFromItsFallbackUntilItHasMovedAgain(t *testing.T) {
	r := newRig(t)
	old := r.publish("cited")
	fresh := r.supersede("cited", old)
	r.lose(fresh, 0, 1, 2)
	r.lose(old, 1, 2)
	must(t, r.read("cited"))

	r.reportAll(fresh)
	must(t, r.read("cited"))
	answer, _, err := r.meta.Query(t.Context(), r.ns, &pb.Query{Op: &pb.Query_ListLost{ListLost: &varvepb.ListLostRequest{}}})
	if must(t, err); len(answer.Lost.Files) != 1 || !answer.Lost.Files[0].MayReturn {
		t.Fatalf("a fallback has the file, and `lost` says %v", answer.Lost)
	}

	r.markDown(old.Shards[0].Node)
	if err := r.read("cited"); !errs.Is(err, errs.Unavailable) {
		t.Fatalf("the only copy is on a node that may return, and a read says %v", err)
	}
}

func TestACopyOfAFileThatOnlyAFallbackHasIsRefused(t *testing.T) {
	r := newRig(t)
	fresh := r.supersede("cited", r.publish("cited"))
	r.lose(fresh, 0, 1, 2)
	must(t, r.read("cited"))
	p, err := r.gateway.Begin(t.Context(), gateway.Destination{Namespace: r.ns.Name}, 0)
	must(t, err)
	defer p.Close()
	must(t, p.Add(&varvepb.Change{Path: "copy", Op: &varvepb.Change_Copy{Copy: &varvepb.Copy{From: "cited"}}}, nil))
	_, err = p.Commit(&varvepb.CommitOptions{})
	knownbug.Expect(t, "copy-from-a-fallback", errs.Is(err, errs.Damaged), "the copy of a file that reads is refused as damaged")
}
