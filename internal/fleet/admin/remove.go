package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/fleet/rollback"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	cannotSay  = "these namespaces cannot say whether their packs need it"
	lackShards = "the other stores lack too many shards of packs that it holds, which may be lost for good"
	noNotaries = "under four machines nothing can show that these groups' other voters have all its commits, and they do not if one's disk has gone back"
)

// leavers are the nodes that one request removes.
type leavers []*clusterpb.Node

func (l leavers) String() string {
	if len(l) == 1 {
		return "node " + l[0].Name
	}
	var names []string
	for _, node := range l {
		names = append(names, node.Name)
	}
	return "nodes " + strings.Join(names, ", ")
}

func (l leavers) stillNeeded(why any) error {
	if len(l) == 1 {
		return errs.New(errs.Conflict, "%v is still needed: %v. Bring it back, or give --force if its disk is truly gone", l, why)
	}
	return errs.New(errs.Conflict, "%v cannot all go: %v. Bring some back, or give --force if their disks are truly gone", l, why)
}

func (l leavers) has(peer transport.Peer) bool {
	return slices.ContainsFunc(l, func(node *clusterpb.Node) bool { return cluster.Peer(node) == peer })
}

func (l leavers) stores() (ids []uint32) {
	for _, node := range l {
		ids = appendIf(node.Store, ids, node.Id)
	}
	return ids
}

// leaversOf leaves out the incarnations that have been removed already.
func leaversOf(m *cluster.Map, r *varvepb.RemoveNodeRequest) (nodes leavers, err error) {
	named := r.Nodes
	if r.Name != "" || len(named) == 0 {
		named = append([]*varvepb.NodeToRemove{{Name: r.Name, Incarnation: r.Incarnation}}, named...)
	}
	for _, one := range named {
		if now := m.NodeNamed(one.Name); one.Incarnation != 0 && now.GetIncarnation() > one.Incarnation {
			if now.Removed {
				continue
			}
			return nil, errs.New(errs.Conflict, "node %s has come back on another disk, and is not removed", one.Name)
		}
		node, err := member(m, one.Name)
		if err != nil {
			return nil, err
		}
		nodes = appendIf(!slices.Contains(nodes, node), nodes, node)
	}
	return nodes, nil
}

// RemoveNode says that nodes are gone for good, which cannot be undone. It works also while the root waits for those
// very nodes under rule 8.
func (f *Fleet) RemoveNode(ctx context.Context, r *varvepb.RemoveNodeRequest) (*varvepb.RemoveNodeResponse, error) {
	m, _, rootErr := f.refresh(ctx)
	if err := route.Permitted(ctx); err != nil {
		return nil, err
	}
	nodes, err := leaversOf(m, r)
	switch {
	case err != nil && rootErr != nil && !errs.Is(err, errs.Conflict):
		return nil, rootErr
	case err != nil:
		return nil, err
	case len(nodes) == 0:
		return &varvepb.RemoveNodeResponse{}, nil
	}
	t, response := f.callOut(m), &varvepb.RemoveNodeResponse{}
	var down leavers
	for _, node := range nodes {
		// Without the root no mark can change, so then silence must do for being down.
		if !t.answered[node.Id] && (node.Down || rootErr != nil) {
			down = append(down, node)
		} else if err := f.checkDrained(ctx, m, node, t.answered[node.Id]); err != nil {
			return nil, err
		}
	}
	if len(down) > 0 {
		waiting := waitingFor(m, t, rollback.AskWaits(ctx, f.net, m.Members()), down)
		response.Notes, err = f.checkDown(ctx, m, down, t, waiting, r.Force)
		if err != nil {
			return nil, err
		}
		if behind := mayBeBehind(m, down, waiting, rootErr == nil); len(behind) > 0 {
			if !r.Force {
				return nil, down.stillNeeded(naming(noNotaries, behind))
			}
			response.Notes = append(response.Notes, naming(noNotaries, behind))
		}
	}
	if rootErr != nil {
		nodes, err = f.unblockRoot(ctx, m, nodes, r.Force)
		if err != nil {
			return nil, err
		}
	}
	var removals []*clusterpb.RemoveNode
	for _, node := range nodes {
		removals = append(removals, &clusterpb.RemoveNode{Id: node.Id, Incarnation: node.Incarnation, SeenEpoch: node.Epoch})
	}
	removals[0].Force, removals[0].Others = r.Force, removals[1:]
	err = f.order(ctx, &clusterpb.Command{Op: &clusterpb.Command_RemoveNode{RemoveNode: removals[0]}})
	if rootErr != nil && err != nil && !errs.Is(err, errs.Unknown) {
		// The root's nodes ask for the removal too, and may get another answer.
		return nil, errs.New(errs.Unknown, "the root's replicas were told not to wait for %v, so the removal may yet happen, but: %v", nodes, err)
	}
	return response, err
}

