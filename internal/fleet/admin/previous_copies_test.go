package admin

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/internal/upkeep/confirm"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestADrainedNodeIsNotRemovedUntilItsPreviousCopiesHaveEnded(t *testing.T) {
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
	answer, _, err := r.meta.Query(t.Context(), r.ns, &pb.Query{Op: &pb.Query_Survey{Survey: &pb.Survey{PreviousCopies: []byte{}, MostBytes: 1 << 20}}})
	must(t, err)
	for _, found := range answer.PreviousCopies.Found {
		r.propose(&pb.Command{Op: &pb.Command_ReleaseCopies{ReleaseCopies: &pb.ReleaseCopies{Keys: [][]byte{found.Key}}}})
	}
	must(t, r.remove(node))
}

func TestANodeWithAPreviousCopyThatIsTheLastIsNotRemovedThoughNoLossIsReported(t *testing.T) {
	r := newRig(t)
	old := r.publish("cited")
	r.lose(r.supersede("cited", old), 0, 1, 2)
	r.lose(old, 1, 2)
	r.markDown(old.Shards[0].Node)
	r.wantWords(r.remove(old.Shards[0].Node), "may be lost for good")
}

func TestAPreviousCopyHoldsUpNoRemovalWhileItsBlockCanBeReadWithoutTheNode(t *testing.T) {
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

// loseKnown is lose, as it is once a scrub or a read has met the shards.
func (r *rig) loseKnown(pack *blockpb.Pack, places ...int) {
	r.lose(pack, places...)
	for _, place := range places {
		r.propose(&pb.Command{Op: &pb.Command_Report{Report: &pb.Report{Names: block.NameOf(r.ns.Id, pack, pack.Shards[place]).Append(nil)}}})
	}
}

func TestOkToStopSeesEachLossThatIsKnown(t *testing.T) {
	r := newRig(t)
	pack := r.publish("cited")
	r.wantLeaveToStop(pack.Shards[0], pack.Shards[1])
	r.loseKnown(pack, 2)
	r.wantWords(r.whyNotStop(pack.Shards[0], pack.Shards[1]), "packs would become unreadable")
	r.wantLeaveToStop(pack.Shards[0])
	r.loseKnown(pack, 1)
	r.wantWords(r.whyNotStop(pack.Shards[0]), "packs would become unreadable")
	// A pack that is lost already forbids nothing.
	r.loseKnown(pack, 0)
	r.wantLeaveToStop(pack.Shards[0])
}

func TestOkToStopDoesNotGiveUpALastCopyThatItsStoreFailsToAnswerFor(t *testing.T) {
	r := newRig(t)
	old := r.publish("cited")
	r.loseKnown(r.supersede("cited", old), 0, 1, 2)
	r.loseKnown(old, 1, 2)
	last := old.Shards[0].Node
	stop := removal{Fleet: r.Fleet, nodes: []uint32{last}, answered: r.callOut(r.maps.Map()).answered}
	r.mesh.Stop(last)
	if count, err := stop.lastPreviousCopies(t.Context(), r.ns); count == 0 {
		t.Fatalf("no pack needs the node (%v)", err)
	}
}

func TestOkToStopSeesAPreviousCopyThatIsTheLast(t *testing.T) {
	r := newRig(t)
	old := r.publish("cited")
	fresh := r.supersede("cited", old)
	r.loseKnown(old, 1, 2)
	r.wantLeaveToStop(old.Shards[0])
	r.loseKnown(fresh, 0, 1, 2)
	r.wantWords(r.whyNotStop(old.Shards[0]), "packs would become unreadable")
	r.wantWords(r.whyNotStop(old.Shards[1], old.Shards[0]), "packs would become unreadable")
}

// Nothing here moves the block again, as nothing can while too few stores are left for the pack that is lost.
func TestABlockReadsFromItsPreviousCopyUntilItHasMovedAgain(t *testing.T) {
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

func (r *rig) commitChange(change *varvepb.Change) error {
	p, err := r.gateway.Commits.Begin(r.t.Context(), commit.Destination{Namespace: r.ns.Name}, 0)
	must(r.t, err)
	defer p.Close()
	must(r.t, p.Add(change, nil))
	_, err = p.Commit(&varvepb.CommitOptions{})
	return err
}

func TestAFileThatOnlyAPreviousCopyHasIsUnavailableToACopyAndNotDamaged(t *testing.T) {
	t.Parallel()
	copied := &varvepb.Change{Path: "copy", Op: &varvepb.Change_Copy{Copy: &varvepb.Copy{From: "cited", FromRef: "v1"}}}
	restored := &varvepb.Change{Recursive: true, Op: &varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: "v1"}}}
	for _, want := range []string{errs.Unavailable, errs.Damaged} {
		t.Run(want, func(t *testing.T) {
			r := newRig(t)
			old := r.publish("cited")
			r.lose(r.supersede("cited", old), 0, 1, 2)
			must(t, r.read("cited"))
			must(t, r.commitChange(&varvepb.Change{Path: "cited", Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}}))
			if want == errs.Damaged {
				r.lose(old, 0, 1, 2)
			}
			for _, change := range []*varvepb.Change{copied, restored} {
				if err := r.commitChange(change.CloneVT()); !errs.Is(err, want) {
					t.Errorf("%v is told %v", change, err)
				}
			}
			// A transaction's commit has only the stores' word to go by.
			asker := confirm.Asker{Meta: r.meta, Packs: packs.New(r.net, r.maps, block.NewBuffers(0))}
			word, err := asker.Sound(t.Context(), r.ns, &pb.ListReferences{Changes: []*pb.Change{{Change: copied}}})
			if must(t, err); word.GetCode() != want {
				t.Errorf("the stores' word is %v", word)
			}
			if want == errs.Unavailable {
				r.publish("cited") // This rig has no upkeep to move the block.
				must(t, r.commitChange(copied.CloneVT()))
			}
		})
	}
}

func TestACopyIsDamagedIfItsPreviousCopyHadOneLossKnownAndHasOthersSince(t *testing.T) {
	r := newRig(t)
	old := r.publish("cited")
	r.lose(old, 0)
	r.propose(&pb.Command{Op: &pb.Command_Report{Report: &pb.Report{Names: block.NameOf(r.ns.Id, old, old.Shards[0]).Append(nil)}}})
	r.lose(r.supersede("cited", old), 0, 1, 2)
	for i, want := range []string{errs.Unavailable, errs.Damaged} {
		r.lose(old, 1+i)
		if err := r.commitChange(&varvepb.Change{Path: "copy", Op: &varvepb.Change_Copy{Copy: &varvepb.Copy{From: "cited"}}}); !errs.Is(err, want) {
			t.Errorf("with %d of the fallback's three shards lost, the copy is told %v, and a read %v", 2+i, err, r.read("cited"))
		}
	}
}
