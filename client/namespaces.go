package client

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Stripe is a Reed-Solomon code: any Data of the Data+Parity shards give the bytes back.
type Stripe struct {
	Data   uint32 `json:"data"`
	Parity uint32 `json:"parity"`
}

// Settings are a namespace's own. In a request, a zero or nil field keeps its default or present value.
type Settings struct {
	// Protection is auto, replicated or erasure.
	Protection string `json:"protection"`
	// Copies and Stripe are what replicated and erasure stand for: by default 3 and 6+3.
	Copies uint32 `json:"copies"`
	Stripe Stripe `json:"stripe"`
	// BlockSize is in bytes, and is fixed at creation.
	BlockSize uint32 `json:"block_size"`
	// A version is kept while either limit covers it. With both 0, nothing expires.
	KeepVersions *uint64        `json:"keep_versions"`
	KeepFor      *time.Duration `json:"keep_for_ns"`
	// Of the versions that those let go, the last of each hour (UTC) is kept for KeepHourly, and the last of each day for KeepDaily.
	// They need one of those limits. In a namespace's description they are nil if they have never been set.
	KeepHourly     *time.Duration `json:"keep_hourly_ns,omitempty"`
	KeepDaily      *time.Duration `json:"keep_daily_ns,omitempty"`
	MaxStagedBytes uint64         `json:"max_staged_bytes"`
	// KeepKeysFor is how long an idempotency key is remembered. 0 means for ever.
	KeepKeysFor *time.Duration `json:"keep_keys_for_ns"`
	// QuotaBytes is the most that may be stored and staged. 0 means none. Only the cluster's admin may change it.
	QuotaBytes *uint64 `json:"quota_bytes"`
	// HardCap says whether MaxStagedBytes also stops a job that is still being written. Unset, it does only if that is below 16 GiB.
	HardCap *bool `json:"hard_cap"`
	// Protected lets only the namespace's admins make versions, and a writer remove only its own branches.
	Protected *bool `json:"protected,omitempty"`
}

// Namespace describes a namespace as it is now.
type Namespace struct {
	Name string `json:"name"`
	// ID tells this namespace from an earlier one of the same name. JSON's numbers are too short for it.
	ID   uint64 `json:"id,string"`
	Head uint64 `json:"head"`
	// Every version from Oldest to Head is retained.
	Oldest uint64 `json:"oldest"`
	// ThinnedVersions are kept before those, as the last of their hour or day.
	ThinnedVersions uint64 `json:"thinned_versions"`
	// Recoveries have left gaps among those. They are oldest first.
	Recoveries []Recovery `json:"recoveries,omitempty"`
	// ClusterLevel is 0 below level 3.
	ClusterLevel uint32 `json:"-"`
	// Mirror is set while it is being filled from another cluster, and takes no writes.
	Mirror *Mirror `json:"mirror,omitempty"`
	// Limited is set if the access key reads or writes only a part of it. What counts the rest may then be left out.
	Limited bool `json:"limited,omitempty"`
	// Leader and Replicas are node names.
	Leader      string   `json:"leader"`
	Replicas    []string `json:"replicas"`
	StagedBytes uint64   `json:"staged_bytes"`
	// UncappedBytes are the part of those in jobs that have gone beyond Settings.MaxStagedBytes.
	UncappedBytes uint64 `json:"uncapped_bytes"`
	// Files and Bytes count what the head holds.
	Files uint64 `json:"files"`
	Bytes uint64 `json:"bytes"`
	// HistoricalBytes are the files that are no longer at the head, and are kept for older versions.
	HistoricalBytes uint64 `json:"historical_bytes"`
	// StoredBytes are the distinct blocks that some version or transaction needs.
	StoredBytes uint64 `json:"stored_bytes"`
	// ReclaimableBytes are blocks that nothing needs, in packs that are not yet rewritten.
	ReclaimableBytes uint64 `json:"reclaimable_bytes"`
	// RawBytes are the shards of all packs, protection included.
	RawBytes     uint64   `json:"raw_bytes"`
	Snapshots    uint64   `json:"snapshots"`
	Transactions uint64   `json:"transactions"`
	Branches     uint64   `json:"branches"`
	Settings     Settings `json:"settings"`
	// Public says that anyone may read it, without a key.
	Public bool `json:"public"`
	// Notes are what the owner should be told, such as protection that is less than the usual.
	Notes []string `json:"notes"`
}

