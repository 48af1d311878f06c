package repair

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/repairpb"
)

// desk hands batches to one store's worker, as leaders would.
type desk struct {
	*rig
	ns   *space
	pack *blockpb.Pack
	jobs uint64
}

func newDesk(t *testing.T) *desk {
	d := &desk{rig: newRig(t, 4)}
	d.ns = d.create("tiles", stripe(2, 2), 1)
	d.pack = d.packOf(d.ns, "0")
	return d
}

func (d *desk) batch(rank uint32, jobs int) *repairpb.Batch {
	b := &repairpb.Batch{Format: wireFormat, Namespace: d.ns.Id, Rank: rank}
	for range jobs {
		d.jobs++
		shard := &blockpb.Shard{Node: firstStore, Incarnation: 1, Replacement: &blockpb.PackId{Lease: 1, Writer: 1, Number: d.jobs}}
		b.Jobs = append(b.Jobs, &repairpb.Job{Pack: d.pack, Places: []uint32{0}, Shards: []*blockpb.Shard{shard}})
	}
	return b
}

func (d *desk) call(b *repairpb.Batch) ([]*repairpb.Outcome, error) {
	response, err := d.mesh.Net(leaderNode).Call(d.t.Context(), transport.Peer{Node: firstStore}, transport.Calls, kindBatch, b)
	answer := &repairpb.Outcomes{}
	if err == nil {
		err = answer.UnmarshalVT(response)
	}
	return answer.Outcomes, err
}

func (d *desk) read(job *repairpb.Job) ([]byte, error) {
	data := make([]byte, fileBytes/2)
	name := block.NameOf(d.ns.Id, job.Pack, job.Shards[0])
	return data, store.NewClient(d.mesh.Net(leaderNode)).Get(d.t.Context(), transport.Peer{Node: firstStore}, name, 0, data)
}

// idleWorker returns a worker that takes batches, and starts jobs only when the test says.
func (d *desk) idleWorker() *worker {
	config := d.config(firstStore)
	config.Packs, config.BytesPerSecond = packs.New(config.Net, d.maps, block.NewBuffers(0)), ample
	w := newWorker(config)
	w.budget.paidAt = time.Time{}
	d.t.Cleanup(w.jobs.Wait)
	return w
}

func (d *desk) hand(w *worker, b *repairpb.Batch) {
	request, err := b.MarshalVT()
	must(d.t, err)
	w.take(transport.Peer{}, request, func(transport.Message, error) {})
}

func ranksWaiting(w *worker) (ranks []uint32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, b := range w.waiting {
		ranks = append(ranks, b.Rank)
	}
	return ranks
}

func TestAWorkerSpendsItsBudgetOnTheLowestRankWheneverItCame(t *testing.T) {
	d := newDesk(t)
	w := d.idleWorker()
	for _, rank := range []uint32{2, blocks.RankDrain, 1, 0, 2} {
		d.hand(w, d.batch(rank, 1))
	}
	for want := []uint32{1, 2, 2, blocks.RankDrain}; len(want) > 0; want = want[1:] {
		w.budget = allowance{perSecond: 1}
		if w.dispatch(t.Context()); !slices.Equal(ranksWaiting(w), want) {
			t.Fatalf("with budget for one job, ranks %v are left, want %v", ranksWaiting(w), want)
		}
	}
}

func TestALoneJobPassesTheBacklogOfItsRankButNoneThatIsMoreUrgent(t *testing.T) {
	d := newDesk(t)
	w := d.idleWorker()
	for _, b := range []*repairpb.Batch{d.batch(2, 5), d.batch(1, 4), d.batch(2, 3), d.batch(2, 1)} {
		d.hand(w, b)
	}
	var jobs []int
	for _, b := range w.waiting {
		jobs = append(jobs, len(b.Jobs))
	}
	if want := []int{4, 1, 5, 3}; !slices.Equal(jobs, want) {
		t.Errorf("batches of %v jobs wait, want %v", jobs, want)
	}
}

func TestPacksWithNoMarginHaveRoomWhenAllElseIsTaken(t *testing.T) {
	d := newDesk(t)
	w := d.idleWorker()
	w.runningJobs, w.runningBytes = maxRunningJobs, maxRunningBytes
	d.hand(w, d.batch(1, 1))
	d.hand(w, d.batch(0, 1))
	if w.dispatch(t.Context()); !slices.Equal(ranksWaiting(w), []uint32{1}) {
		t.Errorf("ranks %v are left", ranksWaiting(w))
	}
}

func TestAFullQueueShedsItsLeastUrgent(t *testing.T) {
	d := newDesk(t)
	w := d.idleWorker()
	for range maxWaitingBatches {
		d.hand(w, d.batch(2, 1))
	}
	d.hand(w, d.batch(1, 1))
	if ranks := ranksWaiting(w); len(ranks) != maxWaitingBatches || ranks[0] != 1 {
		t.Errorf("%d batches wait, the first of rank %d", len(ranks), ranks[0])
	}
}

