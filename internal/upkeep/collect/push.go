package collect

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
)

const (
	// Nobody waits for garbage, so it gathers for a part of a lease's life.
	gathersPerLife = 10
	longestGather  = time.Second
	// What does not fit is left to the stores' questions.
	maxEarlyShards = 1 << 18
)

func gatherTime(leaseLife time.Duration) time.Duration {
	return min(leaseLife/gathersPerLife, longestGather)
}

// pusher is a replica's side of collection. It takes what the log has let go, proves it garbage from the rows just as
// if a store had asked (rule 5), and tells the stores. Two replicas of each group do so, which gives a store both the
// words that it needs.
type pusher struct {
	Config
	outbox *outbox
	proofs []*proof // oldest first
	due    backlog

	// early has, by lease, the shards that wait for it to end.
	early       map[block.ShardName]*earlyShards
	earlyShards int
	slice       background.Slice

	// These save allocations.
	gathered blocks.Garbage
	judge    pb.Judge
}

type earlyShards struct {
	shards []blocks.Shard
	since  time.Time
}

func newPusher(c Config) *pusher {
	return &pusher{Config: c, outbox: newOutbox(c), early: map[block.ShardName]*earlyShards{}}
}

func (p *pusher) run(ctx context.Context) {
	for pause(ctx, pulse.Next(gatherTime(p.LeaseLife))) {
		p.due.begin()
		for group, garbage := range p.Server.TakeGarbage() {
			p.slice.GiveWay()
			p.push(group, garbage)
		}
		p.due.clear()
		p.forgetEarly()
		p.releaseProofs()
		p.outbox.send(ctx)
	}
}

// speakers returns the two nodes that tell of a group's garbage. A leader has better things to do. While there is
// none the replicas may not agree on that, so they all do.
func (p *pusher) speakers(group uint64) (nodes []uint32) {
	status, _ := p.Server.Host().Status(group)
	replicas := slices.Clone(p.Maps.Map().NamespaceByID(group).GetReplicas())
	busy := func(id uint64) int {
		switch replica := consensus.ReplicaID(id); {
		case p.Maps.Map().Node(replica.Peer().Node).GetDown():
			return 2
		case replica == status.Leader:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(replicas, func(a, b uint64) int { return cmp.Compare(busy(a), busy(b)) })
	if status.Leader != 0 {
		replicas = replicas[:min(2, len(replicas))]
	}
	for _, id := range replicas {
		nodes = append(nodes, consensus.ReplicaID(id).Peer().Node)
	}
	return nodes
}

func (p *pusher) push(group uint64, parts []blocks.Garbage) {
	speakers, self := p.speakers(group), p.Net.Self().Node
	if !slices.Contains(speakers, self) {
		return
	}
	garbage := p.gather(group, parts)
	p.keepEarly(garbage.Early)
	rows, err := p.Server.Host().View(group)
	if err != nil {
		return
	}
	defer rows.Close()
	applied, _ := consensus.AppliedIn(rows)
	shown := &proof{group: group, index: applied, since: time.Now()}
	p.proofs = append(p.proofs, shown)
	erased := map[uint64][]blocks.Shard{}
	for _, shard := range p.order(rows, shown, garbage.Dropped) {
		if slices.Contains(garbage.Ended, shard.Name.Lease) {
			erased[shard.Name.Lease] = append(erased[shard.Name.Lease], shard)
		}
	}
	for _, id := range garbage.Ended {
		lease := block.ShardName{Namespace: group, Lease: id}
		early := p.order(rows, shown, p.takeEarly(lease))
		if speakers[id%uint64(len(speakers))] == self {
			p.tally(rows, shown, lease, append(early, erased[id]...))
		}
	}
}

func holderOf(shard blocks.Shard) transport.Peer {
	return transport.Peer{Node: shard.Node, Incarnation: shard.Incarnation}
}

// gather joins what a group's entries have let go, and completes the names. It is good until the next call.
func (p *pusher) gather(group uint64, parts []blocks.Garbage) *blocks.Garbage {
	g := &p.gathered
	g.Dropped, g.Early, g.Ended = g.Dropped[:0], g.Early[:0], g.Ended[:0]
	for _, part := range parts {
		g.Dropped, g.Early, g.Ended = append(g.Dropped, part.Dropped...), append(g.Early, part.Early...), append(g.Ended, part.Ended...)
	}
	for _, shards := range [...][]blocks.Shard{g.Dropped, g.Early} {
		for i := range shards {
			shards[i].Name.Namespace = group
		}
	}
	return g
}

// order has those shards erased that the rows prove to be garbage, and returns them in the same memory.
func (p *pusher) order(rows *tables.Reader, shown *proof, shards []blocks.Shard) (erased []blocks.Shard) {
	erased, judge := shards[:0], &p.judge
	for some := range slices.Chunk(shards, namesPerQuestion) {
		p.slice.GiveWay()
		judge.Names = judge.Names[:0]
		for _, shard := range some {
			judge.Names = shard.Name.Append(judge.Names)
		}
		scratch := namespace.TakeQueryScratch()
		verdicts := namespace.AnswerWith(scratch, rows, &pb.Query{Op: &pb.Query_Judge{Judge: judge}}, 0, nil).Verdicts
		scratch.GiveBack()
		if rows.Err() != nil {
			break
		}
		for i, verdict := range verdicts {
			if verdict == verdictErase {
				erased = append(erased, some[i])
			}
		}
	}
	shown.garbage = append(shown.garbage, erased...)
	return erased
}

// tally tells each store how many shards of an ended lease are accounted for.
func (p *pusher) tally(rows *tables.Reader, shown *proof, lease block.ShardName, erased []blocks.Shard) {
	counts := map[transport.Peer]uint32{}
	for _, shard := range erased {
		counts[holderOf(shard)]++
	}
	seen := 0
	for shard := range blocks.ShardsUnder(rows, lease.Lease) {
		seen++
		if seen%namesPerQuestion == 0 {
			p.slice.GiveWay()
		}
		counts[holderOf(shard)]++
	}
	for store, count := range counts {
		shown.tallies = append(shown.tallies, storeTally{store, &upkeeppb.Tally{Namespace: lease.Namespace, Lease: lease.Lease, Shards: count}})
	}
}

func (p *pusher) keepEarly(shards []blocks.Shard) {
	for _, shard := range shards[:min(len(shards), maxEarlyShards-p.earlyShards)] {
		waiting := p.early[leaseOf(shard.Name)]
		if waiting == nil {
			waiting = &earlyShards{since: time.Now()}
			p.early[leaseOf(shard.Name)] = waiting
		}
		waiting.shards = append(waiting.shards, shard)
		p.earlyShards++
	}
}

// takeEarly returns each shard once, though a command that is sent again lets it go again.
func (p *pusher) takeEarly(lease block.ShardName) []blocks.Shard {
	waiting := p.early[lease]
	if waiting == nil {
		return nil
	}
	delete(p.early, lease)
	p.earlyShards -= len(waiting.shards)
	slices.SortFunc(waiting.shards, func(a, b blocks.Shard) int { return a.Name.Compare(b.Name) })
	return slices.Compact(waiting.shards)
}

// forgetEarly drops the shards of leases whose ending this replica did not see, or that had ended already.
func (p *pusher) forgetEarly() {
	maps.DeleteFunc(p.early, func(_ block.ShardName, waiting *earlyShards) bool {
		old := time.Since(waiting.since) > 3*p.LeaseLife
		if old {
			p.earlyShards -= len(waiting.shards)
		}
		return old
	})
}
