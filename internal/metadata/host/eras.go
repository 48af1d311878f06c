package host

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidewater-imaging/varve/internal/backup"
	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// This is a node's part in a recovery (rule 11): it retires its replica of an era that has ended, and makes the heir if it is chosen.

// RetireIfDue stops the node's replica of a group if its era has ended, and reports whether it has.
func (s *Server) RetireIfDue(group uint64) bool {
	retired := func(id consensus.ReplicaID) bool { return s.maps.Retired(group, id) }
	status, hosted := s.host.Status(group)
	if m := s.maps.Map(); hosted && m.BetweenEras(group) && cluster.ReplicaOf(m.ReplicaSet(group), status.Self) != nil {
		s.listedUntil.Store(group, m.ReplicaSet(group).EraGeneration)
	}
	return hosted && retired(status.Self) && s.host.RetireReplica(group, retired)
}

// followEra reports whether the node's replica is retired and must stay as it is. Until the new era has a second voter it may be
// needed for another recovery.
func (s *Server) followEra(ctx context.Context, m *cluster.Map, group uint64) (keep bool, err error) {
	if s.unmadeHeir(group) != 0 {
		s.restore(ctx, group)
		return true, nil
	}
	if !s.RetireIfDue(group) {
		return false, nil
	}
	if heir := m.Heir(group); heir.Peer() == s.net.Self() {
		return true, s.refoundNamespace(ctx, group, heir)
	}
	return needsRetired(m, group), nil
}

func needsRetired(m *cluster.Map, group uint64) bool {
	return m.ReplicaSet(group).GetUnconfirmed() || len(m.Leaders(group)) < 2
}

// checkSucceeded fails for a namespace's retired replica, unless a later era answers a fresh read with two voters or more.
// No map can show that: the voters that it lists may all be gone since. model/retired.pml checks this.
func (s *Server) checkSucceeded(ctx context.Context, m *cluster.Map, group uint64, id consensus.ReplicaID) error {
	if group == cluster.RootGroup || !m.Retired(group, id) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, route.AttemptTimeout)
	defer cancel()
	describe := &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}}
	answer, _, err := route.NewClient(s.net, s.maps).Query(ctx, m.NamespaceByID(group), describe)
	if err != nil || len(answer.Voters) < 2 || m.Retired(group, consensus.ReplicaID(answer.Voters[0])) {
		return fmt.Errorf("the retired replica of group %x is kept until its successors answer", group)
	}
	return nil
}

// refoundNamespace asks the root first. This disk and its map may be an image from before the heir was made, and that may have served since.
func (s *Server) refoundNamespace(ctx context.Context, group uint64, heir consensus.ReplicaID) error {
	if _, err := route.NewClient(s.net, s.maps).Refresh(ctx); err != nil {
		return err
	}
	m := s.maps.Map()
	if m.Heir(group) != heir {
		return nil
	}
	command := func(loss consensus.Loss) []byte {
		begin := &pb.Command_BeginEra{BeginEra: &varvepb.Recovery{Complete: loss.None, MissingEntries: loss.Entries}}
		entry := namespace.NewEntry(m.ClusterLevel(), 0, route.Encode(&pb.Command{Op: begin}))
		entry.Clock, entry.UnixMs, entry.FirstSettings = rand.Uint64(), time.Now().UnixMilli(), m.NamespaceByID(group).GetFirstSettings()
		return route.Encode(entry)
	}
	outlived := s.outlived(m, group)
	next, end := consensus.Refounding{Heir: heir, Era: m.NamespaceByID(group).Era, Command: command, OnlyCommitted: outlived}, m.Replica(group, heir).GetBackup()
	next.Committed = (consensus.Position{Index: end.GetIndex(), Term: end.GetTerm()})
	if end.GetKeeper() != 0 {
		next.Backup = &backup.Reader{Net: s.net, Store: consensus.ReplicaID(end.Keeper).Peer(), Group: group}
	}
	return s.refound(ctx, group, next)
}

// outlived reports whether an earlier recovery may have done without the node's replica. It has then missed a whole era, and so have its notaries.
func (s *Server) outlived(m *cluster.Map, group uint64) bool {
	until, _ := s.listedUntil.Load(group)
	return until != m.ReplicaSet(group).GetEraGeneration()
}

// Weigh is that of consensus.Host, for a namespace that is between eras.
func (s *Server) Weigh(ctx context.Context, group uint64) (keep uint64, loss consensus.Loss) {
	m := s.maps.Map()
	if !m.BetweenEras(group) {
		return 0, loss
	}
	return s.host.Weigh(ctx, group, consensus.Refounding{Era: m.NamespaceByID(group).Era, OnlyCommitted: s.outlived(m, group)})
}

// RefoundRoot makes this node the root's only voter, in the era that it has promised.
func (s *Server) RefoundRoot(ctx context.Context, begin *clusterpb.BeginEra) error {
	m, next := s.maps.Map(), begin.Era
	if next != s.maps.Era() || next == m.Era() || era.Of(begin.GetMap().GetEpoch()) >= next || begin.GetMap().GetClusterId() != m.ClusterID() {
		return errs.New(errs.Conflict, "another recovery of the root has overtaken this one")
	}
	// It has no level: the map brings its own, and the next entry raises that.
	entry := route.Encode(&clusterpb.Command{Op: &clusterpb.Command_BeginEra{BeginEra: begin}})
	return s.refound(ctx, cluster.RootGroup, consensus.Refounding{
		// A map that was never committed could have a higher epoch than one that was.
		Heir: consensus.ReplicaID(begin.Replica), Era: next, OnlyCommitted: true,
		Command: func(consensus.Loss) []byte { return entry },
		Seed:    func(batch *tables.Batch) { cluster.SeedBlank(batch, m.ClusterID()) },
	})
}

func (s *Server) refound(ctx context.Context, group uint64, next consensus.Refounding) error {
	s.refounded.Store(group, nil)
	if err := s.host.Refound(ctx, group, next); err != nil {
		return err
	}
	s.log.Warn("a group goes on from this node alone, in a new era", "group", group, "era", next.Era, "replica", next.Heir)
	return nil
}

// checkHeir is CheckLone for a lone voter that this process has made, and that so is no old image. What it acknowledged
// would be on one disk, so it waits for a second, unless the cluster has none to give.
func (s *Server) checkHeir(group uint64) error {
	if m := s.maps.Map(); m.CanGrow() || m.ReplicaSet(group).GetUnconfirmed() {
		return errs.New(errs.Unavailable, "its group has just been recovered, and serves once it has a second replica")
	}
	return nil
}
