package salvage

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// checkOldEraWouldStop refuses a recovery if the silent nodes may only be cut off, and could go on committing.
// A cluster too small for notaries has lost its root with them, and the operator has given that word already.
func (s *Salvage) checkOldEraWouldStop(ctx context.Context, m *cluster.Map, ns *clusterpb.Namespace, found findings, force bool) error {
	if force || m.BetweenEras(ns.Id) || len(m.Machines()) < quorum.LeastStrict {
		return nil
	}
	if unheard := s.mayRunOn(ctx, m, ns.Id, found); len(unheard) > 0 {
		return errs.New(errs.Conflict, "the replicas of %s on %v may only be cut off, and could go on acknowledging commits that would be lost; "+
			"make sure that they have stopped, and then `varve node rm` them or give --force", ns.Name, unheard)
	}
	return nil
}

// checkOldRootWouldStop is the same for the root. No word has been given before it, so it holds in any cluster.
func (s *Salvage) checkOldRootWouldStop(ctx context.Context, m *cluster.Map, found findings, force bool) error {
	if force {
		return nil
	}
	if unheard := s.mayRunOn(ctx, m, cluster.RootGroup, found); len(unheard) > 0 {
		return errs.New(errs.Conflict, "the replicas of the root on %v may only be cut off, and could go on acknowledging changes that would be lost; "+
			"make sure that they have stopped, and give --force", unheard)
	}
	return nil
}

// mayRunOn returns a group's silent voters, if they could still decide once the nodes that answer are fenced.
func (s *Salvage) mayRunOn(ctx context.Context, m *cluster.Map, group uint64, found findings) findings {
	voters := m.Leaders(group)
	unheard := found.where(func(f finding) bool { return silent(f) && holdsOneOf(f.node, voters) })
	// Half of an even number are a majority before a move, or after it.
	if !quorum.Blocks(len(unheard), len(voters)) {
		return nil
	}
	var nodes []transport.Peer
	var known []quorum.Notaries
	for _, f := range found.where(answered) {
		nodes = append(nodes, cluster.Peer(f.node))
		if len(f.Notaries) > 0 && slices.Contains(voters, f.Replica) {
			known = append(known, quorum.NotariesFromWire(f.Notaries))
		}
	}
	if notary.FenceWouldHold(ctx, s.Net, group, nodes, known) {
		return nil
	}
	return unheard
}
