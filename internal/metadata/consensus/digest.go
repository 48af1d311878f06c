package consensus

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A checkpoint is an entry at which each replica hashes its rows, or takes their tally (tally.go), and asks the
// voters for their digests. A replica judges only itself, so one that has gone wrong cannot do away with another.
const (
	entryCheckpoint raftpb.EntryType = 16
	// entryRoutineCheckpoint, from level 3 on, is one that tallies may answer.
	entryRoutineCheckpoint raftpb.EntryType = 24
	// maxHashes bounds the views that are held open. A replica that finds no slot sits that checkpoint out.
	maxHashes = 16
	// keptDigests lets a slow replica still compare when the others have gone on to the next checkpoint.
	keptDigests = 4
	// A row costs rowCostBytes beside its own, and the pacer is asked once for each hashStepBytes.
	rowCostBytes  = 64
	hashStepBytes = 256 << 10
	// On a slow machine a step is charged by its time, so that hashing takes only this part of a core from the commits.
	hashCoreShare = 6
	// rowsPerGlance are hashed at once, between two looks at the clock.
	rowsPerGlance = 256
)

// digests is a replica's part in comparing. It is for any goroutine.
type digests struct {
	// disputed says that a voter's digest has differed, and that no majority has since agreed with this replica's.
	disputed atomic.Bool
	// saved says that the dispute is on the disk too.
	saved atomic.Bool
	// judged is the latest checkpoint that has said so or not, and turns counts the changes. The replica's lock for applying guards both.
	judged, turns uint64
	// compared is the last checkpoint at which a majority agreed, or every voter that answers had had its say.
	compared atomic.Uint64
	// origin is the replica that these rows are a copy of, until they are confirmed, or 0.
	origin atomic.Uint64

	// outvoted has, by peer, the last replica that has said that it was.
	outvoted sync.Map

	// awaited is a checkpoint for which some voter, this one or another, may still be hashing, or 0.
	awaited atomic.Uint64
	// urged is when a checkpoint was last proposed out of turn.
	urged atomic.Pointer[time.Time]

	mu      sync.Mutex
	recent  []digest // oldest first
	hashing uint64   // the checkpoint that is being hashed, or 0
	cancel  context.CancelFunc
}

type digest struct {
	index  uint64
	sum    []byte
	voters []uint64
	madeAt time.Time
}

func isCheckpoint(kind raftpb.EntryType) bool {
	return kind == entryCheckpoint || kind == entryRoutineCheckpoint
}

// afterCheckpoint returns the position that follows the last checkpoint among the entries, or 0.
func afterCheckpoint(entries []*raftpb.Entry) int {
	for i, e := range slices.Backward(entries) {
		if isCheckpoint(e.GetType()) {
			return i + 1
		}
	}
	return 0
}

// checkpoint is called by the applier when a batch has ended with one. It gives up on the one before.
func (r *replica) checkpoint(applied *consensuspb.Applied, routine bool) {
	h, d := r.host, &r.digests
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.cancel != nil {
		d.cancel()
	}
	select {
	case h.integrity.hashes <- struct{}{}:
	default:
		return
	}
	rows, claimed := h.db.View(r.group), r.claim()
	// A crash may have undone the correction of a tally that had put the replica in doubt.
	takesTally := routine && claimed.tally != nil && !d.disputed.Load()
	ctx, cancel := context.WithCancel(h.ctx)
	d.hashing, d.cancel = applied.Index, cancel
	d.awaited.Store(applied.Index)
	go func() {
		defer cancel()
		defer d.awaited.CompareAndSwap(applied.Index, 0)
		counted, err := h.sumCheckpoint(ctx, rows, takesTally, len(applied.Learners) > 0)
		if takesTally {
			counted.lasting = claimed.whole
		}
		rows.Close()
		<-h.integrity.hashes
		if err == nil && claimed.isRefutedBy(counted.lasting) {
			r.applying.Lock()
			r.correctTally(claimed, counted.lasting)
			r.applying.Unlock()
		}
		var sum []byte
		if err == nil {
			sum, err = digestOf(counted.lasting.Plus(counted.passing), applied)
		}
		mine := digest{index: applied.Index, sum: sum, voters: applied.Voters, madeAt: time.Now()}
		switch d.finish(mine); {
		case err == nil:
			r.compare(ctx, mine)
		case ctx.Err() == nil:
			h.inbox.post(func() { r.stop(r.refusal(err)) })
		}
	}()
}

func (d *digests) finish(made digest) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hashing == made.index {
		d.hashing = 0
	}
	if made.sum != nil {
		d.recent = append(d.recent[max(len(d.recent)+1-keptDigests, 0):], made)
	}
}

// noteCompared never goes back: a comparison that was superseded may end after the next.
func (d *digests) noteCompared(index uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.compared.Store(max(d.compared.Load(), index))
}

// digestOf covers what a snapshot would carry: the members, and every row but the replica's own.
func digestOf(rows tables.Sum, applied *consensuspb.Applied) ([]byte, error) {
	shared := applied.CloneVT()
	shared.Replica = 0
	all, err := shared.MarshalVT()
	if err != nil {
		return nil, err
	}
	for _, number := range []uint64{rows.Low, rows.High, rows.Rows} {
		all = binary.BigEndian.AppendUint64(all, number)
	}
	return new(sha256.Sum256(all))[:], nil
}

