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

const relievingBytes = 32 << 20

func planRelieving(p namespace.Progress, _ *state) *pb.Survey {
	if !p.Relieving {
		return nil
	}
	return &pb.Survey{MostBytes: relievingBytes}
}

// relieve goes through a page of fallbacks. The replica that lists them has applied their entries, so what the stores now say is of a later time.
// A fallback ends once all its blocks can be read where they have gone. The others move again, from the fallback.
func (r *rewriter) relieve(ctx context.Context, ns *clusterpb.Namespace, t *turn) (outcome, error) {
	t.plan.Fallbacks, t.plan.Brief = append([]byte{}, t.state.relieveFrom...), !t.state.relieveByBlock
	// Rows that lack a block would end its fallback unasked. So a page that the voters have not let pass only serves to move blocks.
	answer, _, doubt := r.Meta.Query(ctx, ns, &pb.Query{Op: &pb.Query_Survey{Survey: t.plan}})
	var err error
	if doubt != nil {
		if answer, err = r.survey(ns, t.plan); err != nil {
			return outcome{}, err
		}
	}
	page := answer.Fallbacks
	t.state.relieveFrom = page.Next
	// However slow the stores are, the round keeps time to act on what they have confirmed.
	asking, cancel := context.WithTimeout(ctx, roundPatience/2)
	defer cancel()
	standings := r.readBacks.ask(asking, ns.Id, page.Successors, t.state.relieveByBlock)
	relieve, stranded := &pb.Relieve{}, make([][]*blockpb.Place, len(standings))
	for _, found := range page.Found {
		needed := false
		for i, successor := range found.Successors {
			if standings[successor].Readable() {
				continue
			}
			if needed = true; len(found.Places) > 0 {
				stranded[successor] = append(stranded[successor], found.Places[i])
			}
		}
		if !needed {
			relieve.Keys = append(relieve.Keys, found.Key)
		}
	}
	var lacking []block.ShardName
	for i := range standings {
		lacking = append(lacking, standings[i].Lacking(ns.Id)...)
	}
	if len(lacking) > 0 {
		_, err = r.packs.Report(ctx, ns.Id, lacking)
	}
	if len(relieve.Keys) > 0 && err == nil && doubt == nil {
		// Doubt does no harm: a later survey shows which are left.
		_, err = r.Meta.Propose(ctx, ns, &pb.Command{Op: &pb.Command_Relieve{Relieve: relieve}}, new(route.Doubt))
	}
	for i, places := range stranded {
		if len(places) > 0 {
			err = errors.Join(err, r.fallBack(ctx, ns, page, page.Successors[i], places))
		}
	}
	if t.state.relieveByBlock = len(relieve.Keys) < len(page.Found); t.state.relieveByBlock && t.plan.Brief {
		t.state.relieveFrom = t.plan.Fallbacks
		return outcome{more: true}, errors.Join(err, doubt)
	}
	return outcome{more: len(page.Next) > 0}, errors.Join(err, doubt)
}

// fallBack takes blocks out of a pack that cannot be read, by copying them from where they lay before.
func (r *rewriter) fallBack(ctx context.Context, ns *clusterpb.Namespace, page *pb.Fallbacks, unreadable *blockpb.Pack, places []*blockpb.Place) error {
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
