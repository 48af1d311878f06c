package namespace

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// firstUsefulTrace follows the oldest version that is retained in any way. It never goes back.
func firstUsefulTrace(h *pb.Header) []byte {
	return numberKey(tableTraces, min(h.Oldest+1, cmp.Or(h.OldestPin, never)))
}

// expiryLimit returns the oldest version that must stay whatever its age.
func expiryLimit(h *pb.Header) uint64 {
	keep := h.Settings.GetKeepVersions()
	if keep == 0 && h.Settings.GetKeepForMs() == 0 {
		return 0
	}
	limit := versionsBack(h, h.Head, max(keep, 1)-1)
	if staged := h.StagedCommit.GetVersion(); staged != 0 {
		// The files that it kills are not all in the table of the dead yet.
		limit = min(limit, expiryBefore(h, staged))
	}
	return limit
}

// expiryBefore returns the version before one. Below level 2 that may be a number within a gap.
func expiryBefore(h *pb.Header, version uint64) uint64 {
	if h.Level < level.Two {
		return version - 1
	}
	return versionsBack(h, version, 1)
}

// historyAfterOldest returns the key from which the first row is the next version's History. Below level 2, at a gap, it may be one of its changes.
func historyAfterOldest(h *pb.Header) []byte {
	if h.Level < level.Two {
		return historyKey(h.Oldest + 1)
	}
	return historyKey(versionAfter(h, h.Oldest))
}

// countOlder returns how many versions before the head retention covers. Below level 2 it counts those of gaps too.
func countOlder(h *pb.Header) uint64 {
	if h.Level < level.Two {
		return h.Head - h.Oldest
	}
	return ordinalOf(h, h.Head) - ordinalOf(h, h.Oldest)
}

// expire lets old versions go. Its cost follows the changes that they made, not the size of the tree.
func (s step) expire() {
	h := s.header
	if s.raiseOldest(); h.Oldest == h.Origin || foldsSkipped(h) {
		return
	}
	s.expireChanges()
	forgettable := slices.MinFunc([][]byte{h.DisposedTo, numberKey(tableVersions, h.Oldest)}, bytes.Compare)
	h.ForgottenTo = s.forget(h.ForgottenTo, forgettable)
	h.UntracedTo = s.forget(h.UntracedTo, firstUsefulTrace(h))
}

// forget deletes the rows between two keys of one table, and returns where to go on. An empty `from` is the table's start.
// Each range touches the one before, so the tables merge them.
func (s step) forget(from, to []byte) []byte {
	if len(from) == 0 {
		from = to[:1]
	}
	if bytes.Compare(from, to) >= 0 {
		return from
	}
	s.batch.DeleteRange(from, to)
	return to
}

// raiseOldest counts a version's age from when the next took its place, so that any moment within the period can be read.
func (s step) raiseOldest() {
	h, limit := s.header, expiryLimit(s.header)
	if h.Settings.GetKeepForMs() == 0 {
		h.Oldest = max(h.Oldest, limit)
	}
	if h.Oldest >= limit || h.NextExpiryMs > h.LoggedMs {
		return
	}
	b, rows := s.budget(), s.rows.Scan(historyAfterOldest(h), tables.After(tableKey(tableVersions)))
	defer rows.Close()
	for rows.Valid() {
		if h.NextExpiryMs = later(timeOfHistory(rows.Value()), h.Settings.GetKeepForMs()); h.NextExpiryMs > h.LoggedMs {
			return
		}
		if h.Oldest = min(limit, numberOf(rows.Key())); h.Oldest == limit || b.spent() {
			return
		}
		if rows.Next(); rows.Valid() && !isHistory(rows.Key()) {
			rows.Seek(historyAfterOldest(h))
		}
	}
}

// firstUndisposed returns the key of the change at which expiry goes on.
func firstUndisposed(h *pb.Header) []byte {
	if len(h.DisposedTo) == 0 {
		return numberKey(tableVersions, 0)
	}
	return h.DisposedTo
}

// expireChanges goes on through the changes of the versions up to the oldest, whose dead files no retained version has.
func (s step) expireChanges() {
	h, b, first := s.header, s.budget(), true
	from, end := firstUndisposed(h), numberKey(tableVersions, h.Oldest+1)
	if bytes.Equal(from, end) {
		return
	}
	for version, changed := range changesFrom(s.rows, from, h.Oldest) {
		if !first && b.spent() {
			h.DisposedTo = numberTextKey(tableVersions, version, changed.Path)
			return
		}
		switch first = false; {
		case len(changed.File) > 0:
			s.disposeInline(version, changed)
		case changed.Birth != 0:
			s.dispose(version, changed, false)
		case s.pins.before(version) && !changed.Deleted: // Only an import lists the deletion of a file that it never had.
			s.batch.PutValue(numberTextKey(tableTraces, version, changed.Path), nil)
		}
	}
	h.DisposedTo = end
}

// dispose decides what becomes of a dead file that retention no longer covers. While a pinned version has it, it is kept,
// and comes here again when the last of those goes. Otherwise its blocks are released. A deletion then stays on as a
// tombstone while some pin needs to know of it.
func (s step) dispose(death uint64, dead *pb.Changed, kept bool) {
	path, isTombstone := dead.Path, dead.Birth == tombstoneBirth
	keep := func(row *pb.Changed) {
		row.Path = ""
		s.batch.Put(numberTextKey(tableKept, death, path), row)
	}
	if s.pins.covers(dead.Birth, death) {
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
			s.batch.Put(deadFileKey(path, death), &pb.File{Birth: tombstoneBirth})
			keep(&pb.Changed{Birth: tombstoneBirth, Deleted: true, Created: dead.Created})
		}
		return
	}
	if s.batch.Delete(deadFileKey(path, death)); kept {
		s.batch.Delete(numberTextKey(tableKept, death, path))
	}
	if dead.Deleted && s.pins.before(dead.Created) {
		s.batch.Delete(numberTextKey(tableTraces, dead.Created, path))
		s.noteDeletion(path, death)
	}
}

// disposeInline gives the file a row after all, if its version has been pinned since it died.
func (s step) disposeInline(death uint64, changed *pb.Changed) {
	file := s.arena.Files.New()
	s.rows.Fail(s.arena.Unmarshal(file, changed.File))
	if !s.pins.covers(file.Birth, death) {
		s.header.HistoricalBytes -= file.Size
		s.release(file)
		return
	}
	s.batch.Put(deadFileKey(changed.Path, death), file)
	s.batch.Put(numberTextKey(tableKept, death, changed.Path), s.describeDeath(file, false))
}

func (s step) releaseDead(death uint64, dead *pb.Changed) {
	s.header.HistoricalBytes -= dead.Size
	for hash := range slices.Chunk(dead.Hashes, sha256.Size) {
		s.releaseBlock(hash)
	}
	if dead.Size > 0 && len(dead.Hashes) == 0 {
		file := &pb.File{}
		if !s.rows.Get(deadFileKey(dead.Path, death), file) {
			s.rows.Fail(fmt.Errorf("%q, which died in version %d, is disposed of twice", dead.Path, death))
		}
		s.release(file)
	}
}