// NamespaceEntry is what the cluster's directory knows of a namespace.
type NamespaceEntry struct {
	Name     string   `json:"name"`
	ID       uint64   `json:"id,string"`
	Replicas []string `json:"replicas"`
	// Usage is set only by ListUsage, and only if the namespace answered.
	*Usage
}

// Usage is what a namespace holds, and may hold. Its fields are as in Namespace and Settings.
type Usage struct {
	StoredBytes uint64 `json:"stored_bytes"`
	QuotaBytes  uint64 `json:"quota_bytes"`
	// LiveBytes are the files at the head.
	LiveBytes       uint64 `json:"live_bytes"`
	HistoricalBytes uint64 `json:"historical_bytes"`
	Snapshots       uint64 `json:"snapshots"`
	StagedBytes     uint64 `json:"staged_bytes"`
}

// CreateOptions shape a new namespace.
type CreateOptions struct {
	Settings
	// Replicas is the size of its group: 3 or 5. 0 means 3, or fewer in a cluster too small for that.
	Replicas uint32
	// Reuse takes a name that still rests after a deletion, which is otherwise a Conflict. It is off because a job that is
	// late or run again could meet the new namespace, and S3 cannot write there until the rest is over (journal 102). Turn it
	// on to make a scratch namespace anew.
	Reuse bool
}

// CreateNamespace makes an empty namespace. If its name has had versions, its Head is above them all.
func (c *Client) CreateNamespace(ctx context.Context, name string, options CreateOptions) (Namespace, error) {
	if err := names.CheckNamespace(name); err != nil {
		return Namespace{}, err
	}
	settings, err := options.encode()
	if err != nil {
		return Namespace{}, err
	}
	// With an ID of the client's making, a retry can tell its own namespace from somebody else's.
	in := &varvepb.CreateNamespaceRequest{Name: name, Settings: settings, Replicas: options.Replicas, Reuse: options.Reuse, Id: rand.Uint64()>>1 | 1<<33}
	var out varvepb.Namespace
	if err := c.change(ctx, "CreateNamespace", in, &out, "see whether the namespace exists, and create it again if not"); err != nil {
		return Namespace{}, err
	}
	c.clocks.hear(name, out.Id, out.LoggedMs)
	return decodeNamespace(&out), nil
}

// GetNamespace describes a namespace. It is a fresh read, so it needs the namespace's majority.
func (c *Client) GetNamespace(ctx context.Context, name string) (Namespace, error) {
	if err := names.CheckNamespace(name); err != nil {
		return Namespace{}, err
	}
	ns, _, err := c.fetchNamespace(ctx, name)
	if err != nil {
		return Namespace{}, err
	}
	return decodeNamespace(ns), nil
}

// ListNamespaces returns the cluster's directory.
func (c *Client) ListNamespaces(ctx context.Context) ([]NamespaceEntry, error) {
	return c.listNamespaces(ctx, &varvepb.ListNamespacesRequest{})
}

// ListUsage is ListNamespaces, and also asks each namespace what it holds.
func (c *Client) ListUsage(ctx context.Context) ([]NamespaceEntry, error) {
	return c.listNamespaces(ctx, &varvepb.ListNamespacesRequest{Describe: true})
}

func (c *Client) listNamespaces(ctx context.Context, in *varvepb.ListNamespacesRequest) ([]NamespaceEntry, error) {
	var out varvepb.ListNamespacesResponse
	if err := c.query(ctx, c.anywhere(), "ListNamespaces", in, &out); err != nil {
		return nil, err
	}
	entries := make([]NamespaceEntry, len(out.Namespaces))
	for i, ns := range out.Namespaces {
		entries[i] = NamespaceEntry{Name: ns.Name, ID: ns.Id, Replicas: orEmpty(ns.Replicas)}
		if ns.Settings != nil {
			entries[i].Usage = &Usage{
				StoredBytes: ns.StoredBytes, QuotaBytes: ns.Settings.GetQuotaBytes(), LiveBytes: ns.Bytes,
				HistoricalBytes: ns.HistoricalBytes, Snapshots: ns.Snapshots, StagedBytes: ns.StagedBytes,
			}
		}
	}
	return entries, nil
}

