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
	chunkBytes    = 64 << 10
	maxOfferBytes = 128 << 10
)

var (
	errQueueFull = errors.New("the link's queue is full")
	errLinkEnded = errors.New("the link has ended")
)

// outbox queues frames for one connection. When the node's beat says so, all that waits is written at once: by whoever
// flushes it, if that needs no wait, and else by the connection's writer. To wake that costs as much as a write (journal 145).
type outbox struct {
	beat    *beat
	lane    Lane
	waiting atomic.Bool // for the end of the beat
	wrote   atomic.Bool // since the sweep last asked
	wake    chan struct{}

	// writing is held from taking chunks until they are written, and guards the next two.
	writing sync.Mutex
	offer   func(data []byte) (whole bool) // nil unless the connection is an offerer
	behind  bool                           // the connection holds the rest of an offer

	mu          sync.Mutex
	chunks      [][]byte
	queuedBytes int    // the capacity of chunks
	queuedID    uint64 // the highest call ID that has been queued
	takenID     uint64 // the highest that the writer has taken
	closed      bool
	due         bool // the writer will take what is queued without waiting for the beat
}

// offerer is a connection that may have a write which never waits. If that leaves a rest, the next call must be Write.
type offerer interface {
	Offerer() func(data []byte) (whole bool)
}

func newOutbox(b *beat, lane Lane) *outbox {
	return &outbox{beat: b, lane: lane, wake: make(chan struct{}, 1)}
}

// add encodes a frame and queues it. If it fails, no byte of the frame will be written.
func (o *outbox) add(h header, m Message) error {
	due, err := o.put(h, m, o.usualHaste())
	if due {
		o.wakeWriter()
	}
	return err
}

// put is add for a caller that flushes the outbox if it is due.
func (o *outbox) put(h header, m Message, when haste) (due bool, err error) {
	size, err := frameBytes(m)
	if err != nil {
		return false, err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return false, errLinkEnded
	}
	chunk := o.room(size)
	if chunk == nil {
		return false, errQueueFull
	}
	start := len(*chunk)
	if err := encodeFrame((*chunk)[start:start+size], h, m); err != nil {
		return false, err
	}
	*chunk = (*chunk)[:start+size]
	o.queuedID = max(o.queuedID, h.id)
	// More than a chunk is worth a write of its own.
	if o.queuedBytes > chunkBytes {
		when = atOnce
	}
	return o.beat.schedule(o, when), nil
}

func (o *outbox) usualHaste() haste {
	if o.lane == Calls {
		return onBeat
	}
	return atOnce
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

// flush has what is queued written. It never waits.
func (o *outbox) flush() {
	if !o.writing.TryLock() {
		o.wakeWriter()
		return
	}
	defer o.writing.Unlock()
	o.mu.Lock()
	if o.offer == nil || o.behind || o.closed || len(o.chunks) > 1 || o.queuedBytes > maxOfferBytes {
		o.mu.Unlock()
		o.wakeWriter()
		return
	}
	var room [1][]byte
	for _, chunk := range o.takeAndUnlock(room[:0]) {
		if o.behind = !o.offer(chunk); o.behind {
			o.wakeWriter()
		}
		recycle.Put(chunk)
	}
}

func (o *outbox) takeAndUnlock(batch [][]byte) [][]byte {
	defer o.mu.Unlock()
	if len(o.chunks) > 0 {
		o.beat.written.Add(1)
		o.wrote.Store(true)
	}
	batch = append(batch, o.chunks...)
	clear(o.chunks)
	o.chunks, o.queuedBytes, o.takenID, o.due = o.chunks[:0], 0, o.queuedID, false
	return batch
}

// writeTo is the writer. It returns when a write fails or the outbox is closed.
func (o *outbox) writeTo(conn io.Writer) (err error) {
	if quick, ok := conn.(offerer); ok {
		o.writing.Lock()
		o.offer = quick.Offerer()
		o.writing.Unlock()
	}
	w := writer{outbox: o, conn: conn}
	for err == nil {
		<-o.wake
		err = w.write()
	}
	return err
}

type writer struct {
	*outbox
	conn          io.Writer
	batch, vector [][]byte
	unwritten     net.Buffers
}

func (w *writer) write() (err error) {
	w.writing.Lock()
	defer w.writing.Unlock()
	defer func() { w.behind = err != nil }() // Nothing may follow a write that has failed.
	if w.behind {
		if _, err := w.conn.Write(nil); err != nil {
			return err
		}
	}
	if w.mu.Lock(); w.closed {
		w.mu.Unlock()
		return errLinkEnded
	}
	w.batch = w.takeAndUnlock(w.batch[:0])
	// Writing consumes the slices that it is given, and the pool needs them whole.
	w.vector = append(w.vector[:0], w.batch...)
	w.unwritten = w.vector
	if _, err := w.unwritten.WriteTo(w.conn); err != nil {
		return err
	}
	for _, chunk := range w.batch {
		recycle.Put(chunk)
	}
	clear(w.batch)
	return nil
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
