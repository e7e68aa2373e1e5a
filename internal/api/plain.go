package api

import (
	"crypto/tls"
	"errors"
	"net"
)

// maxRecordBytes is the largest TLS record, with room for a few changes of keys before it.
const maxRecordBytes = 20 << 10

var errNoData = errors.New("it sent more than a whole TLS record that held no data")

// A plainConn is the plain text of a connection, whether or not TLS lies beneath it.
// The HTTP servers get this and never a *tls.Conn, so that we can see what they read and write.
type plainConn struct {
	net.Conn // TLS, or else the socket itself
	socket   *guest
	tls      *tls.ConnectionState // nil without TLS
	streams  *streamMeter         // nil for a connection without credentials
}

func (c *plainConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.socket.bytesSinceData = 0
	}
	if c.streams != nil {
		c.streams.received(p[:n])
	}
	return n, err
}

func (c *plainConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if c.streams != nil {
		c.streams.sent(p[:n])
	}
	return n, err
}

// CloseWrite lets the HTTP server deliver an error to a client that is still sending.
func (c *plainConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

func (c *plainConn) newLine() *line { return &line{socket: c.socket, tls: c.tls} }
