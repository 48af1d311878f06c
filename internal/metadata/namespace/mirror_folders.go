package namespace

import (
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// This file imports a folder's snapshot without its version (tree/folder_layers.go). The importer stages the files, compares that
// transaction with the source's snapshot, and only then names it.

func isLayerOf(t *pb.Transaction, snapshot *varvepb.Snapshot) bool {
	return t.GetLayerOf() != nil && t.LayerOf.Version == snapshot.GetVersion() && t.LayerOf.Folder == snapshot.GetFolder()
}

// importFolderPart takes the first part into a new transaction.
func (s step) importFolderPart(lease *pb.Lease, snapshot *varvepb.Snapshot, part *varvepb.FeedVersion) *pb.Result {
	t := lease.Transaction
	if err := checkFolderPart(snapshot, part); err != nil {
		return apply.Failed(err)
	}
	isNew := t.Kind == pb.Transaction_KIND_LONG && !t.Branch && t.LayerOf == nil && t.Intents == 0 && t.Ref != s.Header.Mirror.Transaction
	isBehindRetention := s.Header.Origin < snapshot.Version && snapshot.Version < s.Header.Oldest
	if !isBehindRetention || !isNew && !isLayerOf(t, snapshot) {
		return apply.Failed(errOutOfStep(s.Header))
	}
	changes, refused := s.enterImported(lease, part)
	if refused != nil {
		return refused
	}
	t.LayerOf = &pb.FolderPin{Version: snapshot.Version, Folder: strings.Clone(snapshot.Folder)} // The entry's memory is used again.
	for i, change := range changes {
		intent := importedIntent(change, part.Changes[i].File)
		intent.ImportedVersion = part.Changes[i].File.Version
		s.intendImported(lease, change.Change.Path, intent)
	}
	return apply.Succeeded(s.Header.Head)
}

func checkFolderPart(snapshot *varvepb.Snapshot, part *varvepb.FeedVersion) error {
	if snapshot.Folder == "" || names.CheckFolder(snapshot.Folder) != nil {
		return errs.New(errs.Invalid, "%.200q is no snapshot's folder", snapshot.Folder)
	}
	for _, change := range part.Changes {
		file := change.GetFile()
		wasMadeBy := file.GetVersion() != 0 && file.Version <= snapshot.Version
		if change.GetDeleted() || !wasMadeBy || !strings.HasPrefix(file.Path, snapshot.Folder) {
			return errs.New(errs.Invalid, "%.200q cannot be a file of %.200q in version %d", file.GetPath(), snapshot.Folder, snapshot.Version)
		}
	}
	return nil
}

// importFolderSnapshot ends the transaction, and keeps its intents.
func (s step) importFolderSnapshot(imported *varvepb.ImportSnapshots) *pb.Result {
	lease, err := s.use(imported.Transaction)
	if err != nil {
		return apply.Failed(err)
	}
	if len(imported.Snapshots) != 1 || imported.Snapshots[0].GetRemoved() || !isLayerOf(lease.Transaction, imported.Snapshots[0]) {
		return apply.Failed(errs.New(errs.Invalid, "%s does not have the files of that snapshot", imported.Transaction))
	}
	snapshot := imported.Snapshots[0]
	if err := s.checkImportedName(snapshot); err != nil {
		return apply.Failed(err)
	}
	ended := errs.New(errs.NotFound, "its files have become a snapshot")
	if !s.hasSnapshotName(snapshot.Name) && s.tree.AdoptLayer(lease.Transaction.LayerOf, lease.Id) {
		s.end(lease, &pb.TransactionOutcome{Error: ended})
	} else {
		s.discard(lease, ended)
	}
	return s.addImported(imported.Snapshots)
}
