package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	noRoot = "the root group does not answer"
	// markedDownTimeout keeps a dead machine from holding up each answer.
	markedDownTimeout = 500 * time.Millisecond
)

// OkToStop says whether, without the nodes, every group keeps a working majority, every pack that can be read still
// can, and writes can be placed. A node that does not answer counts as down, whatever its mark.
func (f *Fleet) OkToStop(ctx context.Context, r *varvepb.OkToStopRequest) (*varvepb.OkToStopResponse, error) {
	if len(r.Names) == 0 {
		return nil, errs.New(errs.Invalid, "name the nodes that are to be stopped")
	}
	m, _, rootErr := f.refresh(ctx)
	if err := route.Permitted(ctx); err != nil {
		return nil, err
	}
	var nodes []uint32
	for _, name := range r.Names {
		node, err := member(m, name)
		if err != nil && rootErr == nil {
			return nil, err
		}
		nodes = append(nodes, node.GetId())
	}
	if rootErr != nil {
		return &varvepb.OkToStopResponse{Reasons: []string{noRoot}}, nil
	}
	why := f.objectToStop(ctx, m, nodes)
	return &varvepb.OkToStopResponse{Ok: len(why) == 0, Reasons: why}, nil
}

// objectToStop counts the nodes in maintenance as stopping too, since they may at any moment.
func (f *Fleet) objectToStop(ctx context.Context, m *cluster.Map, nodes []uint32) reasons {
	stopping := map[uint32]bool{}
	for _, node := range m.Members() {
		if slices.Contains(nodes, node.Id) || cluster.InMaintenance(node) {
			stopping[node.Id] = true
		}
	}
	why, t := f.judgeStop(ctx, m, stopping)
	if began := time.Now(); len(why) == 0 {
		// Nodes may have failed while the stores were asked.
		why = f.askStores(ctx, slices.Sorted(maps.Keys(stopping)), t)
		if len(why) == 0 && time.Since(began) > answerTimeout {
			why, _ = f.judgeStop(ctx, f.maps.Map(), stopping)
		}
	}
	if len(why) > 0 {
		why.addIfAny("this counts the nodes that are in maintenance", namesOf(filter(m.Members(), cluster.InMaintenance)))
	}
	return why
}

// judgeStop goes by a roll call, and by the rows.
func (f *Fleet) judgeStop(ctx context.Context, m *cluster.Map, stopping map[uint32]bool) (reasons, turnout) {
	// This comes first, since it wakes each group and has it choose a leader if it lacks one.
	settings := askAll(ctx, orderTimeout, m, liveNamespaces(m), f.settings)
	t := f.callOutWithin(m, markedDownTimeout)
	// A store that is no longer in doubt may have told the root of its crash only just now.
	m, _, rootErr := f.refresh(ctx)
	if rootErr != nil {
		return reasons{noRoot}, t
	}
	m = t.failed.markIn(m)
	silent := func(node uint32) bool { return !t.answered[node] }
	away := func(node uint32) bool { return stopping[node] || silent(node) }

	jammed := f.jammedNotaries(ctx, t)

	var why reasons
	var stalled, cramped, unnoted []string
	for _, g := range groups(m) {
		works := t.keepsMajority(g.id, away)
		stalled, cramped = appendIf(!works, stalled, g.name), appendIf(works && t.crampedBy(g.id, stopping), cramped, g.name)
		unnoted = appendIf(works && !t.keepsNotaries(g.id, away, jammed), unnoted, g.name)
	}
	why.addIfAny("groups would lack a majority of voters that keep pace and are not in recovery", stalled)
	why.addIfAny("groups would lack a majority of voters that reach each other", f.splitGroups(ctx, m, t, stopping))
	why.addIfAny("groups would have too few voters and notaries to hold a commit", unnoted)
	why.addIfAny("groups would refuse writes, since they would depend on voters whose disks are full or nearly so", cramped)
	if !slices.ContainsFunc(m.Members(), func(node *clusterpb.Node) bool { return node.Gateway && !away(node.Id) }) {
		why = append(why, "no gateway would be left")
	}
	var answering []*clusterpb.Namespace
	var mute, unwritable []string
	for _, s := range settings {
		mute = appendIf(s.err != nil, mute, s.ns.Name)
		if s.err == nil {
			answering = append(answering, s.ns)
			unwritable = appendIf(!staysWritable(m, s.answer, silent, away), unwritable, s.ns.Name)
		}
	}
	why.addIfAny("too few stores would be left to place writes", unwritable)
	var unreadable, doubted []string
	stop := removal{Fleet: f, nodes: slices.Sorted(maps.Keys(stopping)), answered: t.answered, failed: t.failed}
	for _, found := range f.becomeUnreadable(ctx, m, answering, stop, silent, away, t.inDoubt) {
		mute = appendIf(found.err != nil, mute, found.ns.Name)
		if found.err == nil {
			unreadable = appendIf(found.answer.Lost > 0, unreadable, fmt.Sprintf("%d of %s", found.answer.Lost, found.ns.Name))
			doubted = appendIf(found.answer.Doubted > 0, doubted, fmt.Sprintf("%d of %s", found.answer.Doubted, found.ns.Name))
		}
	}
	why.addIfAny("packs would become unreadable", unreadable)
	why.addIfAny("packs would depend on stores that have restarted, and whose shards are not checked yet, or whose scrubbing is overdue", doubted)
	why.addIfAny("namespaces did not count their packs", mute)
	return why, t
}

