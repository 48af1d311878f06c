package namespace

import (
	"cmp"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const snapshotsPerPage = 1000

// createSnapshot touches no block. A name is given once, so that a citation cannot come to mean other bytes.
// To ask again for what a name already means is a repeat.
func (s step) createSnapshot(create *pb.CreateSnapshot) *pb.Result {
	if !names.IsName(create.GetName()) {
		return apply.Failed(errs.New(errs.Invalid, "%.80q cannot name a snapshot", create.GetName()))
	}
	key, earlier := schema.TextKey(schema.Snapshots, create.GetName()), &pb.Snapshot{}
	if s.Rows.Get(key, earlier) {
		if s.Header.Level >= level.One && !earlier.Deleted {
			source, err := s.sourceOfSnapshot(create)
			if err == nil && source.Version == earlier.Version && source.Folder == earlier.Folder {
				return repeatSnapshot(create, earlier)
			}
		}
		if s.Header.EraOffset != 0 && earlier.Deleted { // A mirror may not have been told of which version.
			return apply.Failed(errs.New(errs.Conflict, "the snapshot %q has been removed, and a snapshot's name is never used again", create.GetName()))
		}
		return apply.Failed(errs.New(errs.Conflict, "the name %q was given to version %d, and a snapshot's name is never used again",
			create.GetName(), earlier.Version))
	}
	if tree.NamesBranch(s.Rows, create.GetName()) {
		return apply.Failed(errs.New(errs.Conflict, "the name %q was given to a branch, and so can never be a snapshot's", create.GetName()))
	}
	source, err := s.sourceOfSnapshot(create)
	if err == nil && source.Folder != "" {
		err = s.checkHasFile(source)
	}
	if err != nil {
		return apply.Failed(err)
	}
	snapshot := &pb.Snapshot{Version: source.Version, UnixMs: s.UnixMs, Folder: source.Folder, Labels: create.Labels}
	if source.Folder != "" {
		wider := tree.FolderSnapshot(s.Rows, s.Header, create.Ref)
		snapshot.CommittedUnixMs = cmp.Or(wider.GetCommittedUnixMs(), source.Entry(source.Version).GetUnixMs())
	}
	s.addSnapshot(create.GetName(), snapshot)
	return apply.Succeeded(source.Version)
}

// repeatSnapshot must not let a caller believe that it has changed the labels.
func repeatSnapshot(create *pb.CreateSnapshot, earlier *pb.Snapshot) *pb.Result {
	if !names.HasLabels(earlier.Labels, create.Labels) {
		return apply.Failed(errs.New(errs.Conflict, "the snapshot %q has that version already, with other labels, and those never change", create.Name))
	}
	return requests.Replayed(earlier.Version)
}

// addSnapshot takes a new name. Only an import gives one that is deleted already.
func (s step) addSnapshot(name string, snapshot *pb.Snapshot) {
	if !snapshot.Deleted {
		if snapshot.Folder != "" {
			s.tree.PinFolder(folderPinOf(snapshot))
		} else {
			snapshot.CommittedUnixMs = s.tree.Pin(snapshot.Version, false).Version.GetUnixMs()
		}
		s.Header.Snapshots++
	}
	s.putSnapshot(name, snapshot)
	s.Header.HadSnapshot = true
}

func (s step) deleteSnapshot(del *pb.DeleteSnapshot) *pb.Result {
	result := s.removeSnapshot(del.GetName())
	if snapshot := (&pb.Snapshot{}); del.GetSayRemoved() && s.Rows.Get(schema.TextKey(schema.Snapshots, del.GetName()), snapshot) && snapshot.Deleted {
		result.RemovedSnapshot = del.GetName()
	}
	return result
}

func (s step) removeSnapshot(name string) *pb.Result {
	snapshot, err := tree.ReadSnapshot(s.Rows, name)
	if err != nil {
		return apply.Failed(err)
	}
	snapshot.Deleted = true
	s.putSnapshot(name, snapshot)
	s.Header.Snapshots--
	if s.Header.SnapshotEpoch > 0 {
		s.Header.SnapshotEpoch++
	}
	if snapshot.Folder != "" {
		s.tree.UnpinFolder(folderPinOf(snapshot))
	} else {
		s.tree.Unpin(snapshot.Version, false)
	}
	return apply.Succeeded(snapshot.Version)
}

func (q query) listSnapshots(asked *pb.ListSnapshots) (*varvepb.ListSnapshotsResponse, error) {
	page := &varvepb.ListSnapshotsResponse{}
	// Only a mirror asks for the removed ones too. That of the release before would drop the versions that thinning keeps,
	// and take a folder's snapshot for one of the whole version.
	isOldMirror := asked.GetRemoved() && !asked.WithFolders
	if isOldMirror && (q.header.Thinning != nil || tree.Thins(q.header.Settings)) {
		return nil, errs.New(errs.Invalid, "the namespace's history is thinned, which this client cannot mirror; use a newer `varve`")
	}
	// This is how a repeat finds that a mirror is whole. So it waits for the finish to be backed up, as the first answer did.
	if asked.GetRemoved() && q.header.EraOffset != 0 {
		q.answer.Awaited = showing(nil, q.header, &pb.Snapshot{ChangedIndex: q.header.SnapshotsIndex})
	}
	cursor := q.rows.ScanPrefix(schema.TableKey(schema.Snapshots))
	defer cursor.Close()
	cursor.Seek(schema.TextKey(schema.Snapshots, asked.GetFrom()))
	for seen := 0; cursor.Valid(); cursor.Next() {
		name, snapshot := string(cursor.Key()[1:]), &pb.Snapshot{}
		seen++
		if seen > snapshotsPerPage {
			page.Next = name
			break
		}
		cursor.Read(snapshot)
		q.answer.Awaited = showing(q.answer.Awaited, q.header, snapshot)
		if isOldMirror && snapshot.Folder != "" && !snapshot.Deleted {
			return nil, errs.New(errs.Invalid, "%s is a snapshot of one folder, which this client cannot mirror; use a newer `varve`", name)
		}
		if !snapshot.Deleted || asked.GetRemoved() {
			page.Snapshots = append(page.Snapshots, &varvepb.Snapshot{
				Name: name, Version: snapshot.Version, CreatedUnixMs: snapshot.UnixMs, CommittedUnixMs: snapshot.CommittedUnixMs, Removed: snapshot.Deleted,
				Folder: snapshot.Folder, Labels: snapshot.Labels,
			})
		}
	}
	return page, nil
}