// UpdateNamespace changes the settings that are given, and returns the namespace as it then is.
func (c *Client) UpdateNamespace(ctx context.Context, name string, settings Settings) (Namespace, error) {
	return c.UpdateNamespaceIf(ctx, name, settings, nil)
}

// UpdateNamespaceIf is UpdateNamespace, but is a Conflict unless the limits on versions are still those of `seen`, if that is given.
func (c *Client) UpdateNamespaceIf(ctx context.Context, name string, settings Settings, seen *Settings) (Namespace, error) {
	if err := names.CheckNamespace(name); err != nil {
		return Namespace{}, err
	}
	encoded, err := settings.encode()
	var retention *varvepb.Settings
	if err == nil && seen != nil {
		retention, err = Settings{KeepVersions: seen.KeepVersions, KeepFor: seen.KeepFor, KeepHourly: seen.KeepHourly, KeepDaily: seen.KeepDaily}.encode()
	}
	if err != nil {
		return Namespace{}, err
	}
	var ns varvepb.Namespace
	var meant uint64
	w := write{client: c, namespace: name, advice: "it is safe to set the same values again"}
	w.send = func(gateway route, id *varvepb.RequestId, _ *varvepb.Outcome) *failure {
		ns.Reset()
		meant = id.NamespaceId
		in := &varvepb.UpdateNamespaceRequest{Name: name, Settings: encoded, RequestId: id, IfRetention: retention}
		return c.call(ctx, gateway, "UpdateNamespace", in, &ns)
	}
	if _, err := w.run(ctx); err != nil {
		return Namespace{}, err
	}
	if ns.Name != "" {
		return decodeNamespace(&ns), nil
	}
	// Settle brought the news, without a description. The update stands even if none can be had now.
	if described, err := c.GetNamespace(ctx, name); err == nil && described.ID == meant {
		return described, nil
	}
	return Namespace{Name: name, Settings: settings}, nil
}

// DeleteNamespace deletes a namespace with all its versions. One that has snapshots or open transactions is refused.
func (c *Client) DeleteNamespace(ctx context.Context, name string) error {
	return c.deleteNamed(ctx, &varvepb.DeleteNamespaceRequest{Name: name})
}

// DeleteEmptyNamespace is DeleteNamespace, but is a Conflict if the newest version has a file, or an older one is kept.
func (c *Client) DeleteEmptyNamespace(ctx context.Context, name string) error {
	return c.deleteNamed(ctx, &varvepb.DeleteNamespaceRequest{Name: name, IfEmpty: true, IfNoHistory: true})
}

func (c *Client) deleteNamed(ctx context.Context, in *varvepb.DeleteNamespaceRequest) error {
	// By its ID, so that a late retry cannot delete a successor of the same name.
	id, err := c.namespaceID(ctx, in.Name)
	if Code(err) == NotFound {
		// An earlier deletion may not have reached every replica, which only a deletion looks at. No namespace has this ID.
		if again := c.deleteNamespace(ctx, in, math.MaxUint32); Code(again) != Denied {
			return cmp.Or(again, err)
		}
	}
	if err != nil {
		return err
	}
	return c.deleteNamespace(ctx, in, id)
}

func (c *Client) deleteNamespace(ctx context.Context, in *varvepb.DeleteNamespaceRequest, id uint64) error {
	defer c.clocks.forget(in.Name)
	in.Id = id
	return c.change(ctx, "DeleteNamespace", in, &varvepb.DeleteNamespaceResponse{},
		"delete it again, unless its name has a new owner: once it is gone everywhere, it is not found")
}

func (c *Client) namespaceID(ctx context.Context, name string) (uint64, error) {
	ns, err := c.GetNamespace(ctx, name)
	if Code(err) != NotFound && Code(err) != Damaged {
		return ns.ID, err
	}
	// A deletion that stopped half way leaves a namespace that is sealed, but still in the directory. So is one that has no replica left.
	entries, listErr := c.ListNamespaces(ctx)
	if listErr != nil {
		return 0, listErr
	}
	for _, entry := range entries {
		if entry.Name == name {
			return entry.ID, nil
		}
	}
	return 0, err
}

