package api

import (
	"errors"
	"io"
	"net"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/front/h2"
)

// maxRecordBytes is the size of the largest TLS record, plus room for a few key updates before
// it.
const maxRecordBytes = 20 << 10

var errNoData = errors.New("the client sent more than a whole TLS record without any application data")

// An httpConn is a connection as the HTTP servers see it: the decrypted bytes, if it uses TLS.
// net/http gets this type and never a *tls.Conn, so that we can meter what it reads and writes.
type httpConn struct {
	net.Conn // the TLS connection, or the socket itself for plain text
	socket   *clientConn
	unread   []byte      // bytes that speaksHTTP2 has read, and that Read must return first
	meter    *http1Meter // nil unless net/http serves the connection for a client with credentials
}

// speaksHTTP2 tells the two versions of HTTP apart by the first bytes of the connection.
func (c *httpConn) speaksHTTP2() (bool, error) {
	c.SetReadDeadline(time.Now().Add(arrivalTimeout))
	defer c.SetReadDeadline(time.Time{})
	start := make([]byte, len("PRI "))
	_, err := io.ReadFull(c, start)
	c.unread = start
	return strings.HasPrefix(h2.Preface, string(start)), err
}

func (c *httpConn) Read(p []byte) (n int, err error) {
	if len(c.unread) > 0 {
		n = copy(p, c.unread)
		c.unread = c.unread[n:]
	} else {
		n, err = c.Conn.Read(p)
	}
	if n > 0 {
		c.socket.bytesSinceData = 0
	}
	if c.meter != nil {
		c.meter.received(p[:n])
	}
	return n, err
}

func (c *httpConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if c.meter != nil {
		c.meter.sent()
	}
	return n, err
}

// CloseWrite lets the HTTP server deliver an error to a client that is still sending.
func (c *httpConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// leaveHTTP stops the metering, after the connection has been hijacked from net/http.
func (c *httpConn) leaveHTTP() { c.meter = nil }

func (c *httpConn) clientConn() *clientConn { return c.socket }
