package h2

import (
	"context"
)

// Stamps carry the horizons that a cluster needs before version 5.

// SendStamp sends a number to the client in a PING, unless one as high has been sent. Every client
// echoes a PING, so the echo shows which requests left the client after this call. See [Stream.Stamp].
// SendStamp never blocks.
func (c *Conn) SendStamp(stamp uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if stamp <= c.sentStamp || c.err != nil {
		return
	}
	c.sentStamp = stamp
	c.ping()
}

// Stamp returns the latest stamp that the client had echoed before it sent this request. See [Conn.SendStamp].
func (s *Stream) Stamp() uint64 { return s.stamp }

type stampKey struct{}

// StampOf returns [Stream.Stamp] from a handler's context, and false if this package does not serve the request.
func StampOf(ctx context.Context) (stamp uint64, ok bool) {
	stamp, ok = ctx.Value(stampKey{}).(uint64)
	return stamp, ok
}
