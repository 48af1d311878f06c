package client

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Snapshot is a name that means one version for ever.
type Snapshot struct {
	Name    string `json:"name"`
	Version uint64 `json:"version"`
	// Folder is set if it has only that folder of the version.
	Folder  string    `json:"folder,omitempty"`
	Created time.Time `json:"created,omitzero"`
	// Committed is when its version was made.
	Committed time.Time         `json:"committed,omitzero"`
	Labels    map[string]string `json:"labels,omitempty"`
}

// CreateSnapshot names the version that ref picks; an empty ref picks the newest. A name never means another version, but to ask
// for the same one again succeeds, as a replay.
func (c *Client) CreateSnapshot(ctx context.Context, namespace, ref, name string) (Outcome, error) {
	return c.CreateFolderSnapshot(ctx, Address{Namespace: namespace, Ref: ref}, name)
}

// CreateFolderSnapshot is CreateSnapshot for only the folder at an address, which must have a file. The snapshot keeps nothing
// outside that, and nothing else reads through it. Its version expires as usual. An empty path is the whole namespace.
func (c *Client) CreateFolderSnapshot(ctx context.Context, folder Address, name string) (Outcome, error) {
	return c.CreateLabelledSnapshot(ctx, folder, name, nil)
}

// CreateLabelledSnapshot is CreateFolderSnapshot with labels, as in PublishOptions. They never change, so a repeat with others is a Conflict.
func (c *Client) CreateLabelledSnapshot(ctx context.Context, folder Address, name string, labels map[string]string) (Outcome, error) {
	namespace := folder.Namespace
	if err := folder.check(names.CheckFolder); err != nil {
		return Outcome{}, err
	}
	if err := names.CheckSnapshot(namespace, name); err != nil {
		return Outcome{}, err
	}
	w := write{client: c, namespace: namespace, advice: "it is safe to repeat: the same name for the same version succeeds"}
	w.send = func(gateway route, id *varvepb.RequestId, out *varvepb.Outcome) *failure {
		in := &varvepb.CreateSnapshotRequest{Namespace: namespace, Ref: folder.Ref, Folder: folder.Path, Name: name, RequestId: id, Labels: names.JoinLabels(labels)}
		return c.call(ctx, gateway, "CreateSnapshot", in, out)
	}
	return w.run(ctx)
}

// DeleteSnapshot lets a snapshot's version expire like any other. The name stays taken.
// It is pending while one of the namespace's replicas cannot be told: see UnheardBy.
func (c *Client) DeleteSnapshot(ctx context.Context, namespace, name string) error {
	if err := names.CheckNamespace(namespace); err != nil {
		return err
	}
	w := write{client: c, namespace: namespace, removes: true, advice: "it is safe to repeat: if the snapshot was deleted, it is then not found"}
	w.send = func(gateway route, id *varvepb.RequestId, out *varvepb.Outcome) *failure {
		return c.call(ctx, gateway, "DeleteSnapshot", &varvepb.DeleteSnapshotRequest{Namespace: namespace, Name: name, RequestId: id}, out)
	}
	_, err := w.run(ctx)
	return err
}

// ListSnapshots returns all of a namespace's snapshots.
func (c *Client) ListSnapshots(ctx context.Context, namespace string) ([]Snapshot, error) {
	if err := names.CheckNamespace(namespace); err != nil {
		return nil, err
	}
	snapshots := []Snapshot{}
	in := &varvepb.ListSnapshotsRequest{Namespace: namespace}
	for {
		var out varvepb.ListSnapshotsResponse
		if err := c.query(ctx, c.near(namespace), "ListSnapshots", in, &out); err != nil {
			return nil, err
		}
		for _, s := range out.Snapshots {
			snapshots = append(snapshots, Snapshot{
				Name: s.Name, Version: s.Version, Folder: s.Folder, Created: decodeTime(s.CreatedUnixMs), Committed: decodeTime(s.CommittedUnixMs),
				Labels: names.SplitLabels(s.Labels),
			})
		}
		if in.From = out.Next; in.From == "" {
			return snapshots, nil
		}
	}
}
