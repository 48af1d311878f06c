package client

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/poison"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// partEncoder has the messages that one part of a publish is encoded from. Made anew, they would be ten allocations for each file.
type partEncoder struct {
	part    varvepb.PublishPart
	change  varvepb.PublishPart_Change
	data    varvepb.PublishPart_DataBytes
	end     varvepb.PublishPart_EndCrc32C
	commit  varvepb.PublishPart_Commit
	encoded encodedChange
	options varvepb.CommitOptions
}

var partEncoders = poison.Pool{New: func() any { return new(partEncoder) }}

func appendChangePart(body []byte, change *Change) []byte {
	return appendPart(body, func(e *partEncoder) { e.part.Part, e.change.Change = &e.change, change.encodeIn(&e.encoded) })
}

func appendDataPart(body []byte, size int64) []byte {
	return appendPart(body, func(e *partEncoder) { e.part.Part, e.data.DataBytes = &e.data, uint64(size) })
}

func appendEndPart(body []byte, crc uint32) []byte {
	return appendPart(body, func(e *partEncoder) { e.part.Part, e.end.EndCrc32C = &e.end, crc })
}

func appendKnownPart(body []byte, block Block) []byte {
	known := &varvepb.Block{Sha256: block.SHA256, Size: uint64(block.Size)}
	return appendPart(body, func(e *partEncoder) { e.part.Part = &varvepb.PublishPart_Known{Known: known} })
}

func appendCommitPart(body []byte, options *varvepb.CommitOptions) []byte {
	return appendPart(body, func(e *partEncoder) { e.part.Part, e.commit.Commit = &e.commit, options })
}

// appendCommitPartOf is appendCommitPart for options that are yet to be encoded.
func appendCommitPartOf(body []byte, options *PublishOptions, id *varvepb.RequestId) []byte {
	return appendPart(body, func(e *partEncoder) { e.part.Part, e.commit.Commit = &e.commit, options.encodeIn(&e.options, id) })
}

func appendPart(body []byte, describe func(*partEncoder)) []byte {
	e := partEncoders.Get().(*partEncoder)
	defer partEncoders.Put(e)
	describe(e)
	size := e.part.SizeVT()
	body = slices.Grow(binary.AppendUvarint(body, uint64(size)), size)
	end := len(body) + size
	_, _ = e.part.MarshalToSizedBufferVT(body[len(body):end]) // It cannot fail in a buffer of the right size.
	return body[:end]
}
