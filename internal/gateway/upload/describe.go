package upload

import (
	"crypto/sha256"

	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// Describe reads a file to its end, and returns the blocks that an upload would cut it into. It stores nothing.
func Describe(path string, content Content, blockBytes int) (blocks []*blockpb.Block, _ error) {
	buffer, hash := recycle.Get(32<<10), sha256.New()
	defer recycle.Put(buffer)
	for size := 0; len(blocks) <= namespace.MaxFileBlocks; {
		n, ended, err := fill(content, buffer[:min(len(buffer), blockBytes-size)])
		if err != nil {
			return nil, err
		}
		hash.Write(buffer[:n])
		if size += n; size == blockBytes || ended && size > 0 {
			blocks, size = append(blocks, &blockpb.Block{Sha256: hash.Sum(nil), Size: uint32(size)}), 0
			hash.Reset()
		}
		if ended {
			skipped := content.Skipped()
			if skipped == nil {
				return blocks, nil
			}
			blocks = append(blocks, skipped)
		}
	}
	return nil, errManyBlocks(path)
}
