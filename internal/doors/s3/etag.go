package s3

import (
	"crypto/md5"
	"hash"
	"slices"
	"sync"
)

const (
	// inlineBytes of an object are hashed as they are read, so that a small one needs no copy.
	inlineBytes = 1 << 20
	// maxCopies of readBytes each may wait to be hashed. With fewer, the hash would stand still while its reader wakes.
	maxCopies = 3
)

// etagHash is an object's MD5. That is the slowest step of a large upload, so there it runs beside the reading of the next bytes.
// Where the upload lends its buffer, it also runs beside the storing of the block (journal 421). It is for one goroutine.
type etagHash struct {
	state hash.Hash
	seen  int
	// lent is set while the bytes that it is given stay as they are, until caughtUp says otherwise.
	lent bool
	// filling is a copy that has not been queued yet. spare takes those that have been hashed, of the `copies` that exist.
	filling []byte
	spare   chan []byte
	copies  int

	mu      sync.Mutex
	queue   []etagStep
	running bool
}

// etagStep hashes some bytes, and then says so to whoever needs to know.
type etagStep struct {
	data   []byte
	isCopy bool
	done   chan struct{}
}

func newEtagHash() *etagHash { return &etagHash{state: md5.New()} }

func (h *etagHash) add(data []byte) {
	h.seen += len(data)
	switch {
	case h.seen <= inlineBytes:
		h.state.Write(data)
	case h.lent:
		h.queueCopy()
		h.enqueue(etagStep{data: data})
	default:
		if len(h.filling)+len(data) > cap(h.filling) {
			h.queueCopy()
			h.filling = slices.Grow(h.emptyCopy(), readBytes)
		}
		h.filling = append(h.filling, data...)
	}
}

func (h *etagHash) emptyCopy() []byte {
	if h.spare == nil {
		h.spare = make(chan []byte, maxCopies)
	}
	if h.copies < maxCopies && len(h.spare) == 0 {
		h.copies++
		return nil
	}
	return (<-h.spare)[:0]
}

func (h *etagHash) queueCopy() {
	if h.filling != nil {
		h.enqueue(etagStep{data: h.filling, isCopy: true})
		h.filling = nil
	}
}

func (h *etagHash) enqueue(step etagStep) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.queue = append(h.queue, step)
	if !h.running {
		h.running = true
		go h.work()
	}
}

func (h *etagHash) work() {
	for steps := h.takeQueue(); len(steps) > 0; steps = h.takeQueue() {
		for _, step := range steps {
			if len(step.data) > 0 { // Within inlineBytes the state is the caller's.
				h.state.Write(step.data)
			}
			if step.isCopy {
				h.spare <- step.data
			}
			if step.done != nil {
				close(step.done)
			}
		}
	}
}

func (h *etagHash) takeQueue() (steps []etagStep) {
	h.mu.Lock()
	defer h.mu.Unlock()
	steps, h.queue, h.running = h.queue, nil, len(h.queue) > 0
	return steps
}

// caughtUp returns what is closed once all the bytes so far have been hashed.
func (h *etagHash) caughtUp() <-chan struct{} {
	h.queueCopy()
	done := make(chan struct{})
	h.enqueue(etagStep{done: done})
	return done
}

func (h *etagHash) sum() []byte {
	if h.seen > inlineBytes {
		<-h.caughtUp()
	}
	return h.state.Sum(nil)
}
