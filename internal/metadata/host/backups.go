package host

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/backup"
	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A recovery may go back to the backup. So nothing that cannot be taken back is said before the backup has it (rule 5):
// that a shard may be erased, that a snapshot has been made or removed, and that the namespace is sealed.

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

// backupWait is what a reply waits for. The zero value is nothing.
type backupWait struct {
	made, removed, proved uint64
	ofCommand             bool
}

// takeWait leaves none in an answer, since replicas at different entries would differ in it.
func takeWait(reply route.Encodable) (w backupWait) {
	var awaited *pb.Awaited
	switch reply := reply.(type) {
	case *pb.Result:
		awaited, w.ofCommand = reply.GetAwaited(), true
	case *pb.Answer:
		awaited, w.proved = reply.Awaited, reply.ProvedAt
		reply.Awaited, reply.ProvedAt = nil, 0
	}
	w.made, w.removed = awaited.GetMade(), awaited.GetRemoved()
	return w
}

func (c call) sendAfter(w backupWait, body []byte, leader consensus.ReplicaID) {
	if max(w.made, w.removed, w.proved) == 0 {
		c.sendBorrowed(body, leader)
		return
	}
	timeout, code := route.AttemptTimeout, errs.Unavailable
	if w.ofCommand {
		timeout, code = route.SlowTimeout-2*time.Second, errs.Unknown // It ends before the asker's search does.
	}
	c.server.backups.Await(c.Group, backup.Mark{Made: w.made, Removed: max(w.removed, w.proved)}, timeout, func(backedUp bool) {
		// Nothing is recovered once the root has its tombstone.
		if backedUp || w.proved == 0 && route.IsDeleted(c.server.maps.Map(), c.Group) {
			c.sendBorrowed(body, leader)
		} else {
			c.refuse(errs.New(code, "the answer would show a change that no store has backed up yet; see `varve status`"))
		}
	})
}

// admitSnapshot refuses one that could only wait.
func (s *Server) admitSnapshot(group uint64, body []byte) error {
	if s.maps.Map().NamespaceByID(group).GetKeepers().GetLack() != clusterpb.Lack_LACK_OF_ROOM {
		return nil
	}
	if command := new(pb.Command); command.UnmarshalVT(body) == nil && command.GetCreateSnapshot() != nil {
		return errs.New(errs.Full, "no store has room to back a new snapshot up; delete files and let their versions expire, or add disks")
	}
	return nil
}

// backedUp is the backup.Replicas of a server.
type backedUp struct {
	*consensus.Host
	server *Server
}

func (b backedUp) Logged(group uint64) (logged backup.Logged, open bool) {
	if r := b.server.replica(group); r != nil {
		return backup.Logged(r.now().Backup), true
	}
	return logged, false
}

func (b backedUp) Note(group, index, keepersEpoch uint64, done func(error)) {
	r := b.server.replica(group)
	if r == nil {
		done(consensus.ErrNoGroup)
		return
	}
	note := &pb.Command{Op: &pb.Command_NoteBackup{NoteBackup: &pb.NoteBackup{BackedUp: index, KeepersEpoch: keepersEpoch}}}
	r.stamping.Lock()
	defer r.stamping.Unlock()
	b.Propose(group, r.stamp(route.Encode(note)), func(_ any, err error) { done(err) })
}

func (b backedUp) ChangeKeepers(ctx context.Context, changes []*clusterpb.KeepersChange) error {
	op := &clusterpb.Command_ChangeKeepers{ChangeKeepers: &clusterpb.ChangeKeepers{Changes: changes}}
	_, err := route.NewClient(b.server.net, b.server.maps).Root(ctx, &clusterpb.Command{Op: op})
	return err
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
