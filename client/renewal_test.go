package client_test

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

func TestAConnectedClientGainsTheRoleOfItsRenewal(t *testing.T) {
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

// renewable restarts a world's machines with new certificates. It returns a client that has the role, and a function that renews its certificate.
// The role "foreign" is an admin of another authority. If the options have any TLS, the client does not reload through [client.LoadTLS].
func (w *world) renewable(role string, options client.Options) (c *client.Client, renew func(role string)) {
	certs, replica := apitest.Certificates(w.T, "test") // valid on the simulated clock
	for _, m := range w.machines {
		m.kill()
		m.credentials = replica
		m.start()
	}
	w.must(pki.IssueClient(certs, "party-7", pki.PartyRole(7)))
	w.must(pki.IssueClient(certs, "party-8", pki.PartyRole(8)))
	renew = func(role string) {
		source := filepath.Join(certs, role)
		if role == "foreign" {
			other, _ := apitest.Certificates(w.T, "test")
			source = filepath.Join(other, "admin")
		}
		for _, suffix := range []string{".crt", ".key"} {
			text, err := os.ReadFile(source + suffix)
			w.must(err)
			w.must(os.WriteFile(filepath.Join(certs, "app"+suffix), text, 0o600))
		}
		time.Sleep(time.Second)
	}
	renew(role)
	config, err := client.LoadTLS(certs, "app")
	w.must(err)
	if options.TLS != nil { // a program's own callback, which takes whatever is in the files
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			pair, err := tls.LoadX509KeyPair(filepath.Join(certs, "app.crt"), filepath.Join(certs, "app.key"))
			return &pair, err
		}
	}
	options.TLS, options.InOrder = config, true
	return w.connected(options), renew
}

func amendment() client.Amend {
	return client.Amend{ID: client.NewID(), Account: client.ID{'a'}, CreditsBlocked: new(true)}
}

// Writes are in flight when the denial arrives. A write that was put in doubt would be sent twice.
func TestARenewalPutsNoWriteInDoubt(t *testing.T) {
	inWorld(t, []float64{1}, func(w *world) {
		m := w.machines[0]
		m.WriteDelay = 400 * time.Millisecond
		c, renew := w.renewable("write", client.Options{})
		const writers, writesEach = 4, 20
		var group sync.WaitGroup
		for range writers {
			time.Sleep(m.WriteDelay / writers)
			group.Go(func() {
				for range writesEach {
					if receipt, err := c.Transfer(w.Context(), payment()); err != nil || receipt.Duplicate {
						w.Errorf("a transfer got %+v, %v", receipt, err)
					}
				}
			})
		}
		renew("admin")
		if _, err := c.Amend(w.within(2*time.Second), amendment()); err != nil {
			w.Errorf("the amendment got %v", err)
		}
		group.Wait()
		if _, ops := m.Seen(); ops != writers*writesEach+1 || m.dials() != 2 {
			w.Errorf("the replica saw %d operations on %d connections", ops, m.dials())
		}
	})
}

func TestARenewalReplacesTheSpareToo(t *testing.T) {
	inWorld(t, []float64{1, 2, 3}, func(w *world) {
		c, renew := w.renewable("read", client.Options{KeepSpare: true})
		time.Sleep(time.Minute)
		if w.machines[1].dials() == 0 {
			w.Fatal("the client has no spare")
		}
		renew("write")
		_, err := c.Transfer(w.within(time.Second), payment())
		w.must(err)
	})
}

func TestAdminCallsGainTheRoleOfARenewal(t *testing.T) {
	inWorld(t, []float64{1, 2, 3}, func(w *world) {
		c, renew := w.renewable("write", client.Options{})
		var group sync.WaitGroup
		for range 4 { // which fills the pool
			group.Go(func() {
				if err := c.SetRebuildMaxRate(w.Context(), 1<<20); !errors.Is(err, client.ErrDenied) {
					w.Errorf("with the write role, the call got %v", err)
				}
			})
		}
		group.Wait()
		renew("admin")
		w.must(c.SetRebuildMaxRate(w.Context(), 1<<20))
		w.must(c.SetMaxHolds(w.Context(), 1000))
	})
}

func TestADenialThatNoRenewalLiftsKeepsTheLink(t *testing.T) {
	inWorld(t, []float64{1}, func(w *world) {
		c, renew := w.renewable("write", client.Options{})
		for _, role := range []string{"write", "read"} {
			renew(role)
			_, err := c.Amend(w.Context(), amendment())
			w.wantFailure(err, client.ErrRefused, client.ErrDenied)
		}
		if dials := w.attempts(); dials != 1 {
			w.Errorf("the client dialled %d times", dials)
		}
	})
}

// The outdated link never drains, so the held writes depend on the failover.
func TestAReplicaThatHangsDuringARenewalIsLeft(t *testing.T) {
	for _, timeout := range []time.Duration{10 * time.Millisecond, time.Minute} {
		inWorld(t, []float64{1, 2, 3}, func(w *world) {
			c, renew := w.renewable("write", client.Options{})
			renew("admin")
			w.machines[0].Set(apitest.Hung)
			c.SubmitAsync(time.Now().Add(timeout), []client.Op{payment().Op()}, func([]client.Receipt, error) {})
			time.Sleep(20 * time.Millisecond)
			_, err := c.Amend(w.within(5*time.Second), amendment())
			w.must(err)
		})
	}
}

// Only an admin may debit a blocked account. Any other writer gets a decline, and no denial.
func TestATransferIsSentWithTheAdminRoleOfARenewal(t *testing.T) {
	inWorld(t, []float64{1}, func(w *world) {
		c, renew := w.renewable("write", client.Options{})
		renew("admin")
		time.Sleep(3 * time.Second)
		_, err := c.Transfer(w.Context(), payment())
		w.must(err)
		if writer := w.machines[0].LastWrite().Writer; !writer.Admin {
			w.Errorf("the transfer was sent as %+v", writer)
		}
	})
}

func TestARenewalThatTheReplicasRefuseStopsNoPayment(t *testing.T) {
	inWorld(t, []float64{1}, func(w *world) {
		c, renew := w.renewable("write", client.Options{TLS: new(tls.Config)})
		renew("foreign")
		time.Sleep(3 * time.Second)
		_, err := c.Transfer(w.within(time.Second), payment())
		w.must(err)
	})
}

func TestAClientKeepsTheSpaceOfIDsInWhichItBegan(t *testing.T) {
	for _, roles := range [][2]string{{"write", "party-7"}, {"party-7", "write"}, {"party-7", "party-8"}} {
		for _, ownCallback := range []*tls.Config{nil, {}} {
			inWorld(t, []float64{1, 2}, func(w *world) {
				c, renew := w.renewable(roles[0], client.Options{TLS: ownCallback})
				renew(roles[1])
				w.machines[0].kill()
				_, err := c.Transfer(w.Context(), payment())
				w.must(err)
				if writer := w.machines[1].LastWrite().Writer; writer.Name != roles[0] {
					w.Errorf("a client that began as %s has written as %+v", roles[0], writer)
				}
			})
		}
	}
}
