package api_test

import (
	"testing"
	"time"

	"connectrpc.com/grpchealth"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/ledgerlog/ledgerlog/internal/api"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

func TestARecoveringReplicaPassesGRPCLivenessChecksWhileAClientCallsIt(t *testing.T) {
	d := open(t, api.Options{}, func(s *api.Server) {
		path, handler := grpchealth.NewHandler(grpchealth.NewStaticChecker("liveness"))
		s.Handle(path, api.Anyone, handler)
	})
	d.replica.Set(apitest.Recovering)
	anonymous, caller := d.credentials("read").Clone(), d.h2(d.credentials("read"))
	anonymous.Certificates, anonymous.GetClientCertificate = nil, nil
	const callsPerCheck = 50
	for refused := 0; refused < 1000; refused += callsPerCheck {
		conn, err := grpc.NewClient(d.address, grpc.WithTransportCredentials(credentials.NewTLS(anonymous)))
		d.must(err)
		answer, err := grpc_health_v1.NewHealthClient(conn).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: "liveness"})
		conn.Close()
		if answer.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING {
			t.Fatalf("after %d refused calls, the check gives %v, %v", refused, answer, err)
		}
		for range callsPerCheck {
			d.describeJSON(caller, "GetBalance", `{"id": "a"}`)
			time.Sleep(2 * time.Millisecond)
		}
	}
}
