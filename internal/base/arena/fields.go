package arena

import (
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// A field's tag is its number, shifted, and one of these.
const (
	number  = uint64(protowire.VarintType)
	fixed   = uint64(protowire.Fixed64Type)
	counted = uint64(protowire.BytesType)
)

// fields goes through those of one encoded message.
type fields struct {
	rest []byte
	// whole is the present field as it is encoded. Its tag says whether it has a number or bytes.
	whole, bytes []byte
	tag, number  uint64
	err          error
}

// next reports whether there is another. If that is of an unusual kind or malformed, it has the tag 0, and takes in all the rest.
func (f *fields) next() bool {
	data := f.rest
	if len(data) == 0 || f.err != nil {
		return false
	}
	end := 2
	if len(data) >= end && data[0]|data[1] < 0x80 {
		f.tag, f.number = uint64(data[0]), uint64(data[1])
	} else {
		end = f.longStart(data)
	}
	switch kind := f.tag & 7; {
	case end > 0 && kind == number:
	case end > 0 && kind == counted && f.number <= uint64(len(data)-end):
		f.bytes = data[end:][:f.number:f.number]
		end += len(f.bytes)
	case end > 0 && kind == fixed && len(data) > 8 && data[0] < 0x80:
		end = 1 + 8
	default:
		f.tag, end = 0, len(data)
	}
	f.whole, f.rest = data[:end], data[end:]
	return true
}

// longStart reads a tag and the number after it, and returns their length, or 0.
func (f *fields) longStart(data []byte) int {
	var first, second int
	if f.tag, first = protowire.ConsumeVarint(data); first < 0 {
		return 0
	}
	if f.number, second = protowire.ConsumeVarint(data[first:]); second < 0 {
		return 0
	}
	return first + second
}

// pairIn reads an entry of a map, if that is a name, a value and nothing else.
func pairIn(data []byte) (name, value string, plain bool) {
	f := fields{rest: data}
	if !f.next() || f.tag != 1<<3|counted {
		return "", "", false
	}
	if name = f.text(); !f.next() || f.tag != 2<<3|counted {
		return "", "", false
	}
	return name, f.text(), len(f.rest) == 0
}

func (f *fields) text() string { return unsafe.String(unsafe.SliceData(f.bytes), len(f.bytes)) }
