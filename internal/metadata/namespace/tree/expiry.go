package tree

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// firstUsefulTrace follows the oldest version that is retained in any way. It never goes back.
func firstUsefulTrace(h *pb.Header) []byte {
	return schema.NumberKey(schema.Traces, min(h.Oldest+1, cmp.Or(h.OldestPin, schema.Never)))
}

// expiryLimit returns the oldest version that must stay whatever its age.
func expiryLimit(h *pb.Header) uint64 {
	keep := h.Settings.GetKeepVersions()
	if keep == 0 && h.Settings.GetKeepForMs() == 0 {
		return 0
	}
	limit := schema.VersionsBack(h, h.Head, max(keep, 1)-1)
	limit = min(limit, heldForMirrors(h))
	if staged := h.StagedCommit.GetVersion(); staged != 0 {
		// The files that it kills are not all in the table of the dead yet.
		limit = min(limit, expiryBefore(h, staged))
	}
	return limit
}

// heldForMirrors returns the oldest version that a mirror has yet to read here, or that may yet get a name here from this one's source.
func heldForMirrors(h *pb.Header) uint64 {
	held := cmp.Or(h.HeldFrom, schema.Never) - 1
	if following := h.Mirror.GetFollowing(); following != nil {
		held = min(held, following.Round.GetKeepFrom())
	}
	return held
}

// expiryBefore returns the version before one. Below level 2 that may be a number within a gap.
func expiryBefore(h *pb.Header, version uint64) uint64 {
	if h.Level < level.Two {
		return version - 1
	}
	return schema.VersionsBack(h, version, 1)
}

// historyAfterOldest returns the key from which the first row is the next version's History. Below level 2, at a gap, it may be one of its changes.
func historyAfterOldest(h *pb.Header) []byte {
	if h.Level < level.Two {
		return HistoryKey(h.Oldest + 1)
	}
	return HistoryKey(schema.VersionAfter(h, h.Oldest))
}

// CountOlder returns how many versions before the head retention covers. Below level 2 it counts those of gaps too.
func CountOlder(h *pb.Header) uint64 {
	if h.Level < level.Two {
		return h.Head - h.Oldest
	}
	return schema.OrdinalOf(h, h.Head) - schema.OrdinalOf(h, h.Oldest)
}

// Expire lets old versions go. Its cost follows the changes that they made, not the size of the tree.
func (s *Step) Expire() {
	h := s.Header
	s.raiseOldest()
	s.dropThinned()
	if h.Oldest == h.Origin || foldsSkipped(h) {
		return
	}
	s.expireChanges()
	forgettable := slices.MinFunc([][]byte{h.DisposedTo, schema.NumberKey(schema.Versions, h.Oldest)}, bytes.Compare)
	h.ForgottenTo = s.forget(h.ForgottenTo, forgettable)
	h.UntracedTo = s.forget(h.UntracedTo, firstUsefulTrace(h))
}

// forget deletes the rows between two keys of one table, and returns where to go on. An empty `from` is the table's start.
// Each range touches the one before, so the tables merge them.
func (s *Step) forget(from, to []byte) []byte {
	if len(from) == 0 {
		from = to[:1]
	}
	if bytes.Compare(from, to) >= 0 {
		return from
	}
	s.Batch.DeleteRange(from, to)
	return to
}

// raiseOldest counts a version's age from when the next took its place, so that any moment within the period can be read.
func (s *Step) raiseOldest() {
	h, limit := s.Header, expiryLimit(s.Header)
	if h.Settings.GetKeepForMs() == 0 && !s.thins() {
		h.Oldest = max(h.Oldest, limit)
	}
	if h.Oldest >= limit || h.NextExpiryMs > h.LoggedMs {
		return
	}
	thinner := s.newThinner()
	b, rows := s.Budget(), s.Rows.Scan(historyAfterOldest(h), tables.After(schema.TableKey(schema.Versions)))
	defer rows.Close()
	for rows.Valid() {
		h.NextExpiryMs = schema.Later(timeOfHistory(rows.Value()), h.Settings.GetKeepForMs())
		if h.NextExpiryMs > h.LoggedMs {
			return
		}
		oldest := min(limit, schema.NumberOf(rows.Key()))
		if thinner != nil {
			thinner.thinUpTo(rows, oldest)
		}
		h.Oldest = oldest
		if h.Oldest == limit || b.Spent() {
			return
		}
		rows.Next()
		if rows.Valid() && !IsHistory(rows.Key()) {
			rows.Seek(historyAfterOldest(h))
		}
	}
}

