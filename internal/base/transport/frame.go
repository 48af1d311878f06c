package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
)

// A frame is a header and a payload. Numbers are little-endian, and checksums the lower half of XXH3:
//
//	0 payload length (4) | 4 type (1) | 5 kind (1) | 6 call ID (8) | 14 payload's sum (4) | 18 header's sum (4)
//
// The header has a sum of its own so that a damaged length is never allocated or waited for. The
// format's version is agreed once for each connection, in the greeting.
const headerBytes = 22

type frameType uint8

const (
	// From the node that dialled.
	frameSend frameType = iota + 1
	frameCall
	framePing
	frameStream // the first bytes of a stream's body

	// From the node that accepted.
	frameResponse
	frameError     // the payload is an errs.Error
	frameUnhandled // there is no handler for the kind
	frameDropped   // the handler answered, but the answer could not be queued
	framePong
)

type header struct {
	typ  frameType
	kind Kind
	id   uint64
}

var errTooLarge = fmt.Errorf("the message is over %d bytes", MaxMessageBytes)

func checksum(b []byte) uint32 { return uint32(xxh3.Hash(b)) }

// frameBytes returns the length of the frame that would carry m.
func frameBytes(m Message) (int, error) {
	if m == nil {
		return headerBytes, nil
	}
	size := m.SizeVT()
	if size > MaxMessageBytes {
		return 0, errTooLarge
	}
	return headerBytes + size, nil
}

// encodeFrame fills frame, whose length frameBytes gave.
func encodeFrame(frame []byte, h header, m Message) error {
	payload := frame[headerBytes:]
	if len(payload) > 0 {
		n, err := m.MarshalToSizedBufferVT(payload)
		if err != nil {
			return err
		}
		if n != len(payload) {
			return errors.New("the message changed while it was being encoded")
		}
	}
	binary.LittleEndian.PutUint32(frame, uint32(len(payload)))
	frame[4], frame[5] = byte(h.typ), byte(h.kind)
	binary.LittleEndian.PutUint64(frame[6:], h.id)
	binary.LittleEndian.PutUint32(frame[14:], checksum(payload))
	binary.LittleEndian.PutUint32(frame[18:], checksum(frame[:18]))
	return nil
}

func newFrame(h header, m Message) ([]byte, error) {
	size, err := frameBytes(m)
	if err != nil {
		return nil, err
	}
	frame := make([]byte, size)
	return frame, encodeFrame(frame, h, m)
}

// frameReader reads frames, and not a byte beyond them.
type frameReader struct {
	from    io.Reader
	scratch [headerBytes]byte
	// Only a link has these. Payloads too small to recycle are cut from the slab, so that many share an allocation.
	buffer *bufio.Reader
	slab   []byte
}

// readBufferBytes holds a batch of small frames. Large payloads bypass the buffer, and a node may have
// a thousand links, so more would only cost memory.
const readBufferBytes = 32 << 10

// newLinkReader reads a link's frames in batches, and calls heard whenever bytes arrive.
func newLinkReader(conn io.Reader, heard func(bytes int)) *frameReader {
	buffer := bufio.NewReaderSize(noticingReader{conn, heard}, readBufferBytes)
	return &frameReader{from: buffer, buffer: buffer}
}

func (r *frameReader) room(size int) (payload []byte) {
	const smallBytes, slabBytes = 256, 2 << 10
	if size >= smallBytes || size == 0 || r.buffer == nil {
		return recycle.Get(size)
	}
	if len(r.slab) < size {
		r.slab = make([]byte, slabBytes)
	}
	payload, r.slab = r.slab[:size:size], r.slab[size:]
	return payload
}

// next returns a frame that has passed its checksums. The caller owns the payload, and may recycle it.
func (r *frameReader) next() (header, []byte, error) {
	b := r.scratch[:]
	if _, err := io.ReadFull(r.from, b); err != nil {
		return header{}, nil, err
	}
	if binary.LittleEndian.Uint32(b[18:]) != checksum(b[:18]) {
		return header{}, nil, errors.New("a frame's header fails its checksum")
	}
	size := binary.LittleEndian.Uint32(b)
	if size > MaxMessageBytes {
		return header{}, nil, errTooLarge
	}
	payload := r.room(int(size))
	if _, err := io.ReadFull(r.from, payload); err != nil {
		return header{}, nil, err
	}
	if binary.LittleEndian.Uint32(b[14:]) != checksum(payload) {
		return header{}, nil, errors.New("a frame's payload fails its checksum")
	}
	return header{frameType(b[4]), Kind(b[5]), binary.LittleEndian.Uint64(b[6:])}, payload, nil
}

// decodeError returns the handler's error that a frameError carries.
func decodeError(from Peer, payload []byte) error {
	e := new(errs.Error)
	if err := e.UnmarshalVT(payload); err != nil {
		return inDoubt(from, err)
	}
	return e
}

type noticingReader struct {
	from   io.Reader
	notice func(bytes int)
}

func (r noticingReader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	if n > 0 {
		r.notice(n)
	}
	return n, err
}
