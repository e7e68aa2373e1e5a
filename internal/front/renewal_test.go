package front

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
)

// renewable returns a connected client with the write role, and a function that renews it to admin.
// Each of its connections goes to the address that is stored at the time.
func (r *rig) renewable(reached *atomic.Pointer[string]) (c *client.Client, renew func()) {
	secured, err := client.LoadTLS(r.certs, "write")
	r.must(err)
	var current atomic.Pointer[tls.Certificate]
	load := func(name string) {
		pair, err := tls.LoadX509KeyPair(filepath.Join(r.certs, name+".crt"), filepath.Join(r.certs, name+".key"))
		r.must(err)
		current.Store(&pair)
	}
	load("write")
	secured.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return current.Load(), nil }
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", *reached.Load())
	}
	c, err = client.New(client.Options{Addresses: []string{*reached.Load()}, Dial: dial, TLS: secured, FixedAddresses: true})
	r.must(err)
	r.Cleanup(func() { c.Close() })
	r.must(c.Connect(r.Context()))
	return c, func() { load("admin") }
}

func TestARenewalToAdminStopsNoPaymentThroughFronts(t *testing.T) {
	r, _ := startOne(t)
	address, stop := r.serve(api.Options{Upstream: r.Front, Credentials: r.credentials})
	var reached atomic.Pointer[string]
	reached.Store(&address)
	c, renew := r.renewable(&reached)
	pay := func() {
		t.Helper()
		_, err := c.Transfer(t.Context(), client.Transfer{ID: client.NewID(), Debit: client.ID{1}, Credit: client.ID{2}, Amount: 1})
		r.must(err)
	}
	renew()
	for end := time.Now().Add(1500 * time.Millisecond); time.Now().Before(end); time.Sleep(50 * time.Millisecond) { // beyond a poll for a renewal
		pay()
	}
	reached.Store(new(r.openPort()))
	stop()
	pay()
}

func TestARenewalToAdminReadsThroughFrontsOnceTheOldCertificateIsRevoked(t *testing.T) {
	r, f := startOne(t)
	var reached atomic.Pointer[string]
	reached.Store(new(r.openPort()))
	c, renew := r.renewable(&reached)
	renew()
	settings, err := f.Settings(t.Context())
	r.must(err)
	settings.Revoked, err = statemachine.NewRevocations(map[string]time.Time{"write": time.Now().Add(time.Hour)})
	r.must(err)
	settings.Version++
	_ = f.Configure(t.Context(), settings) // the fake stores them whatever it returns
	r.eventually("the client presents its renewal", func() bool {
		_, err := c.Transfer(t.Context(), client.Transfer{ID: client.NewID(), Debit: client.ID{1}, Credit: client.ID{2}, Amount: 1})
		return errors.Is(err, client.ErrDenied) && strings.Contains(err.Error(), "the admin role")
	})
	_, _, err = c.Balance(t.Context(), client.ID{1})
	r.must(err)
}
