package client

import (
	"context"
	"strconv"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// This file has the calls that `varve mirror` is made of. Some take the API's own messages, since they pass on what another cluster has said.

// Mirror says of which namespace one is a copy that is still being filled.
type Mirror struct {
	// Source is for people.
	Source   string `json:"source"`
	SourceID uint64 `json:"source_id,string"`
	// Following is set once a program has begun to keep it level with its source.
	Following *Following `json:"following,omitempty"`
}

// Following is how a mirror stands to its source.
type Following struct {
	// LevelAt is the last moment of which it has all that the source had. It is zero before the first.
	LevelAt time.Time `json:"level_at,omitzero"`
	// ContactAt is when the program last gave a sign of life, and SourceHead the newest version that it had then seen at the source.
	ContactAt  time.Time `json:"contact_at"`
	SourceHead uint64    `json:"source_head"`
	// Trouble is why its last round failed, and Stopped says that the program has ended for that.
	Trouble string `json:"trouble,omitempty"`
	Stopped bool   `json:"stopped"`
	// Lacking names the first few of the source's snapshots and branches that could not be brought.
	Lacking []string `json:"lacking,omitempty"`
}

// MirrorLag says how long ago a mirror last had all that its source had.
type MirrorLag struct {
	Name    string `json:"name"`
	Seconds uint64 `json:"lag_seconds"`
}

func decodeMirror(m *varvepb.Mirror) *Mirror {
	if m == nil {
		return nil
	}
	mirror := &Mirror{Source: m.Source, SourceID: m.SourceId}
	if f := m.Following; f != nil {
		mirror.Following = &Following{
			LevelAt: decodeTime(f.LevelUnixMs), ContactAt: decodeTime(f.ContactUnixMs), SourceHead: f.Contact.GetSourceHead(),
			Trouble: f.Contact.GetTrouble(), Stopped: f.Contact.GetStopped(), Lacking: f.Round.GetLacking(),
		}
	}
	return mirror
}

// ListMirrors describes the namespaces that are mirrors, and not yet finished.
func (c *Client) ListMirrors(ctx context.Context) ([]Namespace, error) {
	var out varvepb.ListNamespacesResponse
	if err := c.query(ctx, c.anywhere(), "ListNamespaces", &varvepb.ListNamespacesRequest{}, &out); err != nil {
		return nil, err
	}
	mirrors := []Namespace{}
	for _, entry := range out.Namespaces {
		if entry.Mirror == nil {
			continue
		}
		if ns, err := c.GetNamespace(ctx, entry.Name); err != nil && Code(err) != NotFound {
			return nil, err
		} else if ns.Mirror != nil {
			mirrors = append(mirrors, ns)
		}
	}
	return mirrors, nil
}

// TakeMirrorPlace has a namespace set aside version numbers for a new mirror of it. It is nil if none are left.
func (c *Client) TakeMirrorPlace(ctx context.Context, namespace string) (*uint32, error) {
	return c.tradePlace(ctx, namespace, nil)
}

// ReturnMirrorPlace gives back one that the same access key has taken, and that no mirror has.
func (c *Client) ReturnMirrorPlace(ctx context.Context, namespace string, place uint32) error {
	_, err := c.tradePlace(ctx, namespace, &place)
	return err
}

func (c *Client) tradePlace(ctx context.Context, namespace string, unused *uint32) (*uint32, error) {
	var begun *varvepb.Outcome
	w := write{client: c, namespace: namespace, advice: "it is safe to repeat", brief: true}
	w.send = func(gateway route, id *varvepb.RequestId, out *varvepb.Outcome) *failure {
		begun = out // Settle answers into the same.
		in := &varvepb.BeginTransactionRequest{Namespace: namespace, RequestId: id, TtlMs: 1000, ReadOnly: true, Author: "mirror", ForMirror: true, UnusedPlace: unused}
		return c.call(ctx, gateway, "BeginTransaction", in, out)
	}
	if _, err := w.run(ctx); err != nil {
		return nil, err
	}
	_ = c.Transaction(namespace, begun.Transaction).Abort(ctx) // Otherwise it expires.
	return begun.MirrorPlace, nil
}

// CreateMirror makes an empty namespace that takes only imports from the one described, and has its block size.
// Its ID is random, above 2^32, and says where its own versions will begin.
func (c *Client) CreateMirror(ctx context.Context, name string, id uint64, source *varvepb.Namespace, options CreateOptions) error {
	if err := names.CheckNamespace(name); err != nil {
		return err
	}
	options.BlockSize = source.GetSettings().GetBlockSize()
	settings, err := options.encode()
	if err != nil {
		return err
	}
	in := &varvepb.CreateNamespaceRequest{
		Name: name, Settings: settings, Replicas: options.Replicas, Reuse: options.Reuse, Id: id,
		MirrorOf: source.GetId(), Origin: source.GetOrigin(),
	}
	return c.change(ctx, "CreateNamespace", in, &varvepb.Namespace{}, "it is safe to repeat")
}

// DeleteMirror deletes a mirror with all its versions, snapshots and branches. It is a Conflict once that is finished.
func (c *Client) DeleteMirror(ctx context.Context, name string) error {
	return c.deleteNamed(ctx, &varvepb.DeleteNamespaceRequest{Name: name, IfMirror: true})
}

// Query calls a method of the API that only reads a namespace, such as Feed.
func (c *Client) Query(ctx context.Context, namespace, method string, in interface{ MarshalVT() ([]byte, error) }, out interface{ UnmarshalVT([]byte) error }) error {
	return c.query(ctx, c.near(namespace), method, in, out)
}

// Import takes one step in filling a mirror. It gives the request its ID. If the error has SendBytes, some block must be sent again.
func (c *Client) Import(ctx context.Context, in *varvepb.ImportRequest) (outcome *varvepb.Outcome, err error) {
	w := write{client: c, namespace: in.Namespace, advice: "the mirror's description says how far it has come"}
	w.send = func(gateway route, id *varvepb.RequestId, out *varvepb.Outcome) *failure {
		in.RequestId, outcome = id, out // Settle answers into the same.
		f := c.call(ctx, gateway, "Import", in, out)
		if f != nil && f.err.SendBytes {
			f.local = true
		}
		return f
	}
	_, err = w.run(ctx)
	return outcome, err
}

// Hold uploads up to 1,000 blocks, which the transaction keeps until it ends. None may be larger than the namespace's block size.
func (t *Transaction) Hold(ctx context.Context, blocks [][]byte) error {
	return t.HoldAs(ctx, "", blocks)
}

// HoldAs is Hold with a protection, as in PublishOptions.
func (t *Transaction) HoldAs(ctx context.Context, protection string, blocks [][]byte) error {
	if err := t.check(); err != nil {
		return err
	}
	u := &upload{client: t.client, to: t.Address(""), options: PublishOptions{Protection: protection}, arrived: func() {}}
	for i, data := range blocks {
		u.changes, u.fileBytes = append(u.changes, Put(strconv.Itoa(i), Bytes(data))), u.fileBytes+int64(len(data))
	}
	_, err := u.run(ctx)
	return err
}
