package namespace

import (
	"bytes"
	"fmt"
	"math"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// never is a logged time that does not come.
const never = math.MaxUint64

// later adds to a logged time without wrapping round.
func later(ms, byMs uint64) uint64 { return ms + min(byMs, never-ms) }

// collectionDueMs returns the logged time from which Advance has something to collect.
func collectionDueMs(h *pb.Header) uint64 {
	switch {
	case h.CleanupsDone < h.CleanupsMade || h.FatesForgotten < h.FatesOld,
		h.Oldest > h.Origin && !bytes.Equal(h.DisposedTo, numberKey(tableVersions, h.Oldest+1)),
		h.Oldest > h.Origin && !bytes.Equal(h.ForgottenTo, numberKey(tableVersions, h.Oldest)),
		h.Oldest > h.Origin && !bytes.Equal(h.UntracedTo, firstUsefulTrace(h)):
		return 0
	case h.Oldest < expiryLimit(h):
		return min(h.NextExpiryMs, keysDueMs(h))
	}
	return keysDueMs(h)
}

// sweep visits a piece's worth of the rows between two keys, and returns where to go on.
func (s step) sweep(from, to []byte, visit func(*tables.Cursor)) []byte {
	b, rows := s.budget(), s.rows.Scan(from, to)
	defer rows.Close()
	for n := 0; rows.Valid(); n++ {
		if n > 0 && b.spent() {
			return bytes.Clone(rows.Key())
		}
		visit(rows)
		rows.Next()
	}
	return to
}

// addCleanup queues the rows under a prefix, if there are any, to be let go. No more may be added to them.
func (s step) addCleanup(prefix []byte) { s.addRangeCleanup(prefix, tables.After(prefix)) }

func (s step) addRangeCleanup(from, to []byte) {
	rows := s.rows.Scan(from, to)
	defer rows.Close()
	if rows.Valid() {
		s.batch.Put(numberKey(tableCleanups, s.header.CleanupsMade), &pb.Cleanup{From: from, To: to})
		s.header.CleanupsMade++
	}
}

func (s step) doCleanups() {
	for h, b := s.header, s.budget(); h.CleanupsDone < h.CleanupsMade && !b.spent(); h.CleanupsDone++ {
		key, cleanup := numberKey(tableCleanups, h.CleanupsDone), &pb.Cleanup{}
		if !s.rows.Get(key, cleanup) {
			s.rows.Fail(fmt.Errorf("cleanup %d is missing", h.CleanupsDone))
			return
		}
		if cleanup.From = s.sweep(cleanup.From, cleanup.To, s.letGo); !bytes.Equal(cleanup.From, cleanup.To) {
			s.batch.Put(key, cleanup)
			return
		}
		s.batch.Delete(key)
	}
}

func (s step) letGo(row *tables.Cursor) {
	key := bytes.Clone(row.Key())
	if key[0] == tableKept {
		s.dispose(numberOf(key), (&changeReader{rows: s.rows}).readRow(row), true)
		return
	}
	s.batch.Delete(key)
	switch key[0] {
	case tableIntents:
		intent := &pb.Intent{}
		row.Read(intent)
		s.release(intent.File)
	case tableDeletions:
		s.dropDeletion(numberOf(key), string(key[numberedBytes:]))
	case tableHolds:
		s.releaseBlock(key[numberedBytes:])
	}
}
