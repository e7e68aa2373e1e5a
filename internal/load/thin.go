package load

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// gRPC's standard back-off between rounds of failed dials.
const (
	firstRedialDelay = time.Second
	redialFactor     = 1.6
	redialJitter     = 0.2
	maxRedialDelay   = 2 * time.Minute
)

var (
	errThinLost    = status.Error(codes.Unavailable, "the connection was lost")
	errThinTimeout = status.Error(codes.DeadlineExceeded, "no answer in time")
)

// A thinChannel is a [channel] that sends the frames that grpc-go sends, and reconnects as grpc-go does. But it has no
// goroutine, and a call costs it one write and one read. So one machine can offer a whole crowd's load beside the cluster.
// It sends no keepalives, and obeys neither flow control nor the limit on streams, so it suits only connections that have few calls in flight.
type thinChannel struct {
	tls *tls.Config

	mu          sync.Mutex // also guards the subchannels, and their connections' streams
	subchannels []*subchannel
	turn        int           // counts calls, for round robin
	waiting     []*thinStream // for a connection
	changed     sync.Cond     // signalled when a dial has succeeded
	closed      bool
}

// A subchannel keeps one connection, to the first of its addresses that it can reach.
type subchannel struct {
	addresses []string
	next      int       // the address to dial next
	conn      *thinConn // nil unless it takes calls
	dialling  bool
}

// A thinStream is one attempt of a call.
type thinStream struct {
	call  *unaryCall
	timer *time.Timer // for the deadline
	conn  *thinConn   // nil while it waits for a connection
	id    uint32
	body  []byte // of the response, so far
}

func newThinChannel(addresses []string, roundRobin bool, secured *tls.Config) *thinChannel {
	c := &thinChannel{tls: secured, subchannels: []*subchannel{{addresses: addresses}}}
	c.changed.L = &c.mu
	if roundRobin {
		c.subchannels = nil
		for _, address := range addresses {
			c.subchannels = append(c.subchannels, &subchannel{addresses: []string{address}})
		}
	}
	return c
}

// Connect returns once every subchannel has a connection.
func (c *thinChannel) Connect(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.changed.Broadcast()
	})()
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.reconnect(); ctx.Err() == nil && slices.ContainsFunc(c.subchannels, func(s *subchannel) bool { return s.conn == nil }); {
		c.changed.Wait()
	}
	return ctx.Err()
}

func (c *thinChannel) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	for _, s := range c.subchannels {
		if s.conn != nil {
			s.conn.Close()
		}
	}
	return nil
}

// reconnect dials for every subchannel that has no connection. The caller holds the lock.
func (c *thinChannel) reconnect() {
	for _, s := range c.subchannels {
		if s.conn == nil && !s.dialling && !c.closed {
			s.dialling = true
			go c.dial(s, firstRedialDelay)
		}
	}
}

// dial tries each of a subchannel's addresses once. If none answers, it starts over after a delay.
func (c *thinChannel) dial(s *subchannel, delay time.Duration) {
	var conn *thinConn
	for tried := 0; conn == nil && tried < len(s.addresses); tried++ {
		conn, _ = dialThin(c, s.addresses[s.next%len(s.addresses)])
		s.next++
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.closed && conn != nil:
		conn.Close()
	case c.closed:
	case conn == nil:
		jittered := float64(delay) * (1 + redialJitter*(2*rand.Float64()-1)) //nolint:gosec // jitter
		time.AfterFunc(time.Duration(jittered), func() { c.dial(s, min(time.Duration(float64(delay)*redialFactor), maxRedialDelay)) })
	default:
		s.conn, s.dialling = conn, false
		conn.start()
		for _, stream := range c.waiting {
			conn.send(stream)
		}
		c.waiting = nil
		c.changed.Broadcast()
	}
}

func (c *thinChannel) attempt(call *unaryCall) {
	stream := &thinStream{call: call}
	c.mu.Lock()
	defer c.mu.Unlock()
	stream.timer = time.AfterFunc(time.Until(call.deadline), func() { c.expire(stream) })
	for range c.subchannels {
		c.turn++
		if conn := c.subchannels[c.turn%len(c.subchannels)].conn; conn != nil {
			conn.send(stream)
			return
		}
	}
	c.waiting = append(c.waiting, stream)
	c.reconnect()
}

// expire ends an attempt at its deadline, unless it has ended.
func (c *thinChannel) expire(stream *thinStream) {
	c.mu.Lock()
	list := &c.waiting
	if stream.conn != nil {
		list = &stream.conn.streams
	}
	i := slices.Index(*list, stream)
	if i >= 0 {
		*list = slices.Delete(*list, i, i+1)
	}
	if i >= 0 && stream.conn != nil {
		stream.conn.cancel(stream.id)
	}
	c.mu.Unlock()
	if i >= 0 {
		stream.call.attempted(errThinTimeout)
	}
}

// retire sends no more calls on a connection, and fails those of its streams that have an id above lastServed.
// With round robin the channel dials again at once. Otherwise it dials at its next call.
func (c *thinChannel) retire(conn *thinConn, lastServed uint32) {
	var lost []*thinStream
	c.mu.Lock()
	for _, s := range c.subchannels {
		if s.conn == conn {
			s.conn = nil
		}
	}
	if len(c.subchannels) > 1 {
		c.reconnect()
	}
	if i := slices.IndexFunc(conn.streams, func(s *thinStream) bool { return s.id > lastServed }); i >= 0 {
		lost, conn.streams = conn.streams[i:], conn.streams[:i:i]
	}
	c.mu.Unlock()
	for _, stream := range lost {
		stream.end(errThinLost)
	}
}

// end finishes an attempt that is in no list any more.
func (s *thinStream) end(err error) {
	s.timer.Stop()
	s.call.attempted(err)
}
