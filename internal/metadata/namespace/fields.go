package namespace

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// fields walks through an encoded message in place. The generated decoders would allocate each of its parts.
type fields struct {
	rest []byte
	// The field that it is at has a value or a payload.
	payload   []byte
	value     uint64
	number    protowire.Number
	malformed bool
}

// next reports whether there is another.
func (f *fields) next() bool {
	b := f.rest
	if len(b) < 2 || b[0]|b[1] >= 0x80 {
		return len(b) > 0 && f.nextLong()
	}
	switch size := 2 + int(b[1]); {
	case protowire.Type(b[0]&7) == protowire.VarintType:
		f.value, f.payload, f.rest = uint64(b[1]), nil, b[2:]
	case protowire.Type(b[0]&7) == protowire.BytesType && size <= len(b):
		f.value, f.payload, f.rest = 0, b[2:size:size], b[size:]
	default:
		return f.nextLong()
	}
	f.number = protowire.Number(b[0] >> 3)
	return true
}

func (f *fields) nextLong() bool {
	number, kind, size := protowire.ConsumeTag(f.rest)
	b := f.rest[max(0, size):]
	f.number, f.value, f.payload = number, 0, nil
	switch {
	case size < 0:
	case kind == protowire.VarintType:
		f.value, size = protowire.ConsumeVarint(b)
	case kind == protowire.Fixed64Type:
		f.value, size = protowire.ConsumeFixed64(b)
	case kind == protowire.BytesType:
		f.payload, size = protowire.ConsumeBytes(b)
		f.payload = f.payload[:len(f.payload):len(f.payload)]
	default:
		size = protowire.ConsumeFieldValue(number, kind, b)
	}
	f.rest, f.malformed = b[max(0, size):], size < 0
	return !f.malformed
}

// appendNumber and appendPayload leave out what is empty, as the generated encoders do. The field's number is below 16.
func appendNumber(b []byte, field byte, value uint64) []byte {
	if value == 0 {
		return b
	}
	return binary.AppendUvarint(append(b, field<<3|byte(protowire.VarintType)), value)
}

func appendPayload(b []byte, field byte, payload []byte) []byte {
	if len(payload) == 0 {
		return b
	}
	return append(binary.AppendUvarint(append(b, field<<3|byte(protowire.BytesType)), uint64(len(payload))), payload...)
}

// nextField cuts the first field off an encoded message. Only a field that has a length has a payload.
func nextField(data []byte) (number protowire.Number, field, payload []byte, err error) {
	number, kind, tagBytes := protowire.ConsumeTag(data)
	if tagBytes < 0 {
		return 0, nil, nil, protowire.ParseError(tagBytes)
	}
	var valueBytes int
	if kind == protowire.BytesType {
		payload, valueBytes = protowire.ConsumeBytes(data[tagBytes:])
	} else {
		number, valueBytes = 0, protowire.ConsumeFieldValue(number, kind, data[tagBytes:])
	}
	if valueBytes < 0 {
		return 0, nil, nil, protowire.ParseError(valueBytes)
	}
	return number, data[:tagBytes+valueBytes], payload, nil
}
