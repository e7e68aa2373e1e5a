package h2

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// MaxShortcutBytes bounds the body of a request that a [Shortcut] may serve.
	MaxShortcutBytes = 4 << 10

	// streamCost is the memory of a request in progress, in bytes, besides its headers and body.
	streamCost = 1 << 10
	// handlerCost is the further memory of a request that has a goroutine.
	handlerCost = 32 << 10
)

// A Field is a header or a trailer. Its name is in lower case.
type Field = hpack.HeaderField

// A Stream is one request and its response. The connection's lock guards all that changes.
//
// A stream may begin by gathering a small body. Then the shortcut or a handler owns the stream,
// and must finish it even if the client has reset it.
type Stream struct {
	conn    *Conn
	id      uint32
	fields  []Field // the request's headers, which other streams may share
	timeout string  // the value of grpc-timeout, if fields leaves that out

	gathering    bool
	invited      bool         // 100 Continue has been sent, is not wanted, or would come after the response's header
	forShortcut  bool         // the shortcut wants the request, once it has been gathered
	body         bytes.Buffer // received and not yet read
	requestEnded bool         // the client has sent all of the body
	readErr      error        // set once the handler has closed the body, or its read deadline has passed
	readable     sync.Cond    // signalled when a read of the body may be able to go on
	owedBytes    int          // credit for this stream that has not been returned to the client yet

	declaredBytes int64 // the request's content-length, or -1 if it has none
	receivedBytes int64 // of the body, so far

	sendWindow int   // bytes of the response's body that the client will take
	err        error // set once nothing more can be sent or received
	costBytes  int   // what the stream adds to the connection's heldBytes, besides its body

	cancel                context.CancelFunc // ends the handler's context; nil without a handler
	readTimer, writeTimer *time.Timer        // nil without a deadline

	// Nothing refers to a stream after its response, if the shortcut has returned from starting it, and it has never had a timer.
	started, hadTimer bool
}

// streams has the memory of streams that have ended. It is still in the processor's cache, as new memory is not.
var streams = sync.Pool{New: func() any { return new(Stream) }}

func (c *Conn) newStream(id uint32, fields []Field, timeout string) *Stream {
	s := streams.Get().(*Stream)
	*s = Stream{conn: c, id: id, fields: fields, timeout: timeout, declaredBytes: -1, sendWindow: c.streamSendWindow}
	s.readable.L = &c.mu
	c.streams = append(c.streams, s)
	s.hold(streamCost + s.headerListBytes())
	return s
}

func (s *Stream) headerListBytes() (total int) {
	if s.timeout != "" {
		total = int(Field{Name: timeoutField, Value: s.timeout}.Size())
	}
	for _, field := range s.fields {
		total += int(field.Size())
	}
	return total
}

func (s *Stream) hold(bytes int) {
	s.costBytes += bytes
	s.conn.heldBytes += bytes
}

// Header returns the first value of a request's header or pseudo-header, or "". The name must be in lower case.
func (s *Stream) Header(name string) string {
	if s.timeout != "" && name == timeoutField {
		return s.timeout
	}
	for _, field := range s.fields {
		if field.Name == name {
			return field.Value
		}
	}
	return ""
}

// readContentLength sets declaredBytes. It returns false if the header is malformed or ambiguous.
func (s *Stream) readContentLength() bool {
	for _, field := range s.fields {
		if field.Name != "content-length" {
			continue
		}
		length, err := strconv.ParseUint(field.Value, 10, 63)
		if err != nil || s.declaredBytes >= 0 && s.declaredBytes != int64(length) {
			return false
		}
		s.declaredBytes = int64(length)
	}
	return true
}

// breaksContentLength reports whether the body is longer than declared, or has ended short of that.
// A part of a body may be a valid request by itself, so no handler may see such a body end.
func (s *Stream) breaksContentLength() bool {
	tooLong, tooShort := s.receivedBytes > s.declaredBytes, s.requestEnded && s.receivedBytes < s.declaredBytes
	return s.declaredBytes >= 0 && (tooLong || tooShort)
}

