package packs

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// A fault that does not fit is left to the next read of its shard, or to scrubbing.
	maxWaitingFaults     = 4 * blocks.MaxReported
	maxFaultyNamespaces  = 64
	maxRememberedFaults  = 16 << 10
	faultMemory          = 10 * time.Second
	reportAttempts       = 4
	restBetweenReporting = 200 * time.Millisecond
)

// faults carries what reads find to the logs. A namespace has a goroutine only while it has faults to report.
type faults struct {
	report func(ctx context.Context, group uint64, names []block.ShardName) (Reported, error)

	mu      sync.Mutex
	waiting map[uint64][]block.ShardName // has a key for each such goroutine
	// seen keeps the many readers of one bad shard from reporting it over and over.
	seen map[block.ShardName]time.Time
}

// note never waits.
func (f *faults) note(name block.ShardName) {
	f.mu.Lock()
	defer f.mu.Unlock()
	names, running := f.waiting[name.Namespace]
	if at, seen := f.seen[name]; seen && time.Since(at) < faultMemory ||
		len(names) >= maxWaitingFaults || !running && len(f.waiting) >= maxFaultyNamespaces {
		return
	}
	if len(f.seen) >= maxRememberedFaults {
		clear(f.seen)
	}
	f.seen[name], f.waiting[name.Namespace] = time.Now(), append(names, name)
	if !running {
		go f.send(name.Namespace)
	}
}

// send gives up on a log that does not answer, so it also ends soon after its node has.
func (f *faults) send(group uint64) {
	for names := f.take(group); len(names) > 0; names = f.take(group) {
		for range reportAttempts {
			_, err := f.report(context.Background(), group, names)
			time.Sleep(restBetweenReporting)
			if err == nil {
				break
			}
		}
	}
}

func (f *faults) take(group uint64) []block.ShardName {
	f.mu.Lock()
	defer f.mu.Unlock()
	names := f.waiting[group]
	f.waiting[group] = nil
	if len(names) == 0 {
		delete(f.waiting, group)
	}
	return names
}

// Blame has a shard of a pack reported as missing or corrupt, soon and in the background. Reads do so themselves.
func (p *Packs) Blame(group uint64, pack *blockpb.Pack, shard *blockpb.Shard) {
	// The shards of a disk that has been replaced count as lost already.
	if !shard.Faulty && shard.Incarnation >= p.maps.Map().Node(shard.Node).GetIncarnation() {
		p.faults.note(block.NameOf(group, pack, shard))
	}
}

// Reported says what became of a report.
type Reported struct {
	// Shards counts those that were not garbage.
	Shards int
	// Early has those whose leases are open. No row may name them yet, and then the report has had no effect.
	Early []block.ShardName
}

// Report tells a namespace's log that some of its shards are missing or corrupt, which queues their repair.
// A shard that was collected under its reader costs a question, and no entry.
func (p *Packs) Report(ctx context.Context, group uint64, names []block.ShardName) (reported Reported, err error) {
	ns := p.maps.Map().NamespaceByID(group)
	if ns == nil {
		return reported, errs.New(errs.Unavailable, "this node does not know namespace %x", group)
	}
	if ns.Tombstone != nil {
		return reported, nil
	}
	for some := range slices.Chunk(names, blocks.MaxReported) {
		var asked, needed []byte
		for _, name := range some {
			asked = name.Append(asked)
		}
		answer, _, err := p.meta.Query(ctx, ns, &pb.Query{Op: &pb.Query_Judge{Judge: &pb.Judge{Names: asked}}})
		if err != nil {
			return reported, err
		}
		for i, name := range some {
			if i >= len(answer.Verdicts) || answer.Verdicts[i] != pb.Verdict_VERDICT_ERASE {
				needed = name.Append(needed)
			}
			if i >= len(answer.Verdicts) || answer.Verdicts[i] == pb.Verdict_VERDICT_WAIT {
				reported.Early = append(reported.Early, name)
			}
		}
		if len(needed) == 0 {
			continue
		}
		result, err := p.meta.Propose(ctx, ns, &pb.Command{Op: &pb.Command_Report{Report: &pb.Report{Names: needed}}}, new(route.Doubt))
		if err != nil {
			return reported, err
		}
		if result.Error != nil {
			return reported, result.Error
		}
		reported.Shards += len(needed) / block.ShardNameBytes
	}
	return reported, nil
}