// rowSums keep the rows of Config.Passing apart, which no tally has. They are few however long the history, and are hashed each time.
type rowSums struct{ lasting, passing tables.Sum }

func (h *Host) sumCheckpoint(ctx context.Context, rows *tables.Reader, onlyPassing, forLearner bool) (all rowSums, err error) {
	if !onlyPassing {
		lower, upper := machineKeys()
		return h.sumRows(ctx, rows, lower, upper, forLearner)
	}
	for _, table := range h.config.Passing {
		some, err := h.sumRows(ctx, rows, []byte{table}, []byte{table + 1}, forLearner)
		if err != nil {
			return all, err
		}
		all.passing = all.passing.Plus(some.passing)
	}
	return all, nil
}

// sumRows counts those from lower up to, but not including, upper.
func (h *Host) sumRows(ctx context.Context, rows *tables.Reader, lower, upper []byte, forLearner bool) (sum rowSums, err error) {
	var slice background.Slice
	var hasher tables.Hasher
	cost, began, coldReads := 0, time.Now(), rows.ColdReads()
	for key, raw := range rows.Reachable(lower, upper) {
		to := &sum.lasting
		if h.db.IsPassing(key) {
			to = &sum.passing
		}
		*to, cost = to.Plus(hasher.Of(key, raw)), cost+rowCostBytes+len(key)+len(raw)
		if to.Rows%rowsPerGlance == 0 {
			slice.GiveWay()
		}
		if cost >= hashStepBytes {
			if coldReads == rows.ColdReads() {
				cost = 0 // It has spared the disk, so only its time counts.
			}
			if err := h.restFromHashing(ctx, cost, time.Since(began), forLearner); err != nil {
				return sum, err
			}
			began, cost, slice, coldReads = time.Now(), 0, background.Slice{}, rows.ColdReads()
		}
	}
	return sum, tables.Blame(rows.Err())
}

// restFromHashing follows each step. A learner is filled only after the digest, and its group may be short of a voter
// until then, so that one is paced as a snapshot is, by its time alone.
func (h *Host) restFromHashing(ctx context.Context, costBytes int, worked time.Duration, forLearner bool) error {
	if forLearner {
		return h.restFromMoving(ctx, worked)
	}
	spentBytes := min(int64(worked.Seconds()*checkBytesPerSecond), hashStepBytes)
	return h.integrity.pacer.wait(ctx, max(int64(costBytes), hashCoreShare*spentBytes))
}

// latest returns the newest digest, which may be none, and whether another is being made.
func (d *digests) latest() (newest digest, hashing bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if n := len(d.recent); n > 0 {
		newest = d.recent[n-1]
	}
	return newest, d.hashing != 0
}

func (r *replica) digestAt(index uint64) *consensuspb.Digest {
	// The applier begins to hash before it publishes the index, so this order misses nothing.
	behind, d := r.applied.Load() < index, &r.digests
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, made := range d.recent {
		if made.index == index {
			return &consensuspb.Digest{Sum: made.sum, Origin: d.origin.Load(), Disputed: d.disputed.Load()}
		}
	}
	running := r.stopped() == nil
	return &consensuspb.Digest{Pending: (behind || d.hashing == index) && running, Hashing: d.hashing != 0 && running}
}

// origin returns the replica whose mistakes this one's rows would share, which is itself unless they are an unconfirmed copy.
func (r *replica) origin() uint64 { return cmp.Or(r.digests.origin.Load(), uint64(r.id)) }

// mayBeSource refuses to copy rows that may be wrong: the copy would side with them at the next checkpoint.
func (r *replica) mayBeSource() error {
	if r.digests.disputed.Load() {
		return errs.New(errs.Unavailable, "this replica differs from another, and no majority has said which is right")
	}
	return nil
}

// compareAfter returns once the rows have been compared at a checkpoint beyond an index, and proposes one if need be.
// A learner is filled only then, since rows may have gone wrong since the last.
func (r *replica) compareAfter(ctx context.Context, index uint64) error {
	h, d := r.host, &r.digests
	if h.config.CompareEvery == 0 || d.compared.Load() > index {
		return nil
	}
	done := make(chan error, 1)
	r.proposeRoutineCheckpoint(func(_ any, err error) { done <- err })
	select {
	case err := <-done:
		if err != nil {
			return err
		}
	case <-ctx.Done():
		return ctx.Err()
	}
	for pause := time.Millisecond; d.compared.Load() <= index; pause = min(2*pause, h.config.Tick) {
		if last, hashing := d.latest(); !hashing && (last.index <= index || time.Since(last.madeAt) > leastCompareWait) {
			return errs.New(errs.Overloaded, "the rows could not be compared just now")
		}
		if !sleep(ctx, pause) {
			return ctx.Err()
		}
		if err := r.stopped(); err != nil {
			return err
		}
	}
	return nil
}
