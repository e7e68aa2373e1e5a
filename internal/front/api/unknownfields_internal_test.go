package api

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func TestAWriteIsRefusedExactlyIfTheDecoderPassesOverAField(t *testing.T) {
	zeros := map[protowire.Type]int{protowire.VarintType: 1, protowire.BytesType: 1, protowire.Fixed32Type: 4, protowire.Fixed64Type: 8}
	for name := range writeRequests {
		kind, err := protoregistry.GlobalTypes.FindMessageByName(name)
		if err != nil {
			t.Fatal(err)
		}
		for number := protowire.Number(1); number < 40; number++ {
			for wireType, length := range zeros {
				message := kind.New()
				err := unmarshalProto(append(protowire.AppendTag(nil, number, wireType), make([]byte, length)...), message.Interface())
				if passedOver := len(message.GetUnknown()) > 0; passedOver != (err != nil) {
					t.Errorf("field %d of %s with wire type %d is passed over: %v, and gives %v", number, name, wireType, passedOver, err)
				}
			}
		}
	}
}

// [checkBatchFieldsKnown] lists the messages by hand.
func TestSeenIsTheOnlyMessageWithinAStreamRequest(t *testing.T) {
	var nested []protoreflect.Name
	for _, outer := range []proto.Message{&pb.StreamRequest{}, &pb.Seen{}} {
		fields := outer.ProtoReflect().Descriptor().Fields()
		for i := range fields.Len() {
			if message := fields.Get(i).Message(); message != nil {
				nested = append(nested, message.Name())
			}
		}
	}
	if !slices.Equal(nested, []protoreflect.Name{"Seen"}) {
		t.Errorf("the messages are %v", nested)
	}
}
