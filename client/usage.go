package client

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// HistoryUsage adds up the files that only older versions have. It counts sizes of files, and equal bytes are stored once,
// so letting some go may free less.
type HistoryUsage struct {
	// FolderHistory is the sum of all.
	FolderHistory
	// Folders are those just under the one that was asked for, and that itself for the files which lie in it. The largest come first.
	Folders []FolderHistory `json:"folders"`
	// Snapshots are those that have any of the files. The one whose removal would free most comes first.
	Snapshots []SnapshotHistory `json:"snapshots"`
}

// FolderHistory splits Bytes by the first of these that keeps each file.
type FolderHistory struct {
	Path          string `json:"path"`
	Files         uint64 `json:"files"`
	Bytes         uint64 `json:"bytes"`
	SnapshotBytes uint64 `json:"snapshot_bytes"`
	// RetainedBytes are kept by KeepVersions or KeepFor, or since nothing expires. ThinnedBytes are kept by KeepHourly or KeepDaily.
	RetainedBytes uint64 `json:"retained_bytes"`
	ThinnedBytes  uint64 `json:"thinned_bytes"`
	// OtherBytes are kept by branches and open transactions, or until collection comes to them.
	OtherBytes uint64 `json:"other_bytes"`
}

// SnapshotHistory is what a snapshot has and the newest version has not. OwnBytes are the part that no other snapshot has.
type SnapshotHistory struct {
	Name     string `json:"name"`
	Version  uint64 `json:"version"`
	Bytes    uint64 `json:"bytes"`
	OwnBytes uint64 `json:"own_bytes"`
}

func (f FolderHistory) plus(part *varvepb.FolderHistory) FolderHistory {
	f.Files += part.Files
	f.SnapshotBytes += part.SnapshotBytes
	f.RetainedBytes += part.RetainedBytes
	f.ThinnedBytes += part.ThinnedBytes
	f.OtherBytes += part.OtherBytes
	f.Bytes = f.SnapshotBytes + f.RetainedBytes + f.ThinnedBytes + f.OtherBytes
	return f
}

// MeasureHistory says what keeps the old files of a folder, or with an empty path of a namespace. The address takes no ref.
// It goes through every change that the namespace keeps.
func (c *Client) MeasureHistory(ctx context.Context, folder Address) (HistoryUsage, error) {
	if err := folder.check(names.CheckFolder); err != nil {
		return HistoryUsage{}, err
	}
	if folder.Ref != "" {
		return HistoryUsage{}, invalid("history is measured as a whole, so leave out @%s", folder.Ref)
	}
	ctx = WithSameNamespaces(ctx)
	all, folders, snapshots := FolderHistory{Path: folder.Path}, map[string]FolderHistory{}, map[string]SnapshotHistory{}
	in := &varvepb.MeasureHistoryRequest{Namespace: folder.Namespace, Folder: folder.Path}
	for more := true; more; more = len(in.From) > 0 {
		var out varvepb.MeasureHistoryResponse
		if err := c.query(ctx, c.near(folder.Namespace), "MeasureHistory", in, &out); err != nil {
			return HistoryUsage{}, err
		}
		for _, part := range out.Folders {
			all, folders[part.Path] = all.plus(part), cmp.Or(folders[part.Path], FolderHistory{Path: part.Path}).plus(part)
		}
		for _, part := range out.Snapshots {
			sum := snapshots[part.Name]
			snapshots[part.Name] = SnapshotHistory{part.Name, part.Version, sum.Bytes + part.Bytes, sum.OwnBytes + part.OwnBytes}
		}
		in.From, in.UpTo = out.Next, out.UpTo
	}
	return HistoryUsage{
		FolderHistory: all,
		Folders: orEmpty(slices.SortedFunc(maps.Values(folders), func(a, b FolderHistory) int {
			return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Path, b.Path))
		})),
		Snapshots: orEmpty(slices.SortedFunc(maps.Values(snapshots), func(a, b SnapshotHistory) int {
			return cmp.Or(cmp.Compare(b.OwnBytes, a.OwnBytes), cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Name, b.Name))
		})),
	}, nil
}
