package namespace

import (
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A chunk of a Zarr array means nothing without the array's metadata, which says which cells it holds. So what a long transaction
// writes rests on the nearest metadata file above it, and conflicts if another commit has changed that. In the other order of
// commits, a transaction that may replace an array guards it, and conflicts if others have written there. Either conflict lists the metadata.
//
// Only names are looked at, so a group's zarr.json counts as an array's. It is the nearest for no chunk.

// maxArraysToMeet bounds what a commit looks at for each metadata file that it changes beside the staged commit.
const maxArraysToMeet = 256

func (s step) heedsArrays(t *pb.Transaction) bool {
	return s.Header.Level >= level.One && t.Kind == pb.Transaction_KIND_LONG
}

// metadataFile is one that the newest version has, or that has changed since a transaction's base, or that this has written.
type metadataFile struct {
	path string
	// changed is the last version that did so, and own is the transaction's intent, or nil.
	changed uint64
	own     *pb.Intent
}

// arrays finds the metadata that a transaction's paths rest on. It serves one piece of work, since it remembers what it has read.
type arrays struct {
	step
	lease *pb.Lease
	// nearest is by folder.
	nearest map[string][]metadataFile
}

func (s step) arraysOf(lease *pb.Lease) arrays { return arrays{s, lease, map[string][]metadataFile{}} }

// above returns the metadata of the nearest folder that has any, from this one up.
func (a arrays) above(folder string) []metadataFile {
	found, known := a.nearest[folder]
	if known {
		return found
	}
	for _, name := range names.ZarrMetadata() {
		m := metadataFile{path: folder + name}
		var file *pb.File
		file, m.changed = a.tree.Head().LastChange(m.path)
		if file == nil && m.changed <= a.lease.Transaction.Base {
			m.changed = 0
		}
		if own := intentAt(a.Rows, a.lease.Id, m.path); !own.GetImplied() {
			m.own = own
		}
		if m.changed != 0 || m.own.GetFile() != nil {
			found = append(found, m)
		}
	}
	if len(found) == 0 && folder != "" {
		found = a.above(tree.FolderOf(folder))
	}
	a.nearest[folder] = found
	return found
}

// check looks at what a written path rests on. To write the metadata again answers its conflict, as for any path.
func (a arrays) check(l *pb.StagedCommit, path string) {
	t := a.lease.Transaction
	for _, m := range a.above(tree.FolderOf(path)) {
		if a.mayReplace(m, path) {
			a.guardArray(a.lease, m.path, a.Header.Level >= level.Two && m.path == path && !claimed(a.Rows, a.lease.Id, tree.FolderOf(path)))
		}
		if m.path != path && m.changed > max(t.Base, m.own.GetBase()) && !a.overridesArray(a.lease, m.path) {
			a.addConflict(l, m.path)
		}
	}
}

// mayReplace reports whether a written path shows that an array needs a guard. Its metadata alone does, since that may have another grid.
// A folder that was deleted or restored needs none, unless "theirs" would keep chunks there.
func (a arrays) mayReplace(m metadataFile, path string) bool {
	switch {
	case m.own == nil || m.own.Base != 0 && a.Header.Level < level.Two || m.changed == 0:
		return false
	case claimed(a.Rows, a.lease.Id, tree.FolderOf(m.path)):
		return m.own.File != nil && a.lease.Transaction.OnConflict == theirs
	}
	return m.path != path || m.own.File != nil && a.Header.Level >= level.Two
}

// liesBeneath reports whether a path in the folder of some metadata belongs to an array or a group further down.
func (a arrays) liesBeneath(metadata, path string) bool {
	return tree.FolderOf(path) != tree.FolderOf(metadata) && (names.IsZarrMetadata(path) || a.beneath(metadata, path) != "")
}

// beneath returns the folder of that array or group, if it has metadata still; or else "".
func (a arrays) beneath(metadata, path string) string {
	if nearest := a.above(tree.FolderOf(path)); len(nearest) > 0 && len(tree.FolderOf(nearest[0].path)) > len(tree.FolderOf(metadata)) {
		return tree.FolderOf(nearest[0].path)
	}
	return ""
}

// pastFolder returns the least path that follows all those in a folder.
func pastFolder(folder string) string { return folder[:len(folder)-1] + string('/'+1) }

// overridesArray reports whether the commit makes an array's whole folder what the transaction sees. Any other choice of a side
// would leave the chunks of one under the metadata of the other.
func (s step) overridesArray(lease *pb.Lease, metadata string) bool {
	return lease.Transaction.OnConflict == ours && claimed(s.Rows, lease.Id, tree.FolderOf(metadata))
}

// guardArray is for a transaction that deletes an array's metadata, or writes both that and chunks. That is how a tool replaces an
// array if it cannot delete a folder, as through S3, but also how one appends. So the chunks that others have written there may be
// neither kept nor dropped, and all that a guard ever does is to conflict. Its row is a claim on the metadata's path.
//
// A shallow guard is for one that only overwrites the metadata. That may be a group's, which the arrays in it do not rest on.
func (s step) guardArray(lease *pb.Lease, metadata string, shallow bool) {
	switch key := schema.NumberTextKey(schema.Claims, lease.Id, metadata); {
	case schema.Marked(s.Rows, key) && (shallow || !s.isShallow(lease.Id, metadata)):
	case s.review != nil:
		s.review.guard(metadata, shallow)
	default:
		s.Batch.Put(key, &pb.Claim{Shallow: shallow})
		s.leases.Renew(lease, s.Header.LoggedMs)
	}
}

func (s step) isShallow(lease uint64, claimed string) bool {
	claim := &pb.Claim{}
	return s.Header.Level >= level.Two && names.IsZarrMetadata(claimed) && s.Rows.Get(schema.NumberTextKey(schema.Claims, lease, claimed), claim) && claim.Shallow
}

// checkGuard is for a path in a guarded array's folder that another commit has changed, last at the given version.
func (s step) checkGuard(l *pb.StagedCommit, lease *pb.Lease, metadata, path string, changed uint64) {
	t, intent := lease.Transaction, intentAt(s.Rows, lease.Id, path)
	kept := t.OnConflict == theirs || intent == nil && !claimed(s.Rows, lease.Id, path)
	if !kept || path == metadata || changed <= max(t.Base, intent.GetBase()) {
		return
	}
	// To write the metadata again answers for the chunks that were there at its conflict, and for no later ones.
	if answered := intentAt(s.Rows, lease.Id, metadata).GetBase(); answered == 0 || changed > answered && s.Header.Level >= level.Two {
		s.addConflict(l, metadata)
	}
}

// meetGuards comes before another commit's change to a path, once the staged commit's check has come to its claims.
func (s step) meetGuards(l *pb.StagedCommit, lease *pb.Lease, path string) {
	for folder := path; folder != ""; {
		folder = tree.FolderOf(folder)
		for _, name := range names.ZarrMetadata() {
			switch metadata := folder + name; {
			case !schema.Marked(s.Rows, schema.NumberTextKey(schema.Claims, lease.Id, metadata)):
			case !s.isShallow(lease.Id, metadata) || folder == tree.FolderOf(path):
				s.checkGuard(l, lease, metadata, path, math.MaxUint64)
			default:
				s.guardsMet = append(s.guardsMet, guardMet{metadata, path}) // The same commit may be about to bring nearer metadata.
			}
		}
	}
}

// guardMet is a change to a path in a folder below a shallow guard.
type guardMet struct{ metadata, path string }

// judgeGuardsMet follows the last change of a commit.
func (s step) judgeGuardsMet() {
	if len(s.guardsMet) == 0 {
		return
	}
	l := s.Header.StagedCommit
	arrays := s.arraysOf(s.leases.Open[l.Lease])
	for _, met := range s.guardsMet {
		if !arrays.liesBeneath(met.metadata, met.path) {
			s.checkGuard(l, arrays.lease, met.metadata, met.path, math.MaxUint64)
		}
	}
	s.guardsMet = nil
}

// meetArray comes before another commit's change to a metadata file. The staged commit's check begins again if it has passed an intent
// that rests on that file, and will then list it. Those in the arrays beneath do not, so a busy group holds up no commit to its arrays.
func (s step) meetArray(l *pb.StagedCommit, metadata string) {
	lease := s.leases.Open[l.Lease]
	if !s.heedsArrays(lease.Transaction) {
		return
	}
	again := s.changedSince(lease.Transaction.Base, metadata)
	if again && (s.overridesArray(lease, metadata) || slices.Contains(l.Conflicts, metadata)) {
		return // One more change to it decides nothing.
	}
	folder, arrays := tree.FolderOf(metadata), s.arraysOf(lease)
	intents := s.Rows.ScanPrefix(schema.NumberTextKey(schema.Intents, lease.Id, folder))
	defer intents.Close()
	for n := 0; intents.Valid() && checked(l, tree.PathOf(intents, schema.NumberedBytes, 0)); n++ {
		path := tree.PathOf(intents, schema.NumberedBytes, 0)
		switch nearest := arrays.above(tree.FolderOf(path)); {
		case n == maxArraysToMeet:
			l.Recheck = true
			return
		case len(nearest) > 0 && len(tree.FolderOf(nearest[0].path)) > len(folder):
			intents.Seek(tables.After(schema.NumberTextKey(schema.Intents, lease.Id, tree.FolderOf(nearest[0].path))))
		case again && path == metadata:
			intents.Next() // It is contested as any path is.
		default:
			s.blocks.RecheckStagedCommit()
			return
		}
	}
}
