package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/fleet/rollback"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const cannotSay = "these namespaces cannot say whether their packs need it"

// RemoveNode says that a node is gone for good, which cannot be undone. It works also while the root waits for that
// very node under rule 8.
func (f *Fleet) RemoveNode(ctx context.Context, r *varvepb.RemoveNodeRequest) (*varvepb.RemoveNodeResponse, error) {
	m, _, rootErr := f.refresh(ctx)
	if err := route.Permitted(ctx); err != nil {
		return nil, err
	}
	if now := m.NodeNamed(r.Name); r.Incarnation != 0 && now.GetIncarnation() > r.Incarnation {
		if now.Removed {
			return &varvepb.RemoveNodeResponse{}, nil
		}
		return nil, errs.New(errs.Conflict, "node %s has come back on another disk, and is not removed", r.Name)
	}
	node, err := member(m, r.Name)
	if err != nil {
		if rootErr != nil {
			return nil, rootErr
		}
		return nil, err
	}
	t, response := f.callOut(m), &varvepb.RemoveNodeResponse{}
	// Without the root no mark can change, so then silence must do for being down.
	if t.answered[node.Id] || !node.Down && rootErr == nil {
		err = f.checkDrained(ctx, m, node, t.answered[node.Id])
	} else {
		response.Notes, err = f.checkDown(ctx, m, node, t, waitingFor(rollback.AskWaits(ctx, f.net, m.Members()), node), r.Force)
	}
	if err != nil {
		return nil, err
	}
	if rootErr != nil {
		if node, err = f.unblockRoot(ctx, m, node, r.Force); err != nil {
			return nil, err
		}
	}
	removal := &clusterpb.RemoveNode{Id: node.Id, Incarnation: node.Incarnation, SeenEpoch: node.Epoch, Force: r.Force}
	err = f.order(ctx, &clusterpb.Command{Op: &clusterpb.Command_RemoveNode{RemoveNode: removal}})
	if rootErr != nil && err != nil && !errs.Is(err, errs.Unknown) {
		// The root's nodes ask for the removal too, and may get another answer.
		return nil, errs.New(errs.Unknown, "the root's replicas were told not to wait for node %s, so it may yet be removed, but: %v", node.Name, err)
	}
	return response, err
}

// unblockRoot tells the root's replicas not to wait for a node, and returns its record once the root answers.
func (f *Fleet) unblockRoot(ctx context.Context, m *cluster.Map, node *clusterpb.Node, force bool) (*clusterpb.Node, error) {
	// What the root is going to refuse must be refused before it has done without the node.
	if group := m.NeededForGood(node); group != "" && !force {
		return nil, errs.New(errs.Conflict, "node %s is still needed: %s would lose its majority for good. "+
			"Bring it back, or give --force if its disk is truly gone", node.Name, group)
	}
	rollback.GiveUp(ctx, f.net, m, cluster.Peer(node), force)
	if _, err := f.meta.Refresh(ctx); err != nil {
		return nil, errs.New(errs.Unknown, "the root's replicas were told not to wait for node %s, but the root does not answer yet. "+
			"The node is removed when the root goes on, unless it speaks first or they restart; it is safe to ask again", node.Name)
	}
	if now := f.maps.Map().Current(cluster.Peer(node)); now != nil {
		return now, nil
	}
	return node, nil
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
	case node.Draining:
		return errs.New(errs.Conflict, "node %s is still draining, with shards of %d packs and %d replicas; `varve node drain %s` waits until it is empty",
			node.Name, drain.Packs, drain.Replicas, node.Name)
	}
	return errs.New(errs.Conflict, "node %s is running; empty it with `varve node drain %s`, or stop it, before it is removed", node.Name, node.Name)
}

// checkDown refuses, unless forced, to give up a disk that packs or majorities may need. It returns what the operator should know.
func (f *Fleet) checkDown(ctx context.Context, m *cluster.Map, node *clusterpb.Node, t turnout, waiting []uint64, force bool) (notes reasons, err error) {
	var why reasons
	var stalled, lost, uncounted, unchecked []string
	for _, g := range groups(m) {
		others := countFunc(g.replicas, func(replica uint64) bool {
			return t.answered[peerOf(replica).Node] && !m.Lost(g.id, consensus.ReplicaID(replica))
		})
		stalled = appendIf(holdsOneOf(g.replicas, node) && 2*others <= len(g.replicas), stalled, g.name)
	}
	why.addIfAny("these groups have no majority on the nodes that answer, and may never have one again", stalled)
	if node.Store {
		held := census{suspects: suspects(m, func(node uint32) bool { return !t.answered[node] }), holder: node.Id, fresh: true}
		// A root that waits for this very node takes back no mark. Those that answer are asked for their shards below.
		for _, store := range held.suspects {
			store.Down = !t.answered[store.Node] || m.Node(store.Node).GetStoreDead()
		}
		for _, c := range f.countAll(ctx, orderPatience, m, held) {
			lost = appendIf(c.answer.HeldLost > 0, lost, fmt.Sprintf("up to %d of %s", c.answer.HeldLost, c.ns.Name))
			// A group that waits for the node cannot count until it is removed.
			waits := slices.Contains(waiting, c.ns.Id)
			uncounted, unchecked = appendIf(c.err != nil && !waits, uncounted, c.ns.Name), appendIf(c.err != nil && waits, unchecked, c.ns.Name)
		}
	}
	why.addIfAny("packs that cannot be read now may be lost for good (`varve lost NS` lists their files)", lost)
	why.addIfAny(cannotSay, uncounted)
	if node.Store && len(why) == 0 && !force {
		why = removal{Fleet: f, nodes: []uint32{node.Id}, answered: t.answered, waiting: waiting}.objections(ctx, m, orderPatience)
	}
	if len(why) > 0 && !force {
		return nil, errs.New(errs.Conflict, "node %s is still needed: %v. Bring it back, or give --force if its disk is truly gone", node.Name, why)
	}
	why.addIfAny("these namespaces were waiting for it, and so could count their packs only by rows that may be old", unchecked)
	return why, nil
}

func holdsOneOf(replicas []uint64, node *clusterpb.Node) bool {
	return slices.ContainsFunc(replicas, func(replica uint64) bool { return peerOf(replica) == cluster.Peer(node) })
}

// waitingFor returns the groups that wait for a node under rule 8.
func waitingFor(waits []rollback.Wait, node *clusterpb.Node) (waiting []uint64) {
	for _, wait := range waits {
		if slices.Contains(wait.For, cluster.Peer(node)) {
			waiting = append(waiting, wait.Group)
		}
	}
	return waiting
}
