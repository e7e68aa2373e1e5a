// Package h2 is the server side of an HTTP/2 connection (RFC 9113), for a replica's client port.
// The parsing of frames and headers comes from golang.org/x/net. This package has the state between
// them: streams, flow control, and the output buffer. Small calls bypass that library (frames.go, memo.go).
//
// It differs from net/http's server in three ways, which 40,000 stock gRPC clients need:
//
//   - A connection has no goroutine. The caller runs [Conn.ServeFrame] while there is input.
//   - A small request can go to a [Shortcut], which needs no goroutine while it waits for a commit.
//     Every other request goes to an ordinary [net/http.Handler].
//   - All the memory that a client makes the connection hold is charged to a [Meter].
//
// It ignores priorities and never pushes. Read conn.go, input.go, stream.go, handler.go and
// backlog.go, in that order. journal/own-http2-server.md says why it exists.
package h2

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
)

// Preface is what a client sends first on an HTTP/2 connection.
const Preface = http2.ClientPreface

const (
	// MaxStreams bounds a connection's requests in progress. A request that the client has reset
	// counts until its handler has finished, which defeats the "rapid reset" attack.
	MaxStreams = 1024

	frameBytes         = 16 << 10  // the largest frame, in either direction: the protocol's minimum
	excessHeaderBytes  = 16 << 10  // a request may pass the limit on headers by this much, and spoil only its own stream
	headerTableBytes   = 4 << 10   // the protocol's default
	initialWindowBytes = 1<<16 - 1 // the protocol's default
	maxWindowBytes     = 1<<31 - 1
	// receiveWindowBytes bounds the part of one request's body that no handler has read. The connection's window has
	// that size too, but its credit returns on arrival, so that handlers which wait keep no other request out. The meter bounds the sum.
	receiveWindowBytes = 1 << 20
	// refundBytes is how much flow-control credit is gathered before it is returned to the client.
	refundBytes = 64 << 10
	// maxOutputBytes is how much output may wait for the socket before response bodies wait too.
	maxOutputBytes = 64 << 10
	// freeBytes of a connection's memory are not charged, because the number of connections has
	// its own bound. They cover one handler, or a few dozen requests to a shortcut.
	freeBytes = handlerCost + 8<<10
	// lingerTime is how long a connection stays open after its last output. Closing at once could
	// reset the connection, and the client might then lose that output.
	lingerTime = time.Second
)

var errConnClosed = errors.New("the HTTP/2 connection is closed")

// A Meter charges memory to a quota.
type Meter interface {
	// Take charges bytes, and returns false if the connection must end.
	Take(bytes int) bool
	Give(bytes int)
}

// A Shortcut serves small requests without a goroutine. Its methods must not block.
type Shortcut interface {
	// Wants reports, from a request's headers, whether to hold the request until its body is whole.
	Wants(*Stream) bool
	// Start is given such a request if its body is at most [MaxShortcutBytes]. If Start returns true,
	// it must have another goroutine call [Stream.Respond], once. Otherwise the request goes to the handler.
	// The body is valid only until Start returns.
	Start(s *Stream, body []byte) bool
	// Refuse is like Start, for a request whose body has proved larger. If Refuse returns true, the body is discarded.
	Refuse(*Stream) bool
}

// Options configure a [Conn]. All are required, except Shortcut and OneRequest.
type Options struct {
	Context  context.Context // the parent of each handler's context
	Handler  http.Handler
	Shortcut Shortcut
	Meter    Meter
	Logger   *slog.Logger
	// Go runs a job on another goroutine, and Close closes the socket. Neither may block.
	Go    func(job func())
	Close func()
	// GoShort is like Go, for a job that waits only for the socket. It may run one such job after another.
	// WillWait is called before a goroutine waits for the client in any other way.
	GoShort  func(job func())
	WillWait func()

	// OneRequest refuses every request after the first, and closes the connection once that one is answered.
	//
	// Gain: it limits what a stranger can make this server do. The gain was not measured.
	// Off because a client with a certificate makes many calls on one connection.
	// Turn it on for a connection that has shown no certificate, as package api does.
	// Journal: journal/own-http2-server.md.
	OneRequest     bool
	MaxHeaderBytes int
	// ArrivalTimeout is how long a small request may gather its body. The request then
	// goes to the handler, whose reads of the body fail.
	ArrivalTimeout time.Duration
	// WriteTimeout is how long a client may leave output unread before it is disconnected.
	WriteTimeout time.Duration
}

