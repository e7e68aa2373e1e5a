package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// The load balancer sends the first connection to a replica that lacks the client's authority, and all later ones to a sound replica.
func TestAClientBehindALoadBalancerOutlastsOneRefusedHandshake(t *testing.T) {
	w := &world{T: t}
	certs, credentials := apitest.Certificates(t, "test")
	sound, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	server := api.New(api.Options{Credentials: credentials, Backend: &apitest.Replica{Log: apitest.NewLog(1)}})
	go func() { _ = server.Serve(sound) }()
	defer server.Close(t.Context())

	name := filepath.Join(certs, pki.ReplicaName(1))
	pair, err := tls.LoadX509KeyPair(name+".crt", name+".key")
	w.must(err)
	outdated, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	defer outdated.Close()
	go func() {
		if conn, err := outdated.Accept(); err == nil {
			defer conn.Close()
			_ = tls.Server(conn, &tls.Config{Certificates: []tls.Certificate{pair}, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: x509.NewCertPool()}).Handshake()
			_, _ = io.Copy(io.Discard, conn) // a reset could overtake the alert
		}
	}()

	config, err := client.LoadTLS(certs, "write")
	w.must(err)
	var dials atomic.Int32
	c, err := client.New(client.Options{
		Addresses: []string{sound.Addr().String()}, FixedAddresses: true, TLS: config,
		Dial: func(_ context.Context, address string) (net.Conn, error) {
			if dials.Add(1) == 1 {
				address = outdated.Addr().String()
			}
			return net.Dial("tcp", address)
		},
	})
	w.must(err)
	defer c.Close()
	if _, err := c.Transfer(t.Context(), payment()); err != nil {
		t.Errorf("after %d dials: %v", dials.Load(), err)
	}
}

// Every third connection goes to a dead replica, and the others to replicas of another log.
func TestARejectionArrivesThroughALoadBalancerWithADeadReplica(t *testing.T) {
	w := &world{T: t}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	_, credentials := apitest.Certificates(t, "test")
	server := api.New(api.Options{Credentials: credentials, Plaintext: true, Backend: &apitest.Replica{Log: apitest.NewLog(1)}})
	go func() { _ = server.Serve(listener) }()
	defer server.Close(t.Context())
	var dials atomic.Int32
	c, err := client.New(client.Options{
		Addresses: []string{listener.Addr().String()}, FixedAddresses: true, LogID: strings.Repeat("ab", 16),
		Dial: func(_ context.Context, address string) (net.Conn, error) {
			if dials.Add(1)%3 == 0 {
				near, far := net.Pipe()
				return near, far.Close()
			}
			return net.Dial("tcp", address)
		},
	})
	w.must(err)
	defer c.Close()
	if _, err := c.Transfer(t.Context(), payment()); !errors.Is(err, client.ErrWrongLog) || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("after %d dials: %v", dials.Load(), err)
	}
}
