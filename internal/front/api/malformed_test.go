package api_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// A garblingCodec encodes every request as bytes that are not a protobuf message.
type garblingCodec struct{}

func (garblingCodec) Name() string                { return "proto" }
func (garblingCodec) Marshal(any) ([]byte, error) { return bytes.Repeat([]byte{0xff}, 3), nil }
func (garblingCodec) Unmarshal(b []byte, message any) error {
	return proto.Unmarshal(b, message.(proto.Message))
}

// failureIn returns the detail of an RPC's error, or nil.
func failureIn(err error) *pb.Failure {
	if rpcErr, ok := errors.AsType[*connect.Error](err); ok && len(rpcErr.Details()) == 1 {
		detail, _ := rpcErr.Details()[0].Value()
		failure, _ := detail.(*pb.Failure)
		return failure
	}
	return nil
}

// An error without a Failure tells the client to send the request again, which would go on for ever.
func TestARequestThatCannotBeDecodedIsRefusedAsInvalid(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	for _, body := range []string{`{"id": "t1", "amount": 25.50}`, `{"amuont": 1}`, `{`, ``} {
		if status, answer := d.post(service+"Transfer", body); status != http.StatusBadRequest || !strings.Contains(answer, "REASON_INVALID") {
			t.Errorf("%s got %d %s", body, status, answer)
		}
	}
	if status, _ := d.post(service+"NoSuchMethod", `{}`); status != http.StatusNotFound {
		t.Errorf("an unknown method got %d", status)
	}

	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	for name, protocol := range map[string]connect.ClientOption{"Connect": connect.WithClientOptions(), "gRPC": connect.WithGRPC(), "gRPC-Web": connect.WithGRPCWeb()} {
		garbling := rpc.NewLedgerServiceClient(&http.Client{Transport: transport}, "http://"+d.address, protocol, connect.WithCodec(garblingCodec{}))
		expect := func(method string, f *pb.Failure) {
			if f.GetReason() != pb.Reason_REASON_INVALID || !strings.Contains(f.GetMessage(), "cannot parse") {
				t.Errorf("%s over %s got %v", method, name, f)
			}
		}
		_, err := garbling.Transfer(t.Context(), connect.NewRequest(&pb.TransferRequest{}))
		expect("Transfer", failureIn(err))

		tail, err := garbling.Tail(t.Context(), connect.NewRequest(&pb.TailRequest{}))
		d.must(err)
		tail.Receive()
		expect("Tail", failureIn(tail.Err()))

		ctx, cancel := context.WithCancel(t.Context())
		stream := garbling.Stream(ctx)
		_ = stream.Send(&pb.StreamRequest{}) // the error, if any, comes from Receive
		response, _ := stream.Receive()
		expect("Stream", response.GetFailure())
		cancel()
	}
	if _, ops := d.replica.Seen(); ops != 0 {
		t.Errorf("%d operations were committed", ops)
	}
}
