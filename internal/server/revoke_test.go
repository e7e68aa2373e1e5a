package server

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

func TestACertificateThatWasDatedInTheFutureIsRevokedToo(t *testing.T) {
	c := found(t)
	dir := c.config.Certs
	ca, err := tls.LoadX509KeyPair(filepath.Join(dir, "ca.crt"), filepath.Join(dir, "ca.key"))
	c.must(err)
	old, err := pki.ReadCertificate(dir, "write")
	c.must(err)
	ahead := *old
	ahead.NotBefore = time.Now().Add(2 * time.Second)
	der, err := x509.CreateCertificate(rand.Reader, &ahead, ca.Leaf, old.PublicKey, ca.PrivateKey)
	c.must(err)
	c.must(os.WriteFile(filepath.Join(dir, "write.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
	write := func() error {
		holder, err := client.New(client.Options{Addresses: c.config.ClientAddresses(), TLS: c.holding(dir, "write"), Timeout: 2 * time.Minute})
		c.must(err)
		defer holder.Close()
		_, err = holder.OpenAccount(t.Context(), client.NewID(), "EUR", 0)
		return err
	}

	version, err := c.client.RevokeAll(t.Context(), "write", nil)
	c.must(err)
	for slot := range c.config.Replicas {
		for c.client.Status(t.Context())[slot].Status.SettingsVersion < version {
			time.Sleep(10 * time.Millisecond)
		}
	}
	time.Sleep(time.Until(ahead.NotBefore))
	if err := write(); !errors.Is(err, client.ErrDenied) {
		t.Errorf("the revoked certificate's write got %v", err)
	}
	if _, err := c.client.RevokeAll(t.Context(), "write", old); err == nil {
		t.Error("a revoked certificate was spared again")
	}

	settings, err := c.client.Settings(t.Context())
	c.must(err)
	c.must(pki.SaveToken(dir, "write", settings.Tokens["write"]))
	c.must(pki.IssueClient(dir, "write", pki.RoleWrite))
	c.must(write())
}
