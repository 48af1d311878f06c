package namespace

import (
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A chunk of a Zarr array means nothing without the array's metadata, which says which cells it holds. So what a long transaction
// writes rests on the nearest metadata file above it, and conflicts if another commit has changed that. In the other order of
// commits, a transaction that replaces an array claims its folder, and so conflicts with the chunks that others have written there.
//
// Only names are looked at, so a group's zarr.json counts as an array's. It is the nearest for no chunk.

// maxArraysToMeet bounds what a commit looks at for each metadata file that it changes beside the staged commit.
const maxArraysToMeet = 256

func metadataNames() [2]string { return [...]string{"zarr.json", ".zarray"} }

// folderOf returns the folder that a file or a folder lies in.
func folderOf(path string) string {
	return path[:strings.LastIndexByte(strings.TrimSuffix(path, "/"), '/')+1]
}

func isMetadata(path string) bool {
	name, names := path[strings.LastIndexByte(path, '/')+1:], metadataNames()
	return name == names[0] || name == names[1]
}

func (s step) heedsArrays(t *pb.Transaction) bool {
	return s.header.Level >= level.One && t.Kind == pb.Transaction_KIND_LONG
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
	for _, name := range metadataNames() {
		m := metadataFile{path: folder + name}
		var file *pb.File
		if file, m.changed = a.head().lastChange(m.path); file == nil && m.changed <= a.lease.Transaction.Base {
			m.changed = 0
		}
		if own := a.intentAt(a.lease.Id, m.path); !own.GetImplied() {
			m.own = own
		}
		if m.changed != 0 || m.own.GetFile() != nil {
			found = append(found, m)
		}
	}
	if len(found) == 0 && folder != "" {
		found = a.above(folderOf(folder))
	}
	a.nearest[folder] = found
	return found
}

// check looks at what a written path rests on. To write the metadata again answers its conflict, as for any path.
func (a arrays) check(l *pb.StagedCommit, path string) {
	t := a.lease.Transaction
	for _, m := range a.above(folderOf(path)) {
		if m.path == path {
			continue
		}
		if m.own != nil && m.own.Base == 0 && m.changed != 0 && !a.claimed(a.lease.Id, m.path) {
			a.claimArray(a.lease, m.path)
			a.settle(l)
		}
		if m.changed > max(t.Base, m.own.GetBase()) && !a.overridesArray(a.lease, m.path) {
			addConflict(l, m.path)
		}
	}
}

// settle takes out of the conflicts what a new claim lets "ours" override. A full list stays, since it may have left others out.
func (a arrays) settle(l *pb.StagedCommit) {
	if len(l.Conflicts) < maxPathsInError {
		l.Conflicts = slices.DeleteFunc(l.Conflicts, func(listed string) bool {
			return a.overridesArray(a.lease, listed) && !a.intentAt(a.lease.Id, listed).GetConditional()
		})
	}
}

// maySettle reports whether the rest of the check could do that for some.
func (s step) maySettle(l *pb.StagedCommit, t *pb.Transaction) bool {
	return s.heedsArrays(t) && t.OnConflict == ours && slices.ContainsFunc(l.Conflicts, isMetadata)
}

// overridesArray reports whether the commit makes an array's whole folder what the transaction sees. Any other choice of a side
// would leave the chunks of one under the metadata of the other.
func (s step) overridesArray(lease *pb.Lease, metadata string) bool {
	return lease.Transaction.OnConflict == ours && s.claimed(lease.Id, metadata)
}

// claimArray is for a transaction that deletes an array's metadata, or writes both that and chunks. It is how a tool replaces an
// array if it cannot delete a folder, as through S3. One that only writes the metadata, to resize the array, say, claims nothing.
func (s step) claimArray(lease *pb.Lease, metadata string) {
	s.batch.Put(numberTextKey(tableClaims, lease.Id, folderOf(metadata)), &pb.Mark{})
	lease.Transaction.Restores = true // It still sees files of its base there, which "ours" may put back.
	s.leases.renew(lease, s.header.LoggedMs)
}

// meetArray comes before another commit's change to a metadata file. The staged commit's check begins again if it has passed an intent
// that rests on that file, and will then list it. Those in the arrays beneath do not, so a busy group holds up no commit to its arrays.
func (s step) meetArray(l *pb.StagedCommit, metadata string) {
	lease := s.leases.open[l.Lease]
	if !s.heedsArrays(lease.Transaction) {
		return
	}
	again := s.changedSince(lease.Transaction.Base, metadata)
	if again && (s.overridesArray(lease, metadata) || slices.Contains(l.Conflicts, metadata)) {
		return // One more change to it decides nothing.
	}
	folder, arrays := folderOf(metadata), s.arraysOf(lease)
	intents := s.rows.ScanPrefix(numberTextKey(tableIntents, lease.Id, folder))
	defer intents.Close()
	for n := 0; intents.Valid() && checked(l, pathOf(intents, numberedBytes, 0)); n++ {
		path := pathOf(intents, numberedBytes, 0)
		switch nearest := arrays.above(folderOf(path)); {
		case n == maxArraysToMeet:
			l.Recheck = true
			return
		case len(nearest) > 0 && len(folderOf(nearest[0].path)) > len(folder):
			intents.Seek(tables.After(numberTextKey(tableIntents, lease.Id, folderOf(nearest[0].path))))
		case again && path == metadata:
			intents.Next() // It is contested as any path is.
		default:
			s.recheckStagedCommit()
			return
		}
	}
}
