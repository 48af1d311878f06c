package collect

import (
	"context"
	"math"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	raisingBytes = 32 << 20
	zonesRest    = 3 * time.Second
)

// raising is how far a leader has got in a pass over the packs of a namespace whose protection was raised. A new leader
// starts again, and soon steps over those that are done.
type raising struct {
	next *pb.PackOffset // nil between passes
	// These are the namespace's RaisedIndex and TroubleIndex at the start of the pass.
	index, troubleIndex uint64
	// unread counts the blocks that the pass had to leave as they were.
	unread int
	// incomplete says that it may have left some for want of zones. Once at its end, it asks only whether that is still so.
	incomplete bool
}

func planRaising(p namespace.Progress, _ *state) *pb.Survey {
	if !p.Raising {
		return nil
	}
	return &pb.Survey{MostBytes: raisingBytes}
}

// raise moves one survey's blocks to stronger packs, and tells the log once a pass has left none behind.
func (r *rewriter) raise(ctx context.Context, ns *clusterpb.Namespace, t *turn) (outcome, error) {
	pass := &t.state.raising
	t.plan.Weak = pass.next
	if pass.next == nil {
		t.plan.Weak = &pb.PackOffset{}
	}
	answer, _, err := r.Meta.Query(ctx, ns, &pb.Query{Op: &pb.Query_Survey{Survey: t.plan}})
	if err != nil {
		return outcome{}, err
	}
	if pass.next == nil {
		*pass = raising{index: answer.Weak.GetRaisedIndex(), troubleIndex: answer.Weak.GetTroubleIndex()}
	}
	pass.incomplete = pass.incomplete || answer.Weak.GetAwaitsZones()
	unread, err := r.moveWeak(ctx, ns, answer)
	if err != nil {
		return outcome{}, err
	}
	pass.next, pass.unread = answer.Weak.GetNext(), pass.unread+unread
	if pass.next != nil {
		return outcome{more: true}, nil
	}
	if pass.unread > 0 {
		return outcome{}, errs.New(errs.Unavailable, "%d blocks of namespace %s cannot be read", pass.unread, ns.Name)
	}
	if pass.incomplete {
		if !answer.Weak.GetAwaitsZones() || answer.Weak.GetRaisedIndex() != pass.index {
			return outcome{more: true}, nil
		}
		pass.next = &pb.PackOffset{Pack: &blockpb.PackId{Lease: math.MaxUint64}}
		return outcome{rest: zonesRest}, nil
	}
	// Stores have come or gone. While they were declared dead, compaction may have moved weak blocks to where the pass had been.
	if answer.Weak.GetTroubleIndex() != pass.troubleIndex {
		return outcome{}, nil
	}
	// Doubt does no harm: at worst there is another pass.
	_, err = r.Meta.Propose(ctx, ns, &pb.Command{Op: &pb.Command_Raised{Raised: &pb.Raised{RaisedIndex: pass.index}}}, new(route.Doubt))
	return outcome{}, err
}

func (r *rewriter) moveWeak(ctx context.Context, ns *clusterpb.Namespace, answer *pb.Answer) (unread int, err error) {
	schemes := answer.Weak.GetSchemes()
	if len(schemes) == 0 {
		return 0, nil
	}
	loads := gather(answer.Places, answer.Weak.Settings, func(i int) *block.Scheme { return schemes[i] })
	if err := r.checkRoom(loads[0]); err != nil {
		return 0, err
	}
	err = r.mover.carry(ctx, ns, loads, unhurried)
	for _, l := range loads {
		unread += len(l.unread)
		if l.heldBack && err == nil {
			err = errs.New(errs.Unavailable, "the stores have changed since the survey, and stronger packs would not survive a zone")
		}
	}
	return unread, err
}
