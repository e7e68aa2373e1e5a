package api_test

import (
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"github.com/ledgerlog/ledgerlog/internal/api"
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

	replicas := manual.NewBuilderWithScheme("replicas")
	replicas.InitialState(resolver.State{Addresses: []resolver.Address{{Addr: d.address}, {Addr: listener.Addr().String()}}})
	conn, err := grpc.NewClient("replicas:///ledgerlog", grpc.WithResolvers(replicas), grpc.WithTransportCredentials(credentials.NewTLS(d.credentials("write"))))
	d.must(err)
	defer conn.Close()
	call := func() bool {
		return conn.Invoke(t.Context(), service+"OpenAccount", &pb.OpenAccountRequest{Id: "a", Currency: "EUR"}, new(pb.OpenAccountResponse)) == nil
	}
	if call() {
		t.Fatal("the first call must reach the replica that is recovering")
	}
	d.eventually("the client has moved", call)

	if got := d.describeJSON(d.h2(d.credentials("read")), "GetBalance", `{"id": "a"}`); !strings.Contains(got, "NOT_READY") {
		t.Errorf("meanwhile, a client of plain HTTP got %s", got)
	}
}
