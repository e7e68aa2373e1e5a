package server

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

func (c *cluster) eventually(what string, holds func() bool) {
	c.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("it never happened that %s", what)
		}
	}
}

// revoke repeats a revocation until it is accepted, since on a slow machine a follower may not be keeping up at first.
func (c *cluster) revoke(name string) {
	c.Helper()
	c.eventually(name+" was revoked", func() bool {
		_, err := c.client.RevokeAll(c.Context(), name, nil)
		return err == nil
	})
}

func (c *cluster) clientOf(name string, slots ...int) *client.Client {
	credentials, err := client.LoadTLS(c.config.Certs, name)
	c.must(err)
	options := client.Options{TLS: credentials, InOrder: true, Timeout: 2 * time.Minute}
	for _, slot := range slots {
		options.Addresses = append(options.Addresses, c.config.Replicas[slot].Client)
	}
	made, err := client.New(options)
	c.must(err)
	c.Cleanup(func() { made.Close() })
	return made
}

// isDenied waits for the status at one of a client's addresses, and reports whether either end refused the other.
func (c *cluster) isDenied(asker *client.Client, address int) (denied bool) {
	c.eventually("the replica answered", func() bool {
		err := asker.Status(c.Context())[address].Err
		denied = errors.Is(err, client.ErrDenied)
		return err == nil || denied
	})
	return denied
}

// withReplica2Revoked returns a cluster whose replica 2 is stopped, and does not know that it and the client "read" are revoked.
func withReplica2Revoked(t *testing.T) *cluster {
	c := found(t)
	c.stops[2]()
	c.revoke("replica-2")
	c.revoke("read")
	for slot := range 2 {
		_, err := c.clientOf("admin", slot).Settings(t.Context()) // the replica has then executed both
		c.must(err)
	}
	return c
}

// renewReplica2 gives replica 2 a certificate that its latest revocation spares.
func (c *cluster) renewReplica2() {
	settings, err := c.clientOf("admin", 0).Settings(c.Context())
	c.must(err)
	c.must(pki.SaveToken(c.config.Certs, "replica-2", settings.Tokens["replica-2"]))
	c.must(pki.IssueReplica(c.config.Certs, 2, pki.Host{}))
}

func TestABlankReplicaRefusesWhatItsPeersHaveRevoked(t *testing.T) {
	c := withReplica2Revoked(t)
	// With no quorum left, replica 0 stays blank.
	c.stops[0]()
	c.dirs[0] = t.TempDir()
	c.start(0)
	if !c.isDenied(c.clientOf("read", 0), 0) {
		t.Error("it shows its status to a revoked client")
	}
	if c.isDenied(c.clientOf("write", 0), 0) {
		t.Error("it refuses a client that is not revoked")
	}
	if answer := c.greetAsPeer("replica-2"); !strings.Contains(answer, "is revoked") {
		t.Errorf("a revoked replica was told %q", answer)
	}
}

func TestAClientRefusesAReplicaThatAnotherCallsRevoked(t *testing.T) {
	c := withReplica2Revoked(t)
	c.start(2)
	payer := c.clientOf("write", 0, 1, 2)
	c.must(payer.Connect(t.Context()))
	if !c.isDenied(payer, 2) {
		t.Fatal("the client takes an answer from the revoked key")
	}
	c.must(c.client.Unrevoke(t.Context(), "replica-2"))
	c.eventually("the client accepted the unrevoked key", func() bool { return !c.isDenied(payer, 2) })
}

func TestAConnectedClientLearnsOfARevocationWithoutAHandshake(t *testing.T) {
	c := found(t)
	payer := c.clientOf("write", 0, 2)
	c.must(payer.Connect(t.Context()))
	if c.isDenied(payer, 1) {
		t.Fatal("the key was never good")
	}
	c.revoke("replica-2")
	c.eventually("the client left the revoked replica", func() bool { return c.isDenied(payer, 1) })
}

func TestAConnectedClientRefusesARevokedKeyThatStatesANewerList(t *testing.T) {
	c := withReplica2Revoked(t)
	leaked, err := pki.Load(c.config.Certs, "replica-2")
	c.must(err)
	leaked.Enforce(pki.Revocations{"replica-0": {Exemptions: pki.Exemptions{Token: "abcdefghij"}}}, math.MaxInt64)
	leaked.SetServing(true)
	impostor := httptest.NewUnstartedServer(http.NotFoundHandler())
	impostor.Listener = tls.NewListener(impostor.Listener, leaked.PeerServerConfig())
	impostor.Start()
	defer impostor.Close()

	// The client cannot reach the impostor until it is connected to replica 0.
	var isConnected atomic.Bool
	addresses := []string{c.config.Replicas[0].Client, impostor.Listener.Addr().String()}
	credentials, err := client.LoadTLS(c.config.Certs, "write")
	c.must(err)
	payer, err := client.New(client.Options{
		Addresses: addresses, FixedAddresses: true, TLS: credentials, Timeout: 2 * time.Minute,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if address == addresses[1] && !isConnected.Load() {
				return nil, net.ErrClosed
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	c.must(err)
	defer payer.Close()
	c.must(payer.Connect(t.Context()))
	isConnected.Store(true)
	if !c.isDenied(payer, 1) || c.isDenied(payer, 0) {
		t.Error("the client believes the revoked key")
	}
}

func TestAClientThatMissedAnUnrevokeAcceptsTheReplica(t *testing.T) {
	c := withReplica2Revoked(t)
	c.renewReplica2()
	c.start(2)
	credentials, err := client.LoadTLS(c.config.Certs, "write")
	c.must(err)
	payer, err := client.New(client.Options{Addresses: c.config.ClientAddresses()[2:], FixedAddresses: true, TLS: credentials, Timeout: 2 * time.Minute})
	c.must(err)
	defer payer.Close()
	c.must(payer.Connect(t.Context()))
	c.stops[2]()
	c.must(c.client.Unrevoke(t.Context(), "replica-2"))
	c.must(os.Remove(filepath.Join(c.config.Certs, "replica-2.token")))
	c.must(pki.IssueReplica(c.config.Certs, 2, pki.Host{}))
	c.start(2)
	c.eventually("the client accepted the certificate without a token", func() bool { return !c.isDenied(payer, 0) })
}

// Limit L5.
func TestAClientRefusesARevokedReplicaOnceItHasHeardAnother(t *testing.T) {
	c := withReplica2Revoked(t)
	c.start(2)
	if c.isDenied(c.clientOf("write", 2), 0) {
		t.Error("a client that has heard nothing refuses the only replica that it can reach")
	}
	informed := c.clientOf("write", 0, 2)
	c.must(informed.Connect(t.Context()))
	if !c.isDenied(informed, 1) {
		t.Error("a client that has heard of the revocation takes an answer from the revoked key")
	}
}

// Limit L5.
func TestABlankReplicaRefusesARevokedClientOnceItHasHeardAPeer(t *testing.T) {
	c := withReplica2Revoked(t)
	c.stops[0]()
	c.stops[1]()
	c.dirs[0] = t.TempDir()
	c.start(0)
	if c.isDenied(c.clientOf("read", 0), 0) {
		t.Error("a replica that has heard nothing shows no status")
	}
	c.start(1)
	c.eventually("the replica refused the revoked client", func() bool { return c.isDenied(c.clientOf("read", 0), 0) })
}