// unblockRoot tells the root's replicas not to wait for some nodes, and returns their records once the root answers.
func (f *Fleet) unblockRoot(ctx context.Context, m *cluster.Map, nodes leavers, force bool) (leavers, error) {
	// What the root is going to refuse must be refused before it has done without any of them.
	for _, node := range nodes {
		if group := m.NeededForGood(node, nodes); group != "" && !force {
			return nil, nodes.stillNeeded(group + " would lose its majority for good")
		}
	}
	if err := f.checkPermitAtRoot(ctx, m); err != nil {
		return nil, err
	}
	// A replica keeps only so many words, so those about the root's known voters go first.
	for _, voters := range []bool{true, false} {
		var words sync.WaitGroup
		for _, node := range nodes {
			if holdsOneOf(m.Leaders(cluster.RootGroup), leavers{node}) == voters {
				words.Go(func() { rollback.GiveUp(ctx, f.net, m, cluster.Peer(node), force) })
			}
		}
		words.Wait()
	}
	if _, err := f.meta.Refresh(ctx); err != nil {
		return nil, errs.New(errs.Unknown, "the root's replicas were told not to wait for %v, but the root does not answer yet. "+
			"A node is removed if they go on without it within a minute, and else stays; it is safe to ask again, best with every node that they wait for", nodes)
	}
	var records leavers
	for _, node := range nodes {
		records = append(records, cmp.Or(f.maps.Map().Current(cluster.Peer(node)), node))
	}
	return records, nil
}

// checkPermitAtRoot checks the caller's right by the maps of a root that decides nothing. Its nodes will act on a word by themselves,
// and this node may have been cut off from a revocation. Most of them have heard of that, and without most the word is of no use.
func (f *Fleet) checkPermitAtRoot(ctx context.Context, m *cluster.Map) error {
	var heard atomic.Int32
	var fetches sync.WaitGroup
	asking, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	for _, voter := range m.Leaders(cluster.RootGroup) {
		fetches.Go(func() {
			for ; asking.Err() == nil; background.Sleep(asking, applyPoll) {
				if membership.FetchMap(asking, f.net, f.maps, peerOf(voter)) == nil {
					heardSoFar := int(heard.Add(1))
					if quorum.IsMajority(heardSoFar, len(m.Root())) {
						time.AfterFunc(applyPoll, cancel)
					}
					return
				}
			}
		})
	}
	fetches.Wait()
	if err := route.Permitted(ctx); err != nil || quorum.IsMajority(int(heard.Load()), len(m.Root())) {
		return err
	}
	return errs.New(errs.Unavailable, "most of the root's replicas do not answer, so no node can be removed; nothing was applied")
}

