package streamcodec

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// fillFields sets every field of a message, and of the messages within it.
func fillFields(m protoreflect.Message) {
	for fields, i := m.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		if field := fields.Get(i); slices.Contains(neverOnTheStream, field.FullName()) || slices.Contains(outsideTheChecksum, field.FullName()) {
			continue
		} else if field.IsList() {
			list := m.Mutable(field).List()
			list.Append(filled(field, list.NewElement()))
		} else {
			m.Set(field, filled(field, m.NewField(field)))
		}
	}
}

// The stream never has these fields, since earlier clients' checksums would leave them out.
var neverOnTheStream = []protoreflect.FullName{"ledgerlog.v1.Failure.id_in_doubt", "ledgerlog.v1.Failure.shared_through", "ledgerlog.v1.Failure.log_id"}

// Earlier peers get these fields, and must be able to ignore them. An ownership has a hash of its own.
var outsideTheChecksum = []protoreflect.FullName{"ledgerlog.v1.StreamRequest.ownership", "ledgerlog.v1.StreamResponse.ownership"}

func filled(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	if field.Message() != nil {
		fillFields(empty.Message())
		return empty
	}
	n := field.Number()
	return protoreflect.ValueOf(map[protoreflect.Kind]any{
		protoreflect.BoolKind: true, protoreflect.EnumKind: protoreflect.EnumNumber(n), protoreflect.StringKind: "ab", protoreflect.BytesKind: []byte{byte(n)},
		protoreflect.Uint32Kind: uint32(n), protoreflect.Fixed32Kind: uint32(n), protoreflect.Uint64Kind: uint64(n), protoreflect.Int64Kind: int64(n),
	}[field.Kind()])
}

// flipEveryBit checks that a message is rejected if any one bit of its encoding changes its meaning.
// The payload is left out, since it has a checksum of its own.
func flipEveryBit[M interface {
	proto.Message
	GetFieldsChecksum() uint32
}](t *testing.T, sent M, checksum func(M) uint32) {
	fields := sent.ProtoReflect().Descriptor().Fields()
	fillFields(sent.ProtoReflect())
	sent.ProtoReflect().Clear(fields.ByName("payload"))
	sent.ProtoReflect().Set(fields.ByName("fields_checksum"), protoreflect.ValueOf(checksum(sent)))
	var verifier Verifier
	encoded, err := proto.Marshal(sent)
	if err != nil || !verifier.Accepts(0, checksum(sent)) || !verifier.Accepts(sent.GetFieldsChecksum(), checksum(sent)) {
		t.Fatalf("a sound message is rejected: %v", err)
	}
	for i := range 8 * len(encoded) {
		corrupt, got := bytes.Clone(encoded), proto.CloneOf(sent)
		corrupt[i/8] ^= 1 << (i % 8)
		err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(corrupt, got)
		if err == nil && verifier.Accepts(got.GetFieldsChecksum(), checksum(got)) && !proto.Equal(got, sent) {
			t.Errorf("with bit %d flipped, this is accepted: %v", i, got)
		}
	}
}

func TestTheChecksumsCoverEveryField(t *testing.T) {
	flipEveryBit(t, new(pb.StreamRequest), RequestChecksum)
	flipEveryBit(t, new(pb.StreamResponse), ResponseChecksum)
}
