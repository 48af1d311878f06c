package tree

import (
	"strings"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A branch may begin at any pinned version, and conflicts with a file that has come and gone since. No version that is kept need
// have that file, so expiry leaves a tombstone for as long as some pin is older.
//
// A snapshot is kept for years, so their number is bounded. Beyond it only the folder is noted, then the topmost folder, and at
// last only the header knows. A branch that rests on the absence of a file in such a place is in doubt, and is not merged
// until its owner has decided (journal 292).

// MaxTombstones take about 10 MB. A listing of an old version may have to step over them.
const MaxTombstones = 100_000

// These follow a folder in the key of a Forgotten. No path holds a NUL.
const (
	InFolder    = "\x00"
	UnderFolder = "\x00*"
)

// TopFolderOf is empty for a file that lies in none.
func TopFolderOf(path string) string { return path[:strings.IndexByte(path, '/')+1] }

// noteDeletion takes one that has no row, and that some pin is older than.
func (s *Step) noteDeletion(path string, death uint64) {
	switch h := s.Header; {
	case h.Level == level.Zero:
	case h.NotedDeletions < s.maxTombstones:
		s.Batch.Put(schema.DeadFileKey(path, death), &pb.File{Birth: TombstoneBirth})
		s.Batch.PutValue(schema.NumberTextKey(schema.Deletions, death, path), nil)
		h.NotedDeletions++
	default:
		s.ForgetIn(FolderOf(path), death)
	}
}

// ForgetIn notes that files of a folder were deleted up to a version.
func (s *Step) ForgetIn(folder string, death uint64) {
	if !s.noteForgotten(folder+InFolder, death, s.maxTombstones+s.maxTombstones/50) {
		s.ForgetUnder(TopFolderOf(folder), death)
	}
}

// ForgetUnder is ForgetIn for all that lies under a topmost folder.
func (s *Step) ForgetUnder(top string, death uint64) {
	if top == "" || !s.noteForgotten(top+UnderFolder, death, s.maxTombstones+s.maxTombstones/25) {
		s.Header.DeletionsForgotten = max(s.Header.DeletionsForgotten, death)
	}
}

// noteForgotten reports false if it would take a new row, and there are so many already.
func (s *Step) noteForgotten(where string, death, mostRows uint64) bool {
	switch last := s.lastForgotten(where); {
	case last >= death:
		return true
	case last != 0:
		s.Batch.Delete(schema.NumberTextKey(schema.Deletions, last, where))
	case s.Header.NotedDeletions >= mostRows:
		return false
	default:
		s.Header.NotedDeletions++
	}
	s.Batch.Put(schema.TextKey(schema.Forgotten, where), &pb.Forgotten{Version: death})
	s.Batch.PutValue(schema.NumberTextKey(schema.Deletions, death, where), nil)
	return true
}

func (s *Step) lastForgotten(where string) uint64 {
	row := &pb.Forgotten{}
	s.Rows.Get(schema.TextKey(schema.Forgotten, where), row)
	return row.Version
}

// releaseDeletions follows the removal of a pin. No version before the oldest that is retained can be pinned again.
func (s *Step) releaseDeletions(unpinned uint64) {
	if upTo := min(s.pins.versions.FirstFrom(0), s.Header.Oldest); upTo > unpinned && s.Header.NotedDeletions > 0 {
		s.addRangeCleanup(schema.NumberKey(schema.Deletions, unpinned+1), schema.NumberKey(schema.Deletions, upTo+1))
	}
}

// dropDeletion deletes what a row of the index leads to.
func (s *Step) dropDeletion(death uint64, what string) {
	s.Header.NotedDeletions--
	if strings.Contains(what, InFolder) {
		s.Batch.Delete(schema.TextKey(schema.Forgotten, what))
	} else {
		s.Batch.Delete(schema.DeadFileKey(what, death))
	}
}

// ForgottenAt returns the last version that may have deleted a path without leaving a row.
func (s *Step) ForgottenAt(path string) uint64 {
	return max(s.Header.DeletionsForgotten, s.lastForgotten(FolderOf(path)+InFolder), s.lastForgotten(TopFolderOf(path)+UnderFolder))
}

// ForgottenUnder reports whether a file under a folder may have been deleted since a version without leaving a row.
func (s *Step) ForgottenUnder(folder string, since uint64) bool {
	last, within := s.ForgottenAt(folder), s.Rows.ScanPrefix(schema.TextKey(schema.Forgotten, folder))
	defer within.Close()
	for ; last <= since && within.Valid(); within.Next() {
		row := &pb.Forgotten{}
		within.Read(row)
		last = row.Version
	}
	return last > since
}

// ImportDeletion passes over a path that the oldest version has, since that file's birth is a later change.
func (s *Step) ImportDeletion(path string, death uint64) {
	oldest := At(s.Rows, s.Header, s.Header.Oldest)
	file, known := oldest.LastChange(path)
	if file != nil {
		return
	}
	if known < death && s.pins.Before(death) {
		s.noteDeletion(path, death)
	}
	if death == oldest.Version && !oldest.ChangedPath(path, death) {
		s.Batch.Put(schema.NumberTextKey(schema.Versions, death, path), &pb.Changed{Deleted: true})
	}
}
