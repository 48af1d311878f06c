package requests

import (
	"bytes"
	"crypto/sha256"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A job may repeat in a mirror a write that the source has applied. So the idempotency keys come too. Whoever may read can make
// a mirror, and has no business with the names that writers have chosen, so only their digests do.

// digestMark begins the name of a key that is known only by its digest. No UTF-8 has it.
const digestMark = "\xff"

// FindKey reads the row of an idempotency key that has succeeded, and returns where it lies, or nil.
func FindKey(rows *tables.Reader, h *pb.Header, key string, used *pb.Key) []byte {
	if rows.Get(schema.TextKey(schema.Keys, key), used) {
		return schema.TextKey(schema.Keys, key)
	}
	if h.EraOffset != 0 && h.Level >= level.Two {
		if brought := KeyByDigest(key); rows.Get(brought, used) {
			return brought
		}
	}
	return nil
}

// KeyByDigest returns where an idempotency key lies if a mirror has brought it.
func KeyByDigest(key string) []byte {
	return schema.TextKey(schema.Keys, digestMark+string(DigestOf([]byte(key))))
}

// ImportKeys may be given a key twice. Each is kept as long as one that is used now.
func (s *Step) ImportKeys(listed []*varvepb.UsedKey) *pb.Result {
	rows := make([]pb.Key, min(len(listed), schema.MaxPieceChanges))
	for i, key := range listed {
		if i == len(rows) || len(key.GetSha256()) != sha256.Size || key.Version == 0 || rows[i].UnmarshalVT(key.Record) != nil {
			return apply.Failed(errs.New(errs.Invalid, "import at most %d idempotency keys at once, each as the feed has it", schema.MaxPieceChanges))
		}
	}
	for i, key := range listed {
		if name := digestMark + string(key.Sha256); key.Version <= s.Header.Head && !schema.Marked(s.Rows, schema.TextKey(schema.Keys, name)) {
			rows[i].Version = key.Version
			s.KeepKey(name, &rows[i])
		}
	}
	return apply.Succeeded(s.Header.Head)
}

// FeedKeys misses none that is still to be kept, since those of one moment are due together. It may give one twice.
func FeedKeys(rows *tables.Reader, h *pb.Header, from *varvepb.KeysPlace) *varvepb.UsedKeys {
	page, at := &varvepb.UsedKeys{WasMirror: h.EraOffset != 0}, &varvepb.KeysPlace{}
	ages := rows.Scan(schema.NumberKey(schema.KeyAges, from.LoggedMs), tables.After(schema.TableKey(schema.KeyAges)))
	defer ages.Close()
	for ; ages.Valid(); ages.Next() {
		if ms := schema.NumberOf(ages.Key()); ms != at.LoggedMs {
			at.LoggedMs, at.Passed = ms, 0
		}
		if len(page.Listed) == schema.MaxPieceChanges || len(page.Listed) > 0 && schema.PageIsSpent(rows) {
			page.Next = at
			break
		}
		at.Passed++
		if at.LoggedMs == from.LoggedMs && at.Passed <= from.Passed {
			continue
		}
		if name, used := ages.Key()[schema.NumberedBytes:], (&pb.Key{}); rows.Get(schema.TextKey(schema.Keys, name), used) {
			digest, brought := bytes.CutPrefix(name, []byte(digestMark))
			if !brought {
				digest = DigestOf(name)
			}
			listed := &varvepb.UsedKey{Sha256: bytes.Clone(digest), Version: used.Version}
			used.Version = 0
			listed.Record, _ = used.MarshalVT() // It cannot fail.
			page.Listed = append(page.Listed, listed)
		}
	}
	return page
}
