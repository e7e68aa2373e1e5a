package api

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/preauth"
)

// connAndClient returns the two ends of a connection to a client port.
func connAndClient(t *testing.T) (*clientConn, net.Conn) {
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
	g := newClientConn(conn, &clientPort{limiter: newConnLimiter(1), preauth: limiter, syscallTokens: make(chan struct{})})
	g.Authenticated()
	g.replayed = true
	return g, client
}

// The semaphore is unbuffered here, so the test sees each token being taken and returned.
func TestSystemCallsNeedATokenAndNeverBlockWithIt(t *testing.T) {
	g, client := connAndClient(t)
	passToken := func() { <-g.port.syscallTokens; g.port.syscallTokens <- struct{}{} }
	write := func(conn net.Conn, size int) {
		if n, err := conn.Write(make([]byte, size)); n != size {
			t.Errorf("wrote %d bytes of %d: %v", n, size, err)
		}
	}
	write(g, 1) // a new connection needs no token
	g.limitSyscalls()
	write(g, bulkBytes) // nor does a bulk write
	go write(g, 1)
	passToken()
	if _, err := io.ReadFull(client, make([]byte, bulkBytes+2)); err != nil {
		t.Fatal(err)
	}

	results := make(chan error)
	read := func() { _, err := g.Read(make([]byte, 8)); results <- err }
	go read()
	passToken() // the read finds nothing, and returns its token while the client is silent
	write(client, 1)
	passToken()
	if err := <-results; err != nil {
		t.Fatal(err)
	}

	go read()
	passToken()
	g.Close()
	if err := <-results; !errors.Is(err, net.ErrClosed) {
		t.Errorf("reading a closed connection gave %v", err)
	}
}
