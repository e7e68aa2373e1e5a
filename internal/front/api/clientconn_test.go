package api

import (
	"net"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/front/preauth"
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
	limiter := preauth.New(preauth.Limits{Connections: 1, Queued: 1, Lifetime: time.Hour}, nil)
	g := newClientConn(conn, &clientPort{limiter: newConnLimiter(1), preauth: limiter})
	g.Authenticated()
	g.replayed = true
	return g, client
}

func TestTLSThatYieldsNoDataIsCutOff(t *testing.T) {
	g, client := connAndClient(t)
	go client.Write(make([]byte, 256<<10)) //nolint:errcheck // it is cut off
	var err error
	read := 0
	for n := 0; err == nil && read < 256<<10; read += n {
		n, err = g.Read(make([]byte, 4096)) // as crypto/tls would, for a long handshake message
	}
	if read > 2*maxRecordBytes {
		t.Errorf("it read %d bytes, and got %v", read, err)
	}
}
