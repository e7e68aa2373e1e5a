package api_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// A harness is a server on a loopback port, in front of a fake replica.
type harness struct {
	testing.TB
	server  *api.Server
	replica *apitest.Replica
	address string
	certs   string
	own     *pki.Credentials
}

func open(t testing.TB, options api.Options, prepare ...func(*api.Server)) *harness {
	return openOn(t, apitest.NewLog(1), options, prepare...)
}

func openOn(t testing.TB, log *apitest.Log, options api.Options, prepare ...func(*api.Server)) *harness {
	d := &harness{TB: t, replica: &apitest.Replica{Log: log}}
	d.certs, options.Credentials = apitest.Certificates(t, "test")
	d.own = options.Credentials
	if options.Backend == nil {
		options.Backend = d.replica
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	d.must(err)
	d.server, d.address = api.New(options), listener.Addr().String()
	for _, step := range prepare {
		step(d.server)
	}
	go func() { _ = d.server.Serve(listener) }()
	t.Cleanup(func() {
		over, cancel := context.WithCancel(context.Background())
		cancel()
		d.server.Close(over)
	})
	return d
}

func (d *harness) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

// eventually waits for something that must happen, without saying how soon.
func (d *harness) eventually(what string, happened func() bool) {
	d.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !happened(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			d.Fatalf("it never happened that %s", what)
		}
	}
}

func (d *harness) client(config *tls.Config) *client.Client {
	c, err := client.New(client.Options{Addresses: []string{d.address}, TLS: config})
	d.must(err)
	d.Cleanup(func() { c.Close() })
	return c
}

// grpc returns a stock client with an HTTP/2 connection of its own.
func (d *harness) grpc(config *tls.Config) rpc.LedgerServiceClient {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	transport, url := &http.Transport{Protocols: &protocols}, "http://"+d.address
	if config != nil {
		transport.TLSClientConfig, url = config.Clone(), "https://"+d.address
	}
	d.Cleanup(transport.CloseIdleConnections)
	return rpc.NewLedgerServiceClient(&http.Client{Transport: transport}, url, connect.WithGRPC())
}

// post sends JSON as curl would, and returns the answer without its spaces.
func (d *harness) post(procedure, body string) (status int, answer string) {
	response, err := http.Post("http://"+d.address+procedure, "application/json", strings.NewReader(body))
	d.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	d.must(err)
	return response.StatusCode, strings.NewReplacer(`, "`, `,"`, `, {`, `,{`, "\n", "").Replace(string(text))
}

// A bare is an upgraded connection, driven by hand.
type bare struct {
	net.Conn
	reader *streamcodec.Reader
}

func (d *harness) bare() bare { return d.bareWith(nil) }

func (d *harness) bareWith(config *tls.Config) bare {
	conn, err := net.Dial("tcp", d.address)
	d.must(err)
	if config != nil {
		conn = tls.Client(conn, config)
	}
	d.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", streamcodec.UpgradePath, streamcodec.UpgradeProtocol)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	d.must(err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		d.Fatal(response.Status)
	}
	return bare{conn, streamcodec.NewReader(conn, streamcodec.MaxResponseBytes)}
}

func (b bare) Send(request *pb.StreamRequest) error {
	_, err := b.Write(streamcodec.AppendFrame(nil, request))
	return err
}

func (b bare) Receive() (*pb.StreamResponse, error) {
	response := new(pb.StreamResponse)
	return response, b.reader.Read(response)
}

// A batchStream is a batch stream, over gRPC or over an upgraded connection.
type batchStream interface {
	Send(*pb.StreamRequest) error
	Receive() (*pb.StreamResponse, error)
}

func (d *harness) stream(config *tls.Config) batchStream {
	stream := d.grpc(config).Stream(context.Background())
	d.Cleanup(func() { _, _ = stream.CloseRequest(), stream.CloseResponse() })
	return stream
}

var streamKinds = map[string]func(*harness) batchStream{
	"bare": func(d *harness) batchStream { return d.bare() },
	"grpc": func(d *harness) batchStream { return d.stream(nil) },
}

func (d *harness) ask(e batchStream, request *pb.StreamRequest) *pb.StreamResponse {
	d.Helper()
	d.must(e.Send(request))
	response, err := e.Receive()
	d.must(err)
	return response
}

func transfers(count, memoBytes int) (ops []byte) {
	for range count {
		op := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID(client.NewID()), Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 1, Memo: make([]byte, memoBytes)}
		ops = op.Append(ops)
	}
	return ops
}
