package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/storage/leases"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/repairpb"
)

const (
	// A batch holds a lease open, so it gives up after this many rounds without a receipt, and leaves the rest to another pass.
	maxRounds = 8
	// A round takes at most this part of upkeep's room for staging, so that more urgent ranks find some left.
	stagingShare = 4 * pagesAtOnce
	// So many apply in about a millisecond.
	replacementsPerEntry = 32
)

// batch sees to one page of needs. In each round it sends the jobs to the stores that are to keep the new shards, all
// at once, and proposes their receipts.
type batch struct {
	*planner
	group        uint64
	rank         uint32
	troubleIndex uint64
	// calledOff says that the needs may be out of date.
	calledOff atomic.Bool

	tasks []*task
	// shunned has the stores that have failed it.
	shunned []uint32
	// unread has the needs that are lost and could not be rebuilt.
	unread []*pb.Need
	// entered has the jobs whose shards the rows have taken in.
	entered []*repairpb.Job
	// read has the shards of earlier entries that their stores have read for this batch, or for an earlier step of its move.
	read  map[block.ShardName]bool
	tally tally
}

type task struct {
	need *pb.Need
	// job is nil if there is no place for it.
	job     *repairpb.Job
	outcome *repairpb.Outcome
	// refused says that some store has failed to write it.
	refused bool
	// weighed says that holdBackUnread has let it pass. seenShards is the digest of the shards that it went by.
	weighed    bool
	seenShards uint64
}

// enlist makes tasks of the needs that have somewhere to go.
func (c *batch) enlist(needs []*pb.Need) {
	m, known := c.Maps.Map(), map[uint32]bool{}
	usable := func(node uint32) bool {
		if _, asked := known[node]; !asked {
			known[node] = !slices.Contains(c.shunned, node) && !c.Net.Suspect(node)
		}
		return known[node]
	}
	for _, need := range needs {
		if need.Lost && !enoughUp(m, need.Pack) {
			c.tally.fail(1, errs.New(errs.Unavailable, "too few of a lost pack's nodes are up"))
			c.unread = append(c.unread, need)
			continue
		}
		job, err := jobFor(m, need, usable)
		if err == nil || need.Lost {
			c.tasks = append(c.tasks, &task{need: need, job: job})
		} else if !optional(need.Rank) {
			c.tally.fail(1, err)
		} else if _, never := jobFor(m, need, nil); never == nil {
			c.tally.fail(1, err)
		}
	}
}

func (c *batch) run(ctx context.Context) {
	if len(c.tasks) > 0 {
		c.countLeft(c.rounds(ctx))
	}
	// Those packs count as failures either way, and so are looked at again.
	if err := c.salvage(ctx, c.group, c.unread); err != nil {
		c.tally.cause = err
	}
}

// countLeft tells the tasks that were never begun from those that have failed.
func (c *batch) countLeft(err error) {
	for _, t := range c.tasks {
		switch {
		case err != nil:
			c.tally.fail(1, err)
		case t.refused:
			c.tally.fail(1, errs.New(errs.Unavailable, "stores %v could not write their shards", c.shunned))
		default:
			c.tally.postponed++
		}
	}
}

// rounds returns no error if it has only run out of rounds, or been called off.
func (c *batch) rounds(ctx context.Context) error {
	ns := c.namespace(c.group)
	if ns == nil {
		return errs.New(errs.NotFound, "the namespace has been deleted")
	}
	lease, err := c.leases.Acquire(ctx, ns)
	if err != nil {
		return err
	}
	defer lease.Release()
	for idle := 0; len(c.tasks) > 0 && idle < maxRounds && !c.calledOff.Load() && ctx.Err() == nil; {
		c.holdBackUnread(ctx)
		named, err := c.name(ctx, lease)
		if err != nil {
			return err
		}
		c.send(ctx, named)
		c.dropOvertaken(ctx)
		stored := c.sort()
		for rest := stored; len(rest) > 0; rest = rest[min(len(rest), replacementsPerEntry):] {
			if err := c.replace(ctx, rest[:min(len(rest), replacementsPerEntry)]); err != nil {
				c.tally.fail(len(rest), err)
				return err
			}
		}
		c.readBackUnfinished(ctx, stored)
		if len(stored) == 0 && len(c.tasks) > 0 {
			idle++
			pause(ctx, pollInterval)
		}
	}
	return nil
}

func shardBytesOf(job *repairpb.Job) uint64 {
	return uint64(len(job.Places) * block.ShardBytes(job.Pack.Scheme, int(job.Pack.Size)))
}

// name takes budget and names for as many jobs as a round may have, and returns their tasks. A job that came back
// unstarted keeps what it has.
func (c *batch) name(ctx context.Context, lease *leases.Lease) (named []*task, err error) {
	var all, fresh uint64
	for _, t := range c.tasks {
		if t.job == nil {
			t.outcome = &repairpb.Outcome{Kind: repairpb.Outcome_KIND_UNREAD, Error: errs.New(errs.Unavailable, "a lost pack has no place for new shards")}
			continue
		}
		all += shardBytesOf(t.job)
		if len(named) > 0 && all > lease.Settings.GetMaxStagedBytes()/stagingShare {
			break
		}
		named = append(named, t)
		if t.job.Shards[0].Replacement == nil {
			fresh += shardBytesOf(t.job)
			id := lease.NextPack()
			for _, shard := range t.job.Shards {
				shard.Replacement = id
			}
		}
	}
	return named, lease.Take(ctx, fresh)
}

