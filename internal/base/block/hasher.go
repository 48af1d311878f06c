package block

import (
	"crypto/sha256"
	"hash"
	"sync"

	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// Hasher hashes a block behind whoever is filling its buffer. SHA-256 takes longer than any other step that a large
// block goes through, so it should not also wait for the last byte. The zero Hasher is ready, and is for one goroutine.
type Hasher struct {
	working sync.WaitGroup

	mu      sync.Mutex
	filled  []byte
	running bool

	state       hash.Hash
	hashed      int
	sliceHashes []byte
}

// Follow says that the block begins with these bytes, which must not change until Describe or Stop has returned.
func (h *Hasher) Follow(filled []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.filled = filled; !h.running {
		h.running = true
		h.working.Go(h.catchUp)
	}
}

func (h *Hasher) catchUp() {
	for {
		h.mu.Lock()
		filled := h.filled
		behind := h.hashed < len(filled)
		h.running = behind
		h.mu.Unlock()
		if !behind {
			return
		}
		h.advance(filled)
	}
}

// advance goes as far as the end of a slice, and hashes that while SHA-256 has left it in the cache.
func (h *Hasher) advance(filled []byte) {
	if h.state == nil {
		h.state = sha256.New()
	}
	start := h.hashed - h.hashed%SliceBytes
	end := min(len(filled), start+SliceBytes)
	h.state.Write(filled[h.hashed:end])
	if h.hashed = end; end == start+SliceBytes {
		h.addSlice(filled[start:end])
	}
}

func (h *Hasher) addSlice(data []byte) {
	hash := HashSlice(data)
	h.sliceHashes = append(h.sliceHashes, hash[:]...)
}

// Stop returns once the buffer is no longer being read.
func (h *Hasher) Stop() {
	h.mu.Lock()
	h.filled = nil
	h.mu.Unlock()
	h.working.Wait()
}

// Describe returns the hashes of the whole block, which must not be empty.
func (h *Hasher) Describe(data []byte) *blockpb.Block {
	for h.Stop(); h.hashed < len(data); {
		h.advance(data)
	}
	b := &blockpb.Block{Sha256: h.state.Sum(nil), Size: uint32(len(data))}
	if len(data) > SliceBytes {
		if rest := len(data) % SliceBytes; rest > 0 {
			h.addSlice(data[len(data)-rest:])
		}
		b.SliceHashes = h.sliceHashes
	}
	return b
}
