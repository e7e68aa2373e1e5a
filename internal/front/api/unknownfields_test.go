package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

var unknownField = protowire.AppendVarint(protowire.AppendTag(nil, 66, protowire.VarintType), 10)

// withUnknownField visits a request once for each message in it, while that message has an unknown field.
func withUnknownField(request proto.Message, visit func(where string)) {
	_ = protorange.Range(request.ProtoReflect(), func(path protopath.Values) error { // no visit fails
		if message, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			message.SetUnknown(unknownField)
			visit(path.Path.String())
			message.SetUnknown(nil)
		}
		return nil
	})
}

func TestAWriteWithAnUnknownFieldIsRefused(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	transfer := &pb.TransferRequest{Id: "rent", Debit: "a", Credit: "b", Amount: 1}
	writes := map[string]proto.Message{
		rpc.LedgerServiceOpenAccountProcedure: &pb.OpenAccountRequest{Id: "a", Currency: "EUR"},
		rpc.LedgerServiceTransferProcedure:    transfer,
		rpc.AdminServiceSetRetentionProcedure: &pb.SetRetentionRequest{},
		rpc.AdminServiceInitProcedure:         &pb.InitRequest{},
		rpc.LedgerServiceSubmitProcedure: &pb.SubmitRequest{Operations: []*pb.Operation{
			{Kind: &pb.Operation_Transfer{Transfer: transfer}},
			{Kind: &pb.Operation_Transaction{Transaction: &pb.Transaction{
				Id: "card", Legs: []*pb.Leg{{Debit: "a", Credit: "b", Amount: 50}}, Hold: &pb.Hold{Expires: timestamppb.New(time.Now().Add(time.Hour))},
			}}},
			{Kind: &pb.Operation_Resolve{Resolve: &pb.Resolve{Id: "post", Hold: &pb.Ref{Id: "card"}, Action: pb.Resolve_ACTION_POST}}},
		}},
	}
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	for name, protocol := range map[string]connect.ClientOption{"Connect": connect.WithClientOptions(), "gRPC": connect.WithGRPC(), "gRPC-Web": connect.WithGRPCWeb()} {
		for procedure, request := range writes {
			caller := connect.NewClient[emptypb.Empty, emptypb.Empty](&http.Client{Transport: transport}, "http://"+d.address+procedure, protocol)
			withUnknownField(request, func(where string) {
				encoded, err := proto.Marshal(request)
				d.must(err)
				carrier := new(emptypb.Empty)
				carrier.ProtoReflect().SetUnknown(encoded)
				_, err = caller.CallUnary(t.Context(), connect.NewRequest(carrier))
				if f := failureIn(err); f.GetReason() != pb.Reason_REASON_INVALID || !strings.Contains(f.GetMessage(), "field 66 of") {
					t.Errorf("an unknown field in %s over %s got %v", where, name, err)
				}
			})
		}
	}
	body := `{"operations": [{"resolve": {"id": "post", "hold": {"id": "card"}, "action": "ACTION_POST", "amount": 10}}]}`
	if _, answer := d.post(service+"Submit", body); !strings.Contains(answer, "REASON_INVALID") {
		t.Errorf("an unknown field in JSON got %s", answer)
	}

	op := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{1}, Debit: ledger.ID{2}, Credit: ledger.ID{3}, Amount: 1}
	batch := &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: op.Append(nil), Seen: &pb.Seen{}}
	for name, stream := range map[string]batchStream{"gRPC": d.stream(nil), "a bare connection": d.bare()} {
		withUnknownField(batch, func(where string) {
			if f := d.ask(stream, batch).GetFailure(); f.GetReason() != pb.Reason_REASON_INVALID || !strings.Contains(f.GetMessage(), "field 66 of") {
				t.Errorf("an unknown field in %s over %s got %v", where, name, f)
			}
		})
	}
	if _, ops := d.replica.Seen(); ops != 0 {
		t.Errorf("%d operations were committed", ops)
	}
	if f := d.ask(d.bare(), batch).GetFailure(); f != nil {
		t.Errorf("the batch without that field got %v", f)
	}
}

func TestAReadMayHaveAnUnknownField(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	request := &pb.LookupRequest{Id: "rent"}
	withUnknownField(request, func(string) {
		_, err := d.grpc(nil).Lookup(t.Context(), connect.NewRequest(request))
		d.must(err)
	})
}
