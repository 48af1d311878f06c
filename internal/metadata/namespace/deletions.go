package namespace

import (
	"fmt"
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

// maxTombstones take about 10 MB. A listing of an old version may have to step over them.
const maxTombstones = 100_000

// These follow a folder in the key of a Forgotten. No path holds a NUL.
const (
	inFolder    = "\x00"
	underFolder = "\x00*"
)

// topFolderOf is empty for a file that lies in none.
func topFolderOf(path string) string { return path[:strings.IndexByte(path, '/')+1] }

// noteDeletion takes one that has no row, and that some pin is older than.
func (s step) noteDeletion(path string, death uint64) {
	switch h := s.Header; {
	case h.Level == level.Zero:
	case h.NotedDeletions < s.maxTombstones:
		s.Batch.Put(schema.DeadFileKey(path, death), &pb.File{Birth: tombstoneBirth})
		s.Batch.PutValue(schema.NumberTextKey(schema.Deletions, death, path), nil)
		h.NotedDeletions++
	default:
		s.forgetIn(folderOf(path), death)
	}
}

// forgetIn notes that files of a folder were deleted up to a version.
func (s step) forgetIn(folder string, death uint64) {
	if !s.noteForgotten(folder+inFolder, death, s.maxTombstones+s.maxTombstones/50) {
		s.forgetUnder(topFolderOf(folder), death)
	}
}

// forgetUnder is forgetIn for all that lies under a topmost folder.
func (s step) forgetUnder(top string, death uint64) {
	if top == "" || !s.noteForgotten(top+underFolder, death, s.maxTombstones+s.maxTombstones/25) {
		s.Header.DeletionsForgotten = max(s.Header.DeletionsForgotten, death)
	}
}

// noteForgotten reports false if it would take a new row, and there are so many already.
func (s step) noteForgotten(where string, death, mostRows uint64) bool {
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

func (s step) lastForgotten(where string) uint64 {
	row := &pb.Forgotten{}
	s.Rows.Get(schema.TextKey(schema.Forgotten, where), row)
	return row.Version
}

// releaseDeletions follows the removal of a pin. No version before the oldest that is retained can be pinned again.
func (s step) releaseDeletions(unpinned uint64) {
	if upTo := min(s.pins.versions.FirstFrom(0), s.Header.Oldest); upTo > unpinned && s.Header.NotedDeletions > 0 {
		s.addRangeCleanup(schema.NumberKey(schema.Deletions, unpinned+1), schema.NumberKey(schema.Deletions, upTo+1))
	}
}

// dropDeletion deletes what a row of the index leads to.
func (s step) dropDeletion(death uint64, what string) {
	if s.Header.NotedDeletions--; strings.Contains(what, inFolder) {
		s.Batch.Delete(schema.TextKey(schema.Forgotten, what))
	} else {
		s.Batch.Delete(schema.DeadFileKey(what, death))
	}
}

// mayDoubt is false for a transaction that began at the newest version, since its pin has kept every deletion.
func (s step) mayDoubt(t *pb.Transaction) bool {
	return t.Branch && t.Base < s.Header.Oldest && s.Header.Level >= level.One
}

// forgottenAt returns the last version that may have deleted a path without leaving a row.
func (s step) forgottenAt(path string) uint64 {
	return max(s.Header.DeletionsForgotten, s.lastForgotten(folderOf(path)+inFolder), s.lastForgotten(topFolderOf(path)+underFolder))
}

// doubtPath is for a written path that is not known to be contested. It passes one whose merge would be the same if it were.
func (s step) doubtPath(l *pb.StagedCommit, t *pb.Transaction, path string, intent *pb.Intent, newest *pb.File) {
	decided := t.OnConflict == ours && !intent.Conditional || t.OnConflict == theirs && intent.File == nil && !intent.Moved
	if newest == nil && !decided && s.mayDoubt(t) && s.forgottenAt(path) > max(t.Base, intent.Base) {
		l.Doubts = withPath(l.Doubts, path)
	}
}

// doubtFolder is for a claim. Either side leaves a file that came and went absent, so to choose one decides it.
func (s step) doubtFolder(l *pb.StagedCommit, t *pb.Transaction, folder string) {
	if t.OnConflict != "" || !s.mayDoubt(t) {
		return
	}
	last, within := s.forgottenAt(folder), s.Rows.ScanPrefix(schema.TextKey(schema.Forgotten, folder))
	defer within.Close()
	for ; last <= t.Base && within.Valid(); within.Next() {
		row := &pb.Forgotten{}
		within.Read(row)
		last = row.Version
	}
	if last > t.Base {
		l.Doubts = withPath(l.Doubts, folder)
	}
}

func explainDoubt(t *pb.Transaction) string {
	advice := `Nothing else is contested, so "ours" would override only that`
	switch t.OnConflict {
	case ours:
		advice = `"ours" does not override a condition, so write the path again without one`
	case theirs:
		advice = `So "theirs" cannot tell what to leave out; write the path again to keep it, or else delete it`
	}
	return fmt.Sprintf("not all deletions since version %d are remembered, and a file may have come and gone. %s", t.Base, advice)
}
