package host

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

// This file has a meta node's part in finishing an upgrade (fleet/admin/upgrade_finish.go).

// awaitsRise reports whether a namespace needs an entry only to follow the cluster. While an upgrade is being finished, so does
// one that has never had any. A sealed one does not, since its leader is removing it.
func awaitsRise(m *cluster.Map, now namespace.Progress) bool {
	if m.Finishing() && now.SealIndex == 0 {
		return now.Level < m.Level()
	}
	return now.AwaitsRise(m.ClusterLevel())
}

// risenTo returns an entry from which on the rows are at a level, or 0 if they are not yet.
func (r *replica) risenTo(level uint32) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.progress.Level < level {
		return 0
	}
	return r.risenIndex
}

func (b backedUp) LeastBase(group uint64) uint64 {
	m, r := b.server.maps.Map(), b.server.replica(group)
	if r == nil || !m.Finishing() {
		return 0
	}
	return r.risenTo(m.Level())
}

// SurveyLevels adds how far each replica has followed the cluster to a level, and the bases that are on their way from here.
func (s *Server) SurveyLevels(ctx context.Context, query *fleetpb.LevelQuery, survey *fleetpb.LevelSurvey) error {
	for _, group := range s.host.Groups() {
		survey.Replicas = append(survey.Replicas, s.surveyLevel(group, query.Survey))
	}
	s.backups.BasesUnderWay(func(group, index uint64) {
		if other, has := survey.BackupBases[group]; !has || index < other {
			survey.BackupBases[group] = index
		}
	})
	if !query.Flush {
		return nil
	}
	return s.host.Flush(ctx)
}

func (s *Server) surveyLevel(group uint64, level uint32) *fleetpb.ReplicaLevel {
	status, _ := s.host.Status(group)
	set := quorum.Notaries(status.Notaries)
	found := &fleetpb.ReplicaLevel{Group: group, OlderNotaries: len(set) > 0 && !set.Strict()}
	r := s.replica(group)
	switch {
	case status.Stopped != nil || status.Applied == 0:
	case group == cluster.RootGroup && s.rootLevel() >= level:
		found.RisenIndex = status.Applied
	case r != nil:
		found.RisenIndex, found.Sealed = r.risenTo(level), r.now().SealIndex != 0
	}
	return found
}

// rootLevel goes by the replica's rows, since the node's map may have come from another.
func (s *Server) rootLevel() uint32 {
	rows, err := s.host.View(cluster.RootGroup)
	if err != nil {
		return 0
	}
	defer rows.Close()
	return cluster.ReadLevel(rows)
}
