package read

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

// This file is how a download fetches a block that has a store away: whole, if the gateway has memory to spare (packs/across.go).

// acrossWeight lets one such block be fetched while another is sent.
const acrossWeight = AheadBytes / 2

// startAcross reports false if the piece is to be fetched in slices.
func (a *readAhead) startAcross(ctx context.Context, p piece) (started bool, _ error) {
	if p.bytes != int(p.place.Block.Size) || !a.rd.packs.BestReadAcross(p.place) {
		return false, nil
	}
	if err := a.window.Acquire(ctx, acrossWeight); err != nil {
		return false, err
	}
	data := a.borrowSpare(ctx, p.bytes)
	if data == nil {
		a.window.Release(acrossWeight)
		return false, nil
	}
	a.launch(fetch{data: data, weight: acrossWeight}, func() error { return a.readAcross(ctx, p, data) })
	return true, nil
}

// borrowSpare returns nil unless the flow would still have room for as much again. Its reader may be slow, and hold the block for long.
func (d *Download) borrowSpare(ctx context.Context, bytes int) []byte {
	shares := d.rd.limits.Fetched
	if d.Wanted() || shares.Room(d.flow) < 2*int64(bytes) || shares.Take(ctx, d.flow, int64(bytes), 0) != nil {
		return nil
	}
	data, lent := d.rd.limits.Buffers.TryGet(bytes)
	if !lent {
		shares.Give(d.flow, int64(bytes))
	}
	return data
}

func (d *Download) readAcross(ctx context.Context, p piece, data []byte) error {
	if d.rd.packs.ReadAcross(ctx, d.ns.Id, p.place, data) {
		return nil
	}
	for offset := 0; offset < len(data); offset += block.SliceBytes {
		slice := p.after(offset)
		slice.bytes = min(slice.bytes, block.SliceBytes)
		if err := d.read(ctx, slice, data[offset:][:slice.bytes]); err != nil {
			return err
		}
	}
	return nil
}
