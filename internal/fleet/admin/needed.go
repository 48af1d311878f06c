package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

const (
	// A store is asked to read about readingBytes at a time, and has readingTimeout for that.
	readingBytes, readingTimeout = 64 << 20, 15 * time.Second
	// All of a gateway's removals together hold this many of a store's readers.
	readingsPerStore = 2
	// A replica that has just started gets applyTimeout to apply its log.
	applyTimeout, applyPoll = 5 * time.Second, 100 * time.Millisecond
)

// removal is the question whether packs can do without some nodes. Rows say only where shards were put, and a store may have
// lost some since, in a crash or unseen. So the stores are asked about each pack that the nodes hold.
type removal struct {
	*Fleet
	nodes    []uint32
	answered map[uint32]bool
	failed   failedStores
	// waiting are the groups that wait for the node under rule 8.
	waiting []uint64
	// unread has the stores only say which shards they have.
	unread bool
	// listedSince, unless zero, lets them say that by listings of their folders which are no older.
	listedSince time.Time
	// sound, if set, has the hashes of a namespace's pages that need no node, since a second replica mostly lists the same.
	sound map[[sha256.Size]byte]bool
}

func (r removal) objections(ctx context.Context, m *cluster.Map, timeout time.Duration) (why reasons) {
	var needy, uncounted []string
	for _, found := range askAll(ctx, timeout, m, liveNamespaces(m), r.needing) {
		needy = appendIf(found.answer > 0, needy, fmt.Sprintf("at least %d of %s", found.answer, found.ns.Name))
		uncounted = appendIf(found.err != nil, uncounted, found.ns.Name)
	}
	why.addIfAny(lackShards, needy)
	why.addIfAny(cannotSay, uncounted)
	return why
}

// needing counts a namespace's packs that cannot be read without the node. A group that waits for the node has no leader, so
// there it goes by the replicas that have got furthest, each of which may lack a pack. One that is behind may name packs that have been collected since.
func (r removal) needing(ctx context.Context, ns *clusterpb.Namespace) (packs uint64, err error) {
	if !slices.Contains(r.waiting, ns.Id) {
		return r.countUnreadable(ctx, ns, 0, &pb.ListHeld{Node: r.nodes[0], MoreNodes: r.nodes[1:]})
	}
	applied, err := r.appliedBy(ctx, ns)
	for began := time.Now(); err != nil; applied, err = r.appliedBy(ctx, ns) {
		if ctx.Err() != nil || time.Since(began) > applyTimeout {
			return 0, err
		}
		time.Sleep(applyPoll)
	}
	replicas := slices.Sorted(maps.Keys(applied))
	furthest := slices.MaxFunc(replicas, func(a, b uint64) int { return cmp.Compare(applied[a], applied[b]) })
	r.sound = map[[sha256.Size]byte]bool{}
	for i := 0; i < len(replicas) && packs == 0 && err == nil; i++ {
		if applied[replicas[i]] == applied[furthest] {
			packs, err = r.countUnreadable(ctx, ns, replicas[i], &pb.ListHeld{Node: r.nodes[0], MoreNodes: r.nodes[1:]})
		}
	}
	// The last entries may have been acknowledged, although no replica that is left knows that they are committed.
	for _, node := range r.nodes {
		for i := 0; i < len(replicas) && packs == 0 && err == nil; i++ {
			packs, err = r.countUnreadable(ctx, ns, replicas[i], &pb.ListHeld{Node: node, LoggedAfter: applied[furthest]})
		}
	}
	return packs, err
}

// appliedBy returns how far the replicas that have rows have got. It fails while one is busy, since that may be the furthest.
func (r removal) appliedBy(ctx context.Context, ns *clusterpb.Namespace) (map[uint64]uint64, error) {
	applied := map[uint64]uint64{}
	for _, replica := range ns.Replicas {
		if !r.answered[peerOf(replica).Node] {
			continue
		}
		answer, err := r.meta.QueryReplica(ctx, ns, replica, &pb.Query{Op: &pb.Query_ListHeld{ListHeld: &pb.ListHeld{}}})
		if err == nil {
			applied[replica] = answer.Held.Applied
		} else if errs.Is(err, errs.Overloaded) {
			return nil, err
		}
	}
	if len(applied) == 0 {
		return nil, errs.New(errs.Unavailable, "no replica of namespace %s can list its packs", ns.Name)
	}
	return applied, nil
}

// countUnreadable stops at the first page that has any. Without a replica it asks the leader.
func (r removal) countUnreadable(ctx context.Context, ns *clusterpb.Namespace, replica uint64, list *pb.ListHeld) (packs uint64, err error) {
	for {
		var next []byte
		// A pack may have been collected since it was listed, and a store may have been busy.
		packs, next, err = r.countPage(ctx, ns, replica, list)
		if packs > 0 {
			packs, next, err = r.countPage(ctx, ns, replica, list)
		}
		list.From = next
		if packs > 0 || err != nil || len(next) == 0 {
			return packs, err
		}
	}
}

