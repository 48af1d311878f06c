package requests

import (
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Replay answers a commit whose idempotency key has already succeeded, and is nil for any other.
func (s *Step) Replay(key string, c Contents) *pb.Result {
	if key == "" {
		return nil
	}
	used := &pb.Key{}
	if FindKey(s.Rows, s.Header, key, used) == nil {
		return nil
	}
	return replayUsed(key, used, c)
}

func replayUsed(key string, used *pb.Key, c Contents) *pb.Result {
	if !c.Match(used) {
		return apply.Failed(errs.New(errs.Invalid, "the idempotency key %q made version %d, with other paths or contents; use a new key", key, used.Version))
	}
	return Replayed(used.Version)
}

// Replayed answers a repeat with the version that the first run made.
func Replayed(version uint64) *pb.Result {
	return &pb.Result{Outcome: &varvepb.Outcome{Version: version, Replayed: true}}
}

// UseKey records that a key has made the head.
func (s *Step) UseKey(key string, c Contents) {
	if key == "" {
		return
	}
	row := c.Key(s.Header.Head)
	if s.Header.Level >= level.Two {
		row.Changes = c.changes
	}
	s.KeepKey(key, row)
}

// KeepKey writes the row of an idempotency key, which ages from now.
func (s *Step) KeepKey(key string, row *pb.Key) {
	s.Batch.Put(schema.TextKey(schema.Keys, key), row)
	s.Batch.Put(schema.NumberTextKey(schema.KeyAges, s.Header.LoggedMs, key), &pb.Mark{})
	if s.Header.OldestKeyMs == 0 {
		s.Header.OldestKeyMs = s.Header.LoggedMs + 1
	}
}

// KeysDueMs returns the logged time from which ForgetKeys has something to do.
func KeysDueMs(h *pb.Header) uint64 {
	if h.OldestKeyMs == 0 || h.Settings.GetKeepKeysForMs() == 0 {
		return schema.Never
	}
	return schema.Later(h.OldestKeyMs, h.Settings.GetKeepKeysForMs())
}

// ForgetKeys drops the idempotency keys that are older than their owner wants them kept.
func (s *Step) ForgetKeys(b apply.Budget) {
	h := s.Header
	if KeysDueMs(h) > h.LoggedMs {
		return
	}
	ages := s.Rows.Scan(schema.NumberKey(schema.KeyAges, h.OldestKeyMs-1), tables.After(schema.TableKey(schema.KeyAges)))
	defer ages.Close()
	for ; ages.Valid(); ages.Next() {
		h.OldestKeyMs = schema.NumberOf(ages.Key()) + 1
		if KeysDueMs(h) > h.LoggedMs {
			return
		}
		s.Batch.Delete(schema.TextKey(schema.Keys, ages.Key()[schema.NumberedBytes:]))
		s.Batch.Delete(ages.Key())
		if b.Spent() {
			return
		}
	}
	h.OldestKeyMs = 0
}
