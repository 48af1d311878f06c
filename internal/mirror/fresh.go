package mirror

import (
	"crypto/sha256"
	"encoding/hex"
	"sync"
)

// mostFreshBytes bounds the memory of one pass. Blocks beyond it are asked for as any others.
const mostFreshBytes = 64 << 20

// freshBlocks came with the pages of a branch's feed, and so are there even if their files have been replaced since.
type freshBlocks struct {
	byHash sync.Map
	bytes  int
}

// add is for one goroutine. The receiver may be nil.
func (f *freshBlocks) add(blocks [][]byte) {
	for _, data := range blocks {
		if f != nil && f.bytes+len(data) <= mostFreshBytes {
			hash := sha256.Sum256(data)
			f.byHash.Store(hex.EncodeToString(hash[:]), data)
			f.bytes += len(data)
		}
	}
}

// find is nil for a block that has not come.
func (f *freshBlocks) find(hash string) []byte {
	if f == nil {
		return nil
	}
	found, _ := f.byHash.Load(hash)
	data, _ := found.([]byte)
	return data
}
