//go:build linux

package api_test

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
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

// The figure includes the clients' own sockets, which are in this process too.
// No handshake is under way. Stalled ones lose their places to others after two seconds, which would change the figure.
func TestASocketThatWaitsForItsHandshakeHoldsLittleMemory(t *testing.T) {
	const places, waiting, allowedBytes = 1024, 2000, 4 << 10
	if api.MaxHandshakes > places {
		t.Errorf("sockets wait only beyond %d handshakes", api.MaxHandshakes)
	}
	var queued func() int
	d := open(t, api.Options{}, func(s *api.Server) { queued = s.QueueEveryHandshake() })
	t.Cleanup(d.server.ClosePending)
	stall := func(count int) int64 {
		want := queued() + count
		for range count {
			conn, err := net.Dial("tcp", d.address)
			d.must(err)
			t.Cleanup(func() { conn.Close() })
			_, err = conn.Write([]byte{0x16})
			d.must(err)
		}
		d.eventually("the server has taken every socket in", func() bool { return queued() == want })
		return heldBytes()
	}
	before := stall(places)
	each := (stall(waiting) - before) / waiting
	t.Logf("each waiting socket holds %d bytes", each)
	if each > allowedBytes {
		t.Errorf("that is more than %d", allowedBytes)
	}
}

func TestACrowdBorrowsSpareProcessorsAndReturnsThem(t *testing.T) {
	d := open(t, api.Options{SpareProcessors: 6})
	before := reactor.Processors() // an earlier test's port may still have threads
	var crowd []net.Conn
	for range 100 {
		conn, err := net.Dial("tcp", d.address)
		d.must(err)
		crowd = append(crowd, conn)
	}
	d.expectService() // so all have been accepted
	d.eventually("processors were added", func() bool { return runtime.GOMAXPROCS(0) == before+d.server.Threads()+3 })
	for _, conn := range crowd {
		conn.Close()
	}
	d.eventually("processors were returned", func() bool { return runtime.GOMAXPROCS(0) == before+d.server.Threads() })
}
