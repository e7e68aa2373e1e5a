package api

import (
	"crypto/tls"
	"errors"
	"net"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/streamcodec"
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

	// meter is charged for what net/http holds. It is nil for a connection without credentials.
	meter streamcodec.Meter
	// protocol is nil until the first bytes show which it is. The server writes nothing before that.
	protocol     protocolMeter
	prefaceBytes int // of HTTP/2's preface that have arrived
}

// A protocolMeter is given every byte of one version of HTTP, in order in each direction.
type protocolMeter interface {
	received(p []byte)
	sent(p []byte)
}

func (c *plainConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	data := p[:n]
	if n > 0 {
		c.socket.bytesSinceData = 0
	}
	if c.protocol == nil && c.meter != nil {
		data = c.chooseProtocol(data)
	}
	if c.protocol != nil {
		c.protocol.received(data)
	}
	return n, err
}

// chooseProtocol tells the versions of HTTP apart as net/http does. It returns the data without any preface.
func (c *plainConn) chooseProtocol(data []byte) []byte {
	rest := clientPreface[c.prefaceBytes:]
	start := data[:min(len(data), len(rest))]
	if !strings.HasPrefix(rest, string(start)) {
		c.protocol = &headerMeter{meter: c.meter}
		return data
	}
	c.prefaceBytes += len(start)
	if c.prefaceBytes == len(clientPreface) {
		c.protocol = &streamMeter{meter: c.meter}
	}
	return data[len(start):]
}

func (c *plainConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if c.protocol != nil {
		c.protocol.sent(p[:n])
	}
	return n, err
}

// CloseWrite lets the HTTP server deliver an error to a client that is still sending.
func (c *plainConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// leaveHTTP stops the metering, on a connection that net/http has given up.
func (c *plainConn) leaveHTTP() { c.meter, c.protocol = nil, nil }

func (c *plainConn) newLine() *line { return &line{socket: c.socket, tls: c.tls} }
