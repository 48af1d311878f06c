package namespace

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/names"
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
		return q.rows.Get(textKey(tableSnapshots, name), snapshot) && snapshot.Deleted
	})
}

// MayWithdraw reports whether an entry may delete the namespace, or remove a snapshot that a query reads.
func MayWithdraw(entry []byte, asked *pb.Query) bool {
	d := Decode(entry)
	if removal := d.command.GetDeleteSnapshot(); removal != nil {
		return slices.Contains(snapshotsOf(asked), removal.Name)
	}
	return d.entryErr != nil || d.command.GetSeal() != nil
}
