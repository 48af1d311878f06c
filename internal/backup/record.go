package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewater-imaging/varve/internal/base/recycle"
)

// A record is made once, by the leader, and its checksum goes with it to the disk and back:
//
//	length 4 | CRC 4 | format 1 | kind 1 | group 8 | after 8 | index 8 | term 8 | pairs, compressed with S2
//
// A pair is a row's key and value, or an entry's index and command.
const (
	recordFormat = 1
	frameBytes   = 8
	groupAt      = frameBytes + 2
	headerBytes  = groupAt + 4*8
	// maxRecordBytes is more than a message can hold.
	maxRecordBytes = 64 << 20
)

type recordKind byte

const (
	someEntries recordKind = iota
	someRows
	lastRows
)

var errDamaged = errors.New("a record of the backup is damaged, or cut short")

type header struct {
	kind  recordKind
	group uint64
	// A record has the entries from after+1 up to index. For rows, index is their entry, and `after` counts the base's earlier records.
	after, index, term uint64
}

// pairs are the contents of a record.
type pairs []byte

func (p pairs) with(key, value []byte) pairs {
	return protowire.AppendBytes(protowire.AppendBytes(p, key), value)
}

func (p pairs) each(visit func(key, value []byte) error) error {
	for len(p) > 0 {
		key, keyBytes := protowire.ConsumeBytes(p)
		value, valueBytes := protowire.ConsumeBytes(p[max(keyBytes, 0):])
		if keyBytes < 0 || valueBytes < 0 {
			return errDamaged
		}
		if err := visit(key, value); err != nil {
			return err
		}
		p = p[keyBytes+valueBytes:]
	}
	return nil
}

func checksum(b []byte) uint32 { return crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)) }

func (h header) seal(contents pairs) []byte {
	room := recycle.Get(headerBytes + s2.MaxEncodedLen(len(contents)))
	defer recycle.Put(room)
	record := append(room[:frameBytes], recordFormat, byte(h.kind))
	for _, number := range [...]uint64{h.group, h.after, h.index, h.term} {
		record = binary.LittleEndian.AppendUint64(record, number)
	}
	record = record[:headerBytes+len(s2.Encode(record[headerBytes:cap(record)], contents))]
	binary.LittleEndian.PutUint32(record, uint32(len(record)))
	binary.LittleEndian.PutUint32(record[4:], checksum(record[frameBytes:]))
	return bytes.Clone(record)
}

// firstRecord checks the record that some bytes begin with, which must be of that group.
func firstRecord(b []byte, group uint64) (h header, record []byte, err error) {
	if len(b) < headerBytes {
		return h, nil, errDamaged
	}
	length := int(binary.LittleEndian.Uint32(b))
	if length < headerBytes || length > len(b) || checksum(b[frameBytes:length]) != binary.LittleEndian.Uint32(b[4:]) || b[frameBytes] != recordFormat {
		return h, nil, errDamaged
	}
	number := func(i int) uint64 { return binary.LittleEndian.Uint64(b[groupAt+8*i:]) }
	if h = (header{kindOf(b), number(0), number(1), number(2), number(3)}); h.group != group {
		return h, nil, errDamaged
	}
	return h, b[:length], nil
}

func kindOf(record []byte) recordKind { return recordKind(record[frameBytes+1]) }

func contentsOf(record []byte) (pairs, error) { return s2.Decode(nil, record[headerBytes:]) }

// readRecord returns errDamaged at the file's end too. It uses the room if that is large enough.
func readRecord(file io.ReaderAt, offset int64, group uint64, room []byte) (header, []byte, error) {
	record := slices.Grow(room[:0], frameBytes)[:frameBytes]
	_, err := file.ReadAt(record, offset)
	if length := binary.LittleEndian.Uint32(record); err == nil && length <= maxRecordBytes {
		record = slices.Grow(record[:0], int(length))[:length]
		_, err = file.ReadAt(record, offset)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return header{}, nil, err
	}
	return firstRecord(record, group)
}
