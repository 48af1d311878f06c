package tree

import (
	"bytes"
	"fmt"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// ExpiryDueMs returns the logged time from which Expire or DoCleanups has something to do.
func ExpiryDueMs(h *pb.Header) uint64 {
	switch {
	case h.CleanupsDone < h.CleanupsMade,
		h.Oldest > h.Origin && !bytes.Equal(h.DisposedTo, schema.NumberKey(schema.Versions, h.Oldest+1)),
		h.Oldest > h.Origin && !bytes.Equal(h.ForgottenTo, schema.NumberKey(schema.Versions, h.Oldest)),
		h.Oldest > h.Origin && !bytes.Equal(h.UntracedTo, firstUsefulTrace(h)):
		return 0
	case h.Oldest < expiryLimit(h):
		return min(h.NextExpiryMs, thinningDueMs(h))
	}
	return thinningDueMs(h)
}

// sweep visits a piece's worth of the rows between two keys, and returns where to go on.
func (s *Step) sweep(from, to []byte, visit func(*tables.Cursor)) []byte {
	b, rows := s.Budget(), s.Rows.Scan(from, to)
	defer rows.Close()
	for n := 0; rows.Valid(); n++ {
		if n > 0 && b.Spent() {
			return bytes.Clone(rows.Key())
		}
		visit(rows)
		rows.Next()
	}
	return to
}

// AddCleanup queues the rows under a prefix, if there are any, to be let go. No more may be added to them.
func (s *Step) AddCleanup(prefix []byte) { s.addRangeCleanup(prefix, tables.After(prefix)) }

func (s *Step) addRangeCleanup(from, to []byte) {
	rows := s.Rows.Scan(from, to)
	defer rows.Close()
	if rows.Valid() {
		s.Batch.Put(schema.NumberKey(schema.Cleanups, s.Header.CleanupsMade), &pb.Cleanup{From: from, To: to})
		s.Header.CleanupsMade++
	}
}

// DoCleanups lets go of a piece of the rows that are queued for that.
func (s *Step) DoCleanups() {
	for h, b := s.Header, s.Budget(); h.CleanupsDone < h.CleanupsMade && !b.Spent(); h.CleanupsDone++ {
		key, cleanup := schema.NumberKey(schema.Cleanups, h.CleanupsDone), &pb.Cleanup{}
		if !s.Rows.Get(key, cleanup) {
			s.Rows.Fail(fmt.Errorf("cleanup %d is missing", h.CleanupsDone))
			return
		}
		cleanup.From = s.sweep(cleanup.From, cleanup.To, s.letGo)
		if !bytes.Equal(cleanup.From, cleanup.To) {
			s.Batch.Put(key, cleanup)
			return
		}
		s.Batch.Delete(key)
	}
}

func (s *Step) letGo(row *tables.Cursor) {
	key := bytes.Clone(row.Key())
	if key[0] == schema.Kept {
		s.dispose(schema.NumberOf(key), (&changeReader{rows: s.Rows}).readRow(row), true)
		return
	}
	s.Batch.Delete(key)
	switch key[0] {
	case schema.Intents:
		intent := &pb.Intent{}
		row.Read(intent)
		s.blocks.Release(intent.File)
	case schema.Deletions:
		s.dropDeletion(schema.NumberOf(key), string(key[schema.NumberedBytes:]))
	case schema.Holds:
		s.blocks.ReleaseBlock(key[schema.NumberedBytes:])
	}
}
