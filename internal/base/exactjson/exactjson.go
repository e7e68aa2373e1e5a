// Package exactjson is encoding/json, except that every int64 and uint64 is written as a string, as in
// protobuf's JSON. JavaScript and jq would round a bare number above 2^53.
//
// It goes by the Go type, so a field has the same JSON type whatever its value, and a new field needs no tag.
// The values of interface fields are left as they are.
package exactjson

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"reflect"
	"strings"
	"sync"
)

// Marshal returns the JSON of a value.
func Marshal(value any) ([]byte, error) {
	text, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	return rewrite(text, reflect.TypeOf(value), func(out, token []byte) []byte {
		if token[0] == '"' || string(token) == "null" {
			return append(out, token...)
		}
		return append(append(append(out, '"'), token...), '"')
	}), nil
}

// WriteLine writes the JSON of a value, and a newline.
func WriteLine(w io.Writer, value any) error {
	text, err := Marshal(value)
	if err == nil {
		_, err = w.Write(append(text, '\n'))
	}
	return err
}

// Unmarshal reads JSON whose 64-bit integers are strings or numbers.
func Unmarshal(text []byte, into any) error {
	var compact bytes.Buffer
	if err := json.Compact(&compact, text); err != nil {
		return err
	}
	return json.Unmarshal(rewrite(compact.Bytes(), reflect.TypeOf(into), func(out, token []byte) []byte {
		if digits := bytes.Trim(token, `"`); len(digits) > 0 && len(bytes.Trim(digits, "-0123456789")) == 0 {
			token = digits
		}
		return append(out, token...)
	}), into)
}

// rewrite copies valid, compact JSON of type t, and has appendInteger copy each value of a 64-bit integer type.
func rewrite(text []byte, t reflect.Type, appendInteger func(out, token []byte) []byte) []byte {
	r := rewriter{text, make([]byte, 0, len(text)+len(text)/8), appendInteger}
	r.value(t)
	return r.out
}

type rewriter struct {
	in, out       []byte
	appendInteger func(out, token []byte) []byte
}

var unknownType = reflect.TypeFor[any]()

func (r *rewriter) value(t reflect.Type) {
	t = cmp.Or(t, unknownType)
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	switch {
	case r.in[0] == '{' || r.in[0] == '[':
		r.container(t)
	case t.Kind() == reflect.Int64 || t.Kind() == reflect.Uint64:
		r.out = r.appendInteger(r.out, r.take(scalarLength(r.in)))
	default:
		r.copy(scalarLength(r.in))
	}
}

func (r *rewriter) container(t reflect.Type) {
	isObject := r.copy(1)[0] == '{'
	for r.in[0] != '}' && r.in[0] != ']' {
		var element reflect.Type
		if kind := t.Kind(); kind == reflect.Map || kind == reflect.Slice || kind == reflect.Array {
			element = t.Elem()
		}
		if isObject {
			key := r.copy(scalarLength(r.in) + len(":"))
			if t.Kind() == reflect.Struct {
				element = fieldTypes(t)[string(key[1:len(key)-len(`":`)])]
			}
		}
		r.value(element)
		if r.in[0] == ',' {
			r.copy(1)
		}
	}
	r.copy(1)
}

func (r *rewriter) take(n int) (token []byte) {
	token, r.in = r.in[:n], r.in[n:]
	return token
}

func (r *rewriter) copy(n int) []byte {
	token := r.take(n)
	r.out = append(r.out, token...)
	return token
}

// scalarLength returns the length of the string, number or literal with which text begins.
func scalarLength(text []byte) int {
	if text[0] != '"' {
		if end := bytes.IndexAny(text, ",]}"); end >= 0 {
			return end
		}
		return len(text)
	}
	end := 1
	for ; text[end] != '"'; end++ {
		if text[end] == '\\' {
			end++
		}
	}
	return end + 1
}

var fieldTypesCache sync.Map // from a struct's type to its result of fieldTypes

// fieldTypes returns the types of a struct's fields, including promoted ones, by their names in JSON.
func fieldTypes(t reflect.Type) map[string]reflect.Type {
	if cached, ok := fieldTypesCache.Load(t); ok {
		return cached.(map[string]reflect.Type)
	}
	types, depths := map[string]reflect.Type{}, map[string]int{}
	for _, field := range reflect.VisibleFields(t) {
		tag, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		name := cmp.Or(tag, field.Name)
		if depth, taken := depths[name]; field.IsExported() && (!taken || len(field.Index) < depth) {
			types[name], depths[name] = field.Type, len(field.Index)
		}
	}
	fieldTypesCache.Store(t, types)
	return types
}