// FirstUndisposed returns the key of the change at which expiry goes on.
func FirstUndisposed(h *pb.Header) []byte {
	if len(h.DisposedTo) == 0 {
		return schema.NumberKey(schema.Versions, 0)
	}
	return h.DisposedTo
}

// expireChanges goes on through the changes of the versions up to the oldest, whose dead files no retained version has.
func (s *Step) expireChanges() {
	h, b, first := s.Header, s.Budget(), true
	from, end := FirstUndisposed(h), schema.NumberKey(schema.Versions, h.Oldest+1)
	if bytes.Equal(from, end) {
		return
	}
	for version, changed := range ChangesFrom(s.Rows, from, h.Oldest) {
		if !first && b.Spent() {
			h.DisposedTo = schema.NumberTextKey(schema.Versions, version, changed.Path)
			return
		}
		first = false
		switch {
		case len(changed.File) > 0:
			s.disposeInline(version, changed)
		case changed.Birth != 0:
			s.dispose(version, changed, false)
		case s.pins.Before(version) && !changed.Deleted: // Only an import lists the deletion of a file that it never had.
			s.Batch.PutValue(schema.NumberTextKey(schema.Traces, version, changed.Path), nil)
		}
	}
	h.DisposedTo = end
}

// dispose decides what becomes of a dead file that retention no longer covers. While a pinned version has it, it is kept,
// and comes here again when the last of those goes. Otherwise its blocks are released. A deletion then stays on as a
// tombstone while some pin needs to know of it.
func (s *Step) dispose(death uint64, dead *pb.Changed, kept bool) {
	path, isTombstone := dead.Path, dead.Birth == TombstoneBirth
	keep := func(row *pb.Changed) {
		row.Path = ""
		s.Batch.Put(schema.NumberTextKey(schema.Kept, death, path), row)
	}
	if s.pins.keeps(path, dead.Birth, death) {
		if !kept {
			keep(dead)
		}
		return
	}
	if !isTombstone {
		s.releaseDead(death, dead)
	}
	if dead.Deleted && s.pins.needDeletion(dead.Created, death) {
		if !isTombstone {
			s.Batch.Put(schema.DeadFileKey(path, death), &pb.File{Birth: TombstoneBirth})
			keep(&pb.Changed{Birth: TombstoneBirth, Deleted: true, Created: dead.Created})
		}
		return
	}
	s.Batch.Delete(schema.DeadFileKey(path, death))
	if kept {
		s.Batch.Delete(schema.NumberTextKey(schema.Kept, death, path))
	}
	if dead.Deleted && s.pins.Before(dead.Created) {
		s.Batch.Delete(schema.NumberTextKey(schema.Traces, dead.Created, path))
		s.noteDeletion(path, death)
	}
}

// disposeInline gives the file a row after all, if its version has been pinned since it died.
func (s *Step) disposeInline(death uint64, changed *pb.Changed) {
	file := s.Arena.Files.New()
	s.Rows.Fail(s.Arena.Unmarshal(file, changed.File))
	if !s.pins.keeps(changed.Path, file.Birth, death) {
		s.Header.HistoricalBytes -= file.Size
		s.blocks.Release(file)
		return
	}
	s.Batch.Put(schema.DeadFileKey(changed.Path, death), file)
	s.Batch.Put(schema.NumberTextKey(schema.Kept, death, changed.Path), s.describeDeath(file, false))
}

func (s *Step) releaseDead(death uint64, dead *pb.Changed) {
	s.Header.HistoricalBytes -= dead.Size
	for hash := range slices.Chunk(dead.Hashes, sha256.Size) {
		s.blocks.ReleaseBlock(hash)
	}
	if dead.Size > 0 && len(dead.Hashes) == 0 {
		file := &pb.File{}
		if !s.Rows.Get(schema.DeadFileKey(dead.Path, death), file) {
			s.Rows.Fail(fmt.Errorf("%q, which died in version %d, is disposed of twice", dead.Path, death))
		}
		s.blocks.Release(file)
	}
}

// foldsSkipped holds while the changes of versions that an import has skipped are still being written. Expiry must wait for them.
func foldsSkipped(h *pb.Header) bool {
	return h.Mirror != nil && h.StagedCommit.GetVersion() == h.Oldest
}
