package ledger

import (
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"github.com/tidewater-imaging/varve/internal/base/hugepages"
)

const (
	regionBytes = 64 << 20
	lineBytes   = 64
)

// memory lies outside Go's heap, where the collector would let garbage gather in proportion to it. It lasts as long as its Ledger.
type memory struct {
	mu     sync.Mutex
	unused []byte
}

// allot returns so many zero items, which must hold no pointers.
func allot[Item any](m *memory, count int) []Item {
	var item Item
	bytes := m.take((count*int(unsafe.Sizeof(item)) + lineBytes - 1) &^ (lineBytes - 1))
	return unsafe.Slice((*Item)(unsafe.Pointer(unsafe.SliceData(bytes))), count)
}

func (m *memory) take(bytes int) (taken []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.unused) < bytes {
		region, err := syscall.Mmap(-1, 0, max(bytes, regionBytes), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
		if err != nil {
			panic("the ledger is out of memory: " + err.Error())
		}
		hugepages.Advise(region)
		runtime.AddCleanup(m, func(region []byte) { _ = syscall.Munmap(region) }, region)
		m.unused = region
	}
	taken, m.unused = m.unused[:bytes], m.unused[bytes:]
	return taken
}

// chunkItems is the least that is allotted at a time.
const chunkItems = 1024

// pile holds items that never move, by numbers that count from 1.
type pile[Item any] struct {
	chunks []*[chunkItems]Item
	last   *[chunkItems]Item
	count  uint32
}

func (p *pile[Item]) at(number uint32) *Item {
	return &p.chunks[(number-1)/chunkItems][(number-1)%chunkItems]
}

func (p *pile[Item]) add(m *memory, item Item) (number uint32) {
	if p.count%chunkItems == 0 {
		p.last = (*[chunkItems]Item)(allot[Item](m, chunkItems))
		p.chunks = append(p.chunks, p.last)
	}
	p.last[p.count%chunkItems] = item
	p.count++
	return p.count
}
