package repair

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/repairpb"
)

const (
	// A request counts against the budget as this many bytes more than it moves, on a machine of one core, and so does each
	// shard in it. Small shards cost processor time and syncs, and by their bytes alone would take the whole core (journals 26 and 77).
	readCostBytes  = 192 << 10
	writeCostBytes = 384 << 10
	shardCostBytes = 16 << 10
	// A batch of re-coding reads from a few stores, and writes to a copyset.
	moveCostBytes = 3*readCostBytes + 9*writeCostBytes
	// More cores, up to this many, make a request cheaper. The rest may belong to other nodes.
	maxCountedCores = 3
	// Packs that only move, or whose zone is away, get one part in so many of the budget.
	moveShare = 2
	// Evening the disks out can take weeks, and hurries nobody. It pays so many times its cost out of that part.
	balanceCost = 2
	// A worker that is out of budget sleeps at least this long, so that jobs begin together and share messages and syncs.
	stride = 20 * time.Millisecond
	// Small jobs that begin together take about this much of the budget.
	handfulTime = 150 * time.Millisecond

	// A handful begins whole, or it would lose what it shares.
	maxHandful = 32

	// These bound the jobs that run, but for one handful. Packs with no margin left have as much again (rule 10).
	maxRunningJobs  = 32
	maxRunningBytes = 96 << 20
	// These bound the batches that wait. The least urgent give way.
	maxWaitingBatches = 4096
	maxWaitingBytes   = 32 << 20

	// A job that has not begun by then goes back to its leader, which knows whether it is still wanted.
	turnTimeout = 4 * time.Second
	// A job gets this long, and the time that its bytes take on a very crowded link.
	baseTimeout           = 20 * time.Second
	slowestBytesPerSecond = 2 << 20
)

// MemoryBytes is what a store's running and waiting jobs may hold.
const MemoryBytes = 2*maxRunningBytes + maxWaitingBytes

// worker is a store's side of repair. It runs the jobs of all leaders, most urgent first, within its budget.
type worker struct {
	Config
	workedBytes atomic.Uint64
	wake        chan struct{}
	jobs        sync.WaitGroup

	mu                        sync.Mutex
	closed                    bool
	waiting                   []*request // as goesBefore has it, and then oldest first
	waitingBytes              int
	runningJobs, runningBytes int
	budget, moveBudget        allowance
	// Moving blocks has been paid for up to this cost, as of then.
	paidForMoves float64
	movesPaidAt  time.Time
}

// request is a batch as its worker holds it. It is answered once it has left the queue and none of its jobs runs.
type request struct {
	*repairpb.Batch
	bytes     int
	expiresAt time.Time
	reply     transport.Reply

	outcomes         []*repairpb.Outcome
	started, running int
	queued           bool
}

func newWorker(c Config) *worker {
	rate := float64(c.BytesPerSecond)
	w := &worker{
		Config: c, wake: make(chan struct{}, 1),
		budget: allowance{perSecond: rate, saveFor: 2 * stride}, moveBudget: allowance{perSecond: rate / moveShare, saveFor: 2 * stride},
	}
	// It starts in debt, so that a budget too small for any job holds repair back altogether.
	w.budget.spend(time.Now(), writeCostBytes/maxCountedCores)
	c.Net.Handle(kindBatch, w.take)
	return w
}

func (w *worker) take(_ transport.Peer, data []byte, reply transport.Reply) {
	if reply == nil {
		return
	}
	b := &request{Batch: &repairpb.Batch{}, bytes: len(data), expiresAt: time.Now().Add(turnTimeout), reply: reply, queued: true}
	if b.UnmarshalVT(data) != nil || b.Format != wireFormat || len(b.Jobs) == 0 || slices.ContainsFunc(b.Jobs, malformed) {
		reply(nil, errs.New(errs.Invalid, "a batch of repairs is malformed, or of an unknown format"))
		return
	}
	for range b.Jobs {
		b.outcomes = append(b.outcomes, &repairpb.Outcome{})
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	at := len(w.waiting)
	for at > 0 && b.goesBefore(w.waiting[at-1]) {
		at--
	}
	w.waiting, w.waitingBytes = slices.Insert(w.waiting, at, b), w.waitingBytes+b.bytes
	for len(w.waiting) > maxWaitingBatches || w.waitingBytes > maxWaitingBytes || w.closed && len(w.waiting) > 0 {
		last := len(w.waiting) - 1
		w.dismiss(w.waiting[last])
		w.waiting = slices.Delete(w.waiting, last, last+1)
	}
	w.rouse()
}

// goesBefore lets a lone job pass the pages of its rank. They come back for as long as a backlog lasts, and behind them
// it would miss every turn.
func (b *request) goesBefore(other *request) bool {
	return b.Rank < other.Rank || b.Rank == other.Rank && len(b.Jobs) == 1 && len(other.Jobs) > 1
}

func malformed(job *repairpb.Job) bool {
	scheme := job.GetPack().GetScheme()
	return !block.ValidScheme(scheme) || job.Pack.Size > block.MaxBytes || len(job.Places) == 0 || len(job.Places) != len(job.Shards) ||
		int(slices.Max(job.Places)) >= block.Width(scheme)
}

func (w *worker) rouse() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

// dismiss follows a batch's leaving the queue. It is called with w.mu held.
func (w *worker) dismiss(b *request) {
	w.waitingBytes -= b.bytes
	b.queued = false
	b.answerIfDone()
}

func (b *request) answerIfDone() {
	if !b.queued && b.running == 0 {
		b.reply(&repairpb.Outcomes{Format: wireFormat, Outcomes: b.outcomes}, nil)
	}
}

func (w *worker) run(ctx context.Context) {
	defer w.jobs.Wait()
	defer w.close()
	for ctx.Err() == nil {
		var expiry <-chan time.Time
		waiting, broke := w.dispatch(ctx)
		if broke {
			pause(ctx, stride)
			continue
		}
		if waiting {
			expiry = time.After(pollInterval)
		}
		select {
		case <-ctx.Done():
		case <-w.wake:
		case <-expiry:
		}
	}
}

func (w *worker) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, b := range w.waiting {
		w.dismiss(b)
	}
	w.waiting, w.closed = nil, true
}

