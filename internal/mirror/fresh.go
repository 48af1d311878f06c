package mirror

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"

	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// mostFreshBytes bounds the memory of one pass. Blocks beyond it are asked for as any others.
const mostFreshBytes = 64 << 20

// freshBlocks came with the pages of a branch's feed, and so are there even if their files have been replaced since.
type freshBlocks struct {
	byHash sync.Map
	bytes  int
	// tickets has, by hash, what reads a block at the source without its file. From level 3 on they come in place of the bytes.
	tickets sync.Map
}

// add is for one goroutine. The receiver may be nil.
func (f *freshBlocks) add(page *pb.FeedResponse) {
	if f == nil {
		return
	}
	for _, data := range page.FreshBlocks {
		f.store(&f.byHash, fmt.Sprintf("%x", sha256.Sum256(data)), data)
	}
	for _, each := range page.Tickets {
		f.store(&f.tickets, each.Sha256, each.Ticket)
	}
}

func (f *freshBlocks) store(in *sync.Map, hash string, data []byte) {
	if f.bytes+len(data) <= mostFreshBytes {
		in.Store(hash, data)
		f.bytes += len(data)
	}
}

// redeem is nil for a block that has no ticket, or cannot be read by it. The next pass then has the file that replaced it.
func (f *freshBlocks) redeem(ctx context.Context, source *site, hash string) []byte {
	found, _ := f.tickets.Load(hash)
	ticket, has := found.([]byte)
	if !has {
		return nil
	}
	page, err := ask[pb.FeedResponse](ctx, source, "Feed", &pb.FeedRequest{Namespace: source.name, Ticket: ticket})
	if err != nil || len(page.FreshBlocks) == 0 {
		return nil
	}
	return page.FreshBlocks[0]
}

// find is nil for a block that has not come.
func (f *freshBlocks) find(hash string) []byte {
	if f == nil {
		return nil
	}
	found, _ := f.byHash.Load(hash)
	data, _ := found.([]byte)
	return data
}
