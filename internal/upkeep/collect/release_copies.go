package collect

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const releasingBytes = 32 << 20

func planReleasingCopies(p namespace.Progress, _ *state) *pb.Survey {
	if !p.ReleasingCopies {
		return nil
	}
	return &pb.Survey{MostBytes: releasingBytes}
}

// releaseCopies goes through a page of previous copies. The replica that lists them has applied their entries, so what the stores now
// say is of a later time. A previous copy ends once all its blocks can be read where they have gone. The others move again, from the
// previous copy.
func (r *rewriter) releaseCopies(ctx context.Context, ns *clusterpb.Namespace, t *turn) (outcome, error) {
	t.plan.PreviousCopies, t.plan.Brief = append([]byte{}, t.state.releaseFrom...), !t.state.releaseByBlock
	// Rows that lack a block would end its previous copy unasked. So a page that the voters have not let pass only serves to move blocks.
	answer, _, doubt := r.Meta.Query(ctx, ns, &pb.Query{Op: &pb.Query_Survey{Survey: t.plan}})
	var err error
	if doubt != nil {
		answer, err = r.survey(ns, t.plan)
		if err != nil {
			return outcome{}, err
		}
	}
	page := answer.PreviousCopies
	t.state.releaseFrom = page.Next
	// However slow the stores are, the round keeps time to act on what they have confirmed.
	asking, cancel := context.WithTimeout(ctx, roundTimeout/2)
	defer cancel()
	standings := r.readBacks.ask(asking, ns.Id, page.Successors, t.state.releaseByBlock)
	releaseCopies, stranded := &pb.ReleaseCopies{}, make([][]*blockpb.Place, len(standings))
	for _, found := range page.Found {
		needed := false
		for i, successor := range found.Successors {
			if standings[successor].Readable() {
				continue
			}
			needed = true
			if len(found.Places) > 0 {
				stranded[successor] = append(stranded[successor], found.Places[i])
			}
		}
		if !needed {
			releaseCopies.Keys = append(releaseCopies.Keys, found.Key)
		}
	}
	var lacking []block.ShardName
	for i := range standings {
		lacking = append(lacking, standings[i].Lacking(ns.Id)...)
	}
	if len(lacking) > 0 {
		_, err = r.packs.Report(ctx, ns.Id, lacking)
	}
	if len(releaseCopies.Keys) > 0 && err == nil && doubt == nil {
		// Doubt does no harm: a later survey shows which are left.
		_, err = r.Meta.Propose(ctx, ns, &pb.Command{Op: &pb.Command_ReleaseCopies{ReleaseCopies: releaseCopies}}, new(route.Doubt))
	}
	for i, places := range stranded {
		if len(places) > 0 {
			err = errors.Join(err, r.moveFromPreviousCopy(ctx, ns, page, page.Successors[i], places))
		}
	}
	t.state.releaseByBlock = len(releaseCopies.Keys) < len(page.Found)
	if t.state.releaseByBlock && t.plan.Brief {
		t.state.releaseFrom = t.plan.PreviousCopies
		return outcome{more: true}, errors.Join(err, doubt)
	}
	return outcome{more: len(page.Next) > 0}, errors.Join(err, doubt)
}

// moveFromPreviousCopy takes blocks out of a pack that cannot be read, by copying them from where they lay before.
func (r *rewriter) moveFromPreviousCopy(ctx context.Context, ns *clusterpb.Namespace, page *pb.PreviousCopies, unreadable *blockpb.Pack, places []*blockpb.Place) error {
	loads := gather(places, page.Settings, func(int) *block.Scheme { return unreadable.Scheme })
	for _, l := range loads {
		l.from = unreadable.Id
	}
	if err := r.mover.carry(ctx, ns, loads, awaited); err != nil {
		return err
	}
	if slices.ContainsFunc(loads, func(l *load) bool { return len(l.unread) > 0 }) {
		return errs.New(errs.Unavailable, "blocks of namespace %s can be read neither where they have moved to, nor where they were", ns.Name)
	}
	return nil
}
