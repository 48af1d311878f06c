package gateway

import (
	"context"
	"encoding/hex"
	"math"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Stat describes a file, and where each of its blocks lies.
func (g *Gateway) Stat(ctx context.Context, r *varvepb.StatRequest) (*varvepb.StatResponse, error) {
	d, err := g.Peek(ctx, Address{Namespace: r.Namespace, Ref: r.Ref, Path: r.Path, Range: Range{Length: math.MaxUint64}})
	if err != nil {
		return nil, err
	}
	stat := &varvepb.StatResponse{File: d.File, At: d.At}
	return stat, d.eachPiece(ctx, func(p piece) error {
		b := &varvepb.Block{
			Sha256:     hex.EncodeToString(p.place.Block.Sha256),
			Size:       uint64(p.place.Block.Size),
			Protection: block.FormatScheme(p.place.Pack.Scheme),
		}
		for _, shard := range p.place.Pack.Shards {
			b.Nodes = append(b.Nodes, g.nodeName(shard.Node))
		}
		stat.Blocks = append(stat.Blocks, b)
		return nil
	})
}

// List returns one page of a listing.
func (g *Gateway) List(ctx context.Context, r *varvepb.ListRequest) (*varvepb.ListResponse, error) {
	list := &pb.List{Prefix: r.Prefix, Recursive: r.Recursive, From: r.From, Limit: r.Limit, Blocks: r.Blocks, Metadata: r.Metadata, Paths: r.Paths}
	if len(r.Paths) > 0 && (r.Prefix != "" || r.Blocks || r.Metadata) {
		return nil, errs.New(errs.Invalid, "a listing of paths takes no prefix, and gives neither blocks nor metadata")
	}
	answer, err := g.askByName(ctx, r.Namespace, &pb.Query{Ref: r.Ref, Op: &pb.Query_List{List: list}})
	if err == nil && len(r.Paths) > 0 && len(answer.GetListing().GetState()) == 0 {
		return nil, errs.New(errs.Unavailable, "a replica of %s is too old to look up a list of paths", r.Namespace)
	}
	return answer.GetListing(), err
}

// Log returns one page of commits.
func (g *Gateway) Log(ctx context.Context, r *varvepb.LogRequest) (*varvepb.LogResponse, error) {
	if names.IsTransaction(r.Ref) {
		return nil, errs.New(errs.Invalid, "a transaction has no log until it commits")
	}
	answer, err := g.askByName(ctx, r.Namespace, &pb.Query{Ref: r.Ref, Op: &pb.Query_Log{Log: &pb.Log{Path: r.Path, From: r.From, Limit: r.Limit}}})
	if answer.GetBranch() {
		return nil, errs.New(errs.Invalid, "a branch has no history of its own: a diff shows what it has changed, and its merge is one commit")
	}
	return answer.GetLog(), err
}

// Diff returns one page of the differences between two versions.
func (g *Gateway) Diff(ctx context.Context, r *varvepb.DiffRequest) (*varvepb.DiffResponse, error) {
	diff := &pb.Diff{FromRef: r.FromRef, Prefix: r.Prefix, From: r.From, Limit: r.Limit}
	answer, err := g.askByName(ctx, r.Namespace, &pb.Query{Ref: r.ToRef, Op: &pb.Query_Diff{Diff: diff}})
	return answer.GetDiff(), err
}

// ListLost returns one page of the files that have lost more than their protection covers. It takes the unmarked nodes as down.
func (g *Gateway) ListLost(ctx context.Context, r *varvepb.ListLostRequest, unmarked []uint32) (*varvepb.ListLostResponse, error) {
	answer, err := g.askByName(ctx, r.Namespace, &pb.Query{Op: &pb.Query_ListLost{ListLost: r}, Unmarked: unmarked})
	return answer.GetLost(), err
}

// FindBlocks says which blocks a publish could leave out just now. The stores read them first, so that to upload a file
// again heals it, even of damage that nobody has met yet.
func (g *Gateway) FindBlocks(ctx context.Context, r *varvepb.FindBlocksRequest) (*varvepb.FindBlocksResponse, error) {
	find := &pb.Find{Protection: r.Protection}
	for _, public := range r.Blocks {
		b, err := ParseBlock(public)
		if err != nil {
			return nil, err
		}
		find.Blocks = append(find.Blocks, b)
	}
	ns, err := g.lookup(ctx, r.Namespace)
	if err != nil {
		return nil, err
	}
	answer, err := g.askAdmitted(ctx, ns, &pb.Query{Op: &pb.Query_Find{Find: find}})
	if err != nil {
		return nil, err
	}
	sound := g.packs.Verify(ctx, ns.Id, answer.Places)
	for i, found := range answer.Found {
		if found {
			answer.Found[i], sound = sound[0], sound[1:]
		}
	}
	return &varvepb.FindBlocksResponse{Found: answer.Found}, nil
}

// ParseBlock reads a client's description of a block.
func ParseBlock(b *varvepb.Block) (*blockpb.Block, error) {
	hash, err := hex.DecodeString(b.GetSha256())
	if err != nil || len(hash) != len(block.Hash{}) || b.GetSize() == 0 || b.GetSize() > block.MaxBytes {
		return nil, errs.New(errs.Invalid, "a block has a SHA-256 in hexadecimal, and 1 to %d bytes", block.MaxBytes)
	}
	return &blockpb.Block{Sha256: hash, Size: uint32(b.Size)}, nil
}

func (g *Gateway) askByName(ctx context.Context, name string, query *pb.Query) (*pb.Answer, error) {
	ns, err := g.lookup(ctx, name)
	if err != nil {
		return nil, err
	}
	return g.askAdmitted(ctx, ns, query)
}

// CreateSnapshot gives a version a name, for good.
func (g *Gateway) CreateSnapshot(ctx context.Context, r *varvepb.CreateSnapshotRequest) (*varvepb.Outcome, error) {
	if err := names.CheckSnapshot(r.Namespace, r.Name); err != nil {
		return nil, err
	}
	create := &pb.Command_CreateSnapshot{CreateSnapshot: &pb.CreateSnapshot{Name: r.Name, Ref: r.Ref}}
	return g.decide(ctx, r.Namespace, &pb.Command{Request: r.RequestId, Op: create})
}

// DeleteSnapshot removes a snapshot. Its name stays taken.
func (g *Gateway) DeleteSnapshot(ctx context.Context, r *varvepb.DeleteSnapshotRequest) (*varvepb.Outcome, error) {
	if err := names.CheckSnapshot(r.Namespace, r.Name); err != nil {
		return nil, err
	}
	del := &pb.Command_DeleteSnapshot{DeleteSnapshot: &pb.DeleteSnapshot{Name: r.Name, SayRemoved: true}}
	ns, err := g.lookup(ctx, r.Namespace)
	if err != nil {
		return nil, err
	}
	outcome, err := g.decideIn(ctx, ns, &pb.Command{Request: r.RequestId, Op: del})
	// Whoever repeats a removal takes "not found" for its success, so that too waits for the replicas.
	if refusal := errs.From(err, errs.Unknown); err == nil || refusal.Settled && refusal.Code == errs.NotFound {
		if err := g.withdrawSnapshot(ctx, ns, r.Name, err == nil); err != nil {
			return nil, err
		}
	}
	return outcome, err
}

// ListSnapshots returns one page of a namespace's snapshots, by name.
func (g *Gateway) ListSnapshots(ctx context.Context, r *varvepb.ListSnapshotsRequest) (*varvepb.ListSnapshotsResponse, error) {
	answer, err := g.askByName(ctx, r.Namespace, &pb.Query{Op: &pb.Query_ListSnapshots{ListSnapshots: &pb.ListSnapshots{From: r.From}}})
	return answer.GetSnapshots(), err
}
