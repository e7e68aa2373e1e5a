package api

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/exchange"
	"github.com/ledgerlog/ledgerlog/internal/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A carrier moves a session's messages. The reader, the writer and whoever aborts
// may use it at the same time.
type carrier interface {
	// receive returns false at the end, with the client's mistake if it was one.
	receive(*pb.ExchangeRequest) (mistake *pb.Failure, ok bool)
	// send may hold a message back, unless it is the last for now.
	send(response *pb.ExchangeResponse, last bool) error
	// abort makes the other two return. It never blocks.
	abort()
}

// upgrade takes a connection away from HTTP, to carry an exchange.
func (s *Server) upgrade(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor != 1 || r.Header.Get("Upgrade") != exchange.UpgradeProtocol {
		w.Header().Set("Upgrade", exchange.UpgradeProtocol)
		http.Error(w, "this release speaks "+exchange.UpgradeProtocol+", as an upgrade of HTTP/1.1", http.StatusUpgradeRequired)
		return
	}
	role, _ := s.authorize(r, pki.RoleRead)
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	bare := &bareCarrier{conn: conn, socket: conn, reader: exchange.NewReader(conn, exchange.MaxRequestBytes)}
	if secured, ok := conn.(*tls.Conn); ok {
		bare.socket = secured.NetConn()
	}
	greeting := "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + exchange.UpgradeProtocol + "\r\n\r\n"
	early := buffered.Reader.Buffered() > 0
	if early {
		greeting = "HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\nwait for the upgrade before sending frames\n"
	}
	if _, err := io.WriteString(conn, greeting); err != nil || early {
		bare.abort()
		return
	}
	// A new goroutine lets go of HTTP's buffers, and of the stack that the handshake grew.
	go func() {
		defer bare.abort()
		s.serve(bare, role)
	}()
}

// A bareCarrier frames messages on a connection of its own.
type bareCarrier struct {
	conn   net.Conn
	socket net.Conn // beneath TLS, whose Close may block
	reader *exchange.Reader
	unsent *exchange.Buffer // nil between writes
}

func (c *bareCarrier) receive(request *pb.ExchangeRequest) (*pb.Failure, bool) {
	err := c.reader.Read(request)
	if err == nil {
		return nil, true
	}
	if mistake, ok := errors.AsType[*exchange.FrameError](err); ok {
		return failf(pb.Reason_REASON_INVALID, "%v", mistake), false
	}
	return nil, false
}

func (c *bareCarrier) send(response *pb.ExchangeResponse, last bool) error {
	if c.unsent == nil {
		c.unsent = exchange.NewBuffer()
	}
	c.unsent.Bytes = exchange.AppendFrame(c.unsent.Bytes, response)
	if !last && len(c.unsent.Bytes) < 256<<10 {
		return nil
	}
	_, err := c.conn.Write(c.unsent.Bytes)
	c.unsent.Release()
	c.unsent = nil
	return err
}

func (c *bareCarrier) abort() { c.socket.Close() }

// Exchange carries a session over gRPC.
func (s ledgerService) Exchange(ctx context.Context, stream *connect.BidiStream[pb.ExchangeRequest, pb.ExchangeResponse]) error {
	caller := ctx.Value(callerKey{}).(caller)
	carrier := &streamCarrier{stream: stream, control: caller.control}
	s.serve(carrier, caller.role)
	return carrier.err
}

type streamCarrier struct {
	stream  *connect.BidiStream[pb.ExchangeRequest, pb.ExchangeResponse]
	control *http.ResponseController
	err     error
}

func (c *streamCarrier) receive(request *pb.ExchangeRequest) (*pb.Failure, bool) {
	request.Reset()
	err := c.stream.Conn().Receive(request)
	if !errors.Is(err, io.EOF) {
		c.err = err
	}
	return nil, err == nil
}

func (c *streamCarrier) send(response *pb.ExchangeResponse, _ bool) error {
	return c.stream.Send(response)
}

func (c *streamCarrier) abort() {
	past := time.Unix(1, 0)
	c.control.SetReadDeadline(past)
	c.control.SetWriteDeadline(past)
}
