package api_test

import (
	"context"
	"net"
	"testing"
	"time"

	"connectrpc.com/grpchealth"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A likeness says what a health checker has in common with a busy caller.
type likeness struct{ certificate, protocol, host bool }

func TestARecoveringReplicaPassesGRPCLivenessChecksWhileAClientCallsIt(t *testing.T) {
	requireLivenessBesideACaller(t, likeness{host: true})
}

func TestARecoveringReplicaPassesTheChecksOfACallersOwnCertificate(t *testing.T) {
	requireLivenessBesideACaller(t, likeness{certificate: true, host: true})
}

func TestARecoveringReplicaPassesTheChecksOfAGRPCCallersCertificateFromAnotherHost(t *testing.T) {
	requireLivenessBesideACaller(t, likeness{certificate: true, protocol: true})
}

func TestARecoveringReplicaPassesTheChecksOfAGRPCCallersCertificateAndHost(t *testing.T) {
	knownbug.Open(t, "client-health-checker-with-a-busy-certificate-is-turned-away")
	requireLivenessBesideACaller(t, likeness{certificate: true, protocol: true, host: true})
}

func requireLivenessBesideACaller(t *testing.T, shares likeness) {
	d := open(t, api.Options{}, func(s *api.Server) {
		path, handler := grpchealth.NewHandler(grpchealth.NewStaticChecker("liveness"))
		s.Handle(path, api.Anyone, handler)
	})
	d.replica.Set(apitest.Recovering)
	checker, caller := d.credentials("read").Clone(), d.h2(d.credentials("read"))
	if !shares.certificate {
		checker.Certificates, checker.GetClientCertificate = nil, nil
	}
	call := func() { d.describeJSON(caller, "GetBalance", `{"id": "a"}`) }
	if shares.protocol {
		conn, err := grpc.NewClient(d.address, grpc.WithTransportCredentials(credentials.NewTLS(d.credentials("read"))))
		d.must(err)
		defer conn.Close()
		call = func() {
			_ = conn.Invoke(t.Context(), service+"GetBalance", &pb.GetBalanceRequest{Id: "a"}, new(pb.GetBalanceResponse))
		}
	}
	var dialer net.Dialer
	if !shares.host {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}
	}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	}
	const callsPerCheck = 50
	for refused := 0; refused < 1000; refused += callsPerCheck {
		conn, err := grpc.NewClient(d.address, grpc.WithTransportCredentials(credentials.NewTLS(checker)), grpc.WithContextDialer(dial))
		d.must(err)
		answer, err := grpc_health_v1.NewHealthClient(conn).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: "liveness"})
		conn.Close()
		if answer.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING {
			t.Fatalf("after %d refused calls, the check gives %v, %v", refused, answer, err)
		}
		for range callsPerCheck {
			call()
			time.Sleep(2 * time.Millisecond)
		}
	}
}