// A Conn is one HTTP/2 connection. Only one goroutine at a time may call [Conn.Await] and
// [Conn.ServeFrame].
type Conn struct {
	options  Options
	socket   net.Conn
	input    inputBuffer
	framer   *http2.Framer // its writing half is guarded by mu, and appends to output
	prefaced bool          // the client's preface has been read

	mu         sync.Mutex
	streams    []*Stream   // the requests in progress, in order of id
	fewStreams [2]*Stream  // where streams begins, so that it shares the connection's cache lines
	lastStream uint32      // the highest id that the client has used
	goingAway  bool        // GOAWAY has been sent, so new streams are ignored
	linger     *time.Timer // closes the socket after the last response; nil until then
	err        error       // why the connection has ended, or nil

	backlog     backlogGuard
	probe       probe
	keptAliveAt time.Time // see [Conn.KeepAlive]

	output      outputBuffer
	flushing    bool      // some goroutine is writing output to the socket
	flushDue    bool      // flushJob has been started, and has not taken the lock yet
	flushJob    func()    // lockAndFlush, bound once to save an allocation
	writable    sync.Cond // signalled when a response body that had to wait may be able to go on
	flushed     sync.Cond // signalled when flushing ends, for the reader
	sentHeaders bool      // some header block has been written

	sendWindow       int // bytes of response bodies that the client will take
	streamSendWindow int // the same for a new stream
	owedBytes        int // credit that has not been returned to the client yet

	heldBytes    int // by streams, and by output that is being written
	chargedBytes int // to the meter
}

// NewConn starts a connection on a socket whose next bytes are the client's preface.
func NewConn(socket net.Conn, options Options) *Conn {
	c := &Conn{
		options: options, socket: socket, input: inputBuffer{source: socket},
		sendWindow: initialWindowBytes, streamSendWindow: initialWindowBytes,
	}
	c.writable.L, c.flushed.L = &c.mu, &c.mu
	c.flushJob, c.streams = c.lockAndFlush, c.fewStreams[:0]
	c.framer = http2.NewFramer(&c.output, &c.input)
	c.framer.SetReuseFrames()
	c.framer.SetMaxReadFrameSize(frameBytes)
	c.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	c.framer.MaxHeaderListSize = uint32(options.MaxHeaderBytes)
	if !options.OneRequest {
		// The framer ends the whole connection at a string that is longer than its limit.
		c.framer.MaxHeaderListSize += excessHeaderBytes
	}
	c.sendSettings(
		// gRPC clients put each call's timeout into the header table, which then fills with small
		// strings that every garbage collection must mark. So we ask clients to keep it empty.
		http2.Setting{ID: http2.SettingHeaderTableSize, Val: 0},
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(c.maxStreams())},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(options.MaxHeaderBytes)})
	must(c.framer.WriteWindowUpdate(0, receiveWindowBytes-initialWindowBytes))
	return c
}

// AddTo lists the connection's memory that a small call touches.
func (c *Conn) AddTo(f *cacheline.Footprint) {
	f.Add(c, c.flushJob, c.options.GoShort, c.options.Shortcut)
}

func (c *Conn) maxStreams() int {
	if c.options.OneRequest {
		return 1
	}
	return MaxStreams
}

// find returns where a stream is in c.streams, or would be.
func (c *Conn) find(id uint32) (int, bool) {
	return slices.BinarySearchFunc(c.streams, id, func(s *Stream, id uint32) int { return cmp.Compare(s.id, id) })
}

// stream returns a request in progress, or nil.
func (c *Conn) stream(id uint32) *Stream {
	if i, found := c.find(id); found {
		return c.streams[i]
	}
	return nil
}

// must checks the result of encoding into memory, which fails only if our own frame is invalid.
func must(err error) {
	if err != nil {
		panic("h2: cannot encode our own frame: " + err.Error())
	}
}

// Shutdown asks the client to send no more requests. The connection closes soon after the
// requests in progress have finished. Shutdown never blocks.
func (c *Conn) Shutdown() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.goAway(http2.ErrCodeNo)
	c.flushLater()
}

