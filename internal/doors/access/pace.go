package access

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// A paper can bring more readers than all the labs together. So those who read a publication without a key share one rate at each
// gateway. They take turns in small slices, and a request that would wait long is refused.

const (
	// requestBytes is what a request counts for, whatever it is sent.
	requestBytes = 64 << 10
	sliceBytes   = 256 << 10
	// burst is how far the readers may get ahead of the rate, so that a lone one never waits.
	burst      = 250 * time.Millisecond
	longestRow = 5 * time.Second
)

type pace struct {
	bytesPerSecond int64

	mu sync.Mutex
	// paidUntil is when all that has been granted is within the rate.
	paidUntil time.Time
}

// PaceReaders sets that rate, or with 0 lifts it. It must come before the first request.
func (g *Guard) PaceReaders(bytesPerSecond int64) { g.pace.bytesPerSecond = bytesPerSecond }

// take returns how long to wait before using the bytes. It takes nothing if that is over `most`.
func (p *pace) take(bytes int, most time.Duration) (wait time.Duration, taken bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if p.paidUntil.Before(now) {
		p.paidUntil = now
	}
	wait = max(0, p.paidUntil.Sub(now)-burst)
	if wait > most {
		return wait, false
	}
	p.paidUntil = p.paidUntil.Add(time.Duration(float64(bytes) / float64(p.bytesPerSecond) * float64(time.Second)))
	return wait, true
}

const forEver = time.Duration(1<<63 - 1)

// paced leaves out a namespace that is public as a whole, which the labs' own jobs may read without a key.
func (c Caller) paced(namespace string) bool {
	return c.holder != nil && c.Anonymous() && c.guard.pace.bytesPerSecond > 0 && !c.Sees(namespace)
}

// AwaitTurn comes before a request that has been let in is served, and counts it.
func (c Caller) AwaitTurn(ctx context.Context, namespace string) error {
	c.Count(namespace, Traffic{Requests: 1})
	if !c.paced(namespace) {
		return nil
	}
	wait, taken := c.guard.pace.take(requestBytes, longestRow)
	if !taken {
		err := errs.New(errs.Overloaded, "this gateway has too many readers without an access key; try again shortly")
		err.RetryAfterMs = uint32(wait.Milliseconds())
		return err
	}
	background.Sleep(ctx, wait)
	return nil
}

// Charge is for a reply that is in memory already, and so leaves at once. Later requests wait for it.
func (c Caller) Charge(namespace string, bytes int) {
	c.Count(namespace, Traffic{SentBytes: uint64(bytes)})
	if c.paced(namespace) {
		c.guard.pace.take(bytes, forEver)
	}
}

// WritePaced sends a file's bytes as the caller's turns come.
func (c Caller) WritePaced(ctx context.Context, namespace string, w io.Writer, data []byte) (written int, err error) {
	defer func() { c.Count(namespace, Traffic{SentBytes: uint64(written)}) }()
	if !c.paced(namespace) {
		return w.Write(data)
	}
	for written < len(data) && err == nil {
		slice := data[written:min(written+sliceBytes, len(data))]
		wait, _ := c.guard.pace.take(len(slice), forEver)
		background.Sleep(ctx, wait)
		var n int
		n, err = w.Write(slice)
		written += n
	}
	return written, err
}
