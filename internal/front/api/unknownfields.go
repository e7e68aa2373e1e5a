package api

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// Protobuf's decoder passes over a field that it does not know. In a write, that field may be a condition or an
// amount from a newer schema, so the write would do something that its caller did not ask for.

// unmarshalProto is protobuf's decoder, except that a write must have only known fields, at any depth.
func unmarshalProto(b []byte, message proto.Message) error {
	if err := proto.Unmarshal(b, message); err != nil {
		return err
	}
	if schema := writeRequests[message.ProtoReflect().Descriptor().FullName()]; schema != nil {
		return schema.check(b)
	}
	return nil
}

// checkBatchFieldsKnown applies the same rule to the batch stream, whose reads and writes share one message.
func checkBatchFieldsKnown(request *pb.StreamRequest) *pb.Failure {
	if request.GetVerb() != pb.Verb_VERB_SUBMIT {
		return nil
	}
	for _, message := range []protoreflect.Message{request.ProtoReflect(), request.GetSeen().ProtoReflect()} {
		if number, _, length := protowire.ConsumeTag(message.GetUnknown()); length > 0 {
			return failf(pb.Reason_REASON_INVALID, "%v", errUnknownField(message.Descriptor().Name(), number))
		}
	}
	return nil
}

func errUnknownField(message protoreflect.Name, number protowire.Number) error {
	return fmt.Errorf("this release does not know field %d of %s: leave the field out, or upgrade the cluster", number, message)
}

// writeRequests has the request of each RPC that needs more than the read role.
var writeRequests = func() map[protoreflect.FullName]*wireSchema {
	schemas := map[protoreflect.FullName]*wireSchema{}
	protoregistry.GlobalFiles.RangeFilesByPackage(pb.File_ledgerlog_v1_ledger_proto.Package(), func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				method := service.Methods().Get(j)
				if procedures[fmt.Sprintf("/%s/%s", service.FullName(), method.Name())].role != pki.RoleRead {
					schemas[method.Input().FullName()] = newWireSchema(method.Input())
				}
			}
		}
		return true
	})
	return schemas
}()

// A wireSchema says which tags a message may have. Checking the bytes against it takes a fifth of
// the time that reflection needs to find the unknown fields of the decoded message.
type wireSchema struct {
	name   protoreflect.Name
	fields []wireField // by number
}

type wireField struct {
	types  uint8       // a bit for each wire type that the decoder accepts; zero for an unused number
	nested *wireSchema // set if the field is a message
}

// newWireSchema needs a message that does not contain itself.
func newWireSchema(message protoreflect.MessageDescriptor) *wireSchema {
	s := &wireSchema{name: message.Name()}
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		known := wireField{types: 1 << wireTypeOf(field.Kind())}
		if field.IsList() {
			known.types |= 1 << protowire.BytesType // packed
		}
		if field.Message() != nil {
			known.nested = newWireSchema(field.Message())
		}
		s.fields = append(s.fields, make([]wireField, max(0, int(field.Number())+1-len(s.fields)))...)
		s.fields[field.Number()] = known
	}
	return s
}

func wireTypeOf(kind protoreflect.Kind) protowire.Type {
	switch kind { //nolint:exhaustive // the other kinds are integers
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind:
		return protowire.BytesType
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return protowire.Fixed32Type
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return protowire.Fixed64Type
	}
	return protowire.VarintType
}

// check returns an error for the first field that the decoder would pass over. That includes a known number with another type.
func (s *wireSchema) check(b []byte) error {
	for len(b) > 0 {
		number, wireType, length := protowire.ConsumeField(b)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if int(number) >= len(s.fields) || s.fields[number].types&(1<<wireType) == 0 {
			return errUnknownField(s.name, number)
		}
		if nested := s.fields[number].nested; nested != nil {
			_, _, tagLength := protowire.ConsumeTag(b)
			value, _ := protowire.ConsumeBytes(b[tagLength:])
			if err := nested.check(value); err != nil {
				return err
			}
		}
		b = b[length:]
	}
	return nil
}
