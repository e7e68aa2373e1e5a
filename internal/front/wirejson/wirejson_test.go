package wirejson

import (
	"bytes"
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func pick[T any](r *rand.Rand, values ...T) T { return values[r.IntN(len(values))] }

// fill sets some fields of a message, to values at the edges of their ranges.
func fill(r *rand.Rand, m protoreflect.Message, depth int) {
	switch known := m.Interface().(type) {
	case *timestamppb.Timestamp:
		known.Seconds = pick(r, 0, -62135596800, 253402300799, r.Int64N(4e9))
		known.Nanos = pick(r, 0, 1, 1000, 1_000_000, 120_000_000, 999_999_999, r.Int32N(1e9))
		return
	case *durationpb.Duration:
		known.Seconds = r.Int64N(3)
		return
	case *structpb.Struct:
		known.Fields = map[string]*structpb.Value{"a": structpb.NewNumberValue(0.5)}
		return
	}
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
		switch f := fields.Get(i); {
		case r.IntN(3) == 0 || depth == 0:
		case f.IsList():
			for list := m.Mutable(f).List(); r.IntN(3) > 0; {
				list.Append(randomValue(r, list.NewElement(), depth))
			}
		default:
			m.Set(f, randomValue(r, m.NewField(f), depth))
		}
	}
	if r.IntN(8) == 0 {
		m.SetUnknown([]byte{0xf8, 0x7f, 1})
	}
}

func randomValue(r *rand.Rand, zero protoreflect.Value, depth int) protoreflect.Value {
	n := pick(r, 0, 1, 2, math.MaxUint64, math.MaxInt64, 1<<63, r.Uint64())
	text := pick(r, "", "alice", "\"\\/<>&\x00\x1f\x7f\b\f\n\r\t end", "é\u2028\ufffd😀")
	switch v := zero.Interface().(type) {
	case protoreflect.Message:
		fill(r, v, depth-1)
		return zero
	case bool:
		return protoreflect.ValueOf(n&1 == 1)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(n))
	case uint32:
		return protoreflect.ValueOf(uint32(n))
	case int64:
		return protoreflect.ValueOf(int64(n))
	case string:
		return protoreflect.ValueOf(text)
	case []byte:
		return protoreflect.ValueOf([]byte(text + pick(r, "", "\xff\xfe")))
	}
	return protoreflect.ValueOf(n)
}

func compact(t *testing.T, text []byte, err error) string {
	t.Helper()
	var out bytes.Buffer
	if err != nil || json.Compact(&out, text) != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return out.String()
}

func TestEveryMessageOfTheSchemaIsWrittenAsProtojsonWritesIt(t *testing.T) {
	r, types := rand.New(rand.NewPCG(1, 2)), 0
	for kind := range protoregistry.GlobalTypes.RangeMessages {
		if kind.Descriptor().ParentFile().Package() != "ledgerlog.v1" {
			continue
		}
		types++
		for range 100 {
			m := kind.New()
			fill(r, m, r.IntN(7))
			text, err := Marshal(m.Interface())
			want, wantErr := library.Marshal(m.Interface())
			if got, want := compact(t, text, err), compact(t, want, wantErr); got != want {
				t.Fatalf("%s:\n got %s\nwant %s", kind.Descriptor().FullName(), got, want)
			}
		}
	}
	if types < 50 {
		t.Errorf("only %d types were tested", types)
	}
}

func TestTheTypesOfAPageArePlain(t *testing.T) {
	var check func(p *plan)
	check = func(p *plan) {
		if !p.isPlain && !p.isTime {
			t.Errorf("%s is left to protojson, which is slow", p.descriptor.FullName())
		}
		for _, f := range p.fields {
			if f.kind == protoreflect.MessageKind {
				check(f.plan())
			}
		}
	}
	for _, m := range []proto.Message{new(pb.StatementResponse), new(pb.ReadLogResponse), new(pb.ReadCutResponse), new(pb.SubmitResponse)} {
		check(planOf(m.ProtoReflect().Descriptor()))
	}
}

func TestWhatJSONCannotShowIsAnError(t *testing.T) {
	for _, m := range []*pb.Record{
		{Writer: "\xff"},
		{Time: &timestamppb.Timestamp{Seconds: 253402300800}},
		{Time: &timestamppb.Timestamp{Seconds: -62135596801}},
		{Time: &timestamppb.Timestamp{Nanos: -1}},
		{Time: &timestamppb.Timestamp{Nanos: 1e9}},
	} {
		if text, err := Marshal(m); err == nil {
			t.Errorf("got %s", text)
		}
	}
}

// BenchmarkPage writes a page of a statement. An operation is one line.
func BenchmarkPage(b *testing.B) {
	const id = "0194f3a0-7c1e-7abc-8def-0123456789ab"
	page := new(pb.StatementResponse)
	for i := range 3000 {
		transfer := &pb.TransferRequest{Id: id, Debit: id, Credit: id, Amount: 123456, Note: &pb.TransferRequest_Memo{Memo: "invoice 123456"}}
		page.Lines = append(page.Lines, &pb.StatementLine{Change: -123456, Balance: -1e12, Record: &pb.Record{
			Position: uint64(1e6 + i), Time: timestamppb.Now(), Outcome: 1, Writer: "admin", Operation: &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: transfer}},
		}})
	}
	for name, marshal := range map[string]func(proto.Message) ([]byte, error){"binary": proto.Marshal, "wirejson": Marshal, "protojson": library.Marshal} {
		b.Run(name, func(b *testing.B) {
			for lines := 0; lines < b.N; lines += len(page.GetLines()) {
				if _, err := marshal(page); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
