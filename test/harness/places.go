package harness

import (
	"context"
	"fmt"
	"math"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Map returns the root's map as it is now.
func (p *Peer) Map(ctx context.Context) (*cluster.Map, error) {
	_, err := p.meta.Refresh(ctx)
	return p.maps.Map(), err
}

// Query asks a namespace's leader, once. Namespace must have been called for it.
func (p *Peer) Query(ctx context.Context, namespace uint64, query *pb.Query) (*pb.Answer, error) {
	answer, _, err := p.meta.Query(ctx, p.maps.Map().NamespaceByID(namespace), query)
	return answer, err
}

// Places returns where the leader says that the blocks of a file lie.
func (p *Peer) Places(ctx context.Context, namespace uint64, path string) ([]*blockpb.Place, error) {
	answer, err := p.Query(ctx, namespace, &pb.Query{Op: &pb.Query_Locate{Locate: &pb.Locate{Path: path, Length: math.MaxInt64}}})
	return answer.GetLocated().GetPlaces(), err
}

// ShardOf names one of a pack's shards, and its node.
func (p *Peer) ShardOf(namespace uint64, pack *blockpb.Pack, shard *blockpb.Shard) Shard {
	return Shard{p.maps.Map().Node(shard.Node).GetName(), block.NameOf(namespace, pack, shard)}
}

// Holds reports whether the very disk that gave the receipt has one of a pack's shards, outside its trash.
func (p *Peer) Holds(ctx context.Context, namespace uint64, pack *blockpb.Pack, shard *blockpb.Shard) (bool, error) {
	want := p.ShardOf(namespace, pack, shard)
	page, err := p.stores.List(ctx, transport.Peer{Node: shard.Node, Incarnation: shard.Incarnation}, want.Name, 1)
	if err != nil {
		return false, fmt.Errorf("disk %d of %s: %w", shard.Incarnation, want.Node, err)
	}
	return len(page) == 1 && page[0].Name == want.Name && !page[0].Trashed, nil
}

// ShardBytes returns the size of a namespace's shards on the running nodes, by the stores' own lists. The trash counts.
func (p *Peer) ShardBytes(ctx context.Context, namespace uint64) (sum int64, err error) {
	for _, node := range p.cluster.Running() {
		for from := (block.ShardName{Namespace: namespace}); from.Namespace == namespace; from.Serial++ {
			page, err := p.stores.List(ctx, p.To(node), from, shardsPerPage)
			if err != nil {
				return 0, err
			}
			if len(page) == 0 {
				break
			}
			for _, shard := range page {
				if from = shard.Name; from.Namespace == namespace {
					sum += shard.Bytes
				}
			}
		}
	}
	return sum, nil
}
