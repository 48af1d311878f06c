package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// status must be quick, and says so if it is cut short. A question that is acted on may take longer.
	statusTimeout = 3 * time.Second
	orderTimeout  = time.Minute
	// A larger cluster is asked more at once: one question for every two nodes.
	leastAskedAtOnce = 32
	// secondTimeout is all that status waits for the replicas that only confirm a count.
	secondTimeout = time.Second
)

// finding is one namespace's answer, or what it had said when it failed.
type finding[T any] struct {
	ns     *clusterpb.Namespace
	answer T
	err    error
}

// askAll puts a question to each of the namespaces, some at a time.
func askAll[T any](ctx context.Context, timeout time.Duration, m *cluster.Map, namespaces []*clusterpb.Namespace,
	ask func(context.Context, *clusterpb.Namespace) (T, error),
) []finding[T] {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	findings := make([]finding[T], len(namespaces))
	var work errgroup.Group
	work.SetLimit(max(leastAskedAtOnce, len(m.Nodes())/2))
	for i, ns := range namespaces {
		work.Go(func() error {
			answer, err := ask(ctx, ns)
			findings[i] = finding[T]{ns, answer, err}
			return nil
		})
	}
	_ = work.Wait() // The errors are in the findings.
	return findings
}

// census is a count of a namespace's packs.
type census struct {
	// suspects are the nodes that may lack shards, and holder is the one whose packs are counted, or 0.
	suspects []*pb.Store
	holder   uint32
	// fresh asks the leader, which wakes an idle group. Otherwise any replica will do.
	fresh bool
	// doubtCrashed also counts the packs that depend on stores which have crashed and are not checked yet.
	doubtCrashed bool
	// reports, if set, waits for the nodes to say which replicas lead. Those are asked too, and the newest count stands.
	// No group is woken, unless its replicas differ.
	reports func() nodeReports
}

func (c census) query() *pb.Query {
	return &pb.Query{Op: &pb.Query_Census{Census: &pb.Census{Stores: c.suspects, Holder: c.holder, DoubtCrashed: c.doubtCrashed}}}
}

// suspects returns the nodes that are down, have crashed or had another disk, or are to be taken as down (nil means none are).
func suspects(m *cluster.Map, takenAsDown func(node uint32) bool) (stores []*pb.Store) {
	for _, node := range m.Nodes() {
		store := route.StoreOf(node)
		store.Down = store.Down || takenAsDown != nil && takenAsDown(node.Id)
		if store.Down || node.Incarnation > 1 || node.Crashes > 0 {
			stores = append(stores, store)
		}
	}
	return stores
}

// count never returns nil. It also returns the node that answered.
func (f *Fleet) count(ctx context.Context, ns *clusterpb.Namespace, c census) (*pb.Counted, uint32, error) {
	ask := f.meta.QueryAny
	if c.fresh {
		ask = f.meta.Query
	}
	answer, node, err := ask(ctx, ns, c.query())
	if err != nil {
		return &pb.Counted{}, 0, err
	}
	return answer.Counted, node, nil
}

