package tree

import (
	"cmp"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// ChangeAtHead is Change for the version that this entry has just made. An overwritten file may then need no row.
func (s *Step) ChangeAtHead(path string, before, after *pb.File) {
	by := Layer{Birth: s.Header.Head, UnixMs: s.UnixMs}
	if before == nil || after == nil || !s.mayLieInline(before) {
		s.Change(path, before, after, by)
		return
	}
	s.countDeath(path, before)
	s.buryInline(path, before, after)
	s.putFile(path, before, after, by)
}

// Change writes into the tables what a version did to a path. The new file comes with its references,
// and the one that dies keeps its own, for the versions that have it.
func (s *Step) Change(path string, before, after *pb.File, by Layer) {
	if before == nil && after == nil {
		return
	}
	s.addChange(by.Birth, path, s.describeDeath(before, after == nil))
	if before != nil {
		s.Batch.Put(schema.DeadFileKey(path, by.Birth), before)
		s.countDeath(path, before)
	}
	if after == nil {
		s.Batch.Delete(schema.TextKey(schema.Files, path))
		return
	}
	after.Earlier = nil
	s.putFile(path, before, after, by)
}

func (s *Step) countDeath(path string, dead *pb.File) {
	s.Header.HistoricalBytes += dead.Size
	s.Header.DeletionBytes = schema.Less(s.Header.DeletionBytes, DeletionBytes(s.Context, path, dead))
}

func (s *Step) putFile(path string, before, after *pb.File, by Layer) {
	after.Birth, after.UnixMs, after.Created = by.Birth, by.UnixMs, cmp.Or(before.GetCreated(), by.Birth)
	s.Batch.Put(schema.TextKey(schema.Files, path), after)
	s.Header.DeletionBytes += DeletionBytes(s.Context, path, after)
}

// RowOverheadBytes is about what a row takes beside its path and its value.
const RowOverheadBytes = 24

// DeletionBytes is what it writes to delete a file: an intent, its fold, and the change and the dead file once more as a compaction
// merges them all.
func DeletionBytes(entry *apply.Context, path string, file *pb.File) uint64 {
	if entry.LoggedBefore(apply.Format4) {
		return 0
	}
	return uint64(7*(len(path)+RowOverheadBytes) + 3*file.SizeVT())
}
