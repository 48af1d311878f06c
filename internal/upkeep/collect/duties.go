package collect

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// In a busy namespace most packs soon die by themselves, so nothing is rewritten until this much is dead:
	// both the bytes, and one part in so many of all.
	busyDeadBytes = 256 << 10
	busyDeadShare = 4

	compactionBytes = 8 << 20
	mendingBytes    = 32 << 20

	// A round goes through this many surveys, each of which holds the leader's core for about a millisecond.
	surveysPerRound = partsAtOnce
	maxUnreadable   = 1024
)

// duty is one reason to move blocks. Each has slots of its own, so that none waits behind another.
type duty struct {
	name string
	// plan returns the question that finds the blocks, or nil if the namespace needs nothing.
	plan  func(p namespace.Progress, s *state) *pb.Survey
	round func(ctx context.Context, ns *clusterpb.Namespace, t *turn) (outcome, error)
	// slots is how many namespaces a node works on at once.
	slots int
	// onBeat rounds begin together, for all of a node's namespaces, so that they share their batches.
	onBeat bool
	// A namespace rests after a round that found little. After failures it rests ever longer, up to `retry`,
	// which is also how long a pack that could not be read is left alone.
	rest, retry time.Duration
}

// outcome is what a round knows of the work that it leaves.
type outcome struct {
	// more says that there is probably more to do at once. Otherwise there is none for `rest`, or the duty's own if that is 0.
	more bool
	rest time.Duration
	// late is how long that work has been due, if the round can tell.
	late *time.Duration
}

func (r *rewriter) duties() []duty {
	return []duty{
		{name: "mend", plan: planMending, round: r.rewrite, slots: 8, rest: 50 * time.Millisecond, retry: time.Second},
		{name: "compact", plan: planCompaction, round: r.rewrite, slots: 8, onBeat: true, rest: 2 * time.Second, retry: 20 * time.Second},
		{name: "raise", plan: planRaising, round: r.raise, slots: 2, rest: 500 * time.Millisecond, retry: 10 * time.Second},
		{name: "relieve", plan: planReleasingCopies, round: r.releaseCopies, slots: 64, rest: 100 * time.Millisecond, retry: 2 * time.Second},
		{name: "recode", plan: r.planRecoding, round: r.recode, slots: 64, onBeat: true, rest: 500 * time.Millisecond, retry: 10 * time.Second},
	}
}

func planMending(p namespace.Progress, _ *state) *pb.Survey {
	if !p.Mending {
		return nil
	}
	// Should the commit have stopped waiting, this finds only packs that are nearly all dead.
	return &pb.Survey{DeadSixteenths: 15, MostBytes: mendingBytes}
}

// planCompaction leaves alone the copies that re-coding is going to take, unless that cannot.
func planCompaction(p namespace.Progress, s *state) *pb.Survey {
	survey := &pb.Survey{MostBytes: compactionBytes, SpareRecodable: p.RecodableBytes > 0 && !s.recoding.stuck.Load()}
	dead := p.PackBytes - p.StoredBytes
	if survey.SpareRecodable {
		dead -= p.RecodablePackBytes - p.RecodableBytes
	}
	switch {
	case p.Mending:
		return nil
	case s.quiet && dead > p.PackBytes/namespace.TidyShare:
		return survey
	case dead >= max(busyDeadBytes, p.PackBytes/busyDeadShare):
		survey.DeadSixteenths = 8
		return survey
	}
	return nil
}

// urgencyOf is for mending and compaction. Only in a quiet namespace does that take packs however little of them is dead.
func urgencyOf(t *turn) urgency {
	switch {
	case t.led.Mending:
		return awaited
	case t.plan.DeadSixteenths == 0:
		return unhurried
	}
	return routine
}

// rewrite is a round of mending or of compaction: a survey, and a move of the blocks found.
func (r *rewriter) rewrite(ctx context.Context, ns *clusterpb.Namespace, t *turn) (outcome, error) {
	maps.DeleteFunc(t.unreadable, func(_ packKey, until time.Time) bool { return time.Now().After(until) })
	for key := range t.unreadable {
		t.plan.Skip = append(t.plan.Skip, &blockpb.PackId{Lease: key.lease, Writer: key.writer, Number: key.number})
	}
	places, more, err := r.surveyPacks(ns, t.plan)
	if err != nil {
		return outcome{}, err
	}
	var unread []*blockpb.Place
	if len(places) > 0 {
		_, unread, err = r.mover.move(ctx, ns, places, urgencyOf(t))
	}
	for _, place := range unread {
		if len(t.unreadable) < maxUnreadable {
			t.unreadable[keyOf(place)] = time.Now().Add(t.duty.retry)
		}
	}
	if len(unread) == len(places) && len(t.unreadable) > 0 {
		err = errors.Join(err, errs.New(errs.Unavailable, "%d packs of namespace %s cannot be read", len(t.unreadable), ns.Name))
	}
	return outcome{more: more}, err
}

// surveyPacks also reports whether it has probably left some out.
func (r *rewriter) surveyPacks(ns *clusterpb.Namespace, plan *pb.Survey) (places []*blockpb.Place, more bool, err error) {
	for range surveysPerRound {
		answer, err := r.survey(ns, plan)
		if err != nil {
			return nil, false, err
		}
		found := answer.Places
		places = append(places, found...)
		if bytesOf(places) >= plan.MostBytes/2 || len(places) >= maxMovedBlocks {
			break
		}
		if !blocks.FillsSwap(len(found), bytesOf(found)) {
			return places, false, nil
		}
		for i, place := range found {
			if i == 0 || keyOf(place) != keyOf(found[i-1]) {
				plan.Skip = append(plan.Skip, place.Pack.Id)
			}
		}
	}
	return places, true, nil
}

// survey asks this node's own replica, which costs no message. Should that be stale, the swap finds out (rule 6).
func (r *rewriter) survey(ns *clusterpb.Namespace, survey *pb.Survey) (*pb.Answer, error) {
	r.surveying.Lock()
	defer r.surveying.Unlock()
	r.slice.GiveWay()
	return r.Server.Ask(ns.Id, &pb.Query{Op: &pb.Query_Survey{Survey: survey}})
}
