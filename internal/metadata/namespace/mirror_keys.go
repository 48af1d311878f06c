package namespace

import (
	"bytes"
	"crypto/sha256"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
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

// findKey reads the row of an idempotency key that has succeeded, and returns where it lies, or nil.
func findKey(rows *tables.Reader, h *pb.Header, key string, used *pb.Key) []byte {
	if rows.Get(schema.TextKey(schema.Keys, key), used) {
		return schema.TextKey(schema.Keys, key)
	}
	if h.EraOffset != 0 && h.Level >= level.Two {
		if brought := keyByDigest(key); rows.Get(brought, used) {
			return brought
		}
	}
	return nil
}

// doubtOfSource is for the commit of a transaction that never was here. If its key has come from a source, it may have committed there.
func (s step) doubtOfSource(commit *pb.CommitTransaction) error {
	ref, key, used := commit.GetTransaction(), commit.GetOptions().GetIdempotencyKey(), &pb.Key{}
	if s.Header.EraOffset == 0 || s.Header.Level < level.Two || key == "" || !names.IsTransaction(ref) || numberOfRef(s.Header, ref) != 0 ||
		!s.Rows.Get(keyByDigest(key), used) {
		return nil
	}
	return errs.New(errs.Unknown, "%s did not begin here, and the idempotency key %q made version %d at the mirror's source; if that was this transaction, it is done",
		ref, key, used.Version)
}

func keyByDigest(key string) []byte {
	return schema.TextKey(schema.Keys, digestMark+string(digestOf([]byte(key))))
}

// feedKeys misses none that is still to be kept, since those of one moment are due together. It may give one twice.
func (q query) feedKeys(from *varvepb.KeysPlace) *varvepb.UsedKeys {
	page, at := &varvepb.UsedKeys{WasMirror: q.header.EraOffset != 0}, &varvepb.KeysPlace{}
	ages := q.rows.Scan(schema.NumberKey(schema.KeyAges, from.LoggedMs), tables.After(schema.TableKey(schema.KeyAges)))
	defer ages.Close()
	for ; ages.Valid(); ages.Next() {
		if ms := schema.NumberOf(ages.Key()); ms != at.LoggedMs {
			at.LoggedMs, at.Passed = ms, 0
		}
		if len(page.Listed) == MaxPieceChanges || len(page.Listed) > 0 && schema.PageIsSpent(q.rows) {
			page.Next = at
			break
		}
		if at.Passed++; at.LoggedMs == from.LoggedMs && at.Passed <= from.Passed {
			continue
		}
		if name, used := ages.Key()[schema.NumberedBytes:], (&pb.Key{}); q.rows.Get(schema.TextKey(schema.Keys, name), used) {
			digest, brought := bytes.CutPrefix(name, []byte(digestMark))
			if !brought {
				digest = digestOf(name)
			}
			listed := &varvepb.UsedKey{Sha256: bytes.Clone(digest), Version: used.Version}
			used.Version = 0
			listed.Record, _ = used.MarshalVT() // It cannot fail.
			page.Listed = append(page.Listed, listed)
		}
	}
	return page
}

// importKeys may be given a key twice. Each is kept as long as one that is used now.
func (s step) importKeys(listed []*varvepb.UsedKey) *pb.Result {
	rows := make([]pb.Key, min(len(listed), MaxPieceChanges))
	for i, key := range listed {
		if i == len(rows) || len(key.GetSha256()) != sha256.Size || key.Version == 0 || rows[i].UnmarshalVT(key.Record) != nil {
			return apply.Failed(errs.New(errs.Invalid, "import at most %d idempotency keys at once, each as the feed has it", MaxPieceChanges))
		}
	}
	for i, key := range listed {
		if name := digestMark + string(key.Sha256); key.Version <= s.Header.Head && !schema.Marked(s.Rows, schema.TextKey(schema.Keys, name)) {
			rows[i].Version = key.Version
			s.keepKey(name, &rows[i])
		}
	}
	return apply.Succeeded(s.Header.Head)
}
