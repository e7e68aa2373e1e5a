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
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestARecoveringReplicaPassesGRPCLivenessChecksWhileAClientCallsIt(t *testing.T) {
	requireLivenessBesideACaller(t, false)
}

func TestARecoveringReplicaPassesTheChecksOfACallersOwnCertificate(t *testing.T) {
	knownbug.Open(t, "client-health-checker-with-a-busy-certificate-is-turned-away")
	requireLivenessBesideACaller(t, true)
}

func requireLivenessBesideACaller(t *testing.T, sharesCertificate bool) {
	d := open(t, api.Options{}, func(s *api.Server) {
		path, handler := grpchealth.NewHandler(grpchealth.NewStaticChecker("liveness"))
		s.Handle(path, api.Anyone, handler)
	})
	d.replica.Set(apitest.Recovering)
	checker, caller := d.credentials("read").Clone(), d.h2(d.credentials("read"))
	if !sharesCertificate {
		checker.Certificates, checker.GetClientCertificate = nil, nil
	}
	const callsPerCheck = 50
	for refused := 0; refused < 1000; refused += callsPerCheck {
		conn, err := grpc.NewClient(d.address, grpc.WithTransportCredentials(credentials.NewTLS(checker)))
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
