package confirm

import (
	"context"
	"sync/atomic"

	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

// The stores are asked about stepBytes at a time. The first step is read at full speed, so that nobody waits longer for an everyday move.
const stepBytes = 4 << 30

// progress is how far the first reading of a waiting commit has got.
type progress struct {
	host.VerifyRequest
	// bytes is the size of the packs that have been read.
	bytes atomic.Uint64
}

// readInSteps counts as it goes, since a page can name 64 GiB.
func (w *walk) readInSteps(ctx context.Context, all []*blockpb.Pack) (standings []packs.Standing) {
	for len(all) > 0 {
		count, bytes := 0, uint64(0)
		for ; count < len(all) && bytes < stepBytes; count++ {
			bytes += uint64(all[count].Size)
		}
		p := w.progress
		reading := &storepb.LongReading{Lease: p.Lease, AskedIndex: p.AskedIndex, Paced: p.bytes.Load() >= stepBytes}
		standings, all = append(standings, w.Packs.ReadFor(ctx, reading, w.ns.Id, all[:count])...), all[count:]
		p.bytes.Add(bytes)
	}
	return standings
}

// follow has ReadBytes count a reading, until the function that it returns is called.
func (l *Leader) follow(q host.VerifyRequest) (_ *progress, done func()) {
	p := &progress{VerifyRequest: q}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reading[p] = struct{}{}
	return p, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.reading, p)
	}
}

// ReadBytes returns, by namespace, how much the stores have read so far for the commits that wait for that.
func (l *Leader) ReadBytes() map[uint64]uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	read := map[uint64]uint64{}
	for p := range l.reading {
		read[p.Group] += p.bytes.Load()
	}
	return read
}
