package api

import (
	"bytes"
	"fmt"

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

// checkKnown refuses a field that this build does not know, since it may be a newer client's condition. It reads the
// encoding, since reflection on the message allocates at every step. No request's type holds itself.
func checkKnown(encoded []byte, message protoreflect.MessageDescriptor) error {
	for len(encoded) > 0 {
		number, wire, n := protowire.ConsumeField(encoded)
		if n < 0 {
			return protowire.ParseError(n)
		}
		field := message.Fields().ByNumber(number)
		if field == nil || wire != wireTypeOf(field.Kind()) && (wire != protowire.BytesType || !field.IsList()) {
			return fmt.Errorf("%s has an unknown field", message.Name())
		}
		if field.Kind() == protoreflect.MessageKind {
			_, _, tagBytes := protowire.ConsumeTag(encoded)
			inner, _ := protowire.ConsumeBytes(encoded[tagBytes:])
			if err := checkKnown(inner, field.Message()); err != nil {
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
