package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// A cluster is three real replicas in this process.
type cluster struct {
	*testing.T
	config *config.Cluster
	dirs   [3]string
	stops  [3]func()
	client *client.Client
}

func found(t *testing.T) *cluster { return foundWith(t, func(*config.Cluster) {}) }

func foundWith(t *testing.T, change func(*config.Cluster)) *cluster {
	certs, _ := apitest.Certificates(t, "test")
	c := &cluster{T: t, config: &config.Cluster{Name: "test", Certs: certs}}
	free := func() string {
		address, err := apitest.FreeAddress()
		c.must(err)
		return address
	}
	for slot := range c.dirs {
		c.dirs[slot] = t.TempDir()
		c.config.Replicas = append(c.config.Replicas, config.Replica{Peer: free(), Client: free()})
	}
	change(c.config)
	for slot := range c.dirs {
		c.start(slot)
	}
	var err error
	c.client, err = client.New(client.Options{Addresses: c.config.ClientAddresses(), TLS: c.holding(certs, "admin"), Timeout: 2 * time.Minute})
	c.must(err)
	t.Cleanup(func() { c.client.Close() })
	_, err = c.client.InitNewLedger(t.Context(), c.config.Name)
	c.must(err)
	c.awaitReady()
	return c
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) holding(dir, name string) *tls.Config {
	credentials, err := client.LoadTLS(dir, name)
	c.must(err)
	credentials.VerifyConnection = nil // it is the replica that must say no
	return credentials
}

func (c *cluster) start(slot int) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		logger := slog.New(slog.NewTextHandler(c.Output(), nil)).With("slot", slot)
		if err := Run(ctx, Options{Config: c.config, Slot: vsr.Slot(slot), Dir: c.dirs[slot], Logger: logger}); err != nil {
			c.Errorf("replica %d: %v", slot, err)
		}
	})
	c.stops[slot] = func() { cancel(); running.Wait() }
	c.Cleanup(c.stops[slot])
}

func (c *cluster) awaitReady() {
	for slot, deadline := 0, time.Now().Add(2*time.Minute); slot < len(c.dirs); time.Sleep(10 * time.Millisecond) {
		if report := c.client.Status(c.Context())[slot]; report.Err == nil && report.Status.Ready {
			slot++
		} else if time.Now().After(deadline) {
			c.Fatalf("replica %d never became ready: %+v", slot, report)
		}
	}
}

func TestARollingRestartLosesNoRequest(t *testing.T) {
	c := found(t)
	var callers sync.WaitGroup
	var told sync.Map // position to id
	load, stop := context.WithCancel(t.Context())
	for range 8 {
		callers.Go(func() {
			for load.Err() == nil {
				id := client.NewID()
				receipt, err := c.client.OpenAccount(t.Context(), id, "EUR", 0)
				if _, taken := told.Swap(receipt.Position, id); err != nil || taken {
					t.Errorf("got %+v, %v", receipt, err)
					return
				}
			}
		})
	}
	for slot := range c.dirs {
		c.stops[slot]()
		c.start(slot)
		c.awaitReady()
	}
	stop()
	callers.Wait()

	_, end, err := c.client.Balance(t.Context(), client.NewID())
	c.must(err)
	atEnd := errors.New("at the end")
	err = c.client.Tail(t.Context(), 1, func(records []client.Record) error {
		for _, record := range records {
			if id, _ := told.LoadAndDelete(record.Position); id != record.Op.ID {
				t.Errorf("position %d holds %v, and was promised to %v", record.Position, record.Op.ID, id)
			}
			if record.Position == end {
				return atEnd
			}
		}
		return nil
	})
	if !errors.Is(err, atEnd) {
		t.Fatal(err)
	}
	for position, id := range told.Range {
		t.Errorf("%v is missing from position %d", id, position)
	}
}

func TestThePeerPortAdmitsOnlyReplicas(t *testing.T) {
	c := found(t)
	namesake, _ := apitest.Certificates(t, "test")
	other, _ := apitest.Certificates(t, "other")
	for credentials, want := range map[*tls.Config]string{
		c.holding(c.config.Certs, "replica-1"): "did not say hello", // so its certificate was accepted
		c.holding(c.config.Certs, "admin"):     "is not a replica",
		c.holding(c.config.Certs, "write"):     "is not a replica",
		c.holding(c.config.Certs, "read"):      "is not a replica",
		c.holding(namesake, "replica-1"):       "bad certificate",
		c.holding(other, "replica-1"):          "bad certificate",
		{InsecureSkipVerify: true}:             "certificate required",
	} {
		conn, err := tls.Dial("tcp", c.config.Replicas[0].Peer, credentials)
		c.must(err)
		if !strings.Contains(want, "certificate") { // else the write could turn the alert into a reset
			_, err = conn.Write(make([]byte, 64))
			c.must(err)
		}
		answer, err := io.ReadAll(conn)
		conn.Close()
		if !strings.Contains(fmt.Sprintf("%s %v", answer, err), want) {
			t.Errorf("got %q, %v; want %q", answer, err, want)
		}
	}
}

func TestTheCertificateMustMatchTheConfiguration(t *testing.T) {
	certs, _ := apitest.Certificates(t, "other")
	cluster := &config.Cluster{Name: "test", Certs: certs, Replicas: make([]config.Replica, 3)}
	if err := Run(t.Context(), Options{Config: cluster, Dir: t.TempDir()}); err == nil || !strings.Contains(err.Error(), `cluster "other"`) {
		t.Errorf("got %v", err)
	}
}