// staysWritable does not hold it against a stop that the cluster is full already.
func staysWritable(m *cluster.Map, settings *varvepb.Settings, awayNow, awayThen func(node uint32) bool) bool {
	for _, scheme := range block.SchemesInUse(settings) {
		_, now := m.Place(scheme, 1, func(node uint32) bool { return !awayNow(node) })
		_, then := m.Place(scheme, 1, func(node uint32) bool { return !awayThen(node) })
		if then != nil && (now == nil || !errs.Is(then, errs.Full)) {
			return false
		}
	}
	return true
}

// becomeUnreadable counts packs as they would be. Those that are unreadable already do not count as lost.
func (f *Fleet) becomeUnreadable(ctx context.Context, m *cluster.Map, namespaces []*clusterpb.Namespace, stop removal,
	awayNow, awayThen func(node uint32) bool, inDoubt map[uint32]bool,
) []finding[*pb.Counted] {
	now, then := census{suspects: suspects(m, awayNow), fresh: true}, census{suspects: suspects(m, awayThen), fresh: true, doubtCrashed: true}
	// A doubt counts as the crash that it is about to be reported as.
	for _, node := range filter(m.Nodes(), func(node *clusterpb.Node) bool { return inDoubt[node.Id] }) {
		i := slices.IndexFunc(then.suspects, func(store *pb.Store) bool { return store.Node == node.Id })
		if i < 0 {
			i, then.suspects = len(then.suspects), append(then.suspects, route.StoreOf(node))
		}
		then.suspects[i].Crashes++
	}
	return askAll(ctx, orderTimeout, m, namespaces, func(ctx context.Context, ns *clusterpb.Namespace) (*pb.Counted, error) {
		after, _, err := f.count(ctx, ns, then)
		if err != nil || after.Lost == 0 {
			return after, err
		}
		before, _, err := f.count(ctx, ns, now)
		after.Lost -= min(before.Lost, after.Lost)
		if err == nil && after.Lost == 0 {
			after.Lost, err = stop.lastPreviousCopies(ctx, ns)
		}
		return after, err
	})
}

// lastPreviousCopies counts the previous copies that need the nodes, of blocks whose own packs are lost. Their shards are
// read, since no row records their faults. Such blocks are few, and soon moved.
func (r removal) lastPreviousCopies(ctx context.Context, ns *clusterpb.Namespace) (count uint64, err error) {
	withAll := removal{Fleet: r.Fleet, answered: r.answered, failed: r.failed}
	for list := (&pb.ListHeld{Node: r.nodes[0], MoreNodes: r.nodes[1:], From: blocks.FromPreviousCopies()}); len(list.From) > 0; {
		answer, _, err := r.meta.Query(ctx, ns, &pb.Query{Op: &pb.Query_ListHeld{ListHeld: list}})
		if err != nil {
			return 0, err
		}
		page := answer.Held.PreviousCopies
		lost := filter(page.GetSuccessors(), func(pack *blockpb.Pack) bool {
			return countFunc(pack.Shards, r.ruledOut) > int(pack.Scheme.GetParity())
		})
		needy := r.unreadable(ctx, ns.Id, previousCopiesOf(page, lost))
		count, list.From = count+uint64(withAll.countNotLost(ctx, ns.Id, needy)), answer.Held.Next
	}
	return count, ctx.Err()
}

// countNotLost counts the packs that may still read. Silence is not absence.
func (r removal) countNotLost(ctx context.Context, group uint64, packs []*blockpb.Pack) int {
	present := r.present(ctx, group, packs)
	return countFunc(packs, func(pack *blockpb.Pack) bool {
		return int(pack.Scheme.GetParity()) >= countFunc(pack.Shards, func(shard *blockpb.Shard) bool {
			there, known := present[block.NameOf(group, pack, shard)]
			return known && !there
		})
	})
}
