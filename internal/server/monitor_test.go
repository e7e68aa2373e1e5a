package server

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
)

// A watcher looks at replica 0, with some certificate or none.
type watcher struct {
	*cluster
	http *http.Client
}

func (c *cluster) watcher(credentials *tls.Config) watcher {
	transport := &http.Transport{TLSClientConfig: credentials, ForceAttemptHTTP2: true}
	c.Cleanup(transport.CloseIdleConnections)
	return watcher{c, &http.Client{Transport: transport}}
}

func (w watcher) url() string { return "https://" + w.config.Replicas[0].Client }

// get returns the status code and the body, or else the error.
func (w watcher) get(path string) string {
	response, err := w.http.Get(w.url() + path)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	w.must(err)
	return fmt.Sprint(response.StatusCode, " ", string(body))
}

func (w watcher) await(path, pattern string) {
	w.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if got := w.get(path); regexp.MustCompile(pattern).MatchString(got) {
			return
		} else if time.Now().After(deadline) {
			w.Fatalf("%s never matched %q: %s", path, pattern, got)
		}
	}
}

func (w watcher) expectHealth(service string, want grpchealth.Status) {
	w.Helper()
	got, err := grpchealth.NewClient(w.http, w.url(), connect.WithGRPC()).Check(w.Context(), &grpchealth.CheckRequest{Service: service})
	if err != nil || got.Status != want {
		w.Errorf("the health of %q is %+v, %v; want %v", service, got, err, want)
	}
}

// Kubernetes probes in this way: with grpc-go, in plain text, and on a new connection each time.
func TestAStockGRPCProbeNeedsNoCertificate(t *testing.T) {
	c := foundWith(t, func(cluster *config.Cluster) { cluster.Clients.Plaintext = config.PlaintextNever })
	conn, err := grpc.NewClient(c.config.Replicas[0].Client, grpc.WithTransportCredentials(insecure.NewCredentials()))
	c.must(err)
	defer conn.Close()
	answer, err := grpc_health_v1.NewHealthClient(conn).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: "liveness"}, grpc.WaitForReady(true))
	if answer.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING {
		t.Errorf("got %v, %v", answer, err)
	}
}

func (c *cluster) stockGRPC(role string) *grpc.ClientConn {
	conn, err := grpc.NewClient(c.config.Replicas[0].Client, grpc.WithTransportCredentials(credentials.NewTLS(c.holding(c.config.Certs, role))))
	c.must(err)
	c.Cleanup(func() { conn.Close() })
	return conn
}

func TestAWatcherIsToldWhenAReplicaStopsServingAndServesAgain(t *testing.T) {
	c := found(t)
	stream, err := grpc_health_v1.NewHealthClient(c.stockGRPC("read")).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	c.must(err)
	await := func(want grpc_health_v1.HealthCheckResponse_ServingStatus) {
		for answer := new(grpc_health_v1.HealthCheckResponse); answer.GetStatus() != want; {
			answer, err = stream.Recv()
			c.must(err)
		}
	}
	await(grpc_health_v1.HealthCheckResponse_SERVING)
	c.stops[1]()
	c.stops[2]()
	await(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	c.start(1)
	c.start(2)
	await(grpc_health_v1.HealthCheckResponse_SERVING)
}

func TestReflectionDescribesEveryServiceThatItLists(t *testing.T) {
	c := found(t)
	stream, err := reflection.NewServerReflectionClient(c.stockGRPC("read")).ServerReflectionInfo(t.Context())
	c.must(err)
	ask := func(request *reflection.ServerReflectionRequest) *reflection.ServerReflectionResponse {
		c.must(stream.Send(request))
		answer, err := stream.Recv()
		c.must(err)
		return answer
	}
	services := ask(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}}).GetListServicesResponse().GetService()
	if len(services) != 3 {
		t.Errorf("the services are %v", services)
	}
	for _, service := range services {
		symbol := &reflection.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: service.GetName()}
		if answer := ask(&reflection.ServerReflectionRequest{MessageRequest: symbol}); answer.GetFileDescriptorResponse() == nil {
			t.Errorf("%s: %v", service.GetName(), answer)
		}
	}
}

func TestARecoveringReplicaIsAliveButNotReady(t *testing.T) {
	c := found(t)
	anyone := c.watcher(&tls.Config{InsecureSkipVerify: true})
	anyone.await("/readyz", "^200")
	anyone.expectHealth("", grpchealth.StatusServing)

	for _, stop := range c.stops {
		stop()
	}
	c.start(0) // alone, it can't finish recovering
	anyone.await("/livez", "^200")
	if got := anyone.get("/readyz"); !strings.HasPrefix(got, "503") {
		t.Errorf("/readyz says %s", got)
	}
	anyone.expectHealth("", grpchealth.StatusNotServing)
	anyone.expectHealth("liveness", grpchealth.StatusServing)
	c.watcher(c.holding(c.config.Certs, "read")).await("/page/overview.json", `"available":false.*"awaiting":\[1,2\]`)

	c.start(1)
	c.start(2)
	anyone.await("/readyz", "^200")
}

func TestMetricsAndThePageNeedTheReadRole(t *testing.T) {
	c := found(t)
	for credentials, want := range map[*tls.Config]string{
		c.holding(c.config.Certs, "read"):      "200",
		c.holding(c.config.Certs, "replica-1"): "403",
		{InsecureSkipVerify: true}:             "403",
	} {
		for _, path := range []string{"/metrics", "/", "/page/status.js", "/page/overview.json"} {
			if got := c.watcher(credentials).get(path); !strings.HasPrefix(got, want) {
				t.Errorf("%s: got %.100s, want %s", path, got, want)
			}
		}
	}
}

func TestMetricsCountCommitsAndBackEveryAlert(t *testing.T) {
	c := found(t)
	pinned, err := client.New(client.Options{Addresses: c.config.ClientAddresses()[:1], TLS: c.holding(c.config.Certs, "write"), Timeout: 2 * time.Minute})
	c.must(err)
	defer pinned.Close()
	_, err = pinned.OpenAccount(t.Context(), client.NewID(), "EUR", 0)
	c.must(err)
	reader := c.watcher(c.holding(c.config.Certs, "read"))
	reader.await("/metrics", `ledgerlog_commit_latency_seconds_count\{cluster="test",site="",slot="0"\} [1-9]`)
	reader.await("/metrics", `ledgerlog_spare_replicas\{.*\} 1\n`)

	for _, path := range []string{"../../deploy/alerts.yml", "../../docs/monitoring.md"} {
		text, err := os.ReadFile(path)
		c.must(err)
		for _, name := range regexp.MustCompile(`ledgerlog_\w+`).FindAllString(string(text), -1) {
			if strings.HasPrefix(name, "ledgerlog_front_") {
				continue // see TestAFrontHasTheMetricsThatAlertsName
			}
			reader.await("/metrics", `\n`+name+`\{`) // some appear only after a first measurement
		}
	}
	c.stops[2]()
	reader.await("/metrics", `ledgerlog_spare_replicas\{.*\} 0\n`)
}