// receive takes in a part of the request's body.
func (s *Stream) receive(data []byte, last bool) {
	s.requestEnded = last
	s.receivedBytes += int64(len(data))
	if s.err == nil && s.breaksContentLength() {
		s.conn.reset(s.id, http2.ErrCodeProtocol)
	}
	if s.err != nil || s.readErr != nil {
		s.refund(len(data))
		return
	}
	if s.gathering && s.forShortcut && last && s.body.Len() == 0 { // the usual call needs no copy
		s.stopGathering()
		if !s.startShortcut(data) {
			s.keep(data)
			s.startHandler()
		}
		return
	}
	s.keep(data)
	if tooLarge := s.body.Len() > MaxShortcutBytes; s.gathering && (tooLarge || last) {
		s.stopGathering()
		if !s.forShortcut || !s.startShortcut(s.body.Bytes()) {
			s.startHandler()
		}
	}
}

// keep appends to the body, unless the stream has ended.
func (s *Stream) keep(data []byte) {
	if s.err == nil {
		s.conn.heldBytes -= s.body.Cap()
		s.body.Write(data)
		s.conn.heldBytes += s.body.Cap()
		s.readable.Signal()
	}
}

// startGathering holds the request until its body is whole, or until the arrival timeout.
func (s *Stream) startGathering() {
	s.gathering = true
	s.inviteBody()
	if s.conn.endIsBuffered(s.id) {
		return // setting a timer can wake a thread
	}
	s.setDeadline(&s.readTimer, time.Now().Add(s.conn.options.ArrivalTimeout), func() {
		s.stopGathering()
		s.stopReading(os.ErrDeadlineExceeded)
		s.startHandler()
	})
}

// inviteBody sends 100 Continue, once, to a client that waits for it before it sends the body.
func (s *Stream) inviteBody() {
	if s.invited {
		return
	}
	s.invited = true
	if !s.requestEnded && strings.EqualFold(s.Header("expect"), "100-continue") {
		s.writeHeaders([]Field{{Name: ":status", Value: "100"}}, false)
		s.conn.flushLater()
	}
}

func (s *Stream) stopGathering() {
	s.gathering = false
	s.setDeadline(&s.readTimer, time.Time{}, nil)
}

// startShortcut offers the whole request to the shortcut. It releases the lock meanwhile, because
// the shortcut may do some work before it returns.
func (s *Stream) startShortcut(body []byte) bool {
	if len(body) > MaxShortcutBytes {
		return s.refuse()
	}
	s.hold(len(body)) // the shortcut keeps about as much, decoded
	s.conn.mu.Unlock()
	started := s.conn.options.Shortcut.Start(s, body)
	s.conn.mu.Lock()
	if started {
		s.dropBody()
		s.started = true
	}
	return started
}

// refund returns the stream's credit for bytes of the body that are no longer held.
func (s *Stream) refund(bytes int) {
	s.owedBytes += bytes
	if s.owedBytes >= refundBytes && !s.requestEnded && s.err == nil {
		must(s.conn.framer.WriteWindowUpdate(s.id, uint32(s.owedBytes)))
		s.owedBytes = 0
	}
}

// dropBody frees what has been received and not read.
func (s *Stream) dropBody() {
	s.refund(s.body.Len())
	s.conn.heldBytes -= s.body.Cap()
	s.body = bytes.Buffer{}
}

// Respond sends the whole response to a request that a [Shortcut] has started. It may block
// while the client is not reading. If body is nil, the response is only its header. The stream must not be used afterwards.
func (s *Stream) Respond(header []Field, body []byte, trailer []Field) {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	s.writeHeaders(header, body == nil)
	if body != nil {
		if s.room() < len(body) {
			s.hold(handlerCost + cap(body)) // this goroutine will have to wait
			s.setWriteDeadline(time.Now().Add(c.options.WriteTimeout))
		}
		s.writeData(body)
		if trailer != nil {
			s.writeHeaders(trailer, true)
		} else if s.err == nil {
			c.output.writeFrame(http2.FrameData, http2.FlagDataEndStream, s.id, nil)
		}
	}
	s.finish()
	if len(c.streams) == 0 && !c.flushDue && c.output.len() < frameBytes {
		c.flush()
	} else {
		c.flushLater() // so the responses of one commit share a write
	}
	if s.started && !s.hadTimer {
		streams.Put(s)
	}
}

