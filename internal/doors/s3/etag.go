package s3

import (
	"crypto/md5"
	"hash"
	"slices"
	"sync"
)

// inlineBytes of an object are hashed as they are read, so that a small one needs no copy.
const inlineBytes = 1 << 20

// etagHash is an object's MD5. That is the slowest step of a large upload, so there it runs beside the reading of the next bytes.
type etagHash struct {
	state          hash.Hash
	seen           int
	filling, spare []byte
	working        sync.WaitGroup
}

func newEtagHash() *etagHash { return &etagHash{state: md5.New()} }

func (h *etagHash) add(data []byte) {
	if h.seen += len(data); h.seen <= inlineBytes {
		h.state.Write(data)
		return
	}
	if len(h.filling)+len(data) > cap(h.filling) {
		h.working.Wait()
		full := h.filling
		h.filling, h.spare = slices.Grow(h.spare[:0], readBytes), full
		h.working.Go(func() { h.state.Write(full) })
	}
	h.filling = append(h.filling, data...)
}

func (h *etagHash) sum() []byte {
	h.working.Wait()
	h.state.Write(h.filling)
	h.filling = nil
	return h.state.Sum(nil)
}
