// Package abuse provides hostile clients that try to make a replica hold memory or waste processor
// time. The lab aims them at a cluster under load, and unit tests aim them at a single port. Start
// reading at [Attacks].
package abuse

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"
)

// A Target is a port, and the way to reach it.
type Target struct {
	Address string
	From    net.IP      // the source address; nil lets the kernel choose
	TLS     *tls.Config // nil for plain text
}

// An Attack misbehaves on one connection. Errors are ignored, since being cut off is expected.
type Attack struct {
	Name string
	// Protocol is the ALPN name of the protocol that the attack speaks. If it is empty, the attack
	// is on the TLS handshake itself, and does not use the target's TLS configuration.
	Protocol string
	send     func(net.Conn)
}

// Attacks lists all the attacks.
var Attacks = []Attack{
	{Name: "silence", send: func(net.Conn) {}},
	{Name: "an unfinished hello", send: unfinishedHello},
	{Name: "a hello and no more", send: onlyHello},
	{Name: "a long chain", send: presenting(100)},
	{Name: "a costly chain", send: presenting(3)},
	{Name: "2 KiB of headers", Protocol: "http/1.1", send: unfinishedHeaders(2 << 10)},
	{Name: "8 KiB of headers", Protocol: "http/1.1", send: unfinishedHeaders(8 << 10)},
	{Name: "pipelined headers", Protocol: "http/1.1", send: pipelinedHeaders},
	{Name: "20 KiB of headers", Protocol: "http/1.1", send: unfinishedHeaders(20 << 10)},
	{Name: "an unsent body", Protocol: "http/1.1", send: unsentBody},
	{Name: "unread answers", Protocol: "h2", send: unreadAnswers("/livez")},
	{Name: "unread errors", Protocol: "h2", send: unreadAnswers("/nowhere")},
	{Name: "malformed streams", Protocol: "h2", send: unreadAnswers("/livez", "connection", "close")},
	{Name: "an unread body", Protocol: "h2", send: unreadBody},
	{Name: "reset streams", Protocol: "h2", send: resetStreams},
	{Name: "pings", Protocol: "h2", send: pings},
	{Name: "a large field", Protocol: "http/1.1", send: largeField},
}

// sendTimeout ends an attack whose target has stopped reading.
const sendTimeout = 10 * time.Second

// Open carries out the attack on a new connection, and returns that connection's socket.
func (a Attack) Open(ctx context.Context, target Target) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: target.From}}
	socket, err := dialer.DialContext(ctx, "tcp", target.Address)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	socket.SetDeadline(time.Now().Add(sendTimeout))
	defer socket.SetDeadline(time.Time{})
	if target.TLS == nil || a.Protocol == "" {
		a.send(socket)
	} else {
		config := target.TLS.Clone()
		config.NextProtos = []string{a.Protocol}
		a.send(tls.Client(socket, config))
	}
	return socket, nil
}

// Sustain repeats the attack, after a pause, whenever the target closes its connection.
// When ctx ends, it returns how many connections it opened.
func (a Attack) Sustain(ctx context.Context, target Target, pause time.Duration) (opened int) {
	for ctx.Err() == nil {
		if socket, err := a.Open(ctx, target); err == nil {
			opened++
			stop := context.AfterFunc(ctx, func() { socket.Close() })
			_, _ = io.Copy(io.Discard, socket)
			stop()
			socket.Close()
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
	return opened
}

func write(conn net.Conn, b []byte) { _, _ = conn.Write(b) }
