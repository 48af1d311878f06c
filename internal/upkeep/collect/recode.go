package collect

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// A copy that is due may wait for others for this part of RecodeAfter. Only then is it late.
	graceShare = 5
	// The last stripe of a round is filled up with younger copies, if they have had this part of RecodeAfter. So a
	// trickle of files costs one stripe in each RecodeAfter, and not one for each file.
	youngShare = 10
	// A namespace has as many swaps under way as would keep pace with its new copies if each took swapTime. Unless it
	// is late, more would only get in the way of the jobs. After so many in a row, other namespaces get their turns.
	swapTime       = 100 * time.Millisecond
	maxSwapsAtOnce = 16
	lateFactor     = 4
	swapsInARow    = 8
	longestRow     = time.Second

	// A stripe below block.FairStripeBytes is a runt.
	// The next stripe takes its blocks in, so a trickle of files leaves one runt and not one for each.
	maxRuntBlocks = 500
)

// recoding is how far a leader has got with a namespace's copies. A new leader starts from the oldest that is left.
// But for `stuck`, it belongs to the round that is running.
type recoding struct {
	// next is the first block that no round has taken, and the runt.
	next *pb.Recodable
	// rewindAt is when to go back for blocks that could not be read, or is zero.
	rewindAt time.Time
	// swapBytes is how much the last full swap took, and settings are those that the last survey saw.
	swapBytes uint64
	settings  *varvepb.Settings
	late      bool
	// stuck says that copies are due and do not go, so that compaction must look after them.
	stuck atomic.Bool
}

// noRoomError says that the cluster cannot take a stripe. `status` tells of that, and copies are safe meanwhile.
type noRoomError struct{ error }

func (r *rewriter) checkRoom(l *load) error {
	if _, err := r.Maps.Map().Place(l.scheme, block.ShardBytes(l.scheme, l.bytes), nil); err != nil {
		return noRoomError{err}
	}
	return nil
}

func milliseconds(ms uint64) time.Duration { return time.Duration(ms) * time.Millisecond }

func (r *rewriter) planRecoding(p namespace.Progress, _ *state) *pb.Survey {
	if p.RecodableBytes == 0 {
		return nil
	}
	return &pb.Survey{}
}

// recodingRound surveys on while earlier swaps are still on their way, since a hot namespace brings copies faster than one
// store could take them.
type recodingRound struct {
	*rewriter
	*recoding
	ns   *clusterpb.Namespace
	turn *turn

	swaps  errgroup.Group
	failed atomic.Bool
	mu     sync.Mutex // guards rewindAt while swaps run
	// last is the newest stripe, which is a runt if it is below runtBelow bytes.
	last      *load
	runtBelow int
	// oldestMs is when the first block entered that the round has not taken, or 0 if there is none.
	oldestMs uint64
}

func (r *rewriter) recode(ctx context.Context, ns *clusterpb.Namespace, t *turn) (_ outcome, err error) {
	round := &recodingRound{rewriter: r, recoding: &t.state.recoding, ns: ns, turn: t}
	if round.next == nil || !round.rewindAt.IsZero() && time.Now().After(round.rewindAt) {
		round.next, round.rewindAt = &pb.Recodable{Runt: round.next.GetRunt()}, time.Time{}
	}
	start := round.next.CloneVT()
	atOnce := round.swapsAtOnce()
	round.swaps.SetLimit(atOnce)
	for i := 0; i < swapsInARow*atOnce && err == nil && !round.failed.Load(); i++ {
		// A hot namespace's swaps are spread evenly, so that its commits never meet many at once.
		if i > 0 && (round.untilDue() > pollInterval || time.Since(t.plannedAt) > longestRow || !pause(ctx, max(round.untilDue(), time.Millisecond))) {
			break
		}
		err = round.step(ctx)
	}
	if err = cmp.Or(round.swaps.Wait(), err); err != nil {
		round.next = start
		round.stuck.Store(true)
		return outcome{}, err
	}
	round.noteRunt()
	// Bytes that wait where no survey finds them are stronger than the stripe, or could not be read.
	stuck := round.last == nil && round.oldestMs == 0
	if round.stuck.Store(stuck); stuck {
		round.rewindLater()
		return outcome{rest: min(t.duty.retry, r.RecodeAfter)}, nil
	}
	return round.outcome(), nil
}

func (r *recodingRound) nowMs() uint64 {
	return r.turn.led.LoggedMs + uint64(time.Since(r.turn.plannedAt).Milliseconds())
}

// age returns how long ago that logged time was.
func (r *recodingRound) age(ms uint64) time.Duration {
	return milliseconds(r.nowMs()) - milliseconds(ms)
}

func (r *recodingRound) grace() time.Duration { return r.RecodeAfter / graceShare }

// timeToFill returns how long a swap's worth of copies has lately taken to arrive, or the grace if that is less.
func (r *recodingRound) timeToFill() time.Duration {
	share := float64(cmp.Or(r.swapBytes, batchBytes)) / float64(r.turn.led.RecodableBytes)
	return max(1, time.Duration(min(float64(r.grace()), share*float64(r.RecodeAfter))))
}

