package repair

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/repairpb"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

// A new shard may be lost on its way to the log, and the one that it replaces has no previous copy. So an entry moves no more of a pack's
// shards than the pack can lose, and their stores read them after that entry, before any more move (rule 6, unread.go).

// readBackBytes bounds what one call has a store read, beyond its first shard.
const readBackBytes = 8 << 20

func mostInOneEntry(pack *blockpb.Pack) int { return max(1, int(pack.Scheme.Parity)) }

// moveInSteps makes the same moves for some packs of one layout, and reports whether it has made them all for any.
func (p *planner) moveInSteps(ctx context.Context, group uint64, needs []*pb.Need, moves []cluster.Move) bool {
	read := map[block.ShardName]bool{}
	for len(moves) > 0 && len(needs) > 0 {
		count := min(len(moves), mostInOneEntry(needs[0].Pack))
		c := &batch{planner: p, group: group, rank: blocks.RankBalance, read: read}
		for _, need := range needs {
			c.enlistMoves(need, moves[:count])
		}
		c.run(ctx)
		p.Log.Debug("balanced", "namespace", p.namespace(group).GetName(), "packs", c.tally.made, "postponed", c.tally.postponed, "error", c.tally.cause)
		needs, moves = nil, moves[count:]
		for _, job := range c.entered {
			needs = append(needs, &pb.Need{Pack: packAfter(job), Rank: blocks.RankBalance})
		}
	}
	return len(needs) > 0
}

// readBackUnfinished is for packs that have more shards to move, as when several of their nodes drain. The next pass moves those.
func (c *batch) readBackUnfinished(ctx context.Context, stored []*task) {
	var jobs []*repairpb.Job
	for _, t := range stored {
		if len(t.job.Places) < len(t.need.Shards) && len(t.need.Shards) > mostInOneEntry(t.job.Pack) && slices.Contains(c.entered, t.job) {
			jobs = append(jobs, t.job)
		}
	}
	if !c.readBack(ctx, c.group, jobs) {
		c.tally.fail(len(jobs), errs.New(errs.Unavailable, "new shards could not be read after their entry"))
	}
}

func packAfter(job *repairpb.Job) *blockpb.Pack {
	pack := job.Pack.CloneVT()
	for i, place := range job.Places {
		pack.Shards[place] = job.Shards[i]
	}
	return pack
}

// newShards is one question to a store.
type newShards struct {
	on    transport.Peer
	names []byte
	spans []*storepb.Span
	bytes int
}

// readBack reports whether the stores have just read every new shard of some jobs. It has those rebuilt that one of them lacks.
func (p *planner) readBack(ctx context.Context, group uint64, jobs []*repairpb.Job) (sound bool) {
	sound = true
	for _, q := range questionsAbout(group, jobs) {
		asking, cancel := context.WithTimeout(ctx, timeoutFor(jobs[0])+answerTimeout)
		unsound, err := store.NewClient(p.Net).Unsound(asking, q.on, q.names, q.spans)
		cancel()
		if len(unsound) > 0 {
			_, err = p.propose(ctx, group, &pb.Command{Op: &pb.Command_Report{Report: &pb.Report{Names: unsound}}})
		}
		if err != nil {
			return false
		}
		sound = sound && len(unsound) == 0
	}
	return sound
}

func questionsAbout(group uint64, jobs []*repairpb.Job) (questions []*newShards) {
	for _, job := range jobs {
		bytes := block.ShardBytes(job.Pack.Scheme, int(job.Pack.Size))
		for _, shard := range job.Shards {
			on := transport.Peer{Node: shard.Node, Incarnation: shard.Incarnation}
			i := slices.IndexFunc(questions, func(q *newShards) bool {
				return q.on == on && len(q.spans) < store.PromptShards && q.bytes+bytes <= readBackBytes
			})
			if i < 0 {
				i, questions = len(questions), append(questions, &newShards{on: on})
			}
			q := questions[i]
			q.names, q.bytes = block.NameOf(group, job.Pack, shard).Append(q.names), q.bytes+bytes
			q.spans = append(q.spans, &storepb.Span{Length: uint32(bytes)})
		}
	}
	return questions
}
