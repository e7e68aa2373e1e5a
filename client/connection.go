package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/pki"
	"github.com/ledgerlog/ledgerlog/internal/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// dialTimeout bounds everything up to a connection's first answer.
const dialTimeout = 3 * time.Second

// A connection is an open exchange with one replica.
type connection struct {
	socket    net.Conn
	stream    io.ReadWriter // the socket, through TLS if that is in use
	reader    *streamcodec.Reader
	roundTrip time.Duration // the shortest that a ping took
	window    window
}

// close never blocks, as closing through TLS might.
func (conn *connection) close() { conn.socket.Close() }

// dial opens a batch stream and learns the replica's health.
func (c *Client) dial(ctx context.Context, r *replica, why trouble) (*connection, *pb.Health, error) {
	queue, now := r.dials[why], c.now()
	if err := queue.enter(ctx, now.add(patience+r.backlog.leeway(now))); err != nil {
		return nil, nil, err
	}
	conn, health, err := c.greet(ctx, r.address)
	queue.leave(err == nil, err != nil && ctx.Err() == nil, c.now())
	return conn, health, err
}

func (c *Client) greet(ctx context.Context, address string) (*connection, *pb.Health, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, secured, err := c.openSocket(ctx, address)
	if err != nil {
		return nil, nil, err
	}
	conn := &connection{socket: socket, stream: secured, roundTrip: dialTimeout}
	stop := context.AfterFunc(ctx, conn.close)
	var health *pb.Health
	if err = conn.upgrade(address); err == nil {
		health, err = conn.ping()
	}
	if !stop() {
		err = errors.New("no answer in time")
	}
	if err != nil {
		conn.close()
		return nil, nil, dialError(address, err)
	}
	return conn, health, nil
}

// openSocket returns a socket, and the same through TLS if that is configured.
func (c *Client) openSocket(ctx context.Context, address string) (socket, secured net.Conn, err error) {
	if c.options.Dial != nil {
		socket, err = c.options.Dial(ctx, address)
	} else {
		socket, err = new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	if err != nil || c.options.TLS == nil {
		return socket, socket, err
	}
	config := c.options.TLS.Clone()
	config.NextProtos = []string{"http/1.1"}
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	return socket, tls.Client(socket, config), nil
}

// dialError marks the failures that are a matter of certificates.
func dialError(address string, err error) error {
	_, distrusted := errors.AsType[*tls.CertificateVerificationError](err)
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" {
		return fmt.Errorf("%w: %s: %w: use a certificate that was made for this cluster, and is not revoked", ErrDenied, address, err)
	}
	if distrusted || errors.Is(err, pki.ErrUntrusted) {
		return fmt.Errorf("%w: %s: %w", ErrDenied, address, err)
	}
	return fmt.Errorf("%s: %w", address, err)
}

// upgrade leaves HTTP for the batch stream's own framing.
func (conn *connection) upgrade(address string) error {
	if _, err := fmt.Fprintf(conn.stream, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n",
		streamcodec.UpgradePath, address, streamcodec.UpgradeProtocol); err != nil {
		return err
	}
	// The replica says nothing more until it is spoken to, so no frame is lost
	// with this buffer.
	response, err := http.ReadResponse(bufio.NewReaderSize(io.LimitReader(conn.stream, 1<<16), 256), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusSwitchingProtocols {
		conn.reader = streamcodec.NewReader(conn.stream, streamcodec.MaxResponseBytes)
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, 512))
	words := strings.TrimSpace(string(body))
	if response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden {
		return &remoteError{message: words, cause: ErrDenied}
	}
	return fmt.Errorf("it answered %q: %s", response.Status, words)
}

// ping makes a round trip on a connection that carries nothing else yet.
func (conn *connection) ping() (*pb.Health, error) {
	frame := streamcodec.AppendFrame(nil, &pb.StreamRequest{Tag: pingTag, Verb: pb.Verb_VERB_PING})
	start := time.Now()
	if _, err := conn.stream.Write(frame); err != nil {
		return nil, err
	}
	for {
		var response pb.StreamResponse
		if err := conn.reader.Read(&response); err != nil {
			return nil, err
		}
		if response.GetTag() == pingTag {
			conn.roundTrip, conn.window = min(conn.roundTrip, time.Since(start)), windowOf(&response)
			return response.GetHealth(), nil
		}
	}
}

// nextHealth waits for the replica to report a change. It asks as well, now and
// then, which finds out a connection that died without a word.
func (conn *connection) nextHealth() (*pb.Health, error) {
	frame := streamcodec.AppendFrame(nil, &pb.StreamRequest{Tag: pingTag, Verb: pb.Verb_VERB_PING})
	ask := time.AfterFunc(time.Second, func() { conn.stream.Write(frame) }) //nolint:errcheck // the read fails too
	defer ask.Stop()
	giveUp := time.AfterFunc(time.Second+dialTimeout, conn.close)
	defer giveUp.Stop()
	var response pb.StreamResponse
	err := conn.reader.Read(&response)
	conn.window = windowOf(&response)
	return response.GetHealth(), err
}
