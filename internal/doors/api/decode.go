package api

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// countMessages bounds, without decoding it, how many messages a request repeats.
func countMessages(body []byte, binary bool) (count int) {
	if !binary {
		return bytes.Count(body, []byte("{"))
	}
	for ; len(body) > 0; count++ {
		_, _, n := protowire.ConsumeField(body)
		if n < 0 {
			break
		}
		body = body[n:]
	}
	return count
}

// shape is the fields that a message may have. It is a table, since asking the descriptor cost more than decoding does.
type shape struct {
	name   protoreflect.Name
	fields []shapedField
}

type shapedField struct {
	number protowire.Number
	wire   protowire.Type
	list   bool
	// inner is nil unless the field is a message.
	inner *shape
}

// shapeOf is for requests, of which none has a type that holds itself.
func shapeOf(message protoreflect.MessageDescriptor) *shape {
	s := &shape{name: message.Name()}
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		shaped := shapedField{number: field.Number(), wire: wireTypeOf(field.Kind()), list: field.IsList()}
		if field.Kind() == protoreflect.MessageKind {
			shaped.inner = shapeOf(field.Message())
		}
		s.fields = append(s.fields, shaped)
	}
	return s
}

// checkKnown refuses a field that this build does not know, since it may be a newer client's condition. It reads the
// encoding, since reflection on the message allocates at every step.
func (s *shape) checkKnown(encoded []byte) error {
	for len(encoded) > 0 {
		number, wire, n := protowire.ConsumeField(encoded)
		if n < 0 {
			return protowire.ParseError(n)
		}
		i := slices.IndexFunc(s.fields, func(f shapedField) bool {
			return f.number == number && (f.wire == wire || f.list && wire == protowire.BytesType)
		})
		if i < 0 {
			return fmt.Errorf("%s has an unknown field", s.name)
		}
		if inner := s.fields[i].inner; inner != nil {
			_, _, tagBytes := protowire.ConsumeTag(encoded)
			content, _ := protowire.ConsumeBytes(encoded[tagBytes:])
			if err := inner.checkKnown(content); err != nil {
				return err
			}
		}
		encoded = encoded[n:]
	}
	return nil
}

func wireTypeOf(kind protoreflect.Kind) protowire.Type {
	switch kind {
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind:
		return protowire.BytesType
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return protowire.Fixed32Type
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return protowire.Fixed64Type
	}
	return protowire.VarintType
}
