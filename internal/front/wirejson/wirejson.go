// Package wirejson writes protobuf messages as JSON, by transcoding their binary encoding.
//
// The text is that of protojson with EmitDefaultValues, apart from white space. protojson visits each field by reflection,
// which takes several times as long as all else that a replica does for a line of a statement. See journal/activity-and-lists.md.
package wirejson

import (
	"encoding/base64"
	"fmt"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
)

var library = protojson.MarshalOptions{EmitDefaultValues: true}

// Marshal returns a message as JSON, with a newline after it.
func Marshal(m proto.Message) ([]byte, error) {
	encoded, err := proto.Marshal(m) // which also checks that each string is UTF-8
	if err != nil {
		return nil, err
	}
	const usualGrowth = 3 // a page of transfers grows 2.6-fold
	text, err := planOf(m.ProtoReflect().Descriptor()).appendMessage(make([]byte, 0, usualGrowth*len(encoded)+128), encoded)
	return append(text, '\n'), err
}

// A plan says how to write one type of message.
type plan struct {
	descriptor protoreflect.MessageDescriptor
	isTime     bool
	isPlain    bool    // the type is an object of the kinds in [zeros], as all on the hot paths are; protojson writes any other
	fields     []field // in the order of their declaration
	indexes    []uint8 // by a field's number: its index plus one, or zero
}

// A plain type has few fields, with low numbers.
const maxFields, maxNumber = 32, 255

type field struct {
	key    string // the name in quotes, and a colon
	number protowire.Number
	kind   protoreflect.Kind
	isList bool
	absent string           // the value of a field that is not set, or empty to leave the field out
	names  map[int32]string // of an enum's values, in quotes
	plan   func() *plan     // of a message; it is lazy, since types may be recursive
}

// zeros has the default value of each kind of field that a plain type may have.
var zeros = map[protoreflect.Kind]string{
	protoreflect.BoolKind: "false", protoreflect.EnumKind: "0", protoreflect.Uint32Kind: "0", protoreflect.Int64Kind: `"0"`, protoreflect.Uint64Kind: `"0"`,
	protoreflect.StringKind: `""`, protoreflect.BytesKind: `""`, protoreflect.MessageKind: "",
}

var plans sync.Map // by descriptor

func planOf(d protoreflect.MessageDescriptor) *plan {
	if p, found := plans.Load(d); found {
		return p.(*plan)
	}
	p := &plan{descriptor: d, isTime: d.FullName() == "google.protobuf.Timestamp", indexes: make([]uint8, maxNumber+1)}
	p.isPlain = !isWellKnown(d) && d.Syntax() == protoreflect.Proto3 && d.Fields().Len() <= maxFields
	for i := 0; p.isPlain && i < d.Fields().Len(); i++ {
		f := d.Fields().Get(i)
		p.isPlain = isPlain(f)
		if p.isPlain {
			p.fields, p.indexes[f.Number()] = append(p.fields, newField(f)), uint8(i+1)
		}
	}
	plans.Store(d, p)
	return p
}

func isWellKnown(d protoreflect.Descriptor) bool {
	return d.ParentFile().Package() == "google.protobuf"
}

func isPlain(f protoreflect.FieldDescriptor) bool {
	_, known := zeros[f.Kind()]
	special := f.IsMap() || f.IsPacked() || f.Enum() != nil && isWellKnown(f.Enum())
	return known && !special && f.Number() <= maxNumber
}

func newField(d protoreflect.FieldDescriptor) field {
	f := field{key: string(appendString(nil, []byte(d.JSONName()))) + ":", number: d.Number(), kind: d.Kind(), isList: d.IsList(), absent: zeros[d.Kind()]}
	f.plan = sync.OnceValue(func() *plan { return planOf(d.Message()) })
	if enum := d.Enum(); enum != nil {
		f.names = map[int32]string{}
		for i := range enum.Values().Len() {
			number := enum.Values().Get(i).Number()
			f.names[int32(number)] = `"` + string(enum.Values().ByNumber(number).Name()) + `"`
		}
		f.absent = f.names[0]
	}
	if d.IsList() {
		f.absent = "[]"
	} else if d.HasPresence() {
		f.absent = ""
	}
	return f
}

