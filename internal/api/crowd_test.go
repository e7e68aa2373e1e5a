package api_test

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/api"
)

// counting returns a copy of a configuration that counts its handshakes.
func counting(config *tls.Config, handshakes *atomic.Int64) *tls.Config {
	counted := config.Clone()
	counted.VerifyConnection = func(state tls.ConnectionState) error {
		handshakes.Add(1)
		return config.VerifyConnection(state)
	}
	return counted
}

func TestTheClientsOfAProcessShareTheirMeasurements(t *testing.T) {
	const crowd = 200
	d := open(t, api.Options{})
	var handshakes atomic.Int64
	_, port, _ := net.SplitHostPort(d.address)
	options := client.Options{Addresses: []string{d.address, "localhost:" + port}, TLS: counting(d.credentials("write"), &handshakes)}
	var clients sync.WaitGroup
	for range crowd {
		c, err := client.New(options)
		d.must(err)
		defer c.Close()
		clients.Go(func() {
			if err := c.Connect(d.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	clients.Wait()
	if handshakes.Load() > 5*crowd/2 {
		t.Errorf("%d clients made %d handshakes", crowd, handshakes.Load())
	}
}