// dispatch starts what it may. It reports whether jobs still wait, and whether that is for want of budget.
func (w *worker) dispatch(ctx context.Context) (waiting, broke bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, blocked := time.Now(), false
	w.payForMoves(now)
	w.waiting = slices.DeleteFunc(w.waiting, func(b *request) bool {
		expired := now.After(b.expiresAt)
		for !blocked && !expired && b.started < len(b.Jobs) {
			broke = w.budget.wait(now) > 0 || b.Rank >= blocks.RankOutage && w.moveBudget.wait(now) > 0
			blocked = broke || !w.hasRoom(b)
			if !blocked {
				w.start(ctx, b, now)
			}
		}
		if expired || b.started == len(b.Jobs) {
			w.dismiss(b)
		}
		return !b.queued
	})
	return len(w.waiting) > 0, broke
}

// payForMoves gives repair what re-coding and compaction leave of the budget, but at least half. Those never wait for it:
// their work follows what jobs write, and would only pile up. It is called with w.mu held.
func (w *worker) payForMoves(now time.Time) {
	if w.Moved == nil {
		return
	}
	bytes, shards, batches := w.Moved()
	cost, rate := float64(bytes)+float64(shards*shardCostBytes+batches*moveCostBytes)/float64(countedCores()), w.budget.perSecond/moveShare
	w.paidForMoves = max(w.paidForMoves, cost-rate) // What is over a second behind is forgiven.
	if payment := min(cost-w.paidForMoves, rate*min(now.Sub(w.movesPaidAt), pollInterval).Seconds()); payment > 0 {
		w.budget.spend(now, payment)
		w.paidForMoves += payment
	}
	w.movesPaidAt = now
}

func countedCores() int { return min(runtime.GOMAXPROCS(0), maxCountedCores) }

func memoryOf(job *repairpb.Job) int {
	return min(block.CodedBytes(job.Pack.Scheme, int(job.Pack.Size)), maxRunningBytes)
}

func (b *request) rooms() int {
	if b.Rank == 0 {
		return 2
	}
	return 1
}

// hasRoom reports whether a batch's next job may begin a handful.
func (w *worker) hasRoom(b *request) bool {
	if b.Rank == blocks.RankBalance && w.aheadOfItsRecord() {
		return false
	}
	return w.runningJobs < b.rooms()*maxRunningJobs && w.hasMemory(b)
}

func (w *worker) hasMemory(b *request) bool {
	return w.runningBytes+memoryOf(b.Jobs[b.started]) <= b.rooms()*maxRunningBytes
}

// bytesOf returns what a job reads and writes.
func bytesOf(job *repairpb.Job) int {
	if job.Copies {
		return 2 * int(shardBytesOf(job))
	}
	return int(job.Pack.Size) + int(shardBytesOf(job))
}

// costOf is that of some jobs which begin together, and so share their requests.
func costOf(jobs ...*repairpb.Job) int {
	var bytes, shards, reads int
	var sources, targets []uint32
	for _, job := range jobs {
		bytes, shards, reads = bytes+bytesOf(job), shards+int(job.Pack.Scheme.Data)+len(job.Places), reads+int(job.Pack.Scheme.Data)
		sources, targets = appendNodes(sources, job.Pack.Shards), appendNodes(targets, job.Shards)
	}
	requestBytes := min(reads, len(sources))*readCostBytes + len(targets)*writeCostBytes + shards*shardCostBytes
	return bytes + requestBytes/countedCores()
}