// appendMessage takes what [proto.Marshal] has written. So no field that is not a list occurs twice, and a list's elements follow each other.
func (p *plan) appendMessage(text, encoded []byte) (_ []byte, err error) {
	if p.isTime {
		return appendTime(text, encoded)
	} else if !p.isPlain {
		m := dynamicpb.NewMessage(p.descriptor)
		if err := proto.Unmarshal(encoded, m); err != nil {
			return nil, err
		}
		return library.MarshalAppend(text, m)
	}
	var starts [maxFields]uint32 // the offset of each field's first value, or zero
	for at := 0; at < len(encoded); {
		number, wireType, tagSize := protowire.ConsumeTag(encoded[at:])
		size := protowire.ConsumeFieldValue(number, wireType, encoded[at+max(tagSize, 0):])
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		if number <= maxNumber && p.indexes[number] != 0 && starts[p.indexes[number]-1] == 0 {
			starts[p.indexes[number]-1] = uint32(at + tagSize)
		}
		at += tagSize + size
	}
	separator := byte('{')
	for i := range p.fields {
		f := &p.fields[i]
		if starts[i] == 0 && f.absent == "" {
			continue
		}
		text, separator = append(append(text, separator), f.key...), ','
		switch {
		case starts[i] == 0:
			text = append(text, f.absent...)
		case f.isList:
			text, err = f.appendList(text, encoded[starts[i]:])
		default:
			text, _, err = f.appendValue(text, encoded[starts[i]:])
		}
		if err != nil {
			return nil, err
		}
	}
	if separator == '{' {
		text = append(text, '{')
	}
	return append(text, '}'), nil
}

func (f *field) appendList(text, encoded []byte) (_ []byte, err error) {
	for separator := byte('['); ; separator = ',' {
		if text, encoded, err = f.appendValue(append(text, separator), encoded); err != nil {
			return nil, err
		}
		number, _, tagSize := protowire.ConsumeTag(encoded)
		if number != f.number {
			return append(text, ']'), nil
		}
		encoded = encoded[tagSize:]
	}
}

// appendValue writes the value at the start of some bytes, and returns the bytes after that value.
func (f *field) appendValue(text, encoded []byte) (_, rest []byte, err error) {
	n, size := protowire.ConsumeVarint(encoded)
	rest = encoded[max(size, 0):]
	switch f.kind {
	case protoreflect.BoolKind:
		return strconv.AppendBool(text, n != 0), rest, nil
	case protoreflect.Uint32Kind:
		return strconv.AppendUint(text, n, 10), rest, nil
	case protoreflect.Uint64Kind:
		return append(strconv.AppendUint(append(text, '"'), n, 10), '"'), rest, nil
	case protoreflect.Int64Kind:
		return append(strconv.AppendInt(append(text, '"'), int64(n), 10), '"'), rest, nil
	case protoreflect.EnumKind:
		if name, known := f.names[int32(n)]; known {
			return append(text, name...), rest, nil
		}
		return strconv.AppendInt(text, int64(int32(n)), 10), rest, nil
	default: // n is a length
	}
	if n > uint64(len(rest)) {
		return nil, nil, fmt.Errorf("the field %s is cut short", f.key)
	}
	switch f.kind {
	case protoreflect.StringKind:
		text = appendString(text, rest[:n])
	case protoreflect.BytesKind:
		text = append(base64.StdEncoding.AppendEncode(append(text, '"'), rest[:n]), '"')
	default:
		text, err = f.plan().appendMessage(text, rest[:n])
	}
	return text, rest[n:], err
}

// escapes has the form of each byte that a JSON string cannot hold as it is.
var escapes = func() (table [256]string) {
	for c := range ' ' {
		table[c] = fmt.Sprintf(`\u%04x`, c)
	}
	table['"'], table['\\'], table['\b'], table['\f'], table['\n'], table['\r'], table['\t'] = `\"`, `\\`, `\b`, `\f`, `\n`, `\r`, `\t`
	return table
}()

func appendString(text, s []byte) []byte {
	text = append(text, '"')
	written := 0
	for i, c := range s {
		if escapes[c] != "" {
			text, written = append(append(text, s[written:i]...), escapes[c]...), i+1
		}
	}
	return append(append(text, s[written:]...), '"')
}

// appendTime writes a Timestamp in RFC 3339, with 0, 3, 6 or 9 digits of a fraction.
func appendTime(text, encoded []byte) ([]byte, error) {
	var seconds, nanos int64
	for len(encoded) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(encoded)
		value := encoded[max(tagSize, 0):]
		size := protowire.ConsumeFieldValue(number, wireType, value)
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		if n, _ := protowire.ConsumeVarint(value); number == 1 {
			seconds = int64(n)
		} else if number == 2 {
			nanos = int64(n)
		}
		encoded = value[size:]
	}
	t := time.Unix(seconds, 0).UTC()
	if year := t.Year(); year < 1 || year > 9999 || nanos < 0 || nanos >= 1e9 {
		return nil, fmt.Errorf("a timestamp of %d s and %d ns is out of range", seconds, nanos)
	}
	text = t.AppendFormat(append(text, '"'), time.RFC3339)
	text = text[:len(text)-len("Z")]
	if nanos != 0 {
		fraction := 1e9 + nanos // the leading 1 keeps the zeros after it, and then becomes the point
		for fraction%1000 == 0 {
			fraction /= 1000
		}
		point := len(text)
		text = strconv.AppendInt(text, fraction, 10)
		text[point] = '.'
	}
	return append(text, `Z"`...), nil
}
