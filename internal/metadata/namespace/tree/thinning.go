package tree

import (
	"cmp"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Thinning keeps the last version of each hour or day beyond the other limits (model/thinning.pml, journal 391). It is only pins that
// a policy makes and drops: expiry pins a version as it passes it, if the next was made in another hour. So every rule of pins holds
// for these versions, and a commit does nothing for them.
//
// The wall clock only says which versions are chosen. They age on logged time, from when the next took their place (rule 7).

const hourMs, dayMs = int64(time.Hour / time.Millisecond), int64(24 * time.Hour / time.Millisecond)

// Thins reports whether settings keep some versions beyond their other limits.
func Thins(s *varvepb.Settings) bool { return s.GetKeepHourlyMs() > 0 || s.GetKeepDailyMs() > 0 }

// inOnePeriod also holds before 1970, where division would round the other way.
func inOnePeriod(aMs, bMs, periodMs int64) bool {
	number := func(ms int64) int64 {
		if ms < 0 {
			return (ms+1)/periodMs - 1
		}
		return ms / periodMs
	}
	return number(aMs) == number(bMs)
}

// thinnedUntilMs returns the logged time from which the settings no longer cover a version by its age.
func thinnedUntilMs(s *varvepb.Settings, row *pb.Thinned) uint64 {
	lifeMs := max(s.GetKeepForMs(), s.GetKeepHourlyMs())
	if row.Kept.GetDaily() {
		lifeMs = max(lifeMs, s.GetKeepDailyMs())
	}
	return schema.Later(row.ReplacedMs, lifeMs)
}

// thinnedDueMs takes a row that may be nil. An owner may have raised the count of versions since it was made, or ended all expiry.
func thinnedDueMs(h *pb.Header, row *pb.Thinned) uint64 {
	if row == nil || row.Kept.GetVersion() >= expiryLimit(h) {
		return schema.Never
	}
	return thinnedUntilMs(h.Settings, row)
}

// thinningDueMs returns the logged time from which dropThinned has something to do.
func thinningDueMs(h *pb.Header) uint64 {
	if h.Thinning == nil {
		return schema.Never
	}
	return min(thinnedDueMs(h, h.Thinning.FirstHourly), thinnedDueMs(h, h.Thinning.FirstDaily))
}

// thinner goes through the versions as the oldest rises.
type thinner struct {
	*Step
	// version is the last that it has seen, and unixMs that one's time.
	version uint64
	unixMs  int64
}

// newThinner is nil if expiry need not look at the versions that it passes.
func (s *Step) newThinner() *thinner {
	if !s.thins() {
		return nil
	}
	return &thinner{Step: s, version: s.Header.Oldest, unixMs: ReadVersion(s.Rows, s.Header.Oldest).GetUnixMs()}
}

// thins also holds while versions are left from earlier settings, since a clock that went back may shorten the time that they stand for.
func (s *Step) thins() bool { return Thins(s.Header.Settings) || s.Header.Thinning != nil }

// thinUpTo takes the row of history under a cursor, up to the version that is to be the oldest.
func (t *thinner) thinUpTo(history *tables.Cursor, oldest uint64) {
	replacedMs := timeOfHistory(history.Value())
	for next, nextMs := range timesIn(t.Rows, history) {
		if next <= t.version || next > oldest {
			continue
		}
		if nextMs < t.unixMs {
			t.endThinnedAt(nextMs, t.version)
		}
		if t.version > t.Header.Origin && !inOnePeriod(t.unixMs, nextMs, hourMs) {
			kept := &varvepb.Kept{Version: t.version, Daily: !inOnePeriod(t.unixMs, nextMs, dayMs), UntilUnixMs: nextMs}
			row := &pb.Thinned{Kept: kept, ReplacedMs: replacedMs}
			if thinnedUntilMs(t.Header.Settings, row) > t.Header.LoggedMs {
				t.keepThinned(row)
			}
		}
		t.version, t.unixMs = next, nextMs
	}
}

// ImportKept takes a version that is retained, and that thinning keeps at a mirror's source.
func (s *Step) ImportKept(kept *varvepb.Kept) {
	s.endThinnedAt(kept.UntilUnixMs, kept.Version)
	s.keepThinned(&pb.Thinned{Kept: kept.CloneVT(), ReplacedMs: s.Header.LoggedMs})
}

// keepThinned passes over a version that an import has brought as kept already.
func (s *Step) keepThinned(row *pb.Thinned) {
	key := schema.NumberKey(schema.Thinned, row.Kept.Version)
	if schema.Marked(s.Rows, key) {
		return
	}
	s.Batch.Put(key, row)
	s.Pin(row.Kept.Version, false)
	s.Header.Thinning = cmp.Or(s.Header.Thinning, &pb.Thinning{})
	s.Header.Thinning.Count++
	first := s.firstOfKind(row.Kept.Daily)
	if *first == nil || row.Kept.Version < (*first).Kept.Version {
		*first = &pb.Thinned{Kept: &varvepb.Kept{Version: row.Kept.Version, Daily: row.Kept.Daily}, ReplacedMs: row.ReplacedMs}
	}
}

func (s *Step) firstOfKind(daily bool) **pb.Thinned {
	if daily {
		return &s.Header.Thinning.FirstDaily
	}
	return &s.Header.Thinning.FirstHourly
}

// endThinnedAt follows a wall clock that went back. From that moment on a date names the later version, though that may not be kept,
// and so must name none before it. The ends of the kept versions thus never fall from one to the next. It writes a row for each hour
// that the clock went back over, if that is kept.
func (s *Step) endThinnedAt(unixMs int64, before uint64) {
	for s.Header.Thinning != nil {
		row := lastThinned(s.Rows, before)
		if row == nil || row.Kept.UntilUnixMs <= unixMs {
			return
		}
		row.Kept.UntilUnixMs, before = unixMs, row.Kept.Version
		s.Batch.Put(schema.NumberKey(schema.Thinned, before), row)
	}
}

// dropThinned lets go of a piece of the kept versions that have aged out.
func (s *Step) dropThinned() {
	h, b := s.Header, s.Budget()
	for first := true; thinningDueMs(h) <= h.LoggedMs && (first || !b.Spent()); first = false {
		daily := thinnedDueMs(h, h.Thinning.FirstHourly) > h.LoggedMs
		oldest := s.firstOfKind(daily)
		version := (*oldest).Kept.Version
		s.Batch.Delete(schema.NumberKey(schema.Thinned, version))
		s.Unpin(version, false)
		*oldest = nextOfKind(s.Rows, version, daily)
		h.Thinning.Count--
		if h.Thinning.Count == 0 {
			h.Thinning = nil
		}
	}
}

// nextOfKind gives the row as the header has it, without the end that a later version may still change.
func nextOfKind(rows *tables.Reader, after uint64, daily bool) *pb.Thinned {
	cursor := rows.Scan(schema.NumberKey(schema.Thinned, after+1), tables.After(schema.TableKey(schema.Thinned)))
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		row := readThinned(cursor)
		if row.Kept.Daily == daily {
			row.Kept.UntilUnixMs = 0
			return row
		}
	}
	return nil
}

// lastThinned is nil if none is before that version.
func lastThinned(rows *tables.Reader, before uint64) *pb.Thinned {
	cursor := rows.Last(schema.TableKey(schema.Thinned), schema.NumberKey(schema.Thinned, before))
	defer cursor.Close()
	return readThinned(cursor)
}

// firstThinned is nil if none lies from one version up to just before another.
func firstThinned(rows *tables.Reader, from, before uint64) *pb.Thinned {
	if from >= before {
		return nil
	}
	cursor := rows.Scan(schema.NumberKey(schema.Thinned, from), schema.NumberKey(schema.Thinned, before))
	defer cursor.Close()
	return readThinned(cursor)
}

func readThinned(cursor *tables.Cursor) *pb.Thinned {
	if !cursor.Valid() {
		return nil
	}
	row := &pb.Thinned{Kept: &varvepb.Kept{}}
	cursor.Read(row)
	return row
}
