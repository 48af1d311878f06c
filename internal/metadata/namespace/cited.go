package namespace

import (
	"cmp"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A recovery may go back to the backup, and must not take back a snapshot, its removal or a seal that anyone has seen (rule 5).
// So a result or an answer that shows one names its entry, and the host holds it until that is backed up. The leader then tells the
// log, after which nothing is named, and no replica need ever ask a store again.

// Backup is what a log has been told of its own backup. The fields are those of pb.Header.
type Backup struct{ SnapshotsIndex, BackedUp, KeepersEpoch, KeepersIndex uint64 }

func backupOf(h *pb.Header) Backup {
	return Backup{h.SnapshotsIndex, h.BackedUp, h.KeepersEpoch, h.KeepersIndex}
}

func (s step) noteBackup(note *pb.NoteBackup) *pb.Result {
	h := s.Header
	h.BackedUp = max(h.BackedUp, min(note.GetBackedUp(), s.Index))
	if note.GetKeepersEpoch() > h.KeepersEpoch {
		h.KeepersEpoch, h.KeepersIndex = note.KeepersEpoch, s.Index
	}
	return &pb.Result{}
}

func (s step) putSnapshot(name string, snapshot *pb.Snapshot) {
	if s.Header.Level >= level.One {
		snapshot.ChangedIndex, s.Header.SnapshotsIndex = s.Index, s.Index
	}
	s.Batch.Put(schema.TextKey(schema.Snapshots, name), snapshot)
}

// showing adds a snapshot's last change to what is awaited, which may be nil.
func showing(awaited *pb.Awaited, h *pb.Header, snapshot *pb.Snapshot) *pb.Awaited {
	if snapshot.ChangedIndex <= h.BackedUp {
		return awaited
	}
	awaited = cmp.Or(awaited, &pb.Awaited{})
	if snapshot.Deleted {
		awaited.Removed = max(awaited.Removed, snapshot.ChangedIndex)
	} else {
		awaited.Made = max(awaited.Made, snapshot.ChangedIndex)
	}
	return awaited
}

// shownBy is `showing` for the snapshots that some refs and changes count from.
func shownBy(awaited *pb.Awaited, rows *tables.Reader, h *pb.Header, changes []*pb.Change, refs ...string) *pb.Awaited {
	for _, change := range changes {
		if ref := sourceRef(change.GetChange()); ref != refs[len(refs)-1] {
			refs = append(refs, ref)
		}
	}
	rows.Uncounted(func() {
		for _, text := range refs {
			snapshot := &pb.Snapshot{}
			name, _, _ := strings.Cut(text, "~")
			if (names.IsName(name) || names.IsDayName(name)) && rows.Get(schema.TextKey(schema.Snapshots, name), snapshot) {
				awaited = showing(awaited, h, snapshot)
			}
		}
	})
	return awaited
}

// markShown comes before a result is recorded, so that a repeat or a Settle waits too.
func (s step) markShown(command *pb.Command, result *pb.Result) *pb.Result {
	if s.Header.SnapshotsIndex > s.Header.BackedUp {
		create, begin, commit := command.GetCreateSnapshot(), command.GetBegin(), command.GetCommit()
		return withAwaited(result, shownBy(result.Awaited, s.Rows, s.Header, commit.GetChanges(),
			create.GetName(), create.GetRef(), command.GetDeleteSnapshot().GetName(), begin.GetRef(), begin.GetBranch()))
	}
	return result
}

// withAwaited makes a copy, since a commit's result lies in memory that is used again.
func withAwaited(result *pb.Result, awaited *pb.Awaited) *pb.Result {
	if awaited != nil {
		result = result.CloneVT()
		result.Awaited = awaited
	}
	return result
}

// awaitBackup ends an entry. A batch waits with its members. A seal's own result does not, since it goes only to the root.
func (s step) awaitBackup(result *pb.Result) *pb.Result {
	if s.Header.SealIndex != 0 && result.Error == nil && result.Header.GetSealIndex() != 0 {
		return result
	}
	all := result.Awaited
	for i := 0; s.Header.SnapshotsIndex > s.Header.BackedUp && i < len(result.Results); i++ {
		if one := result.Results[i].GetAwaited(); one != nil {
			all = &pb.Awaited{Made: max(all.GetMade(), one.Made), Removed: max(all.GetRemoved(), one.Removed)}
		}
	}
	return withAwaited(result, stillAwaited(all, s.Header))
}

// stillAwaited adds the seal, and leaves out what has been backed up since. An entry of an earlier era is backed up with this one's first.
func stillAwaited(awaited *pb.Awaited, h *pb.Header) *pb.Awaited {
	if awaited == nil && h.SealIndex == 0 || h.Level == level.Zero {
		return nil
	}
	due := func(index uint64) uint64 {
		if index <= h.BackedUp {
			return 0
		}
		return max(index, era.Start(era.Of(h.Applied)))
	}
	return &pb.Awaited{Made: due(awaited.GetMade()), Removed: due(max(awaited.GetRemoved(), h.SealIndex))}
}

func (q query) awaited(asked *pb.Query) *pb.Awaited {
	awaited := q.answer.Awaited
	if q.header.SnapshotsIndex > q.header.BackedUp {
		awaited = shownBy(awaited, q.rows, q.header, asked.GetListReferences().GetChanges(), asked.Ref, asked.GetDiff().GetFromRef(), asked.GetFeed().GetSkipTo())
	}
	return stillAwaited(awaited, q.header)
}
