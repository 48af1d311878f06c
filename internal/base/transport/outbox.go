package transport

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/tidewater-imaging/varve/internal/base/recycle"
)

const (
	// maxQueuedBytes bounds what waits for a connection's writer, which may hold as much again.
	maxQueuedBytes = 4 * MaxMessageBytes
	// reservedBytes more are kept for frames with no payload, so that a full queue can still say so.
	reservedBytes = 2 << 20
	// Frames are encoded straight into borrowed chunks of at least this size, so an idle connection holds no buffer.
	chunkBytes = 64 << 10
)

var (
	errQueueFull = errors.New("the link's queue is full")
	errLinkEnded = errors.New("the link has ended")
)

// outbox queues frames for one connection. Its one writer takes all that waits and writes it at once,
// when the node's beat says so.
type outbox struct {
	beat    *beat
	lane    Lane
	waiting atomic.Bool // for the end of the beat
	wake    chan struct{}

	mu          sync.Mutex
	chunks      [][]byte
	queuedBytes int    // the capacity of chunks
	queuedID    uint64 // the highest call ID that has been queued
	takenID     uint64 // the highest that the writer has taken
	closed      bool
	due         bool // the writer will take what is queued without waiting for the beat
}

func newOutbox(b *beat, lane Lane) *outbox {
	return &outbox{beat: b, lane: lane, wake: make(chan struct{}, 1)}
}

// add encodes a frame and queues it. If it fails, no byte of the frame will be written.
func (o *outbox) add(h header, m Message) error { return o.put(h, m, false) }

// put is add for a frame that may be the last for a while, and then waits for no other.
func (o *outbox) put(h header, m Message, last bool) error {
	size, err := frameBytes(m)
	if err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return errLinkEnded
	}
	chunk := o.room(size)
	if chunk == nil {
		return errQueueFull
	}
	start := len(*chunk)
	if err := encodeFrame((*chunk)[start:start+size], h, m); err != nil {
		return err
	}
	*chunk = (*chunk)[:start+size]
	o.queuedID = max(o.queuedID, h.id)
	// More than a chunk is worth a write of its own.
	o.beat.schedule(o, o.lane == Calls && !last && o.queuedBytes <= chunkBytes)
	return nil
}

// noteOpen counts calls that have begun, or ended.
func (o *outbox) noteOpen(calls int) {
	if o.lane == Calls {
		o.beat.open.Add(int64(calls))
	}
}

// room returns the last chunk, with at least size bytes to spare, or nil if the queue is full.
func (o *outbox) room(size int) *[]byte {
	limit := maxQueuedBytes
	if size == headerBytes {
		limit += reservedBytes
	}
	if last := len(o.chunks) - 1; last >= 0 && o.queuedBytes <= limit && cap(o.chunks[last])-len(o.chunks[last]) >= size {
		return &o.chunks[last]
	}
	if size = recycle.Capacity(max(size, chunkBytes)); o.queuedBytes+size > limit {
		return nil
	}
	chunk := recycle.Get(size)[:0]
	o.queuedBytes += cap(chunk)
	o.chunks = append(o.chunks, chunk)
	return &o.chunks[len(o.chunks)-1]
}

func (o *outbox) wakeWriter() {
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

// writeTo is the writer. It returns when a write fails or the outbox is closed.
func (o *outbox) writeTo(conn io.Writer) error {
	var batch, vector [][]byte
	var unwritten net.Buffers
	for {
		<-o.wake
		o.mu.Lock()
		if o.closed {
			o.mu.Unlock()
			return errLinkEnded
		}
		batch, o.chunks = o.chunks, batch[:0]
		o.queuedBytes, o.takenID = 0, o.queuedID
		o.due = false
		o.mu.Unlock()

		if len(batch) > 0 {
			o.beat.written.Add(1)
		}
		// Writing consumes the slices that it is given, and the pool needs them whole.
		vector = append(vector[:0], batch...)
		unwritten = vector
		if _, err := unwritten.WriteTo(conn); err != nil {
			return err
		}
		for _, chunk := range batch {
			recycle.Put(chunk)
		}
		clear(batch)
	}
}

// close drops what is queued. No byte of a call whose ID is above takenID was or will be written.
func (o *outbox) close() (takenID uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed, o.chunks, o.queuedBytes = true, nil, 0
	o.wakeWriter()
	return o.takenID
}

func (o *outbox) isEmpty() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.chunks) == 0
}