func (f *Fleet) countAll(ctx context.Context, timeout time.Duration, m *cluster.Map, c census) []finding[*pb.Counted] {
	if !c.doubtCrashed {
		// In time every node has restarted, and each namespace would be sent the whole list for nothing.
		c.suspects = filter(c.suspects, func(store *pb.Store) bool { return store.Down || store.Incarnation > 1 })
	}
	var answeredBy sync.Map
	counts := askAll(ctx, timeout, m, likeliestFirst(liveNamespaces(m), c.suspects), func(ctx context.Context, ns *clusterpb.Namespace) (*pb.Counted, error) {
		counted, node, err := f.count(ctx, ns, c)
		answeredBy.Store(ns.Id, node)
		return counted, err
	})
	if c.reports == nil {
		return counts
	}
	// A replica that is cut off from its group answers with what it last heard, for as long as that lasts.
	leaders, silent := c.reports().leaders(), c.reports().silent()
	heard := func(replica uint64) bool {
		isSilent, asked := silent[peerOf(replica).Node]
		return asked && !isSilent
	}
	doubted, others := map[uint64]*finding[*pb.Counted]{}, map[uint64][]uint64{}
	var again []*clusterpb.Namespace
	for i, count := range counts {
		first, _ := answeredBy.Load(count.ns.Id)
		// One that is silent or down may have been a newer leader, of which only its followers know.
		unsure := slices.ContainsFunc(count.ns.Replicas, func(replica uint64) bool { return !heard(replica) })
		var replicas []uint64
		if unsure {
			replicas = count.ns.Replicas
		} else if leader := leaders[count.ns.Id]; leader != nil {
			replicas = []uint64{leader.Id}
		}
		others[count.ns.Id] = filter(replicas, func(replica uint64) bool { return heard(replica) && first != peerOf(replica).Node })
		if count.err == nil && len(others[count.ns.Id]) > 0 {
			again, doubted[count.ns.Id] = append(again, count.ns), &counts[i]
		}
	}
	for _, second := range askAll(ctx, timeout, m, again, func(ctx context.Context, ns *clusterpb.Namespace) (*pb.Counted, error) {
		newest := doubted[ns.Id].answer
		for _, replica := range others[ns.Id] {
			if answer, err := f.meta.QueryReplica(ctx, ns, replica, c.query()); err == nil && answer.Counted.GetApplied() >= newest.GetApplied() {
				newest = answer.Counted
				answeredBy.Store(ns.Id, peerOf(replica).Node)
			}
		}
		return newest, nil
	}) {
		doubted[second.ns.Id].answer = second.answer
	}
	f.secondCounts(ctx, timeout, m, c, counts, func(group, replica uint64) bool {
		node, _ := answeredBy.Load(group)
		return heard(replica) && node != peerOf(replica).Node
	})
	return counts
}

// secondCounts asks one more replica of each namespace, of those that mayAsk allows. If it counts otherwise at the same entry, the rows of one have
// gone wrong. The leader is then asked, which takes a voter's word too. If that fails, so has the count.
func (f *Fleet) secondCounts(ctx context.Context, timeout time.Duration, m *cluster.Map, c census, counts []finding[*pb.Counted], mayAsk func(group, replica uint64) bool) {
	var counted, differing []*clusterpb.Namespace
	first := map[uint64]*finding[*pb.Counted]{}
	for i, count := range counts {
		if count.err == nil {
			counted, first[count.ns.Id] = append(counted, count.ns), &counts[i]
		}
	}
	for _, second := range askAll(ctx, secondTimeout, m, counted, func(ctx context.Context, ns *clusterpb.Namespace) (differs bool, err error) {
		for _, replica := range filter(ns.Replicas, func(replica uint64) bool { return mayAsk(ns.Id, replica) }) {
			if answer, err := f.meta.QueryReplica(ctx, ns, replica, c.query()); err == nil && answer.Counted.Applied == first[ns.Id].answer.Applied {
				return !proto.Equal(answer.Counted, first[ns.Id].answer), nil
			}
		}
		return false, nil
	}) {
		if second.answer {
			differing = append(differing, second.ns)
		}
	}
	c.fresh = true
	for _, third := range askAll(ctx, timeout, m, differing, func(ctx context.Context, ns *clusterpb.Namespace) (*pb.Counted, error) {
		counted, _, err := f.count(ctx, ns, c)
		return counted, err
	}) {
		*first[third.ns.Id] = third
	}
}

// likeliestFirst puts the namespaces with the most replicas on nodes that are down last, or the wait for them would use up the others' time.
func likeliestFirst(namespaces []*clusterpb.Namespace, suspects []*pb.Store) []*clusterpb.Namespace {
	down, away := map[uint32]bool{}, map[uint64]int{}
	for _, store := range suspects {
		down[store.Node] = store.Down
	}
	for _, ns := range namespaces {
		away[ns.Id] = countFunc(ns.Replicas, func(replica uint64) bool { return down[peerOf(replica).Node] })
	}
	slices.SortStableFunc(namespaces, func(a, b *clusterpb.Namespace) int { return away[a.Id] - away[b.Id] })
	return namespaces
}

// settings asks a namespace, since the map has only those that it was created with.
func (f *Fleet) settings(ctx context.Context, ns *clusterpb.Namespace) (*varvepb.Settings, error) {
	answer, _, err := f.meta.Query(ctx, ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{OnlySettings: true}}})
	return answer.GetDescription().GetSettings(), err
}
