package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// call posts JSON to replica 0's admin service, and checks the status and the body of the answer.
func (w watcher) call(method, request, want string) {
	w.Helper()
	response, err := w.http.Post(w.url()+"/ledgerlog.v1.AdminService/"+method, "application/json", strings.NewReader(request))
	w.must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	w.must(err)
	if got := fmt.Sprint(response.StatusCode, " ", string(body)); !regexp.MustCompile(want).MatchString(got) {
		w.Errorf("%s %s: got %s, want %s", method, request, got, want)
	}
}

func TestAResentChangeOfSettingsUndoesNothingAndIsToldTheTruth(t *testing.T) {
	c := found(t)
	admin := c.watcher(c.holding(c.config.Certs, "admin"))
	const first = `{"retainBytes": 1000000, "settingsVersion": 1}`
	admin.call("SetRetention", first, "^200")
	c.must(c.client.SetRetention(t.Context(), 2e12, 0))

	admin.call("SetRetention", first, "^200")
	admin.call("SetRetention", `{"retainBytes": 7, "settingsVersion": 1, "confirmShortening": true}`, "^409 .*came first")
	admin.call("SetMaxAccounts", `{"maxAccounts": 7, "settingsVersion": 2}`, "^409 .*came first")
	admin.call("SetRetention", `{"retainBytes": 1}`, "^400 .*give the version")
	admin.call("SetRetention", `{"retainBytes": 1, "settingsVersion": 4}`, "^400 .*give the version")
	admin.call("SetRetention", `{"retainBytes": 1, "settingsVersion": 3}`, "^400 .*needs confirmation")
	admin.call("Revoke", `{"revocation": {"name": "replica-1", "cutoff": "2999-01-01T00:00:00Z"}, "settingsVersion": 3}`, "^400 .*in the future")
	if got, err := c.client.Settings(t.Context()); err != nil || got.Version != 3 || got.RetainBytes != 2e12 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAReplacedReplicaNeverServesARevokedCertificate(t *testing.T) {
	c := found(t)
	leaked := c.holding(c.config.Certs, "write")
	cert, err := pki.ReadCertificate(c.config.Certs, "write")
	c.must(err)
	c.stops[2]()
	_, err = c.client.Revoke(t.Context(), client.Revocation{Name: "write", Cutoff: pki.CutoffAfter(cert)})
	c.must(err)

	// The thieves are already at work when a blank machine takes the slot.
	var thieves sync.WaitGroup
	attack, stop := context.WithCancel(t.Context())
	defer stop()
	for range 4 {
		thief, err := client.New(client.Options{Addresses: c.config.ClientAddresses()[2:], TLS: leaked, Timeout: 2 * time.Minute})
		c.must(err)
		defer thief.Close()
		thieves.Go(func() {
			if _, err := thief.OpenAccount(attack, client.NewID(), "EUR", 0); !errors.Is(err, client.ErrDenied) {
				t.Errorf("a revoked certificate's write got %v", err)
			}
		})
	}
	c.dirs[2] = t.TempDir()
	c.start(2)
	thieves.Wait()
	c.awaitReady()
	if _, position, _ := c.client.Lookup(t.Context(), client.NewID()); position != 0 {
		t.Errorf("%d writes were committed", position)
	}
}

func TestABlankReplicaTakesNoOrders(t *testing.T) {
	c := found(t)
	for _, stop := range c.stops {
		stop()
	}
	c.dirs[0] = t.TempDir()
	c.start(0)
	admin := c.watcher(c.holding(c.config.Certs, "admin"))
	admin.await("/livez", "^200")
	admin.call("SetRebuildMaxRate", `{"bytesPerSecond": 100000}`, "^503 .*which certificates are revoked")
}

func TestAReplicaWithAnOldListTakesNoOrders(t *testing.T) {
	c := found(t)
	c.must(pki.IssueClient(c.config.Certs, "leaked", pki.RoleAdmin))
	cert, err := pki.ReadCertificate(c.config.Certs, "leaked")
	c.must(err)
	c.stops[0]()
	_, err = c.client.Revoke(t.Context(), client.Revocation{Name: "leaked", Cutoff: pki.CutoffAfter(cert)})
	c.must(err)

	// With its peers stopped, replica 0 stays for ever in the moment before it learns of the revocation.
	c.stops[1]()
	c.stops[2]()
	c.start(0)
	thief := c.watcher(c.holding(c.config.Certs, "leaked"))
	thief.await("/livez", "^200")
	thief.call("SetRebuildMaxRate", `{"bytesPerSecond": 100000}`, "^503 .*which certificates are revoked")

	c.start(1)
	c.start(2)
	c.awaitReady()
	admin := c.watcher(c.holding(c.config.Certs, "admin"))
	admin.call("SetRebuildMaxRate", `{"bytesPerSecond": 1}`, "^400 .*too low")
}

// A script revokes the keys of two replicas, one right after the other.
func TestASecondRevocationCannotTakeTheQuorum(t *testing.T) {
	c := found(t)
	primary := max(c.client.Status(t.Context())[0].Status.Primary, 0)
	first, second := (primary+1)%3, (primary+2)%3
	admin, err := client.New(client.Options{
		Addresses: []string{c.config.Replicas[primary].Client}, TLS: c.holding(c.config.Certs, "admin"), Timeout: 2 * time.Minute,
	})
	c.must(err)
	defer admin.Close()
	cutoff := time.Now()
	revoke := func(slot int) error {
		_, err := admin.Revoke(t.Context(), client.Revocation{Name: pki.ReplicaName(slot), Cutoff: cutoff})
		return err
	}

	// On a slow machine the other follower may not be keeping up at first.
	for deadline := time.Now().Add(2 * time.Minute); revoke(first) != nil; {
		if time.Now().After(deadline) {
			t.Fatal("the first revocation was never accepted")
		}
	}
	if err := revoke(second); err == nil || !strings.Contains(err.Error(), "the cluster would stop") {
		t.Fatalf("the second revocation got %v", err)
	}
	_, err = admin.OpenAccount(t.Context(), client.NewID(), "EUR", 0)
	c.must(err)
}
