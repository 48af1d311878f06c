package ordeal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/repairpb"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
	"github.com/tidewater-imaging/varve/test/harness"
)

// The kinds of messages that traps look for.
const (
	kindPut     = transport.KindStore
	kindGet     = transport.KindStore + 1
	kindGetMany = transport.KindStore + 5
	kindPropose = transport.KindMeta
	kindMove    = transport.KindUpkeep + 1
	kindBatch   = transport.KindRepair
)

const (
	// The two files of a race share a pack. The subject comes first, so it lies in the first three shards of a stripe.
	subject, neighbour = "a-subject", "b-neighbour"
	raceFileBytes      = 30_000
	maxPlacings        = 100
	// An entry follows its receipts at once. If none has come by then, the leader had given up on them.
	entryTimeout = 5 * time.Second
)

// work is repair or re-coding. In both, a leader sends a store an order; the store reads, writes new shards and answers
// with receipts; and the leader proposes an entry.
type work struct {
	protection string
	// suits says that with this layout the leader cannot be its own worker.
	suits func(nodes []string, leader string) bool
	// ordered returns the ID that an order's new shards are named by, or nil if the message is no order for the namespace.
	ordered func(m harness.Message, namespace uint64) *blockpb.PackId
	// begin makes the work due.
	begin func(*race)
}

// repairOfAReportedShard disturbs no other namespace, and leaves the old shard for the collector.
func repairOfAReportedShard() work {
	return work{
		protection: "erasure",
		suits:      func(nodes []string, leader string) bool { return slices.Contains(nodes[4:], leader) },
		begin:      func(r *race) { r.report(r.before[:1]) },
		ordered: func(m harness.Message, id uint64) *blockpb.PackId {
			var batch repairpb.Batch
			if m.Kind != kindBatch || batch.UnmarshalVT(m.Request) != nil || batch.Namespace != id || batch.Rank >= blocks.RankDrain {
				return nil
			}
			return batch.Jobs[0].Shards[0].Replacement
		},
	}
}

// repairOfAWipedDisk returns only once the groups have mended. A second death before that would be the wait of rule 8.
func repairOfAWipedDisk() work {
	w := repairOfAReportedShard()
	w.begin = func(r *race) {
		r.Kill(r.before[0].Node)
		r.rejoinEmpty(r.t, r.before[0].Node)
		r.awaitSeated(r.t)
	}
	return w
}

func recoding() work {
	return work{
		protection: "auto",
		suits:      func(nodes []string, leader string) bool { return !slices.Contains(nodes, leader) },
		begin:      func(*race) {},
		ordered: func(m harness.Message, id uint64) *blockpb.PackId {
			var move upkeeppb.Move
			if m.Kind != kindMove || move.UnmarshalVT(m.Request) != nil {
				return nil
			}
			if i := slices.IndexFunc(move.Loads, func(l *upkeeppb.Move_Load) bool { return l.Namespace == id }); i >= 0 {
				return move.Loads[i].Id
			}
			return nil
		},
	}
}

// race is a scene whose one pack is due for some work. The leader's order for that is held on its way.
type race struct {
	*scene
	work
	before []harness.Shard

	orders         *harness.Trap
	leader, worker string
	id             *blockpb.PackId
}

// prepare returns an error if the order cannot be caught.
func (s *scene) prepare(w work) (*race, error) {
	s.t.Helper()
	r := &race{scene: s, work: w}
	r.orders = s.Hold(s.t, harness.Requests, r.isOrder)
	for i := 0; i == 0 || !w.suits(nodesOf(r.before), s.show().Leader); i++ {
		if i == maxPlacings {
			return r, errors.New("no layout suits")
		}
		s.put("", map[string][]byte{subject: randomBytes(raceFileBytes), neighbour: randomBytes(raceFileBytes)})
		r.before = s.layout(subject)
	}
	w.begin(r)
	if err := r.catch(r.orders); err != nil {
		return r, err
	}
	caught := r.orders.Caught()
	last := caught[len(caught)-1]
	r.leader, r.worker, r.id = last.From, last.To, w.ordered(last, s.ns.ID)
	return r, unless(r.leader == s.show().Leader, "%s has stopped leading", r.leader)
}

func (r *race) isOrder(m harness.Message) bool { return r.ordered(m, r.ns.ID) != nil }

// isEntry finds the Raft messages that carry the receipts of the held order.
func (r *race) isEntry() func(harness.Message) bool {
	id, err := r.id.MarshalVT()
	must(r.t, err)
	return func(m harness.Message) bool {
		return m.Kind >= transport.KindConsensus && m.Kind < transport.KindStore && bytes.Contains(m.Request, id)
	}
}

// isNew picks the shards that were written for the held order, and for others under the same lease.
func (r *race) isNew(shard harness.Shard) bool {
	return shard.Name.Lease == r.id.GetLease() && shard.Name.Writer == r.id.GetWriter()
}

// catch waits for a trap to spring, and returns an error if the work is done without that.
func (r *race) catch(trap *harness.Trap) (missed error) {
	r.t.Helper()
	await(r.t, "the work to reach a trap", func() error {
		if len(trap.Caught()) == 0 && !slices.Contains(r.layout(subject), r.before[0]) {
			missed = errors.New("the work was done where no trap saw it")
			return nil
		}
		return unless(len(trap.Caught()) > 0, "nothing has come")
	})
	return missed
}

// untilWritten lets the order go, and holds the receipts. It returns once the new shards are seen on the disks.
func (r *race) untilWritten() (receipts *harness.Trap, missed error) {
	r.t.Helper()
	receipts = r.Hold(r.t, harness.Answers, r.isOrder)
	r.orders.Release()
	if err := r.catch(receipts); err != nil {
		return receipts, err
	}
	for shard := range r.peer.Shards(r.ns.ID) {
		if r.isNew(shard) {
			return receipts, nil
		}
	}
	return receipts, fmt.Errorf("%s answered, and wrote nothing", r.worker)
}

// propose lets the receipts go, and returns an error unless the leader is then seen to put them into the log.
func (r *race) propose(receipts *harness.Trap) (missed error) {
	r.t.Helper()
	entries := r.Watch(r.t, harness.Requests, r.isEntry())
	receipts.Release()
	return sprung(entries, "the leader proposed no entry")
}

func sprung(trap *harness.Trap, otherwise string) error {
	for began := time.Now(); len(trap.Caught()) == 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > stretched(entryTimeout) {
			return errors.New(otherwise)
		}
	}
	return nil
}

// awaitReplaced waits until a file's rows name none of some shards, and returns those that they do name.
func (r *race) awaitReplaced(path string, old []harness.Shard) (now []harness.Shard) {
	r.t.Helper()
	await(r.t, "new shards for "+path, func() error {
		now = r.layout(path)
		return unless(!slices.ContainsFunc(old, func(shard harness.Shard) bool { return slices.Contains(now, shard) }), "it has %v", now)
	})
	return now
}

// report says what a scrub would say of corrupt shards.
func (r *race) report(shards []harness.Shard) {
	r.t.Helper()
	var names []byte
	for _, shard := range shards {
		names = shard.Name.Append(names)
	}
	if result := r.peer.Propose(r.ns.ID, &pb.Command{Op: &pb.Command_Report{Report: &pb.Report{Names: names}}}); result.Error != nil {
		r.t.Fatal(result.Error)
	}
}
