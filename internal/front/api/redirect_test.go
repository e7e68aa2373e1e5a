package api_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func TestAStockClientThatOnlyRetriesLeavesARecoveringReplica(t *testing.T) {
	d := open(t, api.Options{})
	d.replica.Set(apitest.Recovering)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	d.must(err)
	ready := api.New(api.Options{Credentials: d.own, Backend: &apitest.Replica{Log: apitest.NewLog(1)}})
	go ready.Serve(listener) //nolint:errcheck // it ends with Close
	defer ready.Close(t.Context())

	dial := func(role string) *grpc.ClientConn {
		replicas := manual.NewBuilderWithScheme("replicas")
		replicas.InitialState(resolver.State{Addresses: []resolver.Address{{Addr: d.address}, {Addr: listener.Addr().String()}}})
		conn, err := grpc.NewClient("replicas:///ledgerlog", grpc.WithResolvers(replicas), grpc.WithTransportCredentials(credentials.NewTLS(d.credentials(role))))
		d.must(err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	conn, reader := dial("write"), dial("read")
	read := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return reader.Invoke(ctx, service+"ReadLog", &pb.ReadLogRequest{From: 1}, new(pb.ReadLogResponse)) == nil
	}
	call := func() bool {
		return conn.Invoke(t.Context(), service+"OpenAccount", &pb.OpenAccountRequest{Id: "a", Currency: "EUR"}, new(pb.OpenAccountResponse)) == nil
	}
	if call() || read() {
		t.Fatal("the first call must reach the replica that is recovering")
	}
	d.eventually("the client has moved", call)
	d.eventually("the reader of the log has moved too", read)

	if got := d.describeJSON(d.h2(d.credentials("read")), "GetBalance", `{"id": "a"}`); !strings.Contains(got, "NOT_READY") {
		t.Errorf("meanwhile, a client of plain HTTP got %s", got)
	}
}
