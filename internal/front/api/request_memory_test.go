package api

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// The test walks the schema, so it also covers the lists of a kind that is added later.
func TestEveryListInAnOperationCountsAgainstTheMemoryQuota(t *testing.T) {
	var lists int
	var walk func(message protoreflect.MessageDescriptor, path []protoreflect.FieldDescriptor)
	walk = func(message protoreflect.MessageDescriptor, path []protoreflect.FieldDescriptor) {
		for i := range message.Fields().Len() {
			field := message.Fields().Get(i)
			if !field.IsList() {
				if field.Message() != nil {
					walk(field.Message(), append(slices.Clip(path), field))
				}
				continue
			}
			op := new(pb.Operation)
			parent := op.ProtoReflect()
			for _, step := range path {
				parent = parent.Mutable(step).Message()
			}
			list := parent.Mutable(field).List()
			list.Append(list.NewElement())
			lists++
			if memoryOf([]*pb.Operation{op}) < operationCost+changeCost {
				t.Errorf("an element of %v, under %v, is not charged", field.FullName(), path[0].Name())
			}
		}
	}
	walk(new(pb.Operation).ProtoReflect().Descriptor(), nil)
	if lists < 4 {
		t.Errorf("only %d lists were found", lists)
	}
}
