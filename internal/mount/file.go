package mount

import (
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/tidewater-imaging/varve/client"
)

const (
	// A reader has as much fetched ahead of it as it has read in a row, up to aheadBytes.
	aheadBytes = 48 << 20
	// nearBytes is how far from the last read another still counts as in a row. The kernel sends several at once, in any order.
	nearBytes = 4 << 20
)

// openFile is one opening of a file, which any number of threads may read.
type openFile struct {
	mount *Mount
	entry *entry

	mu sync.Mutex
	// pieces is nil until the first read.
	pieces []piece
	// Its reader has read from runStart to runEnd, and the pieces before `unasked` have been asked for.
	runStart, runEnd int64
	unasked          int
}

// read returns the bytes from an offset on, in `into` or where they lie.
func (f *openFile) read(into []byte, offset int64) ([]byte, error) {
	end := min(offset+int64(len(into)), f.entry.size)
	if offset >= end {
		return nil, nil
	}
	wanted, err := f.plan(offset, end)
	if err != nil {
		return nil, err
	}
	into = into[:0]
	for _, p := range wanted {
		data, err := f.mount.pieces.get(f.entry.path, p)
		if err != nil {
			return nil, err
		}
		data = data[max(offset, p.offset)-p.offset : min(end, p.end())-p.offset]
		if len(wanted) == 1 {
			return data, nil
		}
		into = append(into, data...)
	}
	return into, nil
}

// plan returns the pieces of a range, and has those fetched that its reader will want next.
func (f *openFile) plan(offset, end int64) ([]piece, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.pieces == nil {
		blocks, err := f.mount.slicedBlocks(f.entry)
		if err != nil {
			return nil, err
		}
		f.pieces = piecesOf(blocks)
	}
	first, last := f.pieceAt(offset), f.pieceAt(end-1)
	if offset < f.runEnd-nearBytes || offset > f.runEnd+nearBytes {
		f.runStart, f.runEnd, f.unasked = offset, end, 0
	}
	f.runEnd, f.unasked = max(f.runEnd, end), max(f.unasked, first+1)
	until := f.runEnd + min(2*(f.runEnd-f.runStart), aheadBytes)
	for f.unasked < len(f.pieces) && f.pieces[f.unasked].offset < until && f.mount.pieces.fetchAhead(f.entry.path, f.pieces[f.unasked]) {
		f.unasked++
	}
	return f.pieces[first : last+1], nil
}

func (f *openFile) pieceAt(offset int64) int {
	return sort.Search(len(f.pieces), func(i int) bool { return f.pieces[i].end() > offset })
}

// slicedBlocks returns a file's blocks with the hashes of their slices, which a listing lacks.
func (m *Mount) slicedBlocks(e *entry) ([]client.Block, error) {
	if !slices.ContainsFunc(e.blocks, func(b client.Block) bool { return b.Size > client.SliceBytes }) {
		return e.blocks, nil
	}
	return m.pieces.sliced.get(e.path, func() ([]client.Block, int64, error) {
		stat, err := m.config.Client.Stat(m.ctx, m.at.WithPath(e.path))
		if err != nil {
			return nil, 0, err
		}
		if !slices.EqualFunc(stat.Blocks, e.blocks, func(a, b client.Block) bool { return a.SHA256 == b.SHA256 && a.Size == b.Size }) {
			return nil, 0, errors.New("it has other blocks than were listed")
		}
		weight := int64(entryBytes)
		for i := range stat.Blocks {
			stat.Blocks[i].Nodes = nil
			weight += int64(blockBytes + len(stat.Blocks[i].SliceHashes))
		}
		return stat.Blocks, weight, nil
	})
}
