package raftlog

import (
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"
)

// A frame is a header and a body. All numbers are little-endian.
//
//	salt 8 | format 1 | kind 1 | body length 4 | synced 8 | floor 8 | body CRC 4 | header CRC 4
const (
	frameFormat      = 1
	frameHeaderBytes = 38
	saltBytes        = 8
)

type frameKind uint8

const (
	frameOpen    frameKind = 1 + iota // the first of a segment; the body is a SegmentHeader
	frameRecords                      // the body is records, or empty to tell of a sync
	frameSeal                         // a later segment exists
)

type frameHeader struct {
	// salt is drawn anew for each segment. It tells frames from what a reused file held before, and from
	// anything that a command might hold.
	salt      [saltBytes]byte
	format    uint8
	kind      frameKind
	bodyBytes int64
	synced    int64  // how much of the segment was known to be synced when this frame was written
	floor     uint64 // the oldest segment that is still needed
	bodyCRC   uint32
}

func checksum(b []byte) uint32 { return crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)) }

// put fills in the header of a frame whose body is in place.
func (h frameHeader) put(frame []byte) {
	body := frame[frameHeaderBytes:]
	b := append(frame[:0], h.salt[:]...)
	b = append(b, frameFormat, byte(h.kind))
	b = binary.LittleEndian.AppendUint32(b, uint32(len(body)))
	b = binary.LittleEndian.AppendUint64(b, uint64(h.synced))
	b = binary.LittleEndian.AppendUint64(b, h.floor)
	b = binary.LittleEndian.AppendUint32(b, checksum(body))
	binary.LittleEndian.PutUint32(frame[len(b):], checksum(b))
}

func parseHeader(b []byte) (h frameHeader, ok bool) {
	if len(b) < frameHeaderBytes || binary.LittleEndian.Uint32(b[34:]) != checksum(b[:34]) {
		return h, false
	}
	return frameHeader{
		salt:      [saltBytes]byte(b),
		format:    b[8],
		kind:      frameKind(b[9]),
		bodyBytes: int64(binary.LittleEndian.Uint32(b[10:])),
		synced:    int64(binary.LittleEndian.Uint64(b[14:])),
		floor:     binary.LittleEndian.Uint64(b[22:]),
		bodyCRC:   binary.LittleEndian.Uint32(b[30:]),
	}, true
}

// parseFrame reports whether b begins with a whole frame.
func parseFrame(b []byte) (h frameHeader, body []byte, ok bool) {
	h, ok = parseHeader(b)
	if !ok || h.bodyBytes > int64(len(b)-frameHeaderBytes) {
		return h, nil, false
	}
	body = b[frameHeaderBytes:][:h.bodyBytes]
	return h, body, checksum(body) == h.bodyCRC
}

// A record is: kind 1 | group 8 | payload length 4 | payload.
const (
	recordHeaderBytes = 13
	entryHeaderBytes  = 17 // index 8 | term 8 | type 1, and then the data
	hardBytes         = 24 // term 8 | vote 8 | commit 8
)

type recordKind uint8

const (
	recordEntry   recordKind = 1 + iota // replaces the entries from its index on
	recordCarried                       // an entry copied out of an old segment; replaces only itself
	recordHard                          // term, vote and commit
	recordState                         // a whole State
	recordReset                         // a whole State, and all entries are dropped
)

func appendRecordHeader(b []byte, kind recordKind, group uint64, payloadBytes int) []byte {
	b = binary.LittleEndian.AppendUint64(append(b, byte(kind)), group)
	return binary.LittleEndian.AppendUint32(b, uint32(payloadBytes))
}

func appendEntry(b []byte, kind recordKind, group uint64, e *raftpb.Entry) []byte {
	b = appendRecordHeader(b, kind, group, entryHeaderBytes+len(e.GetData()))
	b = binary.LittleEndian.AppendUint64(b, e.GetIndex())
	b = binary.LittleEndian.AppendUint64(b, e.GetTerm())
	return append(append(b, byte(e.GetType())), e.GetData()...)
}

// parseEntry returns an entry whose data lies in payload.
func parseEntry(payload []byte) *raftpb.Entry {
	return &raftpb.Entry{
		Index: new(binary.LittleEndian.Uint64(payload)),
		Term:  new(binary.LittleEndian.Uint64(payload[8:])),
		Type:  raftpb.EntryType(payload[16]).Enum(),
		Data:  payload[entryHeaderBytes:len(payload):len(payload)],
	}
}

func appendHard(b []byte, a Append) []byte {
	b = appendRecordHeader(b, recordHard, a.Group, hardBytes)
	b = binary.LittleEndian.AppendUint64(b, a.Term)
	b = binary.LittleEndian.AppendUint64(b, a.Vote)
	return binary.LittleEndian.AppendUint64(b, a.Commit)
}

func appendState(b []byte, kind recordKind, group uint64, state *State) ([]byte, error) {
	payload, err := state.MarshalVT()
	return append(appendRecordHeader(b, kind, group, len(payload)), payload...), err
}
