package read

import (
	"context"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
)

const (
	// AheadBytes is how far a download keeps ahead of its reader: enough to hide the stores' delay, and little enough to stay in the processor's cache.
	AheadBytes    = 4 * block.SliceBytes
	fetchesAtOnce = 16
	// UnheldTimeout is when one that has no hold on its version fetches all the rest, before it can be collected.
	UnheldTimeout = time.Second
)

// Send writes the range to w. It writes no byte before the piece that it lies in is verified.
func (d *Download) Send(ctx context.Context, w io.Writer) (err error) {
	if d.whole != nil || d.fitsCache() {
		err = d.sendCached(ctx, w)
	} else {
		err = d.sendPieces(ctx, w)
	}
	d.failed = err != nil
	return err
}

func (d *Download) sendPieces(ctx context.Context, w io.Writer) error {
	if len(d.first.Places) <= 1 && d.Length <= block.SliceBytes {
		return d.eachPiece(ctx, func(p piece) error { return d.sendAlone(ctx, p, w) })
	}
	return d.sendAhead(ctx, w)
}

// Wanted reports whether others are going without the memory that downloads hold. A door then drops a reader that has stalled.
func (d *Download) Wanted() bool { return d.rd.limits.Fetched.Wanted() || d.rd.limits.Buffers.Wanted() }

// borrow keeps within the flow's share, so that its slow readers hold up no other's.
func (d *Download) borrow(ctx context.Context, bytes int) ([]byte, error) {
	if err := d.rd.limits.Fetched.Take(ctx, d.flow, int64(bytes), admit.MemoryTimeout); err != nil {
		return nil, err
	}
	data, err := d.rd.limits.Borrow(ctx, d.rd.limits.Buffers, bytes)
	if err != nil {
		d.rd.limits.Fetched.Give(d.flow, int64(bytes))
	}
	return data, err
}

func (d *Download) giveBack(data []byte) {
	d.rd.limits.Buffers.Put(data)
	d.rd.limits.Fetched.Give(d.flow, int64(len(data)))
}

func (d *Download) sendAlone(ctx context.Context, p piece, w io.Writer) error {
	data, err := d.borrow(ctx, p.bytes)
	if err != nil {
		return err
	}
	defer d.giveBack(data)
	if err := d.read(ctx, p, data); err != nil {
		return err
	}
	_, err = w.Write(data)
	return err
}

// readAhead fetches a download's pieces side by side, and hands them over in order.
type readAhead struct {
	*Download
	window   *semaphore.Weighted
	fetching errgroup.Group
	fetches  chan fetch
}

// fetch is a piece on its way from the stores.
type fetch struct {
	data []byte
	// probe says that it is only to be read, and not sent.
	probe bool
	// weight is what it has taken of the window.
	weight int64
	done   chan error
}

// weightOf counts a tiny piece as more than its bytes, and lets a block that has no slices pass.
func weightOf(bytes int) int64 { return int64(min(max(bytes, AheadBytes/fetchesAtOnce), AheadBytes)) }

func (d *Download) sendAhead(ctx context.Context, w io.Writer) (err error) {
	// The most pieces that a download can have which fits at once, and room for them however small some are.
	const mostPieces = atOnceBytes/block.SliceBytes + 2*atOnceBlocks + block.MaxWidth
	const restBytes = mostPieces * block.SliceBytes
	a := &readAhead{Download: d, window: semaphore.NewWeighted(AheadBytes + restBytes), fetches: make(chan fetch, mostPieces)}
	a.fetching.SetLimit(fetchesAtOnce)
	a.window.TryAcquire(restBytes)
	if d.atOnce {
		defer time.AfterFunc(UnheldTimeout, func() { a.window.Release(restBytes) }).Stop()
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var aheadErr error
	go func() {
		defer close(a.fetches)
		aheadErr = d.eachPiece(ctx, func(p piece) error { return a.startSlices(ctx, p) })
	}()
	for f := range a.fetches {
		if fetchErr := <-f.done; err == nil {
			err = fetchErr
		}
		if err == nil && !f.probe {
			_, err = w.Write(f.data)
		}
		if err != nil {
			stop(err)
		}
		d.giveBack(f.data)
		a.window.Release(f.weight)
	}
	if err != nil {
		return err
	}
	return aheadErr
}

// startSlices cuts a piece where its block's slices end.
func (a *readAhead) startSlices(ctx context.Context, rest piece) error {
	started, err := a.startAcross(ctx, rest)
	if started || err != nil {
		return err
	}
	if err := a.startProbes(ctx, rest); err != nil {
		return err
	}
	for rest.bytes > 0 {
		p := rest
		if block.Sliced(p.place) {
			p.bytes = min(p.bytes, block.SliceBytes-p.offset%block.SliceBytes)
		}
		if err := a.start(ctx, p, false); err != nil {
			return err
		}
		rest = rest.after(p.bytes)
	}
	return nil
}

// startProbes reads a byte from each later shard of the download's first piece. A reply that has begun can only break
// off, so this is what lets a block that has lost too many shards fail with its reason.
func (a *readAhead) startProbes(ctx context.Context, p piece) error {
	if p.fileOffset != a.Offset || !block.Sliced(p.place) {
		return nil
	}
	shardBytes := block.ShardBytes(p.place.Pack.Scheme, int(p.place.Pack.Size))
	for skip := shardBytes - (int(p.place.Offset)+p.offset)%shardBytes; skip < p.bytes; skip += shardBytes {
		probe := p.after(skip)
		probe.bytes = 1
		if err := a.start(ctx, probe, true); err != nil {
			return err
		}
	}
	return nil
}

func (p piece) after(bytes int) piece {
	return piece{p.place, p.fileOffset + uint64(bytes), p.offset + bytes, p.bytes - bytes}
}

func (a *readAhead) start(ctx context.Context, p piece, probe bool) error {
	if err := a.window.Acquire(ctx, weightOf(p.bytes)); err != nil {
		return err
	}
	data, err := a.borrow(ctx, p.bytes)
	if err != nil {
		return err
	}
	a.launch(fetch{data: data, probe: probe, weight: weightOf(p.bytes)}, func() error { return a.read(ctx, p, data) })
	return nil
}

func (a *readAhead) launch(f fetch, read func() error) {
	f.done = make(chan error, 1)
	a.fetches <- f
	a.fetching.Go(func() error {
		f.done <- read()
		return nil
	})
}
