package host

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	followAgainAfter = time.Second
	foundingsAtOnce  = 32
)

// followDirectory makes and drops this node's replicas, the root's too, as the map lists and removes them.
func (s *Server) followDirectory(ctx context.Context) {
	for followed := uint64(0); ; {
		changed := s.maps.Changed()
		m := s.maps.Map()
		var work errgroup.Group
		work.SetLimit(foundingsAtOnce)
		work.Go(func() error { return s.followReplicas(ctx, m, cluster.RootGroup) })
		for _, ns := range m.Since(followed).Namespaces {
			work.Go(func() error { return s.follow(ctx, m, ns) })
		}
		var again <-chan time.Time
		if err := work.Wait(); err != nil {
			s.log.Warn("could not make or drop a replica", "error", err)
			again = time.After(followAgainAfter)
		} else {
			followed = m.Epoch()
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-again:
		}
	}
}

func (s *Server) follow(ctx context.Context, m *cluster.Map, ns *clusterpb.Namespace) error {
	if ns.Tombstone != nil {
		return s.dropIfSeconded(ctx, ns.Id)
	}
	if err := s.followReplicas(ctx, m, ns.Id); err != nil {
		return err
	}
	founders, mine := make([]consensus.ReplicaID, len(ns.Founders)), false
	for i, id := range ns.Founders {
		founders[i] = consensus.ReplicaID(id)
		// A Raft ID names an incarnation, so a node with a new disk never takes up its old votes (rule 8).
		mine = mine || founders[i].Peer() == s.net.Self() && !m.Left(ns.Id, founders[i]) && !m.Lost(ns.Id, founders[i])
	}
	if !mine || ns.Era > 0 {
		return nil
	}
	return s.host.FoundWith(ns.Id, founders, quorum.NotariesFromWire(ns.FirstNotaries), func(batch *tables.Batch) {
		namespace.SeedAt(batch, ns.FirstSettings, ns.Origin, ns.MirrorOf)
	})
}

// followReplicas makes only a learner anew. A replica that has come further had rows, so if it is not here it is lost.
func (s *Server) followReplicas(ctx context.Context, m *cluster.Map, group uint64) error {
	keep, err := s.followEra(ctx, m, group)
	if err != nil {
		return err
	}
	if status, hosted := s.host.Status(group); hosted && !keep && m.Left(group, status.Self) {
		if err := s.checkSucceeded(ctx, m, group, status.Self); err != nil {
			return err
		}
		if err := s.dropIfSeconded(ctx, group); err != nil {
			return err
		}
		if m.Retired(group, status.Self) {
			s.log.Info("a retired replica has been dropped", "group", group, "replica", status.Self)
		}
	}
	for _, replica := range m.ReplicaSet(group).GetReplicas() {
		if id := consensus.ReplicaID(replica.Id); id.Peer() == s.net.Self() && replica.Stage == cluster.Learner && !replica.Lost && !s.maps.Retired(group, id) {
			// As one of two voters it would take the group's majority with it when its tables are given up.
			if damage := s.host.Soundness().Damage; damage != nil && len(m.Leaders(group)) < wholeVoters {
				return fmt.Errorf("group %x gets no replica on tables that are damaged: %w", group, damage)
			}
			return s.host.Join(group, id)
		}
	}
	return nil
}

// dropIfSeconded is for a replica that the map has no more use for. A seal in its own rows is as good a second as any of the root's.
func (s *Server) dropIfSeconded(ctx context.Context, group uint64) error {
	status, hosted := s.host.Status(group)
	r := s.replica(group)
	sealed := r != nil && r.now().SealIndex != 0 && route.IsDeleted(s.maps.Map(), group)
	unwanted := func(m *cluster.Map) bool { return mayDrop(m, group, status.Self) }
	if hosted && !sealed && !route.NewClient(s.net, s.maps).RootSeconds(ctx, group, unwanted) {
		return fmt.Errorf("the map has no use for the replica of group %x, which is kept until two of the root's replicas say so", group)
	}
	return s.drop(group)
}

// mayDrop spares what a map shows that a namespace may yet be recovered from.
func mayDrop(m *cluster.Map, group uint64, id consensus.ReplicaID) bool {
	return isUnwanted(m, group, id) && !isSpared(m, group, id)
}

func isSpared(m *cluster.Map, group uint64, id consensus.ReplicaID) bool {
	return group != cluster.RootGroup && !route.IsDeleted(m, group) && m.Retired(group, id) && needsRetired(m, group)
}

func isUnwanted(m *cluster.Map, group uint64, id consensus.ReplicaID) bool {
	return route.IsDeleted(m, group) || m.Left(group, id)
}

// drop takes a last look at the map, since a recovery may have fenced this node meanwhile, and counted on its replica.
func (s *Server) drop(group uint64) error {
	err := s.host.DropIf(group, func(id consensus.ReplicaID) bool { return !isSpared(s.maps.Map(), group, id) })
	if !errs.Is(err, errs.Conflict) {
		s.room.keepForDeleting(s.room.deletingOf(group), 0)
		s.replicas.Delete(group)
		s.backups.Forget(group)
	}
	return err
}
