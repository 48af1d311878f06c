package mount

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/client"
)

const (
	// memoryBytes of pieces are kept, beside what the kernel keeps of files.
	memoryBytes = 192 << 20
	slicedBytes = 32 << 20
	// fetchesAhead bounds the requests that no reader waits for yet.
	fetchesAhead   = 24
	maxBlockBytes  = 64 << 20
	sliceHashBytes = 16
)

// piece is the least of a file that can be checked: a slice of a large block, or else a whole block.
type piece struct {
	pieceID
	// offset is in the file.
	offset int64
}

// pieceID says what a piece holds, so equal pieces of any files and versions are fetched once.
type pieceID struct {
	// block is a SHA-256 in hexadecimal. sliceHash is empty if the piece is all of that block.
	block, sliceHash string
	size             int64
}

func (p piece) end() int64 { return p.offset + p.size }

func (id pieceID) matches(data []byte) bool {
	if int64(len(data)) != id.size {
		return false
	}
	if id.sliceHash != "" {
		hash := xxh3.Hash128(data).Bytes()
		return string(hash[:]) == id.sliceHash
	}
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:]) == id.block
}

// fileName is its name in the cache on the disk.
func (id pieceID) fileName() string {
	if id.sliceHash == "" {
		return id.block
	}
	return fmt.Sprintf("%x-%.32s", id.sliceHash, id.block)
}

func checkBlocks(file client.File) error {
	left := file.Size
	for _, b := range file.Blocks {
		hash, err := hex.DecodeString(b.SHA256)
		if err != nil || len(hash) != sha256.Size || b.Size <= 0 || b.Size > maxBlockBytes {
			return fmt.Errorf("%q has an impossible block", file.Path)
		}
		left -= b.Size
	}
	if left != 0 {
		return fmt.Errorf("the blocks of %q do not add up to its size", file.Path)
	}
	return nil
}

func piecesOf(blocks []client.Block) (all []piece) {
	var offset int64
	for _, b := range blocks {
		count := (b.Size + client.SliceBytes - 1) / client.SliceBytes
		if int64(len(b.SliceHashes)) != count*sliceHashBytes {
			all = append(all, piece{pieceID{block: b.SHA256, size: b.Size}, offset})
		} else {
			for i := range count {
				start, hash := i*client.SliceBytes, b.SliceHashes[i*sliceHashBytes:][:sliceHashBytes]
				all = append(all, piece{pieceID{b.SHA256, string(hash), min(client.SliceBytes, b.Size-start)}, offset + start})
			}
		}
		offset += b.Size
	}
	return all
}

// pieces gives the checked bytes of pieces: from memory, from the disk, or from a gateway. Nobody may change those.
type pieces struct {
	mount  *Mount
	memory *recent[pieceID, []byte]
	disk   *disk
	// sliced has the blocks of large files, by their paths.
	sliced *recent[string, []client.Block]
	// ahead has a place for each request that may be made ahead of the readers.
	ahead chan struct{}
}

func newPieces(m *Mount, d *disk) *pieces {
	return &pieces{
		mount: m, memory: newRecent[pieceID, []byte](memoryBytes), disk: d,
		sliced: newRecent[string, []client.Block](slicedBytes), ahead: make(chan struct{}, fetchesAhead),
	}
}

// errNotAhead settles a piece that was to come ahead of its reader, and has not. The reader then fetches it itself.
var errNotAhead = errors.New("it could not be fetched ahead")

func (ps *pieces) get(path string, p piece) ([]byte, error) {
	for {
		found, isNew := ps.memory.claim(p.pieceID)
		if isNew {
			ps.load(path, p)
		}
		<-found.done
		if !errors.Is(found.err, errNotAhead) {
			return found.value, found.err
		}
	}
}

// load settles a piece that has been claimed.
func (ps *pieces) load(path string, p piece) {
	if data := ps.disk.read(p.pieceID); data != nil {
		ps.settle(p.pieceID, data, nil)
		return
	}
	data, err := ps.fetch(path, p)
	ps.settle(p.pieceID, data, err)
	if err == nil {
		ps.disk.write(p.pieceID, data)
	}
}

func (ps *pieces) settle(id pieceID, data []byte, err error) {
	ps.memory.settle(id, data, id.size+2*entryBytes, err)
}

func (ps *pieces) fetch(path string, p piece) ([]byte, error) {
	m := ps.mount
	r, err := m.config.Client.Open(m.ctx, m.at.WithPath(path), client.ReadOptions{Offset: p.offset, Length: p.size})
	if err != nil {
		return nil, err
	}
	defer r.Close()
	data := make([]byte, p.size)
	if _, err := io.ReadFull(r, data); err != nil {
		return nil, err
	}
	if !p.matches(data) {
		return nil, fmt.Errorf("the %d bytes that arrived for offset %d do not have their hash", p.size, p.offset)
	}
	return data, nil
}

// fetchAhead reports false if too much is being fetched already.
func (ps *pieces) fetchAhead(path string, p piece) bool {
	return ps.goAhead(func() {
		if _, isNew := ps.memory.claim(p.pieceID); isNew {
			ps.load(path, p)
		}
	})
}

func (ps *pieces) goAhead(work func()) bool {
	select {
	case ps.ahead <- struct{}{}:
	default:
		return false
	}
	go func() {
		defer func() { <-ps.ahead }()
		work()
	}()
	return true
}
