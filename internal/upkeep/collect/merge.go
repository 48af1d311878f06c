package collect

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A leader merges old small stripes into large ones, so that a store's count of shards follows its bytes. No row says how old a stripe
// is, but its ID says after which entry it was written. So a node notes how far a log has come, and once MergeAfter has passed it merges
// the stripes from before that entry. The log knows nothing of this. A node that has restarted waits anew, and then looks from the start.

const (
	longestMergePoll = time.Minute
	// Looking for stripes rests so many times as long as it works, and merging them as long.
	restsPerMergeSurvey = 9
	longestMergeRest    = 10 * time.Second
)

// merging is how far a node has got with a namespace. It is kept while others lead.
type merging struct {
	// The log had reached markIndex at markedAt.
	markIndex uint64
	markedAt  time.Time
	// span is what is old enough, and has not been merged. exhausted says that it has too little for a merged stripe.
	span      *pb.SmallStripes
	exhausted bool
	// retryAt follows a failure.
	retryAt time.Time
}

// age takes in the entries that have grown old enough.
func (m *merging) age(applied uint64, after time.Duration) {
	if time.Since(m.markedAt) < after {
		return
	}
	if m.markIndex >= m.span.BeforeLease {
		m.span.BeforeLease, m.exhausted = m.markIndex+1, false
	}
	m.markIndex, m.markedAt = applied, time.Now()
}

// merge gives the namespaces turns, and makes one merged stripe at a time.
func (r *rewriter) merge(ctx context.Context) {
	all, poll := map[uint64]*merging{}, min(r.MergeAfter/4, longestMergePoll)
	for busy := false; ctx.Err() == nil && (busy || pause(ctx, pulse.Next(max(poll, pollInterval)))); {
		busy = false
		known := r.Maps.Map()
		maps.DeleteFunc(all, func(group uint64, _ *merging) bool { return known.ReplicaSet(group) == nil })
		for _, led := range r.Server.Led() {
			ns := known.NamespaceByID(led.Group)
			status, hosted := r.Server.Host().Status(led.Group)
			if !hosted || ns == nil || ns.Tombstone != nil || led.Level < level.Three {
				continue
			}
			m := all[led.Group]
			if m == nil {
				m = &merging{markIndex: status.Applied, markedAt: time.Now(), span: &pb.SmallStripes{}, exhausted: true}
				all[led.Group] = m
			}
			m.age(status.Applied, r.MergeAfter)
			if m.exhausted || time.Now().Before(m.retryAt) || ctx.Err() != nil {
				continue
			}
			busy = true
			r.mergeTurn(ctx, ns, m, poll)
		}
	}
}

func (r *rewriter) mergeTurn(ctx context.Context, ns *clusterpb.Namespace, m *merging, retry time.Duration) {
	l, next, err := r.gatherStripes(ctx, ns, m.span.CloneVT())
	if err == nil && l != nil {
		err = r.mergeLoad(ctx, ns, l)
	}
	switch {
	case err == nil:
		m.span.From, m.exhausted = next.from, next.exhausted
	case ctx.Err() != nil:
	default:
		m.retryAt = time.Now().Add(max(retry, pollInterval))
		if !errors.As(err, new(noRoomError)) {
			r.Log.Warn("upkeep could not move blocks, and will try again", "duty", "merge", "namespace", ns.Name, "error", err)
		}
	}
}

// mergeCursor is where the next turn begins.
type mergeCursor struct {
	from      *blockpb.PackId
	exhausted bool
}

// gatherStripes returns the blocks of the first small stripes that fill a merged one. It returns none if a page had no small
// stripe, so that others get their turns, or if too few are left. Those wait for more to grow old.
func (r *rewriter) gatherStripes(ctx context.Context, ns *clusterpb.Namespace, span *pb.SmallStripes) (*load, mergeCursor, error) {
	l, end := &load{merges: true}, &blockpb.PackId{Lease: span.BeforeLease}
	for {
		began := time.Now()
		answer, err := r.survey(ns, &pb.Survey{SmallStripes: span})
		if err != nil {
			return nil, mergeCursor{}, err
		}
		found := answer.SmallStripes
		for i, place := range answer.Places {
			beginsStripe := i == 0 || keyOf(place) != keyOf(answer.Places[i-1])
			if beginsStripe && blocks.FillsMerge(found.GetSettings(), len(l.places), uint64(l.bytes)) {
				return l, mergeCursor{from: place.Pack.Id.CloneVT()}, nil
			}
			l.scheme, l.places, l.bytes = found.GetSettings().GetStripe(), append(l.places, place), l.bytes+int(place.Block.Size)
		}
		if !pause(ctx, min(restsPerMergeSurvey*time.Since(began), longestMergeRest)) {
			return nil, mergeCursor{}, ctx.Err()
		}
		next := mergeCursor{from: found.GetNext()}
		if next.from == nil {
			next = mergeCursor{from: end, exhausted: true}
		}
		switch {
		case len(l.places) == 0:
			return nil, next, nil
		case blocks.FillsMerge(found.GetSettings(), len(l.places), uint64(l.bytes)):
			return l, next, nil
		case next.exhausted:
			return nil, mergeCursor{from: l.places[0].Pack.Id.CloneVT(), exhausted: true}, nil
		}
		span.From = next.from
	}
}

// mergeLoad leaves behind a block that cannot be read, which is for repair to see to.
func (r *rewriter) mergeLoad(ctx context.Context, ns *clusterpb.Namespace, l *load) error {
	if err := r.checkRoom(l); err != nil {
		return err
	}
	began := time.Now()
	moving, cancel := context.WithTimeout(ctx, 2*roundTimeout)
	defer cancel()
	err := r.mover.carry(moving, ns, []*load{l}, unhurried)
	if l.swapped {
		r.mergedBytes.Add(uint64(l.pack.Size))
	}
	pause(ctx, min(time.Since(began), longestMergeRest))
	return err
}
