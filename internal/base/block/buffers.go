package block

import (
	"container/list"
	"context"
	"math/bits"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/poison"
)

const (
	minBufferBytes = 512
	// Buffers up to this size have a queue of their own, and a share of the pool that larger ones leave free.
	// Slices count as larger, since slow downloads could fill any share with them.
	smallBufferBytes = SliceBytes - 1
	smallShare       = 16
	// Sizes are rounded up to one of 2^sizeStepBits steps between powers of two, so that buffers get reused.
	sizeStepBits = 3
	maxWaiters   = 8192
)

// Buffers is a bounded pool. The buffers in use and those kept for reuse together never pass its limit.
type Buffers struct {
	limitBytes int

	mu           sync.Mutex
	lent         map[*byte][]byte // by first byte, since a buffer may come back resliced
	kept         map[int][][]byte // by size
	keptBytes    int
	small, large bufferQueue
}

// bufferQueue is the part of the pool that serves one kind of size, first come first served.
type bufferQueue struct {
	lentBytes int
	waiters   list.List // of *bufferWaiter
}

type bufferWaiter struct {
	size    int
	granted chan []byte // nil stands for the right to allocate
}

// NewBuffers returns an empty pool.
func NewBuffers(limitBytes int64) *Buffers {
	return &Buffers{limitBytes: int(limitBytes), lent: map[*byte][]byte{}, kept: map[int][][]byte{}}
}

// Get returns n bytes of arbitrary content, once it is the caller's turn and there is room. It fails
// with errs.Overloaded if ctx ends first or n can never fit. Callers that wait here while they hold
// another buffer of this pool can block each other until their contexts end.
func (b *Buffers) Get(ctx context.Context, n int) ([]byte, error) {
	if buffer, ok := b.TryGet(n); ok {
		return buffer, nil
	}
	if n < 0 || n > b.limitBytes {
		return nil, errs.New(errs.Overloaded, "%d bytes can never fit in this node's %d bytes of buffers", n, b.limitBytes)
	}
	waiter := &bufferWaiter{size: b.roundUp(n), granted: make(chan []byte, 1)}
	queue := b.queueFor(waiter.size)

	b.mu.Lock()
	if queue.waiters.Len() >= maxWaiters {
		b.mu.Unlock()
		return nil, errs.New(errs.Overloaded, "too many requests are waiting for this node's memory")
	}
	element := queue.waiters.PushBack(waiter)
	b.serveWaiters()
	b.mu.Unlock()

	select {
	case buffer := <-waiter.granted:
		return b.lend(buffer, waiter.size)[:n], nil
	case <-ctx.Done():
	}
	b.mu.Lock()
	queue.waiters.Remove(element)
	b.serveWaiters() // those behind it may fit
	b.mu.Unlock()
	select {
	case buffer := <-waiter.granted:
		return b.lend(buffer, waiter.size)[:n], nil
	default:
		return nil, errs.New(errs.Overloaded, "this node has no memory free for %d bytes", n)
	}
}

// TryGet is Get without the wait.
func (b *Buffers) TryGet(n int) ([]byte, bool) {
	if n == 0 {
		return []byte{}, true
	}
	if n < 0 || n > b.limitBytes {
		return nil, false
	}
	size := b.roundUp(n)
	b.mu.Lock()
	if b.queueFor(size).waiters.Len() > 0 || !b.fits(size) {
		b.mu.Unlock()
		return nil, false
	}
	buffer := b.take(size)
	b.mu.Unlock()
	return b.lend(buffer, size)[:n], true
}

// Put takes back what Get returned, or any reslice of it from its start. It ignores nil, and panics on
// a buffer that is not on loan, since two users of one buffer would store each other's bytes.
func (b *Buffers) Put(buffer []byte) {
	if cap(buffer) == 0 {
		return
	}
	first := &buffer[:1][0]
	poison.Fill(buffer[:cap(buffer)])
	b.mu.Lock()
	defer b.mu.Unlock()
	whole, ok := b.lent[first]
	if !ok {
		panic("block: Put of a buffer that is not on loan")
	}
	delete(b.lent, first)
	b.queueFor(len(whole)).lentBytes -= len(whole)
	b.kept[len(whole)] = append(b.kept[len(whole)], whole)
	b.keptBytes += len(whole)
	b.serveWaiters()
}

// InUseBytes returns how much is on loan.
func (b *Buffers) InUseBytes() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return int64(b.small.lentBytes + b.large.lentBytes)
}

// Wanted reports whether anyone is waiting.
func (b *Buffers) Wanted() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.small.waiters.Len()+b.large.waiters.Len() > 0
}

// SizeFor returns the least that a buffer of n bytes takes of the pool.
func (b *Buffers) SizeFor(n int) int { return b.roundUp(n) }

func (b *Buffers) roundUp(n int) int {
	n = max(n, minBufferBytes)
	step := 1 << (bits.Len(uint(n)) - 1 - sizeStepBits)
	return min((n+step-1)/step*step, b.limitBytes)
}

func (b *Buffers) queueFor(size int) *bufferQueue {
	if size <= smallBufferBytes {
		return &b.small
	}
	return &b.large
}

func (b *Buffers) fits(size int) bool {
	if b.small.lentBytes+b.large.lentBytes+size > b.limitBytes {
		return false
	}
	// A lone large buffer may reach into the share of the small ones, or else it could never be had.
	return size <= smallBufferBytes || b.large.lentBytes == 0 ||
		b.large.lentBytes+size <= b.limitBytes-b.limitBytes/smallShare
}

func (b *Buffers) serveWaiters() {
	for _, queue := range [...]*bufferQueue{&b.small, &b.large} {
		for front := queue.waiters.Front(); front != nil; front = queue.waiters.Front() {
			waiter := front.Value.(*bufferWaiter)
			if !b.fits(waiter.size) {
				break
			}
			queue.waiters.Remove(front)
			waiter.granted <- b.take(waiter.size)
		}
	}
}

// take accounts for a buffer that fits. It returns a kept one, or else makes room and returns nil.
func (b *Buffers) take(size int) []byte {
	size = b.nearestKept(size)
	b.queueFor(size).lentBytes += size
	if buffer := b.pop(size); buffer != nil {
		b.lent[&buffer[0]] = buffer
		return buffer
	}
	room := b.limitBytes - b.small.lentBytes - b.large.lentBytes
	for other := range b.kept {
		if b.keptBytes <= room {
			break
		}
		for b.keptBytes > room && len(b.kept[other]) > 0 {
			b.pop(other)
		}
	}
	return nil
}

// nearestKept returns the size of a kept buffer that will do for a large one, or else its own. Blocks of
// different sizes would otherwise throw away each other's memory and have their own cleared.
func (b *Buffers) nearestKept(size int) int {
	if size <= smallBufferBytes || b.large.waiters.Len() > 0 {
		return size
	}
	for near := size; near <= min(size+size/2, b.limitBytes-1) && b.fits(near); near = b.roundUp(near + 1) {
		if len(b.kept[near]) > 0 {
			return near
		}
	}
	return size
}

func (b *Buffers) pop(size int) []byte {
	stack := b.kept[size]
	if len(stack) == 0 {
		return nil
	}
	last := len(stack) - 1
	buffer := stack[last]
	stack[last] = nil
	b.kept[size] = stack[:last]
	b.keptBytes -= size
	return buffer
}

// lend finishes take outside the lock, because clearing 100 MiB of new memory takes milliseconds.
func (b *Buffers) lend(kept []byte, size int) []byte {
	if kept != nil {
		return kept
	}
	buffer := make([]byte, size)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.lent[&buffer[0]] = buffer
	return buffer
}
