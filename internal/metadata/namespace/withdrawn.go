package namespace

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// snapshotsOf returns the names that a query's refs count from.
func snapshotsOf(asked *pb.Query) (snapshots []string) {
	for _, text := range []string{asked.Ref, asked.GetDiff().GetFromRef()} {
		if ref, err := names.ParseRef(text); err == nil && ref.Snapshot != "" {
			snapshots = append(snapshots, ref.Snapshot)
		}
	}
	return snapshots
}

// withdrawn reports whether the namespace is deleted, or a snapshot that a query reads is removed. Neither is ever undone.
func (q query) withdrawn(asked *pb.Query) bool {
	return q.header.SealIndex != 0 || slices.ContainsFunc(snapshotsOf(asked), func(name string) bool {
		snapshot := &pb.Snapshot{}
		return q.rows.Get(schema.TextKey(schema.Snapshots, name), snapshot) && snapshot.Deleted
	})
}

// MayWithdraw reports whether an entry may delete the namespace, or remove a snapshot that a query reads.
func MayWithdraw(entry []byte, asked *pb.Query) bool {
	var head pb.Entry
	if head.UnmarshalVT(entry) == nil && hasField(head.Command, batchField) {
		return false // Every read of a snapshot asks this of the entries under way, and nearly all are batches of commits.
	}
	d := decode(entry)
	if removal := d.command.GetDeleteSnapshot(); removal != nil {
		return slices.Contains(snapshotsOf(asked), removal.Name)
	}
	return d.entryErr != nil || d.command.GetSeal() != nil
}

// ReadOf returns a cheap query that the removal of a snapshot withdraws, or for "" only the deletion of the namespace.
func ReadOf(snapshot string) *pb.Query {
	return &pb.Query{Ref: cmp.Or(snapshot, names.VersionRef(0)), Op: &pb.Query_List{List: &pb.List{Prefix: "/"}}}
}

// AnswerIfWithdrawn returns what the rows will answer once they have the removals that a replica has been told of, or nil if
// the query reads none of that. `told` is asked about snapshots, and about "" for the namespace.
func AnswerIfWithdrawn(asked *pb.Query, told func(snapshot string) bool) *pb.Answer {
	if told("") {
		return &pb.Answer{Error: apply.ErrSealed(), Withdrawn: true}
	}
	for _, name := range snapshotsOf(asked) {
		if told(name) {
			return &pb.Answer{Error: tree.ErrRemoved(name), Withdrawn: true}
		}
	}
	return nil
}
