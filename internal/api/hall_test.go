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
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/api"
	"github.com/ledgerlog/ledgerlog/internal/pki"
	"github.com/ledgerlog/ledgerlog/internal/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func alive(e exchanger) bool {
	_ = e.Send(&pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_PING}) // Receive fails too
	_, err := e.Receive()
	return err == nil
}

func countAlive(connections []exchanger) (count int) {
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

func TestOneCertificateMayHaveEverySeatUntilAnotherWantsSome(t *testing.T) {
	const seats = 10
	d := open(t, api.Options{MaxConnections: seats})
	take := func(name string) (held []exchanger) {
		for e := d.stream(d.credentials(name)); alive(e) && len(held) <= seats; e = d.stream(d.credentials(name)) {
			held = append(held, e)
		}
		return held
	}
	first := take("write")
	if len(first) != seats {
		t.Fatalf("one certificate got %d seats of %d", len(first), seats)
	}
	second, again := take("read"), take("write")
	if len(second) != seats/2 || len(again) != 0 || countAlive(first[:seats/2]) != seats/2 || countAlive(first) != seats/2 {
		t.Errorf("the second got %d seats; the first kept %d, and won back %d", len(second), countAlive(first), len(again))
	}
}

func TestAnOperatorIsAnsweredWhoeverHasFilledTheReplica(t *testing.T) {
	const seats, idlers = 4, 400
	for name, idle := range map[string]func(*door) (net.Conn, error){
		"silent strangers": func(d *door) (net.Conn, error) { return net.Dial("tcp", d.address) },
		"the operator's own certificate": func(d *door) (net.Conn, error) {
			return tls.Dial("tcp", d.address, d.credentials("read"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := open(t, api.Options{MaxConnections: seats})
			var seated []exchanger
			for range seats {
				seated = append(seated, d.bareWith(d.credentials("read")))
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
			if kept := countAlive(seated); kept != seats {
				t.Errorf("idlers took %d seats", seats-kept)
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
	theirs, bystander := []exchanger{d.bareWith(leaked), d.stream(leaked)}, d.bareWith(d.credentials("read"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	tail, err := d.grpc(leaked).Tail(ctx, connect.NewRequest(&pb.TailRequest{}))
	d.must(err)
	if countAlive(theirs) != 2 || !tail.Receive() {
		t.Fatal("the certificate was never good")
	}

	// A renewal hides the leaked certificate from whoever revokes it.
	d.must(pki.IssueClient(d.certs, "write", pki.RoleWrite))
	latest, err := pki.ReadCertificate(d.certs, "write")
	d.must(err)
	d.own.Enforce(pki.Revocations{"write": pki.CutoffAfter(latest)})
	d.replica.Log.Commit(transfers(1, 0))
	if countAlive(theirs) > 0 || tail.Receive() || !alive(bystander) {
		t.Error("the wrong connections are open")
	}
	for way, attempt := range attempts[pki.RoleWrite] {
		if attempt(d, leaked) == nil {
			t.Errorf("it still gets in by %s", way)
		}
	}
	if err := d.client(d.credentials("write")).Connect(t.Context()); !errors.Is(err, client.ErrDenied) {
		t.Errorf("its renewal got %v", err)
	}
	d.must(pki.IssueClient(d.certs, "write", pki.RoleWrite))
	d.must(d.client(d.credentials("write")).Connect(t.Context()))
}
