package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// lacksPatience is how long a store may take to look for the shards of a page of packs.
	lacksPatience = 15 * time.Second
	// A replica that has just started gets applyPatience to apply its log.
	applyPatience, applyPoll = 5 * time.Second, 100 * time.Millisecond
)

// removal is the question whether packs can do without a node. Rows say only where shards were put, and a store may have
// lost some since, in a crash or unseen. So the stores are asked about each pack that the node holds.
type removal struct {
	*Fleet
	node     *clusterpb.Node
	answered map[uint32]bool
	// waiting are the groups that wait for the node under rule 8.
	waiting []uint64
}

func (r removal) objections(ctx context.Context, m *cluster.Map) (why reasons) {
	var needy, uncounted []string
	for _, found := range askAll(ctx, orderPatience, m, liveNamespaces(m), r.needing) {
		needy = appendIf(found.answer > 0, needy, fmt.Sprintf("at least %d of %s", found.answer, found.ns.Name))
		uncounted = appendIf(found.err != nil, uncounted, found.ns.Name)
	}
	why.addIfAny("the other stores lack too many shards of packs that it holds, which may be lost for good", needy)
	why.addIfAny(cannotSay, uncounted)
	return why
}

// needing counts a namespace's packs that cannot be read without the node. A group that waits for the node has no leader, so
// there it goes by the replica that has got furthest. One that is behind may name packs that have been collected since.
func (r removal) needing(ctx context.Context, ns *clusterpb.Namespace) (packs uint64, err error) {
	if !slices.Contains(r.waiting, ns.Id) {
		return r.countUnreadable(ctx, ns, func(query *pb.Query) (*pb.Answer, error) {
			answer, _, err := r.meta.Query(ctx, ns, query)
			return answer, err
		})
	}
	replica := r.furthest(ctx, ns)
	for began := time.Now(); replica == 0; replica = r.furthest(ctx, ns) {
		if ctx.Err() != nil || time.Since(began) > applyPatience {
			return 0, errs.New(errs.Unavailable, "no replica of namespace %s can list its packs", ns.Name)
		}
		time.Sleep(applyPoll)
	}
	return r.countUnreadable(ctx, ns, func(query *pb.Query) (*pb.Answer, error) { return r.meta.QueryReplica(ctx, ns, replica, query) })
}

// furthest returns 0 if no replica answers.
func (r removal) furthest(ctx context.Context, ns *clusterpb.Namespace) (furthest uint64) {
	var applied uint64
	for _, replica := range ns.Replicas {
		if !r.answered[peerOf(replica).Node] {
			continue
		}
		answer, err := r.meta.QueryReplica(ctx, ns, replica, &pb.Query{Op: &pb.Query_ListHeld{ListHeld: &pb.ListHeld{}}})
		if err == nil && answer.Held.Applied > applied {
			furthest, applied = replica, answer.Held.Applied
		}
	}
	return furthest
}

// countUnreadable stops at the first page that has any.
func (r removal) countUnreadable(ctx context.Context, ns *clusterpb.Namespace, ask func(*pb.Query) (*pb.Answer, error)) (packs uint64, err error) {
	for list := (&pb.ListHeld{Node: r.node.Id}); ; {
		answer, err := ask(&pb.Query{Op: &pb.Query_ListHeld{ListHeld: list}})
		if err != nil {
			return 0, err
		}
		present := r.present(ctx, ns.Id, answer.Held.Packs)
		if ctx.Err() != nil {
			return 0, ctx.Err()
		}
		for _, pack := range answer.Held.Packs {
			missing := countFunc(pack.Shards, func(shard *blockpb.Shard) bool { return !present[block.NameOf(ns.Id, pack, shard)] })
			if missing > int(pack.Scheme.GetParity()) {
				packs++
			}
		}
		if list.From = answer.Held.Next; packs > 0 || len(list.From) == 0 {
			return packs, nil
		}
	}
}

// present returns the shards that other stores find on their disks now. Silence is not presence.
func (r removal) present(ctx context.Context, group uint64, packs []*blockpb.Pack) map[block.ShardName]bool {
	asked := map[transport.Peer][]byte{}
	for _, pack := range packs {
		for _, shard := range pack.Shards {
			if shard.Node != r.node.Id && !shard.Faulty && r.answered[shard.Node] {
				peer := transport.Peer{Node: shard.Node, Incarnation: shard.Incarnation}
				asked[peer] = block.NameOf(group, pack, shard).Append(asked[peer])
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, lacksPatience)
	defer cancel()
	present := map[block.ShardName]bool{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for peer, names := range asked {
		if r.maps.Map().Current(peer) == nil {
			continue
		}
		calls.Go(func() {
			lacking, err := store.NewClient(r.net).Lacks(ctx, peer, names)
			mu.Lock()
			defer mu.Unlock()
			markAll(present, names, err == nil)
			markAll(present, lacking, false)
		})
	}
	calls.Wait()
	return present
}

func markAll(marks map[block.ShardName]bool, names []byte, mark bool) {
	for encoded := range slices.Chunk(names, block.ShardNameBytes) {
		name, _ := block.ParseShardName(encoded)
		marks[name] = mark
	}
}
