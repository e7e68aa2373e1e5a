package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// unmarshalJSON is protojson's decoder, except that an integer must be written in digits alone.
// protojson takes "25.00" and 2.5e1 for 25, so a caller who sent euros would move cents.
func unmarshalJSON(text []byte, message proto.Message) error {
	text = bytes.TrimPrefix(text, []byte("\ufeff")) // the byte-order mark that Windows editors add
	if err := checkIntegers(text); err != nil {
		return err
	}
	if bytes.Contains(text, []byte(`"memo_bytes"`)) {
		text = formerMemoKey.ReplaceAll(text, []byte(`"memoBytes":`))
	}
	return protojson.Unmarshal(text, message)
}

// formerMemoKey matches the name that the field memo_data had at 862f73da, which JSON requests may still use.
// It cannot match within a value, where every quotation mark is escaped.
var formerMemoKey = regexp.MustCompile(`"memo_bytes"\s*:`)

// integerFields has both spellings of the name of every integer field in the API. A test checks that no
// field of another type has such a name, so a key alone says whether its value is an integer.
var integerFields = func() map[string]bool {
	names := map[string]bool{}
	eachField(func(field protoreflect.FieldDescriptor) {
		if isInteger(field) {
			names[field.JSONName()], names[field.TextName()] = true, true
		}
	})
	return names
}()

func eachField(visit func(protoreflect.FieldDescriptor)) {
	var walk func(protoreflect.MessageDescriptors)
	walk = func(messages protoreflect.MessageDescriptors) {
		for i := range messages.Len() {
			fields := messages.Get(i).Fields()
			for j := range fields.Len() {
				visit(fields.Get(j))
			}
			walk(messages.Get(i).Messages())
		}
	}
	protoregistry.GlobalFiles.RangeFilesByPackage(pb.File_ledgerlog_v1_ledger_proto.Package(), func(file protoreflect.FileDescriptor) bool {
		walk(file.Messages())
		return true
	})
}

func isInteger(field protoreflect.FieldDescriptor) bool {
	switch field.Kind() {
	case protoreflect.BoolKind, protoreflect.EnumKind, protoreflect.FloatKind, protoreflect.DoubleKind,
		protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind, protoreflect.GroupKind:
		return false
	default:
		return true
	}
}

// checkIntegers scans JSON, without allocating, for a value of an integer field that is not all digits.
// It leaves errors of syntax to the decoder.
func checkIntegers(text []byte) error {
	var key, last []byte // the latest key if it names an integer field, and the latest token
	for len(text) > 0 {
		length := 1
		switch text[0] {
		case ' ', '\t', '\r', '\n':
		case ':':
			key, last = integerField(last), nil
		case ',', '[', ']', '{', '}':
			if key != nil && last != nil && !isWholeNumber(last) {
				return notWholeNumber(key, last)
			}
			last = nil
		default:
			length = tokenLength(text)
			last = text[:length]
		}
		text = text[length:]
	}
	return nil
}

// tokenLength returns the length of the string, number or literal with which text begins.
func tokenLength(text []byte) int {
	end := 1
	if text[0] != '"' {
		for end < len(text) && text[end] > ' ' && text[end] != ',' && text[end] != ']' && text[end] != '}' {
			end++
		}
		return end
	}
	for {
		quote := bytes.IndexByte(text[end:], '"')
		if quote < 0 {
			return len(text)
		}
		end += quote + 1
		backslashes := 0
		for text[end-2-backslashes] == '\\' {
			backslashes++
		}
		if backslashes%2 == 0 {
			return end
		}
	}
}

// integerField returns the name in a quoted key, or nil if no integer field has that name.
func integerField(key []byte) []byte {
	name := unquoted(key)
	if bytes.IndexByte(name, '\\') >= 0 {
		var unescaped string
		_ = json.Unmarshal(key, &unescaped) // the decoder refuses a bad key
		name = []byte(unescaped)
	}
	if !integerFields[string(name)] {
		return nil
	}
	return name
}

func unquoted(token []byte) []byte {
	if len(token) >= 2 && token[0] == '"' {
		return token[1 : len(token)-1]
	}
	return token
}

func isWholeNumber(token []byte) bool {
	digits := bytes.TrimPrefix(unquoted(token), []byte("-"))
	for _, c := range digits {
		if c < '0' || c > '9' {
			return string(token) == "null"
		}
	}
	return len(digits) > 0
}

func notWholeNumber(field, token []byte) error {
	if name := string(field); name == "amount" || name == "overdraft" {
		return fmt.Errorf("%s %.40q is not a whole number of minor units: for 25.00, write 2500", field, unquoted(token))
	}
	return fmt.Errorf("%s %.40q is not a whole number: write it in digits alone", field, unquoted(token))
}