func (s Settings) encode() (*varvepb.Settings, error) {
	out := &varvepb.Settings{KeepVersions: s.KeepVersions, QuotaBytes: s.QuotaBytes, HardCap: s.HardCap, Protected: s.Protected}
	if s.Protection != "" {
		out.Protection = &s.Protection
	}
	if s.Copies != 0 {
		out.Copies = &varvepb.Scheme{Data: 1, Parity: s.Copies - 1}
	}
	if s.Stripe != (Stripe{}) {
		out.Stripe = &varvepb.Scheme{Data: s.Stripe.Data, Parity: s.Stripe.Parity}
	}
	if s.BlockSize != 0 {
		out.BlockSize = &s.BlockSize
	}
	isNegative := func(d *time.Duration) bool { return d != nil && *d < 0 }
	if slices.ContainsFunc([]*time.Duration{s.KeepFor, s.KeepHourly, s.KeepDaily, s.KeepKeysFor}, isNegative) {
		return nil, invalid("nothing can be kept for a negative time")
	}
	out.KeepForMs, out.KeepKeysForMs = ifSet(s.KeepFor, encodeMs), ifSet(s.KeepKeysFor, encodeMs)
	out.KeepHourlyMs, out.KeepDailyMs = ifSet(s.KeepHourly, encodeMs), ifSet(s.KeepDaily, encodeMs)
	if s.MaxStagedBytes != 0 {
		out.MaxStagedBytes = &s.MaxStagedBytes
	}
	return out, nil
}

func ifSet[From, To any](value *From, convert func(From) To) *To {
	if value == nil {
		return nil
	}
	return new(convert(*value))
}

// encodeMs rounds up, since 0 has a meaning of its own.
func encodeMs(d time.Duration) uint64 {
	return (uint64(d) + uint64(time.Millisecond) - 1) / uint64(time.Millisecond)
}

// decodeMs gives the longest Duration for any time that is longer still, which is about 292 years.
func decodeMs(ms uint64) time.Duration {
	if ms > math.MaxInt64/uint64(time.Millisecond) {
		return math.MaxInt64
	}
	return time.Duration(ms) * time.Millisecond
}

func decodeNamespace(ns *varvepb.Namespace) Namespace {
	s := cmp.Or(ns.GetSettings(), &varvepb.Settings{})
	return Namespace{
		Limited: ns.Limited, Name: ns.Name, ID: ns.Id, Head: ns.Head, Leader: ns.Leader, Replicas: orEmpty(ns.Replicas), Recoveries: recoveriesOf(ns.Recoveries...),
		StagedBytes: ns.StagedBytes, UncappedBytes: ns.UncappedBytes, Files: ns.Files, Bytes: ns.Bytes, Notes: orEmpty(ns.Notes),
		ThinnedVersions: ns.ThinnedVersions,
		Oldest:          ns.Oldest, HistoricalBytes: ns.HistoricalBytes, StoredBytes: ns.StoredBytes, ReclaimableBytes: ns.ReclaimableBytes,
		RawBytes: ns.RawBytes, Snapshots: ns.Snapshots, Transactions: ns.Transactions, Branches: ns.Branches, Public: ns.Public, Mirror: decodeMirror(ns.Mirror),
		ClusterLevel: ns.ClusterLevel,
		Settings: Settings{
			Protection:     s.GetProtection(),
			Copies:         s.GetCopies().GetData() + s.GetCopies().GetParity(),
			Stripe:         Stripe{Data: s.GetStripe().GetData(), Parity: s.GetStripe().GetParity()},
			BlockSize:      s.GetBlockSize(),
			KeepVersions:   new(s.GetKeepVersions()),
			KeepFor:        new(decodeMs(s.GetKeepForMs())),
			KeepHourly:     ifSet(s.KeepHourlyMs, decodeMs),
			KeepDaily:      ifSet(s.KeepDailyMs, decodeMs),
			KeepKeysFor:    new(decodeMs(s.GetKeepKeysForMs())),
			MaxStagedBytes: s.GetMaxStagedBytes(),
			QuotaBytes:     new(s.GetQuotaBytes()),
			HardCap:        s.HardCap,
			Protected:      s.Protected,
		},
	}
}
