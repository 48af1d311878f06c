package upload

import (
	"crypto/sha256"
	"errors"
	"hash"
	"io"

	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Describer is a file's Content that notes, as it is read, the blocks that an upload cuts it into. It stores nothing.
type Describer struct {
	content    Content
	blockBytes int
	blocks     []*blockpb.Block
	hash       hash.Hash
	hashed     int
	// paused is set from an io.EOF until Skipped has said whether the file has ended.
	paused, ended bool
}

// NewDescriber takes the content over.
func NewDescriber(content Content, blockBytes int) *Describer {
	return &Describer{content: content, blockBytes: blockBytes, hash: sha256.New()}
}

func (d *Describer) Read(buffer []byte) (int, error) {
	n, err := d.content.Read(buffer[:min(len(buffer), d.blockBytes-d.hashed)])
	d.hash.Write(buffer[:n])
	d.paused = errors.Is(err, io.EOF)
	if d.hashed += n; d.hashed == d.blockBytes || d.paused && d.hashed > 0 {
		d.blocks, d.hashed = append(d.blocks, &blockpb.Block{Sha256: d.hash.Sum(nil), Size: uint32(d.hashed)}), 0
		d.hash.Reset()
	}
	return n, err
}

// Skipped is the content's.
func (d *Describer) Skipped() *blockpb.Block {
	skipped := d.content.Skipped()
	if d.paused, d.ended = false, skipped == nil; !d.ended {
		d.blocks = append(d.blocks, skipped)
	}
	return skipped
}

// Blocks reads what is left of the file, and returns all of them.
func (d *Describer) Blocks(path string) ([]*blockpb.Block, error) {
	buffer := recycle.Get(32 << 10)
	defer recycle.Put(buffer)
	for len(d.blocks) <= namespace.MaxFileBlocks {
		if d.ended {
			return d.blocks, nil
		} else if d.paused {
			d.Skipped()
		} else if _, _, err := fill(d, buffer); err != nil {
			return nil, err
		}
	}
	return nil, errManyBlocks(path)
}

// CheckCut holds a file that was only described to what File demands of one that is stored.
func CheckCut(path string, put *varvepb.Put, blocks []*blockpb.Block, blockBytes int) error {
	total := uint64(0)
	for _, b := range blocks {
		if !mayFollow(put, total, b, blockBytes) {
			return errUneven(path, blockBytes)
		}
		total += uint64(b.Size)
	}
	if put.Size != nil && total != *put.Size {
		return errOtherSize(path)
	}
	return nil
}
