package leases

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Most of a namespace's leases may be transactions that were abandoned. A query that looks for a few others must not go through
// those, so from level 3 on each lease has a row in an index, under its kind.

// Kind is the start of the keys of some leases in the index.
type Kind string

const (
	// OfWriters are those under which shards are written, which no transaction's is.
	OfWriters  Kind = "w"
	OfUploads  Kind = "u"
	OfBranches Kind = "b"
)

// OfAuthor is the kind of the other transactions. Two authors may share one.
func OfAuthor(author string) Kind {
	hash := sha256.Sum256([]byte(author))
	return Kind("a" + string(hash[:8]))
}

func kindOf(lease *pb.Lease) Kind {
	switch t := lease.Transaction; {
	case t == nil:
		return OfWriters
	case t.Upload != nil:
		return OfUploads
	case t.Branch:
		return OfBranches
	default:
		return OfAuthor(t.Author)
	}
}

func indexKey(kind Kind, id uint64) []byte {
	return binary.BigEndian.AppendUint64(schema.TextKey(schema.LeaseIndex, string(kind)), id)
}

// indexChange is a row of the index that is yet to be written or deleted.
type indexChange struct {
	kind Kind
	open bool
}

// noteIndexed follows the opening of a lease, or its end.
func (l *Table) noteIndexed(lease *pb.Lease, open bool) {
	if _, unsaved := l.unindexed[lease.Id]; unsaved {
		delete(l.unindexed, lease.Id)
	} else if l.indexed {
		l.unindexed[lease.Id] = indexChange{kindOf(lease), open}
	}
}

// saveIndex also makes the index, once the namespace has risen to level 3. It had few places until then.
func (l *Table) saveIndex(batch *tables.Batch, atLevel uint32) {
	if !l.indexed && atLevel >= level.Three {
		l.indexed = true
		for _, lease := range l.Open {
			l.noteIndexed(lease, true)
		}
	}
	for id, change := range l.unindexed {
		if change.open {
			batch.PutValue(indexKey(change.kind, id), nil)
		} else {
			batch.Delete(indexKey(change.kind, id))
		}
	}
	clear(l.unindexed)
}

// ReadKind yields the open leases of a kind in order, from an ID on.
func ReadKind(rows *tables.Reader, atLevel uint32, kind Kind, from uint64) iter.Seq[*pb.Lease] {
	return func(yield func(*pb.Lease) bool) {
		if atLevel < level.Three {
			for _, lease := range ReadOpen(rows) {
				if lease.Id >= from && kindOf(lease) == kind && !yield(lease) {
					return
				}
			}
			return
		}
		cursor := rows.Scan(indexKey(kind, from), tables.After(schema.TextKey(schema.LeaseIndex, string(kind))))
		defer cursor.Close()
		for ; cursor.Valid(); cursor.Next() {
			id, lease := binary.BigEndian.Uint64(cursor.Key()[1+len(kind):]), &pb.Lease{}
			if rows.Get(schema.NumberKey(schema.Leases, id), lease) && !yield(lease) {
				return
			}
		}
	}
}

// ReadFrom yields all open leases in order, from an ID on.
func ReadFrom(rows *tables.Reader, from uint64) iter.Seq[*pb.Lease] {
	return func(yield func(*pb.Lease) bool) {
		cursor := rows.Scan(schema.NumberKey(schema.Leases, from), tables.After(schema.TableKey(schema.Leases)))
		defer cursor.Close()
		for ; cursor.Valid(); cursor.Next() {
			lease := &pb.Lease{}
			cursor.Read(lease)
			if !yield(lease) {
				return
			}
		}
	}
}
