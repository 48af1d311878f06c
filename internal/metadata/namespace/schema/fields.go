package schema

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// Fields walks through an encoded message in place. The generated decoders would allocate each of its parts.
type Fields struct {
	Rest []byte
	// The field that it is at has a value or a payload.
	Payload   []byte
	Value     uint64
	Number    protowire.Number
	Malformed bool
}

// Next reports whether there is another.
func (f *Fields) Next() bool {
	b := f.Rest
	if len(b) < 2 || b[0]|b[1] >= 0x80 {
		return len(b) > 0 && f.nextLong()
	}
	switch size := 2 + int(b[1]); {
	case protowire.Type(b[0]&7) == protowire.VarintType:
		f.Value, f.Payload, f.Rest = uint64(b[1]), nil, b[2:]
	case protowire.Type(b[0]&7) == protowire.BytesType && size <= len(b):
		f.Value, f.Payload, f.Rest = 0, b[2:size:size], b[size:]
	default:
		return f.nextLong()
	}
	f.Number = protowire.Number(b[0] >> 3)
	return true
}

func (f *Fields) nextLong() bool {
	number, kind, size := protowire.ConsumeTag(f.Rest)
	b := f.Rest[max(0, size):]
	f.Number, f.Value, f.Payload = number, 0, nil
	switch {
	case size < 0:
	case kind == protowire.VarintType:
		f.Value, size = protowire.ConsumeVarint(b)
	case kind == protowire.Fixed64Type:
		f.Value, size = protowire.ConsumeFixed64(b)
	case kind == protowire.BytesType:
		f.Payload, size = protowire.ConsumeBytes(b)
		f.Payload = f.Payload[:len(f.Payload):len(f.Payload)]
	default:
		size = protowire.ConsumeFieldValue(number, kind, b)
	}
	f.Rest, f.Malformed = b[max(0, size):], size < 0
	return !f.Malformed
}

// AppendNumber and AppendPayload leave out what is empty, as the generated encoders do. The field's number is below 16.
func AppendNumber(b []byte, field byte, value uint64) []byte {
	if value == 0 {
		return b
	}
	return binary.AppendUvarint(append(b, field<<3|byte(protowire.VarintType)), value)
}

func AppendPayload(b []byte, field byte, payload []byte) []byte {
	if len(payload) == 0 {
		return b
	}
	return append(binary.AppendUvarint(append(b, field<<3|byte(protowire.BytesType)), uint64(len(payload))), payload...)
}

// NextField cuts the first field off an encoded message. Only a field that has a length has a payload.
func NextField(data []byte) (number protowire.Number, field, payload []byte, err error) {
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
