package server

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// redate signs a holder's certificate again, with another end.
func (c *cluster) redate(name string, notAfter time.Time) {
	dir := c.config.Certs
	ca, err := tls.LoadX509KeyPair(filepath.Join(dir, "ca.crt"), filepath.Join(dir, "ca.key"))
	c.must(err)
	cert, err := pki.ReadCertificate(dir, name)
	c.must(err)
	cert.NotAfter = notAfter
	der, err := x509.CreateCertificate(rand.Reader, cert, ca.Leaf, cert.PublicKey, ca.PrivateKey)
	c.must(err)
	c.must(os.WriteFile(filepath.Join(dir, name+".crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
}

func TestAClientsConnectionEndsWithItsCertificate(t *testing.T) {
	c := found(t)
	// A machine that is too slow to pay within the certificate's life gets a longer life.
	for life := 2 * time.Second; life < 2*time.Minute; life *= 2 {
		expires := time.Now().Add(life)
		c.redate("write", expires)
		credentials, err := client.LoadTLS(c.config.Certs, "write")
		if err != nil {
			continue
		}
		payer, err := client.New(client.Options{Addresses: c.config.ClientAddresses(), TLS: credentials, Timeout: time.Minute})
		c.must(err)
		defer payer.Close()
		if _, err := payer.OpenAccount(t.Context(), client.NewID(), "EUR", 0); err != nil {
			continue
		}
		time.Sleep(time.Until(expires))
		c.eventually("the expired certificate was denied", func() bool {
			_, err := payer.OpenAccount(t.Context(), client.NewID(), "EUR", 0)
			return errors.Is(err, client.ErrDenied)
		})
		return
	}
	t.Fatal("the certificate was never good")
}

func TestARevokedAdminsLimitOnRebuildsIsLifted(t *testing.T) {
	c := found(t)
	rate := func() int64 { return c.client.Status(t.Context())[0].Status.Rebuild.MaxRate }
	for i, name := range []string{"earlier", "later"} {
		c.must(pki.IssueClient(c.config.Certs, name, pki.RoleAdmin))
		c.must(c.clientOf(name, 0).SetRebuildMaxRate(t.Context(), int64(100_000+i)))
	}
	c.revoke("earlier")
	c.eventually("the later order was in force", func() bool { return rate() == 100_001 })
	c.revoke("later")
	c.eventually("the limit was lifted", func() bool { return rate() == 0 })
}

func TestAReplicaThatMissedASecondRevocationAcceptsTheNewKeys(t *testing.T) {
	c := found(t)
	replaceKey := func() {
		c.revoke("replica-2")
		c.renewReplica2()
	}
	c.stops[2]()
	replaceKey()
	c.must(c.client.SetMaxAccounts(t.Context(), 1000)) // so that the disk shows that the revocation has committed
	c.stops[0]()
	old := t.TempDir()
	c.must(os.CopyFS(old, os.DirFS(c.dirs[0])))
	c.start(0)
	replaceKey()
	c.stops[0]()
	c.stops[1]()
	c.dirs[0] = old
	c.start(0)
	admin := c.clientOf("admin", 0)
	c.eventually("the old list was in force", func() bool {
		report := admin.Status(t.Context())[0]
		return report.Err == nil && report.Status.SettingsVersion > 1
	})
	if answer := c.greetAsPeer("replica-2"); !strings.Contains(answer, "did not say hello") {
		t.Errorf("the new key was told %q", answer)
	}
}

// greetAsPeer returns what replica 0's peer port answers to a wrong hello.
func (c *cluster) greetAsPeer(name string) string {
	conn, err := tls.Dial("tcp", c.config.Replicas[0].Peer, c.holding(c.config.Certs, name))
	c.must(err)
	defer conn.Close()
	_, err = conn.Write(make([]byte, 64))
	c.must(err)
	answer, _ := io.ReadAll(conn)
	return string(answer)
}

// Limit L5.
func TestARevocationSucceedsOnlyWithAQuorum(t *testing.T) {
	c := found(t)
	c.stops[1]()
	c.stops[2]()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := c.client.RevokeAll(ctx, "read", nil); err == nil {
		t.Error("a minority reports a revocation")
	}
	if c.isDenied(c.clientOf("read", 0), 0) {
		t.Error("a minority enforces a revocation")
	}
	c.start(1)
	c.start(2)
	c.revoke("read")
	c.eventually("the key was refused", func() bool { return c.isDenied(c.clientOf("read", 0), 0) })
}

func TestStatusDoesNotRelyOnAReplicaWhoseCertificateHasExpired(t *testing.T) {
	c := found(t)
	asker := c.clientOf("read", 0)
	says := func(spare int, expired bool) func() bool {
		return func() bool {
			o := status.Assess(status.Report{Replica: asker.Status(t.Context())[0].Status})
			return o.Voters == 3 && o.Spare == spare && expired == strings.Contains(strings.Join(o.Advice, " "), "has expired")
		}
	}
	// A machine that is too slow to seat the replica within the certificate's life gets a longer life.
	for life, seated := 8*time.Second, false; !seated; life *= 2 {
		c.stops[2]()
		expires := time.Now().Add(life).Truncate(time.Second)
		c.redate("replica-2", expires)
		c.start(2)
		c.eventually("the replica was seated or expired", func() bool {
			report := c.client.Status(t.Context())[2]
			seated = report.Err == nil && report.Status.Ready && says(1, false)()
			return seated || time.Now().After(expires)
		})
	}
	c.eventually("status named the expired certificate", says(0, true))
	c.redate("replica-2", time.Now().Add(time.Hour))
	c.eventually("status saw the renewal", says(1, false))
}