// checkDrained refuses a live node that still holds something. No force overrules it: groups take a removed voter's
// silence for granted.
func (f *Fleet) checkDrained(ctx context.Context, m *cluster.Map, node *clusterpb.Node, answers bool) error {
	drain := &varvepb.Drain{}
	if node.Draining {
		drain = f.drainOf(ctx, m, node)
	}
	switch {
	case drain.Drained:
		return nil
	case !answers:
		return errs.New(errs.Unavailable, "node %s does not answer, but is not marked down yet", node.Name)
	case len(drain.Stuck) > 0:
		return errs.New(errs.Conflict, "%s; bring their other nodes back, or upload again or delete and expire what `varve lost NS` lists",
			naming("node "+node.Name+" holds what is left of packs that cannot be read, and so cannot be moved, in", drain.Stuck))
	case drain.Packs == 0 && len(drain.Uncounted) > 0:
		return errs.New(errs.Conflict, "%s; `varve node drain %s` waits for them",
			naming("node "+node.Name+" is still draining, since these namespaces have not counted their packs, or not backed that up", drain.Uncounted), node.Name)
	case node.Draining:
		return errs.New(errs.Conflict, "node %s is still draining, with shards of %d packs and %d replicas; `varve node drain %s` waits until it is empty",
			node.Name, drain.Packs, drain.Replicas, node.Name)
	}
	return errs.New(errs.Conflict, "node %s is running; empty it with `varve node drain %s`, or stop it, before it is removed", node.Name, node.Name)
}

// checkDown refuses, unless forced, to give up disks that packs or majorities may need. It returns what the operator should know.
func (f *Fleet) checkDown(ctx context.Context, m *cluster.Map, nodes leavers, t turnout, waiting []uint64, force bool) (notes reasons, err error) {
	why, unchecked, behind := f.knownNeeds(ctx, m, nodes, t, waiting)
	if stores := nodes.stores(); len(stores) > 0 && len(why) == 0 && !force {
		why = removal{Fleet: f, nodes: stores, answered: t.answered, failed: t.failed, waiting: waiting}.objections(ctx, m, orderTimeout)
	}
	why.addIfAny(backupsBehind, behind)
	if len(why) > 0 && !force {
		why = appendIf(len(behind) > 0, why, "if the other keepers are gone too, name them in one command")
		return nil, nodes.stillNeeded(why)
	}
	why.addIfAny("these namespaces were waiting for it, and so could count their packs only by rows that may be old", unchecked)
	return why, nil
}

// mayBeBehind names the groups that wait for one of some nodes, and have no notaries to ask what only that node holds. Say A and B
// have committed without C, and B has come back on an old disk. If A is removed, B and C go on without that commit, and cannot know.
// A root that does not answer would be told to do without the node, even if it has yet to say that it waits.
func mayBeBehind(m *cluster.Map, nodes leavers, waiting []uint64, rootAnswers bool) (behind []string) {
	if len(m.Machines()) >= quorum.LeastStrict {
		return nil
	}
	for _, g := range groups(m) {
		waits := slices.Contains(waiting, g.id) || g.id == cluster.RootGroup && !rootAnswers
		behind = appendIf(waits && holdsOneOf(m.Leaders(g.id), nodes), behind, g.name)
	}
	return behind
}

// knownNeeds says what may need some nodes that are down, without reading a shard. It also names the namespaces that wait for them,
// and those whose backups may need them.
func (f *Fleet) knownNeeds(ctx context.Context, m *cluster.Map, nodes leavers, t turnout, waiting []uint64) (why reasons, unchecked, behind []string) {
	var lost, uncounted []string
	why.addIfAny("these groups have no majority on the nodes that answer, and may never have one again", t.stalledWithout(m, nodes))
	counts := f.countHeldLost(ctx, t.failed.markIn(m), nodes.stores(), t)
	for _, c := range counts {
		lost = appendIf(c.answer.HeldLost > 0, lost, fmt.Sprintf("up to %d of %s", c.answer.HeldLost, c.ns.Name))
		// A group that waits for one of the nodes cannot count until that is removed.
		waits := slices.Contains(waiting, c.ns.Id)
		uncounted, unchecked = appendIf(c.err != nil && !waits, uncounted, c.ns.Name), appendIf(c.err != nil && waits, unchecked, c.ns.Name)
	}
	why.addIfAny("packs that cannot be read now may be lost for good (`varve lost NS` lists their files)", lost)
	why.addIfAny(cannotSay, uncounted)
	if len(why) == 0 {
		// A keeper that is back is sent nothing until it is marked up, which a root that waits for these very nodes cannot do.
		isBack := func(disk uint32) bool {
			keeper := m.Current(cluster.DiskOf(disk))
			return keeper.GetDown() && t.answered[keeper.Id] && slices.Contains(waiting, cluster.RootGroup)
		}
		counts = filter(counts, func(c finding[*pb.Counted]) bool { return !slices.ContainsFunc(m.KeepersOf(c.ns.Id).Current, isBack) })
		behind = f.backupsNeeding(ctx, m, nodes, counts)
	}
	return why, unchecked, behind
}

