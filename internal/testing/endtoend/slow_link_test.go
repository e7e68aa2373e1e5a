package endtoend

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
)

// A wire is one direction of a client's link to the cluster. All of the client's connections share it.
type wire struct {
	mu      sync.Mutex
	freeAt  time.Time
	carried atomic.Int64
}

func (w *wire) carry(bytes, bytesPerSecond int) {
	w.carried.Add(int64(bytes))
	w.mu.Lock()
	if floor := time.Now().Add(-5 * time.Millisecond); w.freeAt.Before(floor) {
		w.freeAt = floor
	}
	w.freeAt = w.freeAt.Add(time.Duration(bytes) * time.Second / time.Duration(bytesPerSecond))
	done := w.freeAt
	w.mu.Unlock()
	time.Sleep(time.Until(done))
}

// A shapedConn sends and receives at the rate of two wires. Closing it drops what it has not yet carried.
type shapedConn struct {
	net.Conn
	up, down *wire
	rate     int
}

func (s shapedConn) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b[:min(len(b), 1500)])
	s.down.carry(n, s.rate)
	return n, err
}

func (s shapedConn) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		n := min(len(b)-written, 1500)
		s.up.carry(n, s.rate)
		n, err = s.Conn.Write(b[written : written+n])
		written += n
	}
	return written, err
}

// slowClient returns a client whose link carries 8 Mbit/s each way, with no loss.
func slowClient(c *testcluster.Cluster) (slow *client.Client, up, down *wire, dials *atomic.Int64) {
	up, down, dials = new(wire), new(wire), new(atomic.Int64)
	slow = c.Client(client.Options{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		dials.Add(1)
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return shapedConn{conn, up, down, 1e6}, nil
	}})
	c.Must(slow.Connect(c.Context()))
	return slow, up, down, dials
}

// The log holds 0.5 MB, which the link carries in half a second.
func TestTailCatchesUpOverAModestLink(t *testing.T) {
	c := testcluster.Start(t, 5, 0, nil)
	_, err := c.Client(client.Options{}).Submit(t.Context(), testcluster.Payments(client.MaxBatch))
	c.Must(err)
	time.Sleep(time.Second)
	slow, _, down, dials := slowClient(c)
	seen, enough, began := 0, errors.New("enough"), time.Now()
	err = slow.Tail(c.Within(20*time.Second), 1, func(records []client.Record) error {
		seen += len(records)
		if seen == client.MaxBatch+2 {
			return enough
		}
		return nil
	})
	t.Logf("after %v: %d records, %d KB received, %d dials", time.Since(began).Round(time.Millisecond), seen, down.carried.Load()/1000, dials.Load())
	if !errors.Is(err, enough) {
		t.Fatalf("Tail got %d of %d records from a healthy cluster: %v", seen, client.MaxBatch+2, err)
	}
}

// The batch has 0.4 MB, which the link carries in under half a second.
func TestLargeBatchCommitsOverAModestLink(t *testing.T) {
	c := testcluster.Start(t, 5, 0, nil)
	slow, up, _, dials := slowClient(c)
	began := time.Now()
	_, err := slow.Submit(c.Within(20*time.Second), testcluster.Payments(client.MaxBatch))
	t.Logf("after %v: %d KB sent, %d dials", time.Since(began).Round(time.Millisecond), up.carried.Load()/1000, dials.Load())
	if err != nil {
		t.Fatalf("a healthy, idle cluster did not commit one batch: %v", err)
	}
}
