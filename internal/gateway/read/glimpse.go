package read

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A fresh answer takes two round trips, of which the second only confirms what the leader's rows said after the first. So a gateway
// with time to spare also asks for that word by itself, and has the stores read meanwhile. The bytes are used if the confirmed answer
// names the same block in the same place. Until then nothing is reported, since the place may never have been the file's (journal 381).

const (
	// A glimpse reads no more than glimpseBytes, and a gateway has no more than maxGlimpses. They need no share of its memory.
	glimpseBytes = 128 << 10
	maxGlimpses  = 64
	// A read waits only so long for one, or a block that is out of reach would take twice as long to fail.
	glimpseTimeout = 200 * time.Millisecond
)

// glimpse is a read from a place that is not confirmed.
type glimpse struct {
	cancel context.CancelFunc
	// placed is closed once piece is set, or will never be. Likewise done, for data.
	placed, done chan struct{}
	piece
	data   []byte
	missed []*blockpb.Shard
}

// startGlimpse does nothing for a gateway that is short of something, or for a ref whose answer takes one round trip anyway.
func (d *Download) startGlimpse(ctx context.Context, file *pb.Locate) {
	rd, ref := d.rd, d.address.Ref
	if file.KnownVersion != 0 || file.Length > glimpseBytes || !rd.namespaces.MayGlimpse(d.ns, ref) || !rd.glimpses.TryAcquire(1) {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	g, ns := &glimpse{cancel: cancel, placed: make(chan struct{}), done: make(chan struct{})}, d.ns
	d.glimpse = g
	query := &pb.Query{Ref: ref, Op: &pb.Query_Locate{Locate: file.CloneVT()}}
	go func() {
		defer rd.glimpses.Release(1)
		defer close(g.done)
		g.piece = onlyPiece(rd.meta.Glimpse(ns, query).GetLocated())
		close(g.placed)
		if g.bytes == 0 || ctx.Err() != nil {
			return
		}
		data := make([]byte, g.bytes)
		read, missed := rd.packs.ReadUnconfirmed(ctx, ns.Id, g.place, g.offset, data)
		if read {
			g.missed = missed
			g.data = data
		}
	}()
}

// onlyPiece has no bytes unless what was found is a small part of one block. A block that fits the cache is taken whole.
func onlyPiece(found *pb.Located) piece {
	if len(found.GetPlaces()) != 1 || found.Length > glimpseBytes {
		return piece{}
	}
	place := found.Places[0]
	if place.Block.Size <= maxCachedBytes {
		return piece{place: place, bytes: int(place.Block.Size)}
	}
	return piece{place: place, offset: int(found.Offset - found.PlacesOffset), bytes: int(found.Length)}
}

// takeGlimpse reports whether a glimpse has given the bytes of a piece whose place is confirmed.
func (d *Download) takeGlimpse(p piece, data []byte) bool {
	g := d.glimpse
	if g == nil {
		return false
	}
	select {
	case <-g.placed:
	default: // It is later than the answer that it was to be ahead of.
		g.cancel()
		return false
	}
	skip := p.offset - g.offset
	if g.bytes == 0 || skip < 0 || skip+len(data) > g.bytes || !proto.Equal(g.place, p.place) {
		return false
	}
	select {
	case <-g.done:
	case <-time.After(glimpseTimeout):
		g.cancel()
		return false
	}
	for _, shard := range g.missed {
		d.rd.packs.Blame(d.ns.Id, p.place.Pack, shard)
	}
	return g.data != nil && copy(data, g.data[skip:]) == len(data)
}

func (g *glimpse) end() {
	if g != nil {
		g.cancel()
	}
}