func (r *recodingRound) swapsAtOnce() int {
	swaps := 1 + swapTime/r.timeToFill()
	if r.late {
		swaps *= lateFactor
	}
	return int(min(swaps, maxSwapsAtOnce))
}

func (r *recodingRound) waited() time.Duration {
	if r.oldestMs == 0 {
		return 0
	}
	return r.age(r.oldestMs)
}

// untilDue returns how long it is until a swap's worth is due, or until the oldest copy can wait for just one more beat.
func (r *recodingRound) untilDue() time.Duration {
	if r.oldestMs == 0 {
		return max(r.RecodeAfter, pollInterval+1)
	}
	return r.RecodeAfter + min(r.timeToFill(), r.grace()-r.turn.beat) - r.waited()
}

// step starts at most one swap.
func (r *recodingRound) step(ctx context.Context) error {
	ago := func(d time.Duration) uint64 { return uint64(max(0, (r.age(0) - d).Milliseconds())) }
	span := r.next.CloneVT()
	span.BeforeMs, span.FillBeforeMs = ago(r.RecodeAfter), ago(r.RecodeAfter/youngShare)
	span.FillBytes = uint64(min(block.RuntBytes, packBytes(r.settings)))
	answer, err := r.survey(r.ns, &pb.Survey{Recodable: span, MostBytes: batchBytes})
	if err != nil {
		return err
	}
	places, entered := answer.Places, answer.Recodables.GetEnteredMs()
	r.settings, r.oldestMs = answer.Recodables.GetSettings(), answer.Recodables.GetNextMs()
	more := r.oldestMs != 0 && r.oldestMs < span.BeforeMs
	if len(places) == 0 {
		r.passOver(more)
		return nil
	}
	fitting := atMost(places, max(1, r.settings.GetMaxStagedBytes()/stagingShare/maxSwapsAtOnce))
	if more = more || len(fitting) < len(places) && entered[len(fitting)] < span.BeforeMs; more {
		r.swapBytes = bytesOf(fitting)
	}
	loads := cut(fitting, r.settings.GetStripe(), packBytes(r.settings))
	taken := len(fitting)
	// The last stripe is left for later if what would fill it is yet to be surveyed, and so is any that has only young copies.
	for n := len(loads); n > 1; n, more = n-1, false {
		if begins := taken - len(loads[n-1].places); more || entered[begins] >= span.BeforeMs {
			loads, taken = loads[:n-1], begins
		} else {
			break
		}
	}
	if taken < len(places) {
		r.oldestMs = firstEntered(entered[taken:])
	}
	if entered[taken-1] == 0 {
		r.next.Runt = nil // Nothing fits beside it.
		return nil
	}
	if err := r.checkRoom(loads[0]); err != nil {
		return err
	}
	r.next = &pb.Recodable{FromMs: entered[taken-1], FromPack: places[taken-1].Pack.Id, FromOffset: places[taken-1].Offset + 1}
	r.start(ctx, cutByKind(places[:taken], r.settings), block.FairStripeBytes(r.settings))
	return nil
}

// passOver follows a survey that found nothing. If more is due, it met only copies that must stay, or a runt that filled it.
func (r *recodingRound) passOver(more bool) {
	switch {
	case more && r.oldestMs > r.next.FromMs:
		r.next = &pb.Recodable{FromMs: r.oldestMs, Runt: r.next.Runt}
		r.rewindLater()
	case more:
		r.next.Runt = nil
	}
}

// firstEntered passes over the runt's blocks.
func firstEntered(enteredMs []uint64) uint64 { return cmp.Or(enteredMs...) }

// start waits while the round has enough swaps under way, and then for the pacer.
func (r *recodingRound) start(ctx context.Context, loads []*load, runtBelow int) {
	r.last, r.runtBelow = loads[len(loads)-1], runtBelow
	admitted := make(chan struct{})
	defer func() { <-admitted }()
	r.swaps.Go(func() error {
		end := r.pacer.begin(ctx, bytesIn(loads))
		close(admitted)
		err := r.mover.carry(ctx, r.ns, loads, routine)
		if end(loads[0].inLog); err != nil {
			r.failed.Store(true)
		}
		for _, l := range loads {
			if len(l.unread) > 0 {
				r.rewindLater()
			}
			for _, place := range l.places {
				if l.swapped && place.Pack.Scheme.Data == 1 {
					r.recodedBytes.Add(uint64(place.Block.Size))
				}
			}
		}
		return err
	})
}

func (r *recodingRound) rewindLater() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.rewindAt.IsZero() {
		r.rewindAt = time.Now().Add(max(r.grace(), min(r.turn.duty.retry, r.RecodeAfter)))
	}
}

func (r *recodingRound) noteRunt() {
	if l := r.last; l != nil && l.swapped && int(l.pack.Size) < r.runtBelow && len(l.places) < maxRuntBlocks {
		r.next.Runt = l.pack.Id
	}
}

func (r *recodingRound) outcome() outcome {
	late := max(0, r.waited()-r.RecodeAfter-r.grace())
	r.late = late > 0
	if rest := r.untilDue(); rest > pollInterval {
		return outcome{rest: rest}
	}
	return outcome{more: true, late: &late}
}