// writeHeaders appends a header or a trailer to the output.
func (s *Stream) writeHeaders(fields []Field, last bool) {
	c := s.conn
	if s.err != nil {
		return
	}
	block := make([]byte, 0, 512)
	if !c.sentHeaders {
		block, c.sentHeaders = append(block, emptyTable), true
	}
	for _, field := range fields {
		block = appendField(block, field)
	}
	kind, flags := http2.FrameHeaders, http2.Flags(0)
	if last {
		flags = http2.FlagHeadersEndStream
	}
	for ; len(block) > frameBytes; block = block[frameBytes:] {
		c.output.writeFrame(kind, flags, s.id, block[:frameBytes])
		kind, flags = http2.FrameContinuation, 0
	}
	c.output.writeFrame(kind, flags|http2.FlagHeadersEndHeaders, s.id, block)
}

// room returns how many bytes of the response's body may be appended to the output now.
func (s *Stream) room() int {
	return min(s.sendWindow, s.conn.sendWindow, maxOutputBytes-s.conn.output.len())
}

// writeData appends a part of the response's body to the output, and waits for room as needed.
// It gives up if the stream ends.
func (s *Stream) writeData(data []byte) {
	c := s.conn
	for len(data) > 0 && s.err == nil {
		n := min(len(data), frameBytes, s.room())
		if n <= 0 {
			c.flushLater()
			if s.err == nil { // charging the output may have ended the connection
				c.options.WillWait()
				c.writable.Wait()
			}
			continue
		}
		c.output.writeFrame(http2.FrameData, 0, s.id, data[:n])
		c.countForProbe(n)
		s.sendWindow -= n
		c.sendWindow -= n
		data = data[n:]
	}
}

func (s *Stream) setWriteDeadline(deadline time.Time) {
	s.setDeadline(&s.writeTimer, deadline, func() { s.conn.reset(s.id, http2.ErrCodeCancel) })
}

// setDeadline arranges to call expire at a deadline, with the lock held. A zero deadline means never.
func (s *Stream) setDeadline(timer **time.Timer, deadline time.Time, expire func()) {
	if *timer != nil {
		(*timer).Stop()
		*timer = nil
	}
	if deadline.IsZero() || s.err != nil {
		return
	}
	var own *time.Timer
	own = time.AfterFunc(time.Until(deadline), func() {
		s.conn.mu.Lock()
		defer s.conn.mu.Unlock()
		if *timer == own && s.err == nil {
			expire()
			s.conn.flush()
		}
	})
	*timer, s.hadTimer = own, true
}

// abort makes the stream's reads and writes fail.
func (s *Stream) abort(err error) {
	if s.err != nil {
		return
	}
	s.end(err)
	s.conn.writable.Broadcast()
	if s.gathering {
		s.finish() // nobody else owns the stream yet
	}
}

func (s *Stream) end(err error) {
	s.err = err
	s.dropBody()
	s.readable.Signal()
	s.setDeadline(&s.readTimer, time.Time{}, nil)
	s.setDeadline(&s.writeTimer, time.Time{}, nil)
	if s.cancel != nil {
		s.cancel()
	}
}

// finish forgets a stream whose owner is done with it.
func (s *Stream) finish() {
	c := s.conn
	if s.err == nil && !s.requestEnded {
		must(c.framer.WriteRSTStream(s.id, http2.ErrCodeNo)) // the client need not send the rest
	}
	if s.err == nil {
		s.end(errReset)
	}
	c.heldBytes -= s.costBytes
	s.costBytes = 0
	if i, found := c.find(s.id); found {
		c.streams = slices.Delete(c.streams, i, i+1)
	}
	if c.options.OneRequest {
		c.goAway(http2.ErrCodeNo)
	}
}

// refuse lets the shortcut refuse a large request, which then costs neither a goroutine nor a copy of the rest of its body.
func (s *Stream) refuse() bool {
	s.conn.mu.Unlock()
	refused := s.conn.options.Shortcut.Refuse(s)
	s.conn.mu.Lock()
	if refused {
		s.stopReading(http.ErrBodyReadAfterClose)
	}
	return refused
}
