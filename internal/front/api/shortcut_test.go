package api_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/h2"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// stock returns a connection of the stock gRPC library, with the named certificate.
func (d *harness) stock(name string) *grpc.ClientConn {
	conn, err := grpc.NewClient(d.address, grpc.WithTransportCredentials(credentials.NewTLS(d.credentials(name))))
	d.must(err)
	d.Cleanup(func() { conn.Close() })
	return conn
}

// describeCall makes a call, and returns its response and its error with all details.
func (d *harness) describeCall(conn *grpc.ClientConn, method string, request proto.Message) string {
	response := new(emptypb.Empty) // which keeps the fields that it does not know
	result := status.Convert(conn.Invoke(d.Context(), service+method, request, response))
	return fmt.Sprintf("%x %v %q %v", response.ProtoReflect().GetUnknown(), result.Code(), result.Message(), result.Details())
}

func (d *harness) describeJSON(client *http.Client, method, request string) string {
	response, err := client.Post("https://"+d.address+service+method, "application/json", strings.NewReader(request))
	d.must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return fmt.Sprint(response.Proto, response.Status, response.Header.Get("Content-Type"), string(body), err)
}

// padded returns a message that decodes as the request does. It begins with many copies of one field's zero value.
func (d *harness) padded(request proto.Message) proto.Message {
	zero := protowire.AppendTag(nil, 1, protowire.BytesType) // id
	if _, isBatch := request.(*pb.SubmitRequest); isBatch {
		zero = protowire.AppendTag(nil, 3, protowire.VarintType) // accepts_expired
	}
	encoded, err := proto.MarshalOptions{}.MarshalAppend(bytes.Repeat(append(zero, 0), h2.MaxShortcutBytes), request)
	d.must(err)
	carrier := new(emptypb.Empty)
	carrier.ProtoReflect().SetUnknown(encoded)
	return carrier
}

// Padding makes a request too large for the shortcut, and changes nothing else.
func TestTheShortcutAnswersAsTheRPCLibraryDoes(t *testing.T) {
	transfer := &pb.TransferRequest{Id: "rent", Debit: "a", Credit: "b", Amount: 1}
	calls := []struct {
		method  string
		request proto.Message
	}{
		{"OpenAccount", &pb.OpenAccountRequest{Id: "a", Currency: "EUR"}},
		{"OpenAccount", &pb.OpenAccountRequest{Id: "b", Currency: "€ 100%"}},
		{"Transfer", transfer},
		{"Transfer", &pb.TransferRequest{Id: "rent", Debit: "a", Credit: "b", Amount: 2}},
		{"Transfer", &pb.TransferRequest{}},
		{"Submit", &pb.SubmitRequest{Operations: []*pb.Operation{{Kind: &pb.Operation_Transfer{Transfer: transfer}}}}},
		{"Submit", &pb.SubmitRequest{}},
		{"GetBalance", &pb.GetBalanceRequest{Id: "a"}},
		{"Lookup", &pb.LookupRequest{Id: "rent"}},
		{"Lookup", &pb.LookupRequest{Id: "not an id"}},
	}
	d := open(t, api.Options{})
	for _, mode := range []apitest.Mode{0, apitest.Recovering, apitest.Overloaded, apitest.OutOfSpace, apitest.LosesOutcomes} {
		d.replica.Set(mode)
		for _, role := range []string{"write", "read"} {
			conn, web := d.stock(role), d.h2(d.credentials(role))
			for _, call := range calls {
				d.describeCall(conn, call.method, call.request) // so that both calls below are retries
				direct, ordinary := d.describeCall(conn, call.method, call.request), d.describeCall(conn, call.method, d.padded(call.request))
				text := protojson.Format(call.request)
				direct += d.describeJSON(web, call.method, text)
				ordinary += d.describeJSON(web, call.method, text+strings.Repeat(" ", h2.MaxShortcutBytes))
				if direct != ordinary {
					t.Errorf("%s %v, as %s, in mode %d:\nthe shortcut gave %s\nthe library gave  %s", call.method, call.request, role, mode, direct, ordinary)
				}
			}
		}
	}
}

func TestIdleConnectionsHaveNoGoroutine(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux parks connections")
	}
	const connections = 400
	d := open(t, api.Options{Plaintext: true})
	before := runtime.NumGoroutine()
	var streams []bare
	for range connections {
		streams = append(streams, d.bare())
	}
	for range 2 {
		for _, stream := range streams {
			d.ask(stream, &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_PING})
		}
		d.eventually("the connections were parked", func() bool { return runtime.NumGoroutine() < before+connections/2 })
	}
}
