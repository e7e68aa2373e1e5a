package api

import (
	"crypto/tls"
	"errors"
	"net"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/streamcodec"
)

// maxRecordBytes is the size of the largest TLS record, plus room for a few key updates before
// it.
const maxRecordBytes = 20 << 10

var errNoData = errors.New("the client sent more than a whole TLS record without any application data")

// An httpConn is a connection as the HTTP servers see it: the decrypted bytes, if it uses TLS.
// The servers get this type and never a *tls.Conn, so that we can meter what they read and write.
type httpConn struct {
	net.Conn // the TLS connection, or the socket itself for plain text
	socket   *clientConn
	tls      *tls.ConnectionState // nil without TLS

	// meter is charged for the memory that net/http holds. It is nil for a connection without
	// credentials.
	meter streamcodec.Meter
	// protocol is nil until the first bytes show which version of HTTP the client speaks. The
	// server writes nothing before then.
	protocol     protocolMeter
	prefaceBytes int // how many bytes of HTTP/2's preface have arrived
}

// A protocolMeter estimates net/http's memory for one connection from the bytes that pass. It
// sees every byte, in order in each direction.
type protocolMeter interface {
	received(p []byte)
	sent(p []byte)
}

func (c *httpConn) Read(p []byte) (int, error) {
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

// chooseProtocol detects the version of HTTP in the same way as net/http. It returns the data
// without any bytes of HTTP/2's preface.
func (c *httpConn) chooseProtocol(data []byte) []byte {
	rest := clientPreface[c.prefaceBytes:]
	start := data[:min(len(data), len(rest))]
	if !strings.HasPrefix(rest, string(start)) {
		c.protocol = &http1Meter{meter: c.meter}
		return data
	}
	c.prefaceBytes += len(start)
	if c.prefaceBytes == len(clientPreface) {
		c.protocol = &http2Meter{meter: c.meter}
	}
	return data[len(start):]
}

func (c *httpConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if c.protocol != nil {
		c.protocol.sent(p[:n])
	}
	return n, err
}

// CloseWrite lets the HTTP server deliver an error to a client that is still sending.
func (c *httpConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// leaveHTTP stops the metering, after the connection has been hijacked from net/http.
func (c *httpConn) leaveHTTP() { c.meter, c.protocol = nil, nil }

func (c *httpConn) newConnInfo() *connInfo { return &connInfo{socket: c.socket, tls: c.tls} }
