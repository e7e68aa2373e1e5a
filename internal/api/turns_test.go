package api

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/preauth"
)

// guestAndClient returns the two ends of a connection to a door.
func guestAndClient(t *testing.T) (*guest, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close(); conn.Close() })
	limiter := preauth.New(preauth.Limits{Connections: 1, Lifetime: time.Hour}, nil)
	g := newGuest(conn, &door{hall: newHall(1), preauth: limiter, kernelTurns: make(chan struct{})})
	g.Authenticated()
	g.replayed = true
	return g, client
}

// The door's channel has no room here, so the test sees each turn begin and end.
func TestClientsTakeTurnsAtTheKernelAndKeepNone(t *testing.T) {
	g, client := guestAndClient(t)
	turn := func() { <-g.door.kernelTurns; g.door.kernelTurns <- struct{}{} }
	write := func(conn net.Conn, size int) {
		if n, err := conn.Write(make([]byte, size)); n != size {
			t.Errorf("wrote %d bytes of %d: %v", n, size, err)
		}
	}
	write(g, 1) // a newcomer needs no turn
	g.queueUp()
	write(g, bulkBytes) // nor does bulk
	go write(g, 1)
	turn()
	if _, err := io.ReadFull(client, make([]byte, bulkBytes+2)); err != nil {
		t.Fatal(err)
	}

	results := make(chan error)
	read := func() { _, err := g.Read(make([]byte, 8)); results <- err }
	go read()
	turn() // which finds nothing, and is not kept while the client is silent
	write(client, 1)
	turn()
	if err := <-results; err != nil {
		t.Fatal(err)
	}

	go read()
	turn()
	g.Close()
	if err := <-results; !errors.Is(err, net.ErrClosed) {
		t.Errorf("reading a closed connection gave %v", err)
	}
}