// countPage finds nothing in a namespace that has been deleted meanwhile.
func (r removal) countPage(ctx context.Context, ns *clusterpb.Namespace, replica uint64, list *pb.ListHeld) (packs uint64, next []byte, err error) {
	if now := r.maps.Map().NamespaceByID(ns.Id); now == nil || now.Tombstone != nil {
		return 0, nil, nil
	}
	var answer *pb.Answer
	if query := (&pb.Query{Op: &pb.Query_ListHeld{ListHeld: list}}); replica == 0 {
		answer, _, err = r.meta.Query(ctx, ns, query)
	} else {
		answer, err = r.meta.QueryReplica(ctx, ns, replica, query)
	}
	if err != nil {
		return 0, nil, err
	}
	encoded, err := answer.Held.MarshalVT()
	sum := sha256.Sum256(encoded)
	if err != nil || r.sound[sum] {
		return 0, answer.Held.Next, err
	}
	packs = uint64(r.countNeedy(ctx, ns.Id, answer.Held))
	if ctx.Err() != nil {
		return 0, nil, ctx.Err()
	}
	if r.sound != nil {
		r.sound[sum] = packs == 0
	}
	return packs, answer.Held.Next, nil
}

// countNeedy counts the packs of a page that need the nodes, and the previous copies that do and have a block's only copy.
func (r removal) countNeedy(ctx context.Context, group uint64, page *pb.Held) int {
	lastResorts := previousCopiesOf(page.PreviousCopies, r.unreadable(ctx, group, page.PreviousCopies.GetSuccessors()))
	return len(r.unreadable(ctx, group, page.Packs)) + len(r.unreadable(ctx, group, lastResorts))
}

// previousCopiesOf returns the previous copies that have a block of any of these successors.
func previousCopiesOf(page *pb.PreviousCopies, successors []*blockpb.Pack) (packs []*blockpb.Pack) {
	for _, found := range page.GetFound() {
		if slices.ContainsFunc(found.Successors, func(i uint32) bool { return slices.Contains(successors, page.Successors[i]) }) {
			packs = append(packs, found.Places[0].Pack)
		}
	}
	return packs
}

// ruledOut reports whether a shard would be missing, as far as the rows and the roll call tell.
func (r removal) ruledOut(shard *blockpb.Shard) bool {
	disk := transport.Peer{Node: shard.Node, Incarnation: shard.Incarnation}
	node := r.maps.Map().Current(disk)
	return slices.Contains(r.nodes, shard.Node) || shard.Faulty || !r.answered[shard.Node] || node == nil || node.StoreDead || r.failed[disk]
}

// unreadable returns the packs of which the other stores cannot read enough. Silence is not presence.
func (r removal) unreadable(ctx context.Context, group uint64, packs []*blockpb.Pack) []*blockpb.Pack {
	present := r.present(ctx, group, packs)
	return filter(packs, func(pack *blockpb.Pack) bool {
		missing := countFunc(pack.Shards, func(shard *blockpb.Shard) bool { return !present[block.NameOf(group, pack, shard)] })
		return missing > int(pack.Scheme.GetParity())
	})
}

// reading is as many shards as one store is asked to read at a time.
type reading struct {
	names []byte
	spans []*storepb.Span
	bytes int
}

// present says of shards whether the other stores read them now to their ends and find them sound. It leaves out those
// of a store that is asked and fails to say.
func (r removal) present(ctx context.Context, group uint64, packs []*blockpb.Pack) map[block.ShardName]bool {
	asked, present := map[transport.Peer][]*reading{}, map[block.ShardName]bool{}
	for _, pack := range packs {
		for _, shard := range pack.Shards {
			peer := transport.Peer{Node: shard.Node, Incarnation: shard.Incarnation}
			if r.ruledOut(shard) {
				present[block.NameOf(group, pack, shard)] = false
				continue
			}
			if n := len(asked[peer]); n == 0 || r.enough(asked[peer][n-1]) {
				asked[peer] = append(asked[peer], &reading{})
			}
			last, size := asked[peer][len(asked[peer])-1], block.ShardBytes(pack.Scheme, int(pack.Size))
			last.names, last.spans = block.NameOf(group, pack, shard).Append(last.names), append(last.spans, &storepb.Span{Length: uint32(size)})
			last.bytes += size
		}
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for peer, readings := range asked {
		calls.Go(func() {
			for _, asked := range readings {
				unsound, err := r.unsound(ctx, peer, asked)
				if err != nil {
					return
				}
				mu.Lock()
				markAll(present, asked.names, true)
				markAll(present, unsound, false)
				mu.Unlock()
			}
		})
	}
	calls.Wait()
	return present
}

func (r removal) byListing() bool { return r.unread && !r.listedSince.IsZero() }

func (r removal) enough(asked *reading) bool {
	return !r.byListing() && (asked.bytes >= readingBytes || len(asked.spans) == store.PromptShards)
}

func (r removal) turnsAt(node uint32) *semaphore.Weighted {
	turns, _ := r.turns.LoadOrStore(node, semaphore.NewWeighted(readingsPerStore))
	return turns.(*semaphore.Weighted)
}

// unsound waits for its turn, since an operator can wait and the store's clients cannot.
func (r removal) unsound(ctx context.Context, on transport.Peer, asked *reading) ([]byte, error) {
	turns := r.turnsAt(on.Node)
	if err := turns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer turns.Release(1)
	if r.byListing() {
		return store.NewClient(r.net).LacksSince(ctx, on, asked.names, r.listedSince, readingTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, readingTimeout)
	defer cancel()
	if r.unread {
		return store.NewClient(r.net).Lacks(ctx, on, asked.names)
	}
	return store.NewClient(r.net).Unsound(ctx, on, asked.names, asked.spans)
}

func markAll(marks map[block.ShardName]bool, names []byte, mark bool) {
	for encoded := range slices.Chunk(names, block.ShardNameBytes) {
		name, _ := block.ParseShardName(encoded)
		marks[name] = mark
	}
}