func TestSmallShardsArePacedAndWhatMissesItsTurnComesBackUnwritten(t *testing.T) {
	for name, c := range map[string]struct {
		rank      uint32
		perSecond int
	}{"repairs": {1, 4}, "moves": {blocks.RankDrain, 4 / moveShare}} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			b := d.batch(c.rank, 50)
			d.startWorker(firstStore, 4*int64(costOf(b.Jobs[0])))
			outcomes, err := d.call(b)
			must(t, err)
			stored := 0
			for i, outcome := range outcomes {
				data, err := d.read(b.Jobs[i])
				if outcome.Kind == repairpb.Outcome_KIND_STORED && bytes.Equal(data, d.ns.files["0"][:fileBytes/2]) {
					stored++
				} else if outcome.Kind != repairpb.Outcome_KIND_UNSTARTED || !errs.Is(err, errs.NotFound) {
					t.Fatalf("job %d ended as %v, and reading its shard gives %v", i, outcome, err)
				}
			}
			if most := c.perSecond*int(turnTimeout/time.Second) + 1; stored < 1 || stored > most {
				t.Errorf("%d jobs were done, want at most %d", stored, most)
			}
		})
	}
}

func TestAWorkerWritesNothingFromBytesThatDoNotMatchTheirHash(t *testing.T) {
	d := newDesk(t)
	d.startWorker(firstStore, ample)
	d.pack.Blocks[0].Sha256[0]++
	b := d.batch(1, 1)
	outcomes, err := d.call(b)
	must(t, err)
	if _, err := d.read(b.Jobs[0]); outcomes[0].Kind != repairpb.Outcome_KIND_UNREAD || !errs.Is(err, errs.NotFound) {
		t.Errorf("the job ended as %v, and reading its shard gives %v", outcomes[0], err)
	}
}

func TestAWorkerRefusesMalformedJobs(t *testing.T) {
	d := newDesk(t)
	d.startWorker(firstStore, ample)
	for _, spoil := range []func(*repairpb.Job){
		func(job *repairpb.Job) { job.Pack = nil },
		func(job *repairpb.Job) { job.Places[0] = 4 },
		func(job *repairpb.Job) { job.Shards = nil },
	} {
		b := d.batch(1, 1)
		spoil(b.Jobs[0])
		if _, err := d.call(b); !errs.Is(err, errs.Invalid) {
			t.Errorf("%v was answered with %v", b.Jobs[0], err)
		}
	}
}

func TestRecodingComesOutOfTheBudgetButLeavesRepairHalf(t *testing.T) {
	const perSecond, seconds = 1 << 20, 100
	for movedPerSecond, want := range map[uint64]float64{perSecond / 4: 0.25, 8 * perSecond: 0.5} {
		start, moved := time.Unix(1, 0), uint64(0)
		w := &worker{budget: allowance{perSecond: perSecond, saveFor: time.Hour, paidAt: start}}
		w.Moved = func() (bytes, shards, batches uint64) { return moved, 0, 0 }
		for passed := time.Duration(0); passed < seconds*time.Second; passed += stride {
			moved = movedPerSecond * uint64(1+passed/time.Second)
			w.payForMoves(start.Add(passed))
		}
		if share := w.budget.paidAt.Sub(start).Seconds() / seconds; share < want-0.01 || share > want+0.01 {
			t.Errorf("moving %d bytes a second took %.2f of the budget, want %.2f", movedPerSecond, share, want)
		}
	}
}

func TestAHandfulOfSmallStripesTakesOneRequestOfEachStoreAndOneWrite(t *testing.T) {
	const kindPut, kindGetMany = transport.KindStore, transport.KindStore + 5
	d := newDesk(t)
	w := d.idleWorker()
	var reads, writes atomic.Int64
	for id := range d.stores {
		for kind, count := range map[transport.Kind]*atomic.Int64{kindGetMany: &reads, kindPut: &writes} {
			d.mesh.Net(id).Handle(kind, func(_ transport.Peer, _ []byte, reply transport.Reply) {
				count.Add(1)
				reply(nil, errs.New(errs.Unavailable, "it is only counted"))
			})
		}
	}
	w.runningJobs = maxRunningJobs - 1
	d.hand(w, d.batch(1, maxHandful))
	w.dispatch(t.Context())
	if w.jobs.Wait(); reads.Load() == 0 || reads.Load() > int64(len(d.stores)) || writes.Load() != 1 {
		t.Errorf("%d stripes took %d reads and %d writes", maxHandful, reads.Load(), writes.Load())
	}
}
