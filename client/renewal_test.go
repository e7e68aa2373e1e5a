package client_test

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/api"
	"github.com/ledgerlog/ledgerlog/internal/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestAConnectedClientGainsTheRoleOfItsRenewal(t *testing.T) {
	knownbug.Open(t, "client-renewal-to-a-wider-role-needs-a-restart")
	w := &world{T: t}
	certs, replica := apitest.Certificates(t, "test")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	server := api.New(api.Options{Credentials: replica, Backend: &apitest.Replica{Log: apitest.NewLog(1)}})
	go func() { _ = server.Serve(listener) }()
	defer server.Close(t.Context())

	credentials, err := pki.Load(certs, "read")
	w.must(err)
	options := client.Options{Addresses: []string{listener.Addr().String()}, TLS: credentials.ClientConfig()}
	connected, err := client.New(options)
	w.must(err)
	defer connected.Close()
	if _, err := connected.Transfer(t.Context(), payment()); !errors.Is(err, client.ErrDenied) {
		t.Fatalf("a transfer with the read role gets %v", err)
	}

	for _, suffix := range []string{".crt", ".key"} {
		w.must(os.Rename(filepath.Join(certs, "write"+suffix), filepath.Join(certs, "read"+suffix)))
	}
	w.must(credentials.Reload())
	fresh, err := client.New(options)
	w.must(err)
	defer fresh.Close()
	for name, c := range map[string]*client.Client{"new": fresh, "connected": connected} {
		if _, err := c.Transfer(t.Context(), payment()); err != nil {
			t.Errorf("after the renewal, the %s client gets %v", name, err)
		}
	}
}