func (c *Conn) goAway(code http2.ErrCode) {
	if !c.goingAway {
		c.goingAway = true
		must(c.framer.WriteGoAway(c.lastStream, code, nil))
	}
}

// Idle reports whether every request has been answered, and the answers have been written.
func (c *Conn) Idle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err != nil || len(c.streams) == 0 && c.output.len() == 0 && !c.flushing
}

// fail ends the connection and all its streams.
func (c *Conn) fail(err error) {
	if c.err != nil {
		return
	}
	c.err = err
	c.options.Close()
	if c.linger != nil {
		c.linger.Stop() // a timer would keep the closed connection in memory
	}
	if c.backlog.resume != nil {
		c.backlog.resume.Stop()
	}
	for _, s := range slices.Clone(c.streams) { // some are removed
		s.abort(errConnClosed)
	}
}

// charge brings the meter up to date with the connection's memory.
func (c *Conn) charge() {
	change := max(c.heldBytes+c.output.capacity()-freeBytes, 0) - c.chargedBytes
	c.chargedBytes += change
	switch {
	case change < 0:
		c.options.Meter.Give(-change)
	case change > 0 && !c.options.Meter.Take(change):
		c.fail(errConnClosed)
	}
}

// flush writes the output to the socket, unless another goroutine is doing so. It releases the
// lock while it writes. So a client that does not read blocks one goroutine at most.
func (c *Conn) flush() {
	c.charge()
	if c.flushing {
		return
	}
	c.flushing = true
	for writes := 0; c.output.len() > 0 && c.err == nil; writes++ {
		if writes == 2 {
			c.options.WillWait() // handlers may keep this loop busy for ever
		}
		batch := c.output.take()
		c.heldBytes += batch.capacity()
		c.writable.Broadcast()
		c.mu.Unlock()
		c.socket.SetWriteDeadline(time.Now().Add(c.options.WriteTimeout))
		_, err := c.socket.Write(*batch.bytes)
		c.socket.SetWriteDeadline(time.Time{})
		c.mu.Lock()
		c.heldBytes -= batch.capacity()
		batch.release()
		c.charge()
		if err != nil {
			c.fail(err)
		}
	}
	c.flushing = false
	c.flushed.Signal()
	if c.goingAway && len(c.streams) == 0 && c.linger == nil && c.err == nil {
		c.linger = time.AfterFunc(lingerTime, c.options.Close)
	}
}

func (c *Conn) lockAndFlush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flushDue = false
	c.flush()
}

// flushLater has another goroutine flush, so that the caller is not held up by the socket.
func (c *Conn) flushLater() {
	c.charge()
	due := c.output.len() > 0 || c.goingAway && c.linger == nil
	if !due || c.flushing || c.flushDue {
		return
	}
	c.flushDue = true
	if c.output.len() < frameBytes {
		c.options.GoShort(c.flushJob)
	} else {
		c.options.Go(c.flushJob)
	}
}

// An outputBuffer holds encoded frames. It holds no memory while it is empty.
type outputBuffer struct{ bytes *[]byte }

// pooledBytes is the capacity of a pooled buffer. Larger buffers are left to the garbage collector,
// so that a small response is never charged for another's large buffer.
const pooledBytes = 1 << 10

var buffers = sync.Pool{New: func() any { return new(make([]byte, 0, pooledBytes)) }}

func (b *outputBuffer) Write(p []byte) (int, error) {
	if b.bytes == nil {
		b.bytes = buffers.Get().(*[]byte)
	}
	*b.bytes = append(*b.bytes, p...)
	return len(p), nil
}

func (b *outputBuffer) len() int {
	if b.bytes == nil {
		return 0
	}
	return len(*b.bytes)
}

func (b *outputBuffer) capacity() int {
	if b.bytes == nil {
		return 0
	}
	return cap(*b.bytes)
}

// take moves the contents to a new buffer, and leaves this one empty.
func (b *outputBuffer) take() (taken outputBuffer) {
	taken, *b = *b, outputBuffer{}
	return taken
}

func (b *outputBuffer) release() {
	if b.capacity() == pooledBytes {
		*b.bytes = (*b.bytes)[:0]
		buffers.Put(b.bytes)
	}
}
