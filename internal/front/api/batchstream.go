package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A messageStream carries the messages of one session, over gRPC or over an upgraded connection.
// Its methods may be called concurrently with each other.
type messageStream interface {
	// receive reads the next request. It returns false when the stream has ended. If a malformed
	// frame ended it, failure explains that to the client.
	receive(*pb.StreamRequest) (malformed *pb.Failure, ok bool)
	// send writes a response. It may buffer the response unless last is set, which means that no
	// other response is ready.
	send(response *pb.StreamResponse, last bool) error
	// abort makes receive and send return. It never blocks.
	abort()
	// startWriter runs the job that calls send, on another goroutine. It never blocks.
	startWriter(job func())
	// willWait must be called before the reader or the writer does anything slow, other than to receive or send.
	willWait()
}

// upgrade takes over an HTTP/1.1 connection, and runs a batch stream session on it.
func (s *Server) upgrade(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor != 1 || r.Header.Get("Upgrade") != streamcodec.UpgradeProtocol {
		w.Header().Set("Upgrade", streamcodec.UpgradeProtocol)
		http.Error(w, "this release speaks "+streamcodec.UpgradeProtocol+", as an upgrade of HTTP/1.1", http.StatusUpgradeRequired)
		return
	}
	if f := socketOf(r).admit(); f != nil {
		w.Header().Set("Connection", "close")
		http.Error(w, f.GetMessage(), http.StatusServiceUnavailable)
		return
	}
	if err := s.checkLogHeader(r.URL.Path, r.Header.Get(pb.LogIDHeader)); err != nil {
		connect.NewErrorWriter().Write(w, r, err) //nolint:errcheck // a buffered write cannot fail
		return
	}
	role, _ := s.authorize(r, pki.RoleRead)
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	conn.(*httpConn).leaveHTTP()
	limit := streamcodec.MaxRequestBytes
	if role == pki.RoleFront {
		limit += streamcodec.MaxRelayOverhead
	}
	stream := &upgradedStream{conn: conn, socket: socketOf(r), reader: streamcodec.NewReader(conn, limit)}
	response := "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + streamcodec.UpgradeProtocol + "\r\n" + streamcodec.CallsHeader + ": 1\r\n\r\n"
	early := buffered.Reader.Buffered() > 0
	if early {
		response = "HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\nwait for the upgrade before sending frames\n"
	}
	if _, err := io.WriteString(conn, response); err != nil || early {
		stream.abort()
		return
	}
	stream.memory = s.newReservation(r)
	stream.reader.Meter = stream.memory
	stream.socket.moveToThread(streamsPerThread)
	session := s.newSession(stream, role, stream.socket.holder, stream.memory)
	stream.socket.serveMessages(cacheline.Footprint{}, stream.reader.Await, session.serveNext, func() {
		session.finish()
		stream.memory.close()
		if stream.malformed {
			stream.discardInput(s.bodyTimeout)
		}
		stream.abort()
	})
}

// envelopeBytes is enough for the fields of a typical response other than its payload.
const envelopeBytes = 64

// An upgradedStream is a [messageStream] that writes length-prefixed frames directly on a
// connection, without HTTP.
type upgradedStream struct {
	conn   net.Conn
	socket *clientConn // the layer beneath TLS; abort closes this one, because closing TLS may block
	reader *streamcodec.Reader
	memory *reservation
	unsent *streamcodec.Buffer // encoded responses that have not been written; nil if there are none

	malformed bool // a frame has ended the stream
}

func (c *upgradedStream) receive(request *pb.StreamRequest) (*pb.Failure, bool) {
	err := c.reader.Read(request)
	failure := frameFailure(err)
	c.malformed = failure != nil
	return failure, err == nil
}

// discardInput reads until the client has stopped sending, or the limit has passed. Closing with input
// unread would reset the connection, and the client would lose the answer.
func (c *upgradedStream) discardInput(limit time.Duration) {
	quiet := time.AfterFunc(lingerTime, c.abort)
	defer quiet.Stop()
	for began := time.Now(); time.Since(began) < limit; quiet.Reset(lingerTime) {
		if _, err := io.CopyN(io.Discard, c.conn, smallBodyBytes); err != nil {
			return
		}
	}
}

// frameFailure returns the failure to send if err reports a malformed frame, and otherwise nil.
func frameFailure(err error) *pb.Failure {
	if malformed, ok := errors.AsType[*streamcodec.FrameError](err); ok {
		return failf(pb.Reason_REASON_INVALID, "%v", malformed)
	}
	return nil
}

func (c *upgradedStream) send(response *pb.StreamResponse, last bool) error {
	if c.unsent == nil {
		c.unsent = streamcodec.NewBuffer(0)
	}
	c.unsent.Grow(len(response.GetPayload()) + envelopeBytes)
	c.unsent.Bytes = streamcodec.AppendFrame(c.unsent.Bytes, response)
	if !last && len(c.unsent.Bytes) < 256<<10 {
		return nil
	}
	c.memory.Take(cap(c.unsent.Bytes)) // if this evicts the connection, the write below fails
	_, err := c.conn.Write(c.unsent.Bytes)
	c.memory.Give(cap(c.unsent.Bytes))
	c.unsent.Release()
	c.unsent = nil
	return err
}

func (c *upgradedStream) abort()                 { c.socket.Close() }
func (c *upgradedStream) startWriter(job func()) { c.socket.goShort(job) }
func (c *upgradedStream) willWait()              { c.socket.willWait() }

// Stream runs a batch stream session over gRPC.
func (s ledgerService) Stream(ctx context.Context, stream *connect.BidiStream[pb.StreamRequest, pb.StreamResponse]) error {
	caller := callerOf(ctx)
	messages := &grpcStream{caller: caller, stream: stream, reader: streamcodec.NewReader(caller.body, maxMessageBytes)}
	messages.reader.Meter = caller.memory
	session := s.newSession(messages, caller.role, caller.holder, caller.memory)
	defer session.finish()
	for session.serveNext() {
	}
	return messages.err
}

// A grpcStream is a [messageStream] over a bidirectional gRPC stream.
type grpcStream struct {
	*caller
	stream *connect.BidiStream[pb.StreamRequest, pb.StreamResponse]
	reader *streamcodec.Reader
	err    error // why receiving ended; nil if the client closed the stream normally
}

func (c *grpcStream) receive(request *pb.StreamRequest) (*pb.Failure, bool) {
	err := c.reader.Next(func(frame []byte) error {
		c.message.Reset(frame)
		defer c.message.Reset(nil)
		return c.stream.Conn().Receive(request)
	})
	if !errors.Is(err, io.EOF) {
		c.err = err
	}
	if connect.CodeOf(err) == connect.CodeInvalidArgument {
		return failf(pb.Reason_REASON_INVALID, "%v", err), false
	}
	return frameFailure(err), err == nil
}

func (c *grpcStream) send(response *pb.StreamResponse, _ bool) error {
	return c.stream.Send(response)
}

func (c *grpcStream) abort()                 { c.response.abort() }
func (c *grpcStream) startWriter(job func()) { c.socket.port.server.pool.Go(job) }
func (*grpcStream) willWait()                {}
