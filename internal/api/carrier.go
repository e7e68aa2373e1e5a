package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/pki"
	"github.com/ledgerlog/ledgerlog/internal/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A carrier moves a session's messages. The reader, the writer and whoever aborts
// may use it at the same time.
type carrier interface {
	// receive returns false at the end, with the client's mistake if it was one.
	receive(*pb.StreamRequest) (mistake *pb.Failure, ok bool)
	// send may hold a message back, unless it is the last for now.
	send(response *pb.StreamResponse, last bool) error
	// abort makes the other two return. It never blocks.
	abort()
}

// upgrade takes a connection away from HTTP, to carry a batch stream.
func (s *Server) upgrade(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor != 1 || r.Header.Get("Upgrade") != streamcodec.UpgradeProtocol {
		w.Header().Set("Upgrade", streamcodec.UpgradeProtocol)
		http.Error(w, "this release speaks "+streamcodec.UpgradeProtocol+", as an upgrade of HTTP/1.1", http.StatusUpgradeRequired)
		return
	}
	if f := lineOf(r).socket.takeSeat(); f != nil {
		w.Header().Set("Connection", "close")
		http.Error(w, f.GetMessage(), http.StatusServiceUnavailable)
		return
	}
	role, _ := s.authorize(r, pki.RoleRead)
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	conn.(*plainConn).leaveHTTP()
	bare := &bareCarrier{conn: conn, socket: lineOf(r).socket, reader: streamcodec.NewReader(conn, streamcodec.MaxRequestBytes)}
	greeting := "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + streamcodec.UpgradeProtocol + "\r\n\r\n"
	early := buffered.Reader.Buffered() > 0
	if early {
		greeting = "HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\nwait for the upgrade before sending frames\n"
	}
	if _, err := io.WriteString(conn, greeting); err != nil || early {
		bare.abort()
		return
	}
	bare.tab = s.openTab(r)
	bare.reader.Meter = bare.tab
	// A new goroutine lets go of HTTP's buffers, and of the stack that the handshake grew.
	go func() {
		defer bare.abort()
		defer bare.tab.close()
		s.serve(bare, role, bare.tab)
	}()
}

// envelopeBytes is room for all of a usual response but its payload.
const envelopeBytes = 64

// A bareCarrier frames messages on a connection of its own.
type bareCarrier struct {
	conn   net.Conn
	socket *guest // beneath TLS, whose Close may block
	reader *streamcodec.Reader
	tab    *tab
	unsent *streamcodec.Buffer // nil between writes
}

func (c *bareCarrier) receive(request *pb.StreamRequest) (*pb.Failure, bool) {
	err := c.reader.Read(request)
	if err == nil && request.GetVerb() != pb.Verb_VERB_PING {
		c.socket.queueUp()
	}
	return mistakeIn(err), err == nil
}

func mistakeIn(err error) *pb.Failure {
	if mistake, ok := errors.AsType[*streamcodec.FrameError](err); ok {
		return failf(pb.Reason_REASON_INVALID, "%v", mistake)
	}
	return nil
}

func (c *bareCarrier) send(response *pb.StreamResponse, last bool) error {
	if c.unsent == nil {
		c.unsent = streamcodec.NewBuffer(0)
	}
	c.unsent.Grow(len(response.GetPayload()) + envelopeBytes)
	c.unsent.Bytes = streamcodec.AppendFrame(c.unsent.Bytes, response)
	if !last && len(c.unsent.Bytes) < 256<<10 {
		return nil
	}
	c.tab.Take(cap(c.unsent.Bytes)) // if that cuts the client off, the write fails
	_, err := c.conn.Write(c.unsent.Bytes)
	c.tab.Give(cap(c.unsent.Bytes))
	c.unsent.Release()
	c.unsent = nil
	return err
}

func (c *bareCarrier) abort() { c.socket.Close() }

// Stream carries a session over gRPC.
func (s ledgerService) Stream(ctx context.Context, stream *connect.BidiStream[pb.StreamRequest, pb.StreamResponse]) error {
	caller := callerOf(ctx)
	carrier := &streamCarrier{caller: caller, stream: stream, reader: streamcodec.NewReader(caller.body, maxMessageBytes)}
	carrier.reader.Meter = caller.tab
	s.serve(carrier, caller.role, caller.tab)
	return carrier.err
}

type streamCarrier struct {
	*caller
	stream *connect.BidiStream[pb.StreamRequest, pb.StreamResponse]
	reader *streamcodec.Reader
	err    error
}

func (c *streamCarrier) receive(request *pb.StreamRequest) (*pb.Failure, bool) {
	err := c.reader.Next(func(frame []byte) error {
		c.message.Reset(frame)
		defer c.message.Reset(nil)
		return c.stream.Conn().Receive(request)
	})
	if !errors.Is(err, io.EOF) {
		c.err = err
	}
	return mistakeIn(err), err == nil
}

func (c *streamCarrier) send(response *pb.StreamResponse, _ bool) error {
	return c.stream.Send(response)
}

func (c *streamCarrier) abort() {
	past := time.Unix(1, 0)
	c.control.SetReadDeadline(past)
	c.control.SetWriteDeadline(past)
}
