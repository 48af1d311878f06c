package tree

import (
	"bytes"
	"errors"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/base/prefetch"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// The table of versions has one History row for the commits of an entry, which lists what each changed. A commit that
// overwrites or deletes among many paths, or takes several entries, has a History to itself and a row for each path.
const (
	maxRowVersions   = 32
	MaxListedChanges = 16
	// A change carries the hashes of the file that it killed, up to this many, so that expiry need not read that file.
	maxCarriedHashes = 4

	// historyMark is no byte of a path, and puts a History after the changes of its last version that have rows.
	historyMark = "\xff"
)

// HistoryKey is that of the row of history that ends with a version.
func HistoryKey(lastVersion uint64) []byte {
	return schema.NumberTextKey(schema.Versions, lastVersion, historyMark)
}

// IsHistory tells such a row from that of a single change.
func IsHistory(key []byte) bool { return string(key[schema.NumberedBytes:]) == historyMark }

// firstVersion is that of the History under a key.
func firstVersion(key []byte, row *pb.History) uint64 {
	return schema.NumberOf(key) + 1 - uint64(len(row.Versions))
}

// AddVersion moves the head. If the version's changes are to be listed, they must follow before any other version.
// One that lists many shares its row with none.
func (s *Step) AddVersion(version *pb.Version, listed bool) {
	if n := len(s.unsaved.Versions); !listed || n == maxRowVersions || n > 0 && max(version.Changes, s.unsaved.Versions[n-1].Changes) > MaxListedChanges {
		s.SaveHistory()
	}
	s.Header.Head = schema.VersionAfter(s.Header, s.Header.Head)
	s.noteSetback(version)
	s.unsaved.Versions = s.Arena.Versions.Append(s.unsaved.Versions, version)
	if !listed {
		s.SaveHistory()
	}
}

// noteSetback chains the new head to the other versions at which the wall clock went back, so that dates can be looked up.
func (s *Step) noteSetback(head *pb.Version) {
	if s.LoggedBefore(apply.Format3) {
		return
	}
	if s.Header.Head > s.Header.Origin+1 && (s.Header.HeadUnixMs == 0 || head.UnixMs < s.Header.HeadUnixMs) {
		head.PreviousSetback, s.Header.LastSetback = s.Header.LastSetback, s.Header.Head
	}
	s.Header.HeadUnixMs = head.UnixMs
}

// addChange must come in the order of their paths for the changes of a version that lists them.
func (s *Step) addChange(version uint64, path string, changed *pb.Changed) {
	if n := len(s.unsaved.Versions); n > 0 && version == s.Header.Head {
		changed.Path, s.unsaved.Versions[n-1].Listed = path, s.Arena.Changed.Append(s.unsaved.Versions[n-1].Listed, changed)
	} else {
		s.Batch.Put(schema.NumberTextKey(schema.Versions, version, path), changed)
	}
}

// SaveHistory must come before anything in the same entry reads the table of versions.
func (s *Step) SaveHistory() {
	if len(s.unsaved.Versions) > 0 {
		s.unsaved.LoggedMs = s.Header.LoggedMs
		s.Batch.Put(HistoryKey(s.Header.Head), &s.unsaved)
		s.unsaved.Versions = nil
	}
}

// describeDeath says what a change did to the file that was there, which may be nil.
func (s *Step) describeDeath(dead *pb.File, deleted bool) *pb.Changed {
	changed := s.Arena.Changed.New()
	changed.Birth, changed.Size, changed.Deleted = dead.GetBirth(), dead.GetSize(), deleted
	if deleted {
		changed.Created = dead.Created
	}
	if blocks := dead.GetBlocks(); len(blocks) == 1 {
		changed.Hashes = blocks[0].Sha256
	} else if len(blocks) <= maxCarriedHashes {
		for _, b := range blocks {
			changed.Hashes = append(changed.Hashes, b.Sha256...)
		}
	}
	return changed
}

// VersionReader finds versions, and keeps the last row that it read, since a log goes through them one by one.
type VersionReader struct {
	Rows  *tables.Reader
	first uint64
	row   *pb.History
}

// Read is nil for a version that is forgotten.
func (r *VersionReader) Read(version uint64) *pb.Version {
	if version-r.first >= uint64(len(r.row.GetVersions())) {
		cursor := r.Rows.Scan(HistoryKey(version), tables.After(schema.TableKey(schema.Versions)))
		defer cursor.Close()
		if !cursor.Valid() || !IsHistory(cursor.Key()) {
			return nil
		}
		r.row = &pb.History{}
		cursor.Read(r.row)
		r.first = firstVersion(cursor.Key(), r.row)
		if version < r.first {
			return nil
		}
	}
	return r.row.Versions[version-r.first]
}

// ReadVersion is nil for one that is forgotten.
func ReadVersion(rows *tables.Reader, version uint64) *pb.Version {
	return (&VersionReader{Rows: rows}).Read(version)
}

// ChangesFrom yields changes with their versions, up to a version. They come in the order of (version, path), and begin
// at a key of that form. Each is valid until the next, and so is its path.
func ChangesFrom(rows *tables.Reader, from []byte, upTo uint64) iter.Seq2[uint64, *pb.Changed] {
	return func(yield func(uint64, *pb.Changed) bool) {
		cursor := rows.Scan(from, tables.After(schema.TableKey(schema.Versions)))
		defer cursor.Close()
		r := &changeReader{rows: rows, from: from, upTo: upTo}
		for more := true; more && cursor.Valid(); cursor.Next() {
			if key := cursor.Key(); IsHistory(key) {
				more = r.yieldHistory(cursor.Value(), schema.NumberOf(key), yield) && schema.NumberOf(key) < upTo
			} else {
				more = schema.NumberOf(key) <= upTo && yield(schema.NumberOf(key), r.readRow(cursor))
			}
		}
	}
}

// timeOfHistory reads the logged time of a row of history. That is the first field, unless it is 0.
func timeOfHistory(row []byte) uint64 {
	if f := (schema.Fields{Rest: row}); f.Next() && f.Number == fieldLoggedMs {
		return f.Value
	}
	return 0
}

// changeReader reads changes where they lie.
type changeReader struct {
	rows    *tables.Reader
	from    []byte
	upTo    uint64
	changed pb.Changed
}

// Numbers of fields in rows.proto.
const fieldLoggedMs, fieldVersions, fieldUnixMs, fieldListed = 1, 2, 1, 8

// timesIn yields the versions of the row of history under a cursor, with their wall-clock times. The rows may be written meanwhile.
func timesIn(rows *tables.Reader, history *tables.Cursor) iter.Seq2[uint64, int64] {
	var room [maxRowVersions]int64
	r, times := &changeReader{rows: rows}, room[:0]
	for encoded := range r.repeated(history.Value(), fieldVersions) {
		f, unixMs := schema.Fields{Rest: encoded}, int64(0)
		if f.Next() && f.Number == fieldUnixMs { // It comes first, unless it is 0.
			unixMs = int64(f.Value)
		}
		times = append(times, unixMs)
	}
	first := schema.NumberOf(history.Key()) + 1 - uint64(len(times))
	return func(yield func(uint64, int64) bool) {
		for i, unixMs := range times {
			if !yield(first+uint64(i), unixMs) {
				return
			}
		}
	}
}

// yieldHistory takes the row that ends with a version, and reports whether it came to its end.
func (r *changeReader) yieldHistory(row []byte, version uint64, yield func(uint64, *pb.Changed) bool) bool {
	prefetch.Bytes(row) // Else each field's length would be waited for in turn.
	for range r.repeated(row, fieldVersions) {
		version--
	}
	for encoded := range r.repeated(row, fieldVersions) {
		version++
		if version < schema.NumberOf(r.from) {
			continue
		}
		for listed := range r.repeated(encoded, fieldListed) {
			changed := r.decode(listed)
			before := version == schema.NumberOf(r.from) && changed.Path < string(r.from[schema.NumberedBytes:])
			if !before && (version > r.upTo || !yield(version, changed)) {
				return false
			}
		}
	}
	return true
}

// repeated yields the values of one of a message's fields.
func (r *changeReader) repeated(message []byte, number protowire.Number) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		f := schema.Fields{Rest: message}
		for f.Next() {
			if f.Number == number && !yield(f.Payload) {
				return
			}
		}
		if f.Malformed {
			r.rows.Fail(errors.New("a row of history is malformed"))
		}
	}
}

func (r *changeReader) decode(encoded []byte) *pb.Changed {
	r.changed = pb.Changed{}
	r.rows.Fail(arena.ChangedInPlace(&r.changed, encoded))
	return &r.changed
}

// readRow reads a change that has a row of its own, under a number and its path.
func (r *changeReader) readRow(cursor *tables.Cursor) *pb.Changed {
	changed := r.decode(cursor.Value())
	changed.Path = string(cursor.Key()[schema.NumberedBytes:])
	return changed
}

// UndisposedIn visits the changes in the History under a cursor that expiry has not passed, with their versions.
func UndisposedIn(rows *tables.Reader, h *pb.Header, history *tables.Cursor, visit func(uint64, *pb.Changed) bool) {
	r := &changeReader{rows: rows, from: FirstUndisposed(h), upTo: schema.Never}
	r.yieldHistory(bytes.Clone(history.Value()), schema.NumberOf(history.Key()), visit)
}
