package harness

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Fetch reads all of one of a pack's shards, against its checksums, from the very disk that gave the receipt.
func (p *Peer) Fetch(ctx context.Context, namespace uint64, pack *blockpb.Pack, shard *blockpb.Shard) ([]byte, error) {
	want, from := p.ShardOf(namespace, pack, shard), transport.Peer{Node: shard.Node, Incarnation: shard.Incarnation}
	page, err := p.stores.List(ctx, from, want.Name, 1)
	if err == nil && (len(page) == 0 || page[0].Name != want.Name || page[0].Trashed) {
		err = errors.New("it is not there")
	}
	var data []byte
	if err == nil {
		data = make([]byte, page[0].Bytes)
		err = p.stores.Get(ctx, from, want.Name, 0, data)
	}
	if err != nil {
		return nil, fmt.Errorf("shard %v on disk %d of %s: %w", want.Name, shard.Incarnation, want.Node, err)
	}
	return data, nil
}

// PlacesOn is Places by one replica's own rows, at a version.
func (p *Peer) PlacesOn(ctx context.Context, replica, namespace, version uint64, path string) ([]*blockpb.Place, error) {
	query := &pb.Query{Ref: fmt.Sprint("v", version), Op: &pb.Query_Locate{Locate: &pb.Locate{Path: path, Length: math.MaxInt64}}}
	answer, err := p.meta.QueryReplica(ctx, p.maps.Map().NamespaceByID(namespace), replica, query)
	if err == nil && answer.GetLocated() == nil {
		err = fmt.Errorf("it answers %v", answer)
	}
	return answer.GetLocated().GetPlaces(), err
}
