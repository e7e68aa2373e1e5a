package api

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func TestEveryIntegerFieldTakesOnlyDigits(t *testing.T) {
	eachField(func(field protoreflect.FieldDescriptor) {
		for _, name := range []string{field.JSONName(), field.TextName()} {
			if integerFields[name] != isInteger(field) {
				t.Errorf("%v is no integer, but shares its name with one", field.FullName())
			}
			if !isInteger(field) {
				continue
			}
			decode := func(value string) error {
				if field.IsList() {
					value = "[1, " + value + "]"
				}
				return unmarshalJSON(fmt.Appendf(nil, "{%q :\n%s }", name, value), dynamicpb.NewMessage(field.ContainingMessage()))
			}
			for _, value := range []string{`25`, `"25"`, `0`} {
				if err := decode(value); err != nil {
					t.Errorf("%v: %s: %v", field.FullName(), value, err)
				}
			}
			for _, value := range []string{`25.00`, `"25.00"`, `"1.000"`, `"1,000"`, `"1 000"`, `2.5e1`, `"25E0"`, `"25.50"`, `"25\u002e0"`, `""`} {
				if err := decode(value); err == nil || !strings.Contains(err.Error(), "not a whole number") {
					t.Errorf("%v: %s: got %v", field.FullName(), value, err)
				}
			}
		}
	})
}

// FuzzJSONIntegers holds the scanner against a real parser.
func FuzzJSONIntegers(f *testing.F) {
	for _, text := range []string{
		`{"id": "1.0", "memo": "\"amount\": 25.00, ", "amount": -25, "after": null}`,
		`{"memo": "\\", "amount": 25.00}`,
		`{"\u0061mount":"25.00"}`,
		`{"amount":25,"memo":"amount","id":"2.5"}`,
		`{"amount":"`,
	} {
		f.Add([]byte(text))
	}
	whole := regexp.MustCompile(`^(-?\d+|"-?\d+"|null|)$`)
	f.Fuzz(func(t *testing.T, text []byte) {
		refused := unmarshalJSON(text, new(pb.TransferRequest))
		var raw struct{ Amount, After json.RawMessage }
		if protojson.Unmarshal(text, new(pb.TransferRequest)) != nil || json.Unmarshal(text, &raw) != nil {
			return
		}
		if (refused == nil) != (whole.Match(raw.Amount) && whole.Match(raw.After)) {
			t.Errorf("%s: got %v", text, refused)
		}
	})
}

func BenchmarkDecodeJSON(b *testing.B) {
	text := []byte(`{"id":"01a2f4ee-53fa-73a3-9728-c3b7835ac543","debit":"01a2f4ee-53fa-73a3-9728-c3b7835ac544",` +
		`"credit":"01a2f4ee-53fa-73a3-9728-c3b7835ac545","amount":"2500","memo":"Invoice no. 2027-0113, with thanks"}`)
	for name, decode := range map[string]func([]byte, proto.Message) error{
		"protojson": protojson.Unmarshal,
		"strict":    unmarshalJSON,
		"scan":      func(text []byte, _ proto.Message) error { return checkIntegers(text) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for request := new(pb.TransferRequest); b.Loop(); {
				if err := decode(text, request); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
