package host

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/backup"
	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A recovery may go back to the backup. So nothing that cannot be taken back is said before the backup has it (rule 5):
// that a shard may be erased, and that a snapshot has been made or removed.

// backupWait ends before the asker's search does.
const backupWait = route.SlowTimeout - 2*time.Second

func newBackups(c Config) *backup.Source {
	if c.BackupEvery == 0 {
		return nil
	}
	return backup.NewSource(backup.SourceConfig{Net: c.Net, Maps: c.Maps, Log: c.Log, Every: c.BackupEvery, RecheckEvery: min(c.CompareEvery, c.ScrubEvery)})
}

// BackedUp reports whether the state as of an entry may be given as a proof for erasing. As a rule it may a second after the entry.
func (s *Server) BackedUp(group, index uint64) bool { return s.backups.Covers(group, index) }

// BackupFigures are those of the namespaces that this node leads.
func (s *Server) BackupFigures() backup.Figures { return s.backups.Figures() }

// answerOnceBackedUp is for verdicts on which a store will erase.
func (c call) answerOnceBackedUp(answer *pb.Answer, leader consensus.ReplicaID) {
	c.server.backups.Await(c.Group, answer.ProvedAt, route.AttemptTimeout, func(backedUp bool) {
		if answer.ProvedAt = 0; backedUp {
			c.answer(answer, leader)
		} else {
			c.refuse(errs.New(errs.Unavailable, "the namespace's backup is behind"))
		}
	})
}

// onceSnapshotsAreBackedUp holds a result that tells of a snapshot back until every change of the snapshots before it is.
func (s *Server) onceSnapshotsAreBackedUp(r *replica, done func(any, error)) func(any, error) {
	return func(result any, err error) {
		index := r.snapshotsIndex.Load()
		if err != nil || index == 0 || !result.(*pb.Result).GetOfSnapshot() {
			done(result, err)
			return
		}
		s.backups.Await(r.group, index, backupWait, func(backedUp bool) {
			if backedUp {
				done(result, nil)
			} else {
				done(nil, errs.New(errs.Unknown, "the command was applied, but no store has backed it up yet"))
			}
		})
	}
}

// Restoring reports whether this node is reading a namespace back from its backup, and no attempt at that has failed.
func (s *Server) Restoring(group uint64) bool {
	failed, found := s.restoring.Load(group)
	return found && failed == false
}

// restore makes the heir in the background, since that can take minutes, and the node's other replicas must not wait.
func (s *Server) restore(ctx context.Context, group uint64) {
	if _, running := s.restoring.LoadOrStore(group, false); running {
		return
	}
	s.running.Go(func() {
		for heir := s.unmadeHeir(group); heir != 0 && ctx.Err() == nil; heir = s.unmadeHeir(group) {
			if err := s.refoundNamespace(ctx, group, heir); err != nil {
				s.log.Warn("could not read a namespace back from its backup", "group", group, "error", err)
			}
			s.restoring.Store(group, true)
			background.Sleep(ctx, followAgainAfter)
		}
		if s.restoring.Delete(group); ctx.Err() == nil && s.unmadeHeir(group) != 0 {
			s.restore(ctx, group) // It has been chosen again just now.
		}
	})
}

// unmadeHeir returns the heir that this node has yet to make from a backup, or 0.
func (s *Server) unmadeHeir(group uint64) consensus.ReplicaID {
	m := s.maps.Map()
	heir := m.Heir(group)
	if status, _ := s.host.Status(group); heir.Peer() != s.net.Self() || status.Self >= heir || m.Replica(group, heir).GetBackup().GetKeeper() == 0 {
		return 0
	}
	return heir
}