// send gives each task an outcome.
func (c *batch) send(ctx context.Context, tasks []*task) {
	byWorker := map[transport.Peer][]*task{}
	for _, t := range tasks {
		to := transport.Peer{Node: t.job.Shards[0].Node, Incarnation: t.job.Shards[0].Incarnation}
		byWorker[to] = append(byWorker[to], t)
	}
	var calls sync.WaitGroup
	for to, tasks := range byWorker {
		calls.Go(func() {
			outcomes, err := c.call(ctx, to, tasks)
			for i, t := range tasks {
				if err == nil {
					t.outcome = outcomes[i]
				} else {
					t.outcome = &repairpb.Outcome{Kind: repairpb.Outcome_KIND_UNWRITTEN, Store: to.Node, Error: errs.From(err, errs.Unavailable)}
				}
			}
		})
	}
	calls.Wait()
}

func (c *batch) call(ctx context.Context, to transport.Peer, tasks []*task) ([]*repairpb.Outcome, error) {
	message, timeout := &repairpb.Batch{Format: wireFormat, Namespace: c.group, Rank: c.rank}, time.Duration(0)
	for _, t := range tasks {
		message.Jobs, timeout = append(message.Jobs, t.job), max(timeout, timeoutFor(t.job))
	}
	ctx, cancel := context.WithTimeout(ctx, 2*turnTimeout+timeout)
	defer cancel()
	// The round's other receipts wait for this answer.
	ctx, stop := c.Maps.WhileUp(ctx, to.Node)
	defer stop()
	response, err := c.Net.Call(ctx, to, transport.Calls, kindBatch, message)
	if err != nil {
		return nil, err
	}
	answer := &repairpb.Outcomes{}
	if answer.UnmarshalVT(response) != nil || answer.Format != wireFormat || len(answer.Outcomes) != len(tasks) {
		return nil, errors.New("a worker's answer is malformed, or of an unknown format")
	}
	return answer.Outcomes, nil
}

// dropOvertaken takes out the tasks whose shards were missing by right: the pack was collected or moved while its job
// was on the way. A worker cannot tell that from damage, but the rows can. The next pass finds whatever need is left.
func (c *batch) dropOvertaken(ctx context.Context) {
	c.tasks = slices.DeleteFunc(c.tasks, func(t *task) bool {
		if t.outcome.GetKind() != repairpb.Outcome_KIND_UNREAD {
			return false
		}
		judge := &pb.Judge{}
		for _, shard := range t.need.Pack.Shards {
			judge.Names = block.NameOf(c.group, t.need.Pack, shard).Append(judge.Names)
		}
		answer, _ := c.ask(ctx, c.group, &pb.Query{Op: &pb.Query_Judge{Judge: judge}}) // With no answer it is a failure.
		overtaken := slices.Contains(answer.GetVerdicts(), pb.Verdict_VERDICT_ERASE)
		if overtaken {
			c.tally.postponed++
		}
		return overtaken
	})
}

// sort returns the tasks that have their receipts, and keeps those that are worth another round.
func (c *batch) sort() (stored []*task) {
	var elsewhere []*pb.Need
	c.tasks = slices.DeleteFunc(c.tasks, func(t *task) bool {
		switch kind := t.outcome.GetKind(); {
		case kind == repairpb.Outcome_KIND_UNSTARTED:
			return false
		case kind == repairpb.Outcome_KIND_STORED:
			stored = append(stored, t)
		case kind == repairpb.Outcome_KIND_UNWRITTEN:
			elsewhere = append(elsewhere, t.need)
			if !slices.Contains(c.shunned, t.outcome.Store) {
				c.shunned = append(c.shunned, t.outcome.Store)
			}
		default:
			c.tally.fail(1, t.outcome.Error)
			if t.need.Lost {
				c.unread = append(c.unread, t.need)
			}
		}
		return true
	})
	if kept := len(c.tasks); len(elsewhere) > 0 {
		c.enlist(elsewhere)
		for _, t := range c.tasks[kept:] {
			t.refused = true
		}
	}
	return stored
}

// replace proposes receipts. The shards of a replacement that is refused are garbage, like any failed write's.
func (c *batch) replace(ctx context.Context, stored []*task) error {
	repair := &pb.Repair{}
	for _, t := range stored {
		replacement := &pb.Replacement{Pack: t.job.Pack.Id, New: t.job.Shards, SeenShards: t.seenShards}
		for _, place := range t.job.Places {
			replacement.Old = append(replacement.Old, t.job.Pack.Shards[place])
		}
		repair.Replacements = append(repair.Replacements, replacement)
	}
	result, err := c.propose(ctx, c.group, &pb.Command{Op: &pb.Command_Repair{Repair: repair}})
	if err != nil {
		return err
	}
	for i, refusal := range result.RefusedReplacements {
		if refusal != "" {
			c.tally.fail(1, errors.New(refusal))
			continue
		}
		c.tally.made++
		c.entered = append(c.entered, stored[i].job)
		c.tellLeaving(stored[i].job)
		c.repairedShards.Add(uint64(len(stored[i].job.Places)))
		c.repairedBytes.Add(shardBytesOf(stored[i].job))
	}
	return nil
}