func appendNodes(nodes []uint32, shards []*blockpb.Shard) []uint32 {
	for _, shard := range shards {
		if !slices.Contains(nodes, shard.GetNode()) {
			nodes = append(nodes, shard.GetNode())
		}
	}
	return nodes
}

// timeoutFor allows for a rebuild, since a copy may fail.
func timeoutFor(job *repairpb.Job) time.Duration {
	return baseTimeout + time.Duration((uint64(job.Pack.Size)+shardBytesOf(job))/slowestBytesPerSecond)*time.Second
}

// start begins a batch's next job, and a few more if they are small, so that they share their reads and a sync. It is called with w.mu held.
func (w *worker) start(ctx context.Context, b *request, now time.Time) {
	first, cost := b.started, 0
	for more := true; more; {
		job := b.Jobs[b.started]
		b.started, b.running = b.started+1, b.running+1
		cost = costOf(b.Jobs[first:b.started]...)
		w.runningJobs, w.runningBytes = w.runningJobs+1, w.runningBytes+memoryOf(job)
		more = b.started < len(b.Jobs) && b.started-first < maxHandful && w.hasMemory(b) && max(job.Pack.Size, b.Jobs[b.started].Pack.Size) <= store.SmallBytes &&
			float64(cost) < w.budget.perSecond*handfulTime.Seconds()
	}
	w.budget.spend(now, float64(cost))
	if b.Rank >= blocks.RankOutage {
		w.moveBudget.spend(now, float64(cost))
	}
	if b.Rank == blocks.RankBalance {
		w.moveBudget.spend(now, float64(cost)*(balanceCost-1))
	}
	jobs := b.Jobs[first:b.started]
	w.jobs.Go(func() {
		outcomes := w.rebuild(ctx, b.Batch, jobs)
		w.mu.Lock()
		defer w.mu.Unlock()
		for i, job := range jobs {
			b.outcomes[first+i], b.running = outcomes[i], b.running-1
			w.runningJobs, w.runningBytes = w.runningJobs-1, w.runningBytes-memoryOf(job)
		}
		b.answerIfDone()
		w.rouse()
	})
}

func (w *worker) rebuild(ctx context.Context, of *repairpb.Batch, jobs []*repairpb.Job) []*repairpb.Outcome {
	ctx, cancel := context.WithTimeout(ctx, timeoutFor(jobs[0]))
	defer cancel()
	outcomes := make([]*repairpb.Outcome, len(jobs))
	var receipts []*blockpb.Shard
	var shards [][]byte
	for i, rebuilt := range w.fetch(ctx, of.Namespace, jobs) {
		if rebuilt.Err != nil {
			outcomes[i] = &repairpb.Outcome{Kind: repairpb.Outcome_KIND_UNREAD, Error: errs.From(rebuilt.Err, errs.Unavailable)}
			continue
		}
		receipts, shards = append(receipts, jobs[i].Shards...), append(shards, rebuilt.Shards...)
	}
	send := w.Packs.Send
	if mayUseKeptRoom(of.Rank) && w.Maps.Map().ClusterLevel() >= level.Three {
		send = w.Packs.SendRepairs
	}
	failures := send(ctx, of.Namespace, receipts, shards)
	for i, job := range jobs {
		if outcomes[i] == nil {
			outcomes[i], failures = w.outcomeOf(job, failures), failures[len(job.Shards):]
		}
	}
	return outcomes
}

// fetch returns the shards at each job's places. A job that copies is large, and so comes alone.
func (w *worker) fetch(ctx context.Context, group uint64, jobs []*repairpb.Job) []packs.Rebuilt {
	if job := jobs[0]; job.Copies && len(jobs) == 1 {
		if shards := w.Packs.Copy(ctx, group, job.Pack, job.Places); shards != nil {
			return []packs.Rebuilt{{Shards: shards}}
		}
		job.Copies = false
		w.mu.Lock()
		w.budget.spend(time.Now(), float64(job.Pack.Size))
		w.mu.Unlock()
	}
	var wanted []*blockpb.Pack
	for _, job := range jobs {
		wanted = append(wanted, job.Pack)
	}
	all := w.Packs.RebuildMany(ctx, group, wanted)
	for i, rebuilt := range all {
		all[i].Shards = nil
		if rebuilt.Err == nil {
			for _, place := range jobs[i].Places {
				all[i].Shards = append(all[i].Shards, rebuilt.Shards[place])
			}
		}
	}
	return all
}

// outcomeOf takes what became of each of a job's shards.
func (w *worker) outcomeOf(job *repairpb.Job, failures []error) *repairpb.Outcome {
	for i, shard := range job.Shards {
		if failures[i] != nil {
			return &repairpb.Outcome{Kind: repairpb.Outcome_KIND_UNWRITTEN, Error: errs.From(failures[i], errs.Unavailable), Store: shard.GetNode()}
		}
	}
	w.workedBytes.Add(uint64(bytesOf(job)))
	return &repairpb.Outcome{Kind: repairpb.Outcome_KIND_STORED}
}
