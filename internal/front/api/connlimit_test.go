package api_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func alive(e batchStream) bool {
	_ = e.Send(&pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_PING}) // Receive fails too
	_, err := e.Receive()
	return err == nil
}

func countAlive(connections []batchStream) (count int) {
	for _, e := range connections {
		if alive(e) {
			count++
		}
	}
	return count
}

func TestConnectionsAreBounded(t *testing.T) {
	d := open(t, api.Options{Plaintext: true, MaxConnections: 2})
	first, _ := d.bare(), d.bare()
	conn, err := net.Dial("tcp", d.address)
	d.must(err)
	defer conn.Close()
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", streamcodec.UpgradePath, streamcodec.UpgradeProtocol)
	if text, _ := io.ReadAll(conn); !strings.Contains(string(text), "clients.max_connections") {
		t.Errorf("got %q", text)
	}
	if status, text := d.post(service+"GetBalance", `{"id": "a"}`); status != http.StatusServiceUnavailable || !strings.Contains(text, "clients.max_connections") {
		t.Errorf("got %d %q", status, text)
	}
	first.Close()
	d.must(d.client(nil).Connect(t.Context()))
}

func TestOneCertificateMayUseEveryConnectionUntilAnotherNeedsSome(t *testing.T) {
	const limit = 10
	d := open(t, api.Options{MaxConnections: limit})
	take := func(name string) (held []batchStream) {
		for e := d.stream(d.credentials(name)); alive(e) && len(held) <= limit; e = d.stream(d.credentials(name)) {
			held = append(held, e)
		}
		return held
	}
	first := take("write")
	if len(first) != limit {
		t.Fatalf("one certificate got %d connections of %d", len(first), limit)
	}
	second, again := take("read"), take("write")
	if len(second) != limit/2 || len(again) != 0 || countAlive(first[:limit/2]) != limit/2 || countAlive(first) != limit/2 {
		t.Errorf("the second got %d connections; the first kept %d, and won back %d", len(second), countAlive(first), len(again))
	}
}

func TestAnOperatorIsAnsweredWhoeverHasFilledTheReplica(t *testing.T) {
	const limit, idlers = 4, 400
	for name, idle := range map[string]func(*harness) (net.Conn, error){
		"silent strangers": func(d *harness) (net.Conn, error) { return net.Dial("tcp", d.address) },
		"the operator's own certificate": func(d *harness) (net.Conn, error) {
			return tls.Dial("tcp", d.address, d.credentials("read"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := open(t, api.Options{MaxConnections: limit})
			var admitted []batchStream
			for range limit {
				admitted = append(admitted, d.bareWith(d.credentials("read")))
			}
			var closed atomic.Int64
			for range idlers {
				conn, err := idle(d)
				d.must(err)
				defer conn.Close()
				go func() { _, _ = io.Copy(io.Discard, conn); closed.Add(1) }()
			}
			d.must(d.client(d.credentials("read")).Status(t.Context())[0].Err)
			d.eventually("the excess was closed", func() bool { return closed.Load() >= idlers-256 })
			if kept := countAlive(admitted); kept != limit {
				t.Errorf("idlers took %d connections", limit-kept)
			}
			d.must(d.client(d.credentials("write")).Connect(t.Context()))
		})
	}
}

func TestARevokedCertificateIsCutOffAndKeptOut(t *testing.T) {
	d := open(t, api.Options{})
	d.replica.Log.Commit(transfers(1, 0))
	leaked := &tls.Config{InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	pair, err := d.credentials("write").GetClientCertificate(nil)
	d.must(err)
	leaked.Certificates = []tls.Certificate{*pair}
	theirs, innocent := []batchStream{d.bareWith(leaked), d.stream(leaked)}, d.bareWith(d.credentials("read"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	tail, err := d.grpc(leaked).Tail(ctx, connect.NewRequest(&pb.TailRequest{}))
	d.must(err)
	if countAlive(theirs) != 2 || !tail.Receive() {
		t.Fatal("the certificate was never good")
	}

	// A renewal overwrites the leaked certificate, so whoever revokes it no longer has it.
	d.must(pki.IssueClient(d.certs, "write", pki.RoleWrite))
	latest, err := pki.ReadCertificate(d.certs, "write")
	d.must(err)
	d.own.Enforce(pki.Revocations{"write": {Cutoff: pki.CutoffAfter(latest)}}, 1)
	d.replica.Log.Commit(transfers(1, 0))
	if countAlive(theirs) > 0 || tail.Receive() || !alive(innocent) {
		t.Error("the wrong connections are open")
	}
	for dialer, attempt := range attempts[pki.RoleWrite] {
		if attempt(d, leaked) == nil {
			t.Errorf("it still gets in by %s", dialer)
		}
	}
	if err := d.client(d.credentials("write")).Connect(t.Context()); !errors.Is(err, client.ErrDenied) {
		t.Errorf("its renewal got %v", err)
	}
	d.must(pki.IssueClient(d.certs, "write", pki.RoleWrite))
	d.must(d.client(d.credentials("write")).Connect(t.Context()))
}

// A slowClosingListener's connections cannot be closed until release is closed.
type slowClosingListener struct {
	net.Listener
	release chan struct{}
}

type slowClosingConn struct {
	net.Conn
	release chan struct{}
}

func (l slowClosingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return slowClosingConn{conn, l.release}, err
}

func (c slowClosingConn) Close() error {
	<-c.release
	return c.Conn.Close()
}

// The replica's loop enforces revocations. Closing thousands of sockets there would depose a primary.
func TestEnforcingARevocationDoesNotWaitForSocketsToClose(t *testing.T) {
	d := open(t, api.Options{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	d.must(err)
	release := make(chan struct{})
	releaseOnce := sync.OnceFunc(func() { close(release) })
	defer releaseOnce()
	go func() { _ = d.server.Serve(slowClosingListener{listener, release}) }()
	d.address = listener.Addr().String()
	theirs := []batchStream{d.bareWith(d.credentials("write")), d.bareWith(d.credentials("write"))}

	var enforced atomic.Bool
	go func() {
		d.own.Enforce(pki.Revocations{"write": {Cutoff: time.Now().Add(time.Minute)}}, 1)
		enforced.Store(true)
	}()
	d.eventually("the revocation was enforced", enforced.Load)
	for _, stream := range theirs {
		d.must(stream.Send(&pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(1, 0)}))
	}
	releaseOnce()
	for _, stream := range theirs {
		if response, err := stream.Receive(); err == nil {
			t.Errorf("a revoked connection got %v", response)
		}
	}
	if _, ops := d.replica.Seen(); ops != 0 {
		t.Errorf("%d writes that were sent after the revocation were committed", ops)
	}
}
