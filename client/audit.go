package client

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// auditTimeout is how long a gateway that still shows signs of life may take over an audit.
const auditTimeout = 24 * time.Hour

// Audit is a recount of a namespace, and its comparison with the disks.
type Audit struct {
	// Clean says that the counts agree, and that every shard that a row names is there.
	Clean bool `json:"clean"`
	// Faults are the first of FaultCount, in words.
	Faults     []string `json:"faults"`
	FaultCount uint64   `json:"fault_count"`
	// Notes are no fault: garbage not yet collected, and nodes that did not answer and that no row names.
	Notes  []string `json:"notes"`
	Head   uint64   `json:"head"`
	Files  uint64   `json:"files"`
	Blocks uint64   `json:"blocks"`
	Packs  uint64   `json:"packs"`
	// Shards are those that rows name.
	Shards        uint64 `json:"shards"`
	ShardBytes    uint64 `json:"shard_bytes"`
	MissingShards uint64 `json:"missing_shards"`
	// GarbageShards are on the disks, the trash included, and no row names them.
	GarbageShards uint64 `json:"garbage_shards"`
	GarbageBytes  uint64 `json:"garbage_bytes"`
}

// Audit changes nothing, and may take minutes. An audit that finds faults is no error.
func (c *Client) Audit(ctx context.Context, namespace string) (Audit, error) {
	return c.AuditWith(ctx, namespace, AuditOptions{})
}

// QuickAudit is Audit, but the stores go by listings of their folders. It finds a shard that has gone, and not one whose bytes are spoiled.
func (c *Client) QuickAudit(ctx context.Context, namespace string) (Audit, error) {
	return c.AuditWith(ctx, namespace, AuditOptions{Quick: true})
}

// AuditOptions choose the kind of an audit.
type AuditOptions struct {
	// Quick makes it a QuickAudit.
	Quick bool
	// Resume goes on with the last one of that kind, if its context ended and the cluster still keeps it. Otherwise it begins anew.
	Resume bool
}

// AuditWith is Audit with options.
func (c *Client) AuditWith(ctx context.Context, namespace string, options AuditOptions) (Audit, error) {
	if err := names.CheckNamespace(namespace); err != nil {
		return Audit{}, err
	}
	body, err := (&varvepb.AuditRequest{Namespace: namespace, Quick: options.Quick, Resume: options.Resume}).MarshalVT()
	if err != nil {
		return Audit{}, localFailure(err).err
	}
	var out varvepb.AuditResponse
	err = c.anywhere().read(ctx, func(gateway route) *failure {
		w := c.watch(ctx, gateway)
		w.relax(3, 1+auditTimeout/c.config.AnswerTimeout)
		return c.exchange(w, "/v1/Audit", body, &out)
	})
	if err != nil {
		return Audit{}, err
	}
	return Audit{
		Clean: out.Clean, Faults: orEmpty(out.Faults), FaultCount: out.FaultCount, Notes: orEmpty(out.Notes),
		Head: out.Head, Files: out.Files, Blocks: out.Blocks, Packs: out.Packs, Shards: out.Shards, ShardBytes: out.ShardBytes,
		MissingShards: out.MissingShards, GarbageShards: out.GarbageShards, GarbageBytes: out.GarbageBytes,
	}, nil
}
