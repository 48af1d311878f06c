package namespace

import (
	"cmp"
	"encoding/hex"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A mirror's small versions are ordinary commits, many to an entry. Any other is staged in a transaction, part by part, and
// is committed as that. A version applies only to the one before it, and a part only after the part before it. So each
// applies once, however many importers there are, and whenever they stop.

func (s step) commitsInPieces() bool {
	return s.Header.StagedCommit != nil || len(s.Header.Committing) > 0
}

// importVersions makes as many as fit in the entry's work. It fails only if it has made none.
func (s step) importVersions(versions []*varvepb.FeedVersion, id *varvepb.RequestId) *pb.Result {
	if s.commitsInPieces() {
		return apply.Failed(errBusy("the mirror"))
	}
	room := s.Budget()
	room.Extend(piecesPerEntry - 1)
	for i, version := range versions[:min(len(versions), schema.MaxPieceChanges)] {
		if err := s.importVersion(version, id); err != nil && i == 0 {
			return apply.Failed(err)
		} else if err != nil || room.Spent() {
			break
		}
	}
	return apply.Succeeded(s.Header.Head)
}

func (s step) importVersion(v *varvepb.FeedVersion, id *varvepb.RequestId) error {
	entry := v.GetEntry()
	switch {
	case entry == nil || entry.Version != v.After+1 || v.From != "" || v.Next != "" || len(v.Gaps) > 0:
		return errs.New(errs.Invalid, "version %d is not whole, or skips numbers, and so must be staged", entry.GetVersion())
	case v.After != s.Header.Head:
		return errOutOfStep(s.Header)
	}
	changes, err := importedChanges(v, s.Header.Settings)
	if err != nil {
		return err
	}
	defer s.backdate(entry.UnixMs)()
	if len(changes) == 0 {
		s.newVersion(optionsOf(entry), requests.Contents{}, 0, true)
	} else if result := s.commit(&pb.Commit{Changes: changes, Options: optionsOf(entry)}, id); result.Error != nil {
		result.Error.SendAlone = result.TooLarge
		return result.Error
	}
	s.Header.Mirror.Transaction, s.Header.Mirror.Staged = "", nil
	return nil
}

func optionsOf(entry *varvepb.LogEntry) *varvepb.CommitOptions {
	return &varvepb.CommitOptions{Message: entry.GetMessage(), Author: entry.GetAuthor(), Committer: entry.GetCommitter(), Labels: entry.GetLabels()}
}

// importPart writes intents. A first part takes the place of what was staged before, whose transaction goes on holding its blocks.
func (s step) importPart(imported *varvepb.ImportPart) *pb.Result {
	part := cmp.Or(imported.GetPart(), &varvepb.FeedVersion{})
	lease, err := s.use(imported.GetTransaction())
	if err != nil {
		return apply.Failed(err)
	}
	t := lease.Transaction
	if imported.OfFolder != nil {
		return s.importFolderPart(lease, imported.OfFolder, part)
	}
	if t.Branch && lease.Id != imported.BranchId {
		return apply.Failed(errOutOfStep(s.Header))
	} else if t.Branch && len(imported.BranchSums) > 0 {
		return s.importSums(t, imported.BranchSums, imported.AsOf)
	} else if t.Branch {
		return s.importBranchPart(lease, part)
	}
	if err := cmp.Or(checkNumbers(part), s.checkTurn(t, part)); err != nil {
		return apply.Failed(err)
	}
	changes, refused := s.enterImported(lease, part)
	if refused != nil {
		return refused
	}
	for i, change := range changes {
		intent := importedIntent(change, part.Changes[i].File)
		intent.ImportedVersion = cmp.Or(part.Changes[i].File.Version, firstVersionOf(part))
		s.intendImported(lease, change.Change.Path, intent)
	}
	s.Header.Mirror.Transaction, s.Header.Mirror.Staged = t.Ref, &varvepb.StagedVersion{Entry: part.Entry, Next: part.Next, Gaps: part.Gaps}
	return apply.Succeeded(s.Header.Head)
}

// firstVersionOf returns the earliest that can have made one of a part's changes.
func firstVersionOf(part *varvepb.FeedVersion) uint64 {
	if len(part.Gaps) > 0 && part.Gaps[0].LastVersion == part.After {
		return part.Gaps[0].ResumedVersion
	}
	return part.After + 1
}

// enterImported takes a part's blocks through the gate.
func (s step) enterImported(lease *pb.Lease, part *varvepb.FeedVersion) (_ []*pb.Change, refused *pb.Result) {
	changes, err := importedChanges(part, s.Header.Settings)
	if err != nil {
		return nil, apply.Failed(err)
	}
	commit := &pb.Commit{Changes: changes}
	if refused := s.blocks.GateCommit(commit, lease.Id); refused != nil {
		return nil, refused
	}
	s.blocks.EnterCommit(commit)
	return changes, nil
}

// checkTurn is nil for the first part of a version that follows the head, in a new transaction, or for the next part of the staged one.
func (s step) checkTurn(t *pb.Transaction, part *varvepb.FeedVersion) error {
	h, m := s.Header, s.Header.Mirror
	begins := part.From == "" && t.Intents == 0 && t.Kind == pb.Transaction_KIND_LONG && t.LayerOf == nil
	goesOn := part.From != "" && t.Ref == m.Transaction && part.From == m.Staged.GetNext() && part.Entry.GetVersion() == m.Staged.GetEntry().GetVersion()
	switch {
	case s.commitsInPieces():
		return errBusy("the mirror")
	case part.After != h.Head || t.Base != h.Head || !begins && !goesOn:
		return errOutOfStep(h)
	}
	return nil
}

// checkNumbers wants the gaps in order, and those and the changes between the two versions.
func checkNumbers(part *varvepb.FeedVersion) error {
	version, reached := part.Entry.GetVersion(), part.After
	sound := part.After < version && version < era.Start(era.Last)
	for _, gap := range part.Gaps {
		sound = sound && reached <= gap.GetLastVersion() && gap.GetLastVersion() < version && gap.GetResumedVersion() <= version &&
			era.Of(gap.GetLastVersion()) < era.Of(gap.GetResumedVersion())
		reached = gap.GetResumedVersion()
	}
	for _, change := range part.Changes {
		made := change.GetFile().GetVersion()
		sound = sound && (part.After < made && made <= version || made == 0 && change.GetDeleted())
	}
	if !sound {
		return errs.New(errs.Invalid, "version %d cannot follow %d, or has a gap or a change that does not lie between them", version, part.After)
	}
	return nil
}

func importedIntent(c *pb.Change, from *varvepb.File) *pb.Intent {
	if c.Change.GetPut() == nil {
		return &pb.Intent{}
	}
	return &pb.Intent{Uploaded: true, File: &pb.File{
		Size: from.Size, Blocks: c.Blocks, ContentType: from.ContentType, Metadata: schema.AppendMetadata(nil, from.Metadata), Object: c.Object, UnixMs: from.ModifiedUnixMs,
	}}
}

func (s step) intendImported(lease *pb.Lease, path string, intent *pb.Intent) {
	t := lease.Transaction
	old := intentAt(s.Rows, lease.Id, path)
	if old != nil && s.Header.Level < level.Two {
		return // A branch's part has been sent twice.
	}
	s.blocks.Release(old.GetFile())
	if old.GetSummed() {
		s.requests.AddFile(t, -1, path, old.File)
	}
	intent.Summed = t.Branch && intent.File != nil
	if intent.Summed {
		s.requests.AddFile(t, 1, path, intent.File)
	}
	if t.Branch && s.Header.Level >= level.Two {
		countDeletion(t, -1, path, old)
		countDeletion(t, 1, path, intent)
	}
	intent.Written, t.Written = s.Index, s.Index
	s.blocks.Reference(intent.File)
	s.replaceIntent(lease, path, old, intent)
}

// newImportedVersion is newVersion for the staged one. The mirror lacks any that it skips, so retention passes them at once.
func (s step) newImportedVersion(changes uint64) {
	h, staged := s.Header, s.Header.Mirror.Staged
	for _, gap := range staged.Gaps {
		h.Gaps = append(h.Gaps, &pb.Gap{Recovery: gap})
	}
	entry := staged.Entry
	if entry.Version != schema.VersionAfter(h, h.Head) {
		h.Head, h.Oldest = entry.Version-1, entry.Version
		h.Mirror.LacksDeletions, h.Mirror.DeletionsNext = true, nil
		h.Changes += schema.Less(changes, entry.Changes)
		changes = entry.Changes
	}
	defer s.backdate(entry.UnixMs)()
	s.newVersion(optionsOf(entry), requests.Contents{}, changes, false)
	h.Mirror.Transaction, h.Mirror.Staged = "", nil
}

// importedChanges checks a part, whatever the state, and returns its changes as a commit has them.
func importedChanges(part *varvepb.FeedVersion, settings *varvepb.Settings) ([]*pb.Change, error) {
	if err := cmp.Or(CheckOptions(optionsOf(part.Entry)), CheckOptions(&varvepb.CommitOptions{Author: part.Entry.GetCommitter()})); err != nil || len(part.Changes) == 0 {
		return nil, err
	}
	changes := make([]*pb.Change, len(part.Changes))
	for i, c := range part.Changes {
		path := c.GetFile().GetPath()
		inOrder := path >= part.From && (part.Next == "" || path < part.Next) && (i == 0 || path > changes[i-1].Change.Path)
		changes[i] = importedChange(c, uint64(settings.GetBlockSize()))
		if changes[i] == nil || !inOrder {
			return nil, errs.New(errs.Invalid, "the change to %.200q is malformed, or out of order", path)
		}
	}
	return changes, checkCommit(&pb.Commit{Changes: changes})
}

// importedChange is nil for one that is malformed.
func importedChange(c *varvepb.FeedChange, blockBytes uint64) *pb.Change {
	file := c.GetFile()
	change := &pb.Change{Change: &varvepb.Change{Path: file.GetPath()}}
	if len(c.GetS3Object()) > 0 || tree.IsMarker(file.GetPath()) {
		change.Object = new(pb.Object)
		if change.Object.UnmarshalVT(c.S3Object) != nil || !fitsFile(change.Object, file.GetSize()) {
			return nil
		}
	}
	if c.GetDeleted() {
		change.Change.Op = &varvepb.Change_Delete{Delete: &varvepb.Delete{}}
		return change
	}
	change.Change.Op = &varvepb.Change_Put{Put: &varvepb.Put{ContentType: file.GetContentType(), Metadata: file.GetMetadata()}}
	size := uint64(0)
	for _, b := range file.GetBlocks() {
		hash, err := hex.DecodeString(b.GetSha256())
		size += b.GetSize()
		if err != nil || b.GetSize() > blockBytes {
			return nil
		}
		change.Blocks = append(change.Blocks, &blockpb.Block{Sha256: hash, Size: uint32(b.GetSize())})
	}
	if size != file.GetSize() {
		return nil
	}
	return change
}

func fitsFile(o *pb.Object, size uint64) bool {
	for _, part := range o.Parts {
		if part.GetSize() > size {
			return false
		}
		size -= part.GetSize()
	}
	return o.Slice == nil && len(o.Headers)%2 == 0
}
