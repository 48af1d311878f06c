package fuzztest

import (
	"bytes"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// EditBytes is how much of a script one call of Edit reads.
const EditBytes = 3

// Message is what vtprotobuf generates. Unlike the reflective encoder, it lets a string hold any bytes, as the wire does.
type Message interface {
	proto.Message
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// Encode returns a message's bytes.
func Encode(m Message) []byte {
	data, err := m.MarshalVT()
	if err != nil {
		panic(err) // Generated code fails only for types that no message of Varve's holds.
	}
	return data
}

// Edited returns a copy of a message, with every edit that is left in the script.
func Edited[M Message](s *Script, m M) M {
	m = proto.CloneOf(m)
	for s.More() {
		Edit(s, m)
	}
	return m
}

// Edit changes one field, set or not, at any depth: to nothing, to a value nearby or at an edge, or to another field's.
func Edit(s *Script, m proto.Message) {
	which, e := int(s.Byte()), edit{how: int(s.Byte()), amount: int(s.Byte()), fields: fieldsOf(m.ProtoReflect(), nil)}
	if len(e.fields) == 0 {
		return
	}
	switch f := e.fields[(which+e.how/8<<8)%len(e.fields)]; {
	case e.how%8 == 0:
		f.in.Clear(f.FieldDescriptor)
	case f.IsMap():
		key := e.value(f.MapKey(), f.MapKey().Default()).MapKey()
		entries := f.in.Mutable(f.FieldDescriptor).Map()
		entries.Set(key, e.value(f.MapValue(), entries.NewValue()))
	case f.IsList():
		e.list(f.FieldDescriptor, f.in.Mutable(f.FieldDescriptor).List())
	case f.Message() != nil:
		f.in.Set(f.FieldDescriptor, e.value(f.FieldDescriptor, f.in.NewField(f.FieldDescriptor)))
	default:
		f.in.Set(f.FieldDescriptor, e.value(f.FieldDescriptor, f.in.Get(f.FieldDescriptor)))
	}
}

type field struct {
	protoreflect.FieldDescriptor
	in protoreflect.Message
}

// fieldsOf lists fields in the order of their declaration, which unlike Range's is always the same.
func fieldsOf(m protoreflect.Message, found []field) []field {
	declared := m.Descriptor().Fields()
	for i := range declared.Len() {
		f := declared.Get(i)
		if other := f.ContainingOneof(); other != nil && m.WhichOneof(other) != nil && !m.Has(f) {
			continue // Else most edits of a command would only swap it for an empty one.
		}
		found = append(found, field{f, m})
		switch {
		case f.Message() == nil || f.IsMap() || !m.Has(f):
		case f.IsList():
			for j, list := 0, m.Get(f).List(); j < min(list.Len(), 9); j++ {
				found = fieldsOf(list.Get(j).Message(), found)
			}
		default:
			found = fieldsOf(m.Get(f).Message(), found)
		}
	}
	return found
}

type edit struct {
	how, amount int
	fields      []field
}

func (e edit) list(f protoreflect.FieldDescriptor, list protoreflect.List) {
	if list.Len() == 0 || e.how%8 == 1 {
		list.Append(e.value(f, list.NewElement()))
		return
	}
	i, last := e.amount%list.Len(), list.Len()-1
	switch chosen := list.Get(i); {
	case e.how%8 == 2:
		list.Set(i, list.Get(last))
		list.Truncate(last)
	case e.how%8 == 3 && f.Message() != nil:
		list.Append(protoreflect.ValueOfMessage(proto.Clone(chosen.Message().Interface()).ProtoReflect()))
	case e.how%8 == 3:
		list.Append(chosen)
	case e.how%8 == 4:
		list.Set(i, list.Get(last))
		list.Set(last, chosen)
	case f.Message() != nil:
		list.Set(i, e.value(f, list.NewElement()))
	default:
		list.Set(i, e.value(f, chosen))
	}
}

// value returns what takes the place of an old one.
func (e edit) value(f protoreflect.FieldDescriptor, old protoreflect.Value) protoreflect.Value {
	alike := slices.DeleteFunc(slices.Clone(e.fields), func(other field) bool {
		return other.Kind() != f.Kind() || other.Message() != f.Message() || other.IsList() || other.IsMap() || !other.in.Has(other.FieldDescriptor)
	})
	if e.how%8 == 7 && len(alike) > 0 {
		other := alike[e.amount%len(alike)]
		if old = other.in.Get(other.FieldDescriptor); f.Message() != nil {
			return protoreflect.ValueOfMessage(proto.Clone(old.Message().Interface()).ProtoReflect())
		}
		return old
	}
	switch v := old.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(!v)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(e.amount%18 - 1))
	case int32:
		return protoreflect.ValueOf(int32(e.number(uint64(v))))
	case int64:
		return protoreflect.ValueOf(int64(e.number(uint64(v))))
	case uint32:
		return protoreflect.ValueOf(uint32(e.number(uint64(v))))
	case uint64:
		return protoreflect.ValueOf(e.number(v))
	case string:
		return protoreflect.ValueOf(string(e.text([]byte(v))))
	case []byte:
		return protoreflect.ValueOf(e.text(bytes.Clone(v)))
	}
	return old
}

func (e edit) number(old uint64) uint64 {
	amount := uint64(e.amount)
	switch e.how % 8 {
	case 1:
		return old + amount%8 + 1
	case 2:
		return old - amount%8 - 1
	case 3:
		return 1<<(amount%64) + amount/64 - 1
	case 4:
		return math.MaxUint64 - amount
	case 5:
		return old ^ 1<<(amount%64)
	}
	return amount
}

func (e edit) text(old []byte) []byte {
	words := []string{
		"a", "a/", "a/b", "b", "d/", "/", "..", "a\x00", "\xff", "é", "v0", "v1", "v2", "v18446744073709551615", "s", "txn-", "txn-aaaaaaaa",
		"auto", "replicated", "erasure", "tiles", "n1", "n2", "n2:1",
	}
	switch how := e.how % 8; {
	case how == 1:
		return append(old, byte(e.amount))
	case how == 2 && len(old) > 0:
		return old[:e.amount%len(old)]
	case how == 3 && len(old) > 0:
		old[len(old)-1-e.amount/8%len(old)] ^= 1 << (e.amount % 8)
		return old
	case how == 4:
		return append(old, bytes.Repeat([]byte{'a'}, 1<<(e.amount%12))...)
	}
	return []byte(words[e.amount%len(words)])
}
