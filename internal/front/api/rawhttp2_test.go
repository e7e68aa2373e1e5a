package api_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A rawHTTP2 is an HTTP/2 connection that is driven frame by frame.
type rawHTTP2 struct {
	*http2.Framer
	d      *harness
	socket *net.TCPConn
	conn   net.Conn // the socket, or TLS over it
	next   uint32   // the id of the next stream
}

// rawHTTP2 connects in plain text if config is nil.
func (d *harness) rawHTTP2(config *tls.Config, settings ...http2.Setting) *rawHTTP2 {
	socket, err := net.Dial("tcp", d.address)
	d.must(err)
	socket.SetDeadline(time.Now().Add(2 * time.Minute))
	c := &rawHTTP2{d: d, socket: socket.(*net.TCPConn), conn: socket, next: 1}
	if config != nil {
		config = config.Clone()
		config.NextProtos = []string{"h2"}
		c.conn = tls.Client(socket, config)
	}
	c.Framer = http2.NewFramer(c.conn, c.conn)
	c.ReadMetaHeaders, c.AllowIllegalWrites = hpack.NewDecoder(4096, nil), true
	_, err = io.WriteString(c.conn, http2.ClientPreface)
	d.must(err)
	d.must(c.WriteSettings(settings...))
	return c
}

// close resets the connection, so that its port is free at once.
func (c *rawHTTP2) close() {
	_ = c.socket.SetLinger(0)
	c.socket.Close()
}

// post opens a stream, and returns its id. Further headers are names and values in turn. Like the
// other writes of frames, it ignores a connection that the server has closed.
func (c *rawHTTP2) post(path, kind string, headers ...string) uint32 {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	standard := []string{":method", "POST", ":scheme", "https", ":authority", "localhost", ":path", path, "content-type", kind}
	for field := range slices.Chunk(append(standard, headers...), 2) {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	id := c.next
	c.next += 2
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, EndHeaders: true, BlockFragment: block.Bytes()})
	return id
}

// await reads until a frame of one of the given types.
func (c *rawHTTP2) await(types ...http2.FrameType) http2.Frame {
	c.d.Helper()
	for {
		frame, err := c.ReadFrame()
		c.d.must(err)
		if slices.Contains(types, frame.Header().Type) {
			return frame
		}
	}
}

func streamWindow(bytes int) http2.Setting {
	return http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(bytes)}
}
