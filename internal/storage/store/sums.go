package store

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/poison"
)

const (
	// pieceBytes is what one checksum covers, and so the least that a read fetches.
	pieceBytes = 16 << 10
	sumBytes   = 4
)

// castagnoli is kept, since asking for it takes longer than a header's checksum does.
var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func updateCRC(crc uint32, data []byte) uint32 { return crc32.Update(crc, castagnoli, data) }

// pieceCount returns how many pieces cover that many bytes.
func pieceCount(size int) int { return (size + pieceBytes - 1) / pieceBytes }

// sumsBytes returns the length of the sums of that many bytes.
func sumsBytes(size int) int { return pieceCount(size) * sumBytes }

// seed ties checksums to a shard's name. Each piece adds its number, so that good bytes in the wrong shard,
// or at the wrong place in the right one, do not pass even if their sum has moved with them.
type seed uint32

// nameBuffers spare each seed an allocation, since whatever is given to crc32 escapes.
var nameBuffers = poison.Pool{New: func() any { return new([block.ShardNameBytes]byte) }}

func seedOf(name block.ShardName) seed {
	buffer, _ := nameBuffers.Get().(*[block.ShardNameBytes]byte)
	defer nameBuffers.Put(buffer)
	return seed(updateCRC(0, name.Append(buffer[:0])))
}

func (s seed) start(piece int) uint32 { return uint32(s) + uint32(piece) }

// sums returns the checksums of a whole shard.
func (s seed) sums(data []byte) []byte {
	return s.appendSums(make([]byte, 0, sumsBytes(len(data))), 0, data)
}

// SumsStepBytes is how much of a shard ExtendSums takes at a time. That much of all of a stripe's shards fits a core's cache.
const SumsStepBytes = 2 * pieceBytes

// ExtendSums adds the checksums of a shard's next step to those of the steps before.
func ExtendSums(sums []byte, name block.ShardName, step []byte) []byte {
	return seedOf(name).appendSums(sums, len(sums)/sumBytes, step)
}

func (s seed) appendSums(sums []byte, piece int, data []byte) []byte {
	for ; len(data) > 0; piece++ {
		n := min(pieceBytes, len(data))
		sums = binary.LittleEndian.AppendUint32(sums, updateCRC(s.start(piece), data[:n]))
		data = data[n:]
	}
	return sums
}

// checker verifies consecutive pieces of a shard, in whatever portions their bytes come.
type checker struct {
	seed     seed
	sums     []byte // of the pieces that are still to end
	at, size int    // within the shard
	crc      uint32
}

// newChecker starts at an offset where a piece begins. The sums are those from that piece on.
func newChecker(name block.ShardName, size, offset int, sums []byte) checker {
	return checker{seed: seedOf(name), sums: sums, at: offset, size: size}
}

// check takes the next bytes, and reports whether every piece that ends in them is sound.
func (c *checker) check(data []byte) bool {
	if len(data) > c.size-c.at {
		return false
	}
	for len(data) > 0 {
		if c.at%pieceBytes == 0 {
			c.crc = c.seed.start(c.at / pieceBytes)
		}
		n := min(pieceBytes-c.at%pieceBytes, len(data))
		c.crc = updateCRC(c.crc, data[:n])
		c.at, data = c.at+n, data[n:]
		if c.at%pieceBytes != 0 && c.at != c.size {
			break
		}
		if len(c.sums) < sumBytes || binary.LittleEndian.Uint32(c.sums) != c.crc {
			return false
		}
		c.sums = c.sums[sumBytes:]
	}
	return true
}

// sound reports whether data is the whole of the shard that the sums were made for.
func sound(name block.ShardName, sums, data []byte) bool {
	c := newChecker(name, len(data), 0, sums)
	return len(sums) == sumsBytes(len(data)) && c.check(data)
}

// cover widens a range within a shard to whole pieces.
func cover(offset, length, size int) (start, end int) {
	start = offset - offset%pieceBytes
	if length == 0 {
		return start, start
	}
	return start, min(size, pieceCount(offset+length)*pieceBytes)
}
