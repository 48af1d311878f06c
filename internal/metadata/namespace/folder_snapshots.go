package namespace

import (
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// This file says where a folder's snapshot (tree/folders.go) meets the commands.

// sourceOfSnapshot returns the tree that a snapshot is to be made of.
func (s step) sourceOfSnapshot(create *pb.CreateSnapshot) (tree.Tree, error) {
	folder := create.GetFolder()
	if folder == "" {
		version, err := tree.Resolve(s.Rows, s.Header, create.GetRef())
		return tree.At(s.Rows, s.Header, version), err
	}
	if s.Header.Level < level.Three {
		return tree.Tree{}, errLevelLags()
	}
	if err := names.CheckFolder(folder); err != nil {
		return tree.Tree{}, err
	}
	source, err := tree.Open(s.Rows, s.Header, create.Ref)
	if err == nil && !strings.HasPrefix(folder, source.Folder) {
		err = errOutside(create.Ref, source.Folder, folder)
	}
	if err == nil && source.OnlyLayers && folder != source.Folder {
		err = errs.New(errs.Invalid, "%s came from a mirror's source without its version, so no snapshot can be made of a part of it; copy that part, and cite the copy", create.Ref)
	}
	source.Folder = folder
	return source, err
}

func errOutside(snapshot, folder, path string) error {
	return errs.New(errs.Invalid, "%s is a snapshot of only the folder %q, and so says nothing of %q", snapshot, folder, path)
}

// checkHasFile keeps a slip of the hand from using a name up for ever. It gives up after a piece's worth of files that the tree lacks.
func (s step) checkHasFile(source tree.Tree) error {
	w, b := source.Walk("", ""), s.Budget()
	defer w.Close()
	for path := w.Peek(); path != ""; path = w.Peek() {
		if w.Take(path) != nil || b.Spent() {
			return nil
		}
	}
	return errs.New(errs.NotFound, "there is no file under %q in version %d", source.Folder, source.Version)
}

func folderPinOf(snapshot *pb.Snapshot) *pb.FolderPin {
	if snapshot == nil {
		return nil
	}
	return &pb.FolderPin{Version: snapshot.Version, Folder: snapshot.Folder}
}

// confineRestores narrows a rollback to the folder that its snapshot has, before anything else looks at it. Otherwise it would claim
// the paths outside too, and take what another commit writes there for a conflict, or for a file to delete.
func (s step) confineRestores(changes []*pb.Change) error {
	for _, c := range changes {
		if !restores(c) {
			continue
		}
		ref := sourceRef(c.Change)
		folder := tree.FolderSnapshot(s.Rows, s.Header, ref).GetFolder()
		path, overlap := tree.Within(folder, c.Change.Path)
		if !overlap {
			return errOutside(ref, folder, c.Change.Path)
		}
		c.Change.Path = path
	}
	return nil
}

// heldFolder is nil unless a read-only transaction begins at a folder's snapshot.
func (s step) heldFolder(begin *pb.Begin) *pb.FolderPin {
	if begin.Kind != pb.Transaction_KIND_READ_ONLY || begin.Upload != nil {
		return nil
	}
	snapshot := tree.FolderSnapshot(s.Rows, s.Header, begin.Ref)
	if snapshot.GetDeleted() {
		return nil
	}
	return folderPinOf(snapshot)
}

// pinFolderFor does nothing unless a ref, which has just been read, is a folder's snapshot.
func (s step) pinFolderFor(t *pb.Transaction, ref string) {
	pin := folderPinOf(tree.FolderSnapshot(s.Rows, s.Header, ref))
	same := func(other *pb.FolderPin) bool { return other.Version == pin.Version && other.Folder == pin.Folder }
	if pin != nil && !slices.ContainsFunc(t.PinnedFolders, same) {
		t.PinnedFolders = append(t.PinnedFolders, pin)
		s.tree.PinFolder(pin)
	}
}

// jobsPin is nil unless the plan is of a job that reads a folder's snapshot.
func (p *plan) jobsPin(change *varvepb.Change) *pb.FolderPin {
	if !p.ofJob {
		return nil
	}
	return folderPinOf(tree.FolderSnapshot(p.Rows, p.Header, sourceRef(change)))
}
