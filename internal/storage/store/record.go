package store

import (
	"encoding/binary"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

// A record is a header, then the sums and the bytes of a shard. A segment is records end to end, and a large
// shard's file is one record. The header, with little-endian numbers, is
//
//	magic (4)  format (1)  kind (1)  size of the shard (4)  name (32)  checksum (4)
//
// Its checksum also covers where it lies. After damage the next record is found by searching for the magic,
// and a shard that happens to hold a copy of a segment must not pass for records.
const (
	recordMagic  = "\xd6VRV"
	recordFormat = 1
	headerBytes  = 46
)

type recordKind uint8

const (
	// kindBytes is followed by the shard.
	kindBytes recordKind = 1
	// kindFile is followed by nothing. It says that the shard has a file of its own.
	kindFile recordKind = 2
)

// position is a point in the log. Outside the log, in a large shard's own file, it is zero.
type position struct {
	segment segmentID
	offset  uint32
}

type header struct {
	kind recordKind
	size int
	name block.ShardName
}

// recordBytes returns the length of the record that h begins.
func (h header) recordBytes() int {
	if h.kind == kindFile {
		return headerBytes
	}
	return headerBytes + sumsBytes(h.size) + h.size
}

func (h header) append(to []byte, at position) []byte {
	start := len(to)
	to = append(to, recordMagic...)
	to = append(to, recordFormat, byte(h.kind))
	to = binary.LittleEndian.AppendUint32(to, uint32(h.size))
	to = h.name.Append(to)
	return binary.LittleEndian.AppendUint32(to, headerSum(to[start:], at))
}

func headerSum(fields []byte, at position) uint32 {
	return updateCRC(at.segment.salt()+at.offset, fields)
}

// hasHeader reports whether b begins with a header that was written at that position.
func hasHeader(b []byte, at position) bool {
	const fieldBytes = headerBytes - sumBytes
	return len(b) >= headerBytes && string(b[:len(recordMagic)]) == recordMagic &&
		binary.LittleEndian.Uint32(b[fieldBytes:]) == headerSum(b[:fieldBytes], at)
}

// parseHeader reads what hasHeader has accepted, and reports whether this version of Varve understands it.
func parseHeader(b []byte) (header, bool) {
	h := header{kind: recordKind(b[5]), size: int(binary.LittleEndian.Uint32(b[6:]))}
	h.name, _ = block.ParseShardName(b[10 : 10+block.ShardNameBytes])
	return h, b[4] == recordFormat && (h.kind == kindBytes || h.kind == kindFile)
}