// stalledWithout names the groups of some nodes that have no majority on sound disks that answer.
func (t turnout) stalledWithout(m *cluster.Map, nodes leavers) (stalled []string) {
	for _, g := range groups(m) {
		others := countFunc(g.replicas, func(replica uint64) bool {
			return t.answered[peerOf(replica).Node] && !t.stopped[peerOf(replica).Node] && !m.Lost(g.id, consensus.ReplicaID(replica))
		})
		stalled = appendIf(holdsOneOf(g.replicas, nodes) && !quorum.IsMajority(others, len(g.replicas)), stalled, g.name)
	}
	return stalled
}

// countHeldLost sums, for each namespace, the packs on each of some stores that cannot be read from the stores that answer.
func (f *Fleet) countHeldLost(ctx context.Context, m *cluster.Map, stores []uint32, t turnout) []finding[*pb.Counted] {
	if len(stores) == 0 {
		return nil
	}
	silent := suspects(m, func(node uint32) bool { return !t.answered[node] })
	// A root that waits for these very nodes takes back no mark. Those that answer are asked for their shards later.
	for _, store := range silent {
		store.Down = !t.answered[store.Node] || m.Node(store.Node).GetStoreDead()
	}
	silent = filter(silent, func(store *pb.Store) bool { return store.Down || store.Incarnation > 1 })
	return askAll(ctx, orderTimeout, m, likeliestFirst(liveNamespaces(m), silent), func(ctx context.Context, ns *clusterpb.Namespace) (*pb.Counted, error) {
		sum := &pb.Counted{}
		for _, store := range stores {
			counted, _, err := f.count(ctx, ns, census{suspects: silent, holder: store, fresh: true})
			sum.HeldLost, sum.Applied = sum.HeldLost+counted.HeldLost, counted.Applied
			if err != nil {
				return sum, err
			}
		}
		return sum, nil
	})
}

func holdsOneOf(replicas []uint64, nodes leavers) bool {
	return slices.ContainsFunc(replicas, func(replica uint64) bool { return nodes.has(peerOf(replica)) })
}

// waitingFor returns the groups that wait for one of the nodes under rule 8. So may one that names only another voter, since it lacks
// them as its notaries. That counts if most of its voters answer, and none knows of commits that they lack.
func waitingFor(m *cluster.Map, t turnout, waits []rollback.Wait, nodes leavers) (waiting []uint64) {
	behind := map[uint64]bool{}
	for _, wait := range waits {
		behind[wait.Group] = behind[wait.Group] || wait.BehindNotes
	}
	for _, wait := range waits {
		voters := m.Leaders(wait.Group)
		present := countFunc(voters, func(voter uint64) bool {
			return t.answered[peerOf(voter).Node] && !m.Lost(wait.Group, consensus.ReplicaID(voter))
		})
		lacksNotaries := wait.Group != cluster.RootGroup && !behind[wait.Group] && quorum.IsMajority(present, len(voters))
		waiting = appendIf(lacksNotaries || slices.ContainsFunc(wait.For, nodes.has), waiting, wait.Group)
	}
	return waiting
}
