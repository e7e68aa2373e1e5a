package h2

import (
	"errors"
	"io"

	"golang.org/x/net/http2"
)

var errReset = errors.New("the stream was reset")

// Await waits for the first byte of the next frame, and returns the socket's error if there is
// none. An error consumes nothing, so the caller may try again later.
func (c *Conn) Await() error {
	c.input.acquire()
	_, err := c.input.Peek(1)
	if err != nil {
		c.input.release()
	}
	return err
}

// ServeFrame reads one frame and acts on it. It returns false once the connection has ended, and
// must not be called again after that.
func (c *Conn) ServeFrame() bool {
	c.input.acquire()
	var frame anyFrame
	err := c.readFrame(&frame)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err != nil || c.err != nil:
	case frame.other != nil:
		err = c.onFrame(frame.other)
	case frame.StreamID == 0: // the preface
	case frame.Type == http2.FrameHeaders:
		err = c.onHeaders(&frame)
	default:
		err = c.onData(&frame)
	}
	if err != nil {
		c.onError(err)
	}
	c.charge()
	// Reading must go on while a write is blocked. A client may not read until its own write has
	// finished, and both sides would then wait for ever.
	if c.input.Buffered() == 0 || c.output.len() >= maxOutputBytes {
		c.flushLater()
	}
	return c.err == nil
}

// An anyFrame is HEADERS or DATA, whether or not the framer has read it, or else another frame.
type anyFrame struct {
	http2.FrameHeader
	fields    []Field
	timeout   string // the value of grpc-timeout, if fields leaves that out
	truncated bool   // fields leaves out what was over the limit
	data      []byte
	other     http2.Frame
}

// endsStream serves for HEADERS too, whose flag is the same bit.
func (f *anyFrame) endsStream() bool { return f.Flags.Has(http2.FlagDataEndStream) }

// readFrame leaves f zero for the client's preface.
func (c *Conn) readFrame(f *anyFrame) error {
	if !c.prefaced {
		return c.readPreface()
	}
	header, payload := c.input.peekFrame()
	isPlain := func(kind http2.FrameType, flags http2.Flags) bool {
		return header.StreamID != 0 && header.Type == kind && header.Flags&^http2.FlagDataEndStream == flags
	}
	if isPlain(http2.FrameData, 0) {
		f.FrameHeader, f.data = header, payload
		c.input.skipFrame(header)
		return nil
	}
	if !isPlain(http2.FrameHeaders, http2.FlagHeadersEndHeaders) || c.options.Shortcut == nil {
		return c.parseFrame(f)
	}
	block, ok := split(payload)
	if !ok {
		return c.parseFrame(f)
	}
	if known := block.recall(); known != nil {
		f.FrameHeader, f.fields, f.timeout = header, known.fields, block.timeout
		c.input.skipFrame(header)
		return nil
	}
	err := c.parseFrame(f)
	if err == nil && !f.truncated {
		block.learn(f.fields)
	}
	return err
}

// parseFrame has the framer read the next frame.
func (c *Conn) parseFrame(f *anyFrame) error {
	frame, err := c.framer.ReadFrame()
	if err != nil {
		return err
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		f.FrameHeader, f.fields, f.truncated = frame.FrameHeader, frame.Fields, frame.Truncated
	case *http2.DataFrame:
		f.FrameHeader, f.data = frame.FrameHeader, frame.Data()
	default:
		f.other = frame
	}
	return nil
}

func (c *Conn) readPreface() error {
	c.prefaced = true
	preface := make([]byte, len(Preface))
	_, err := io.ReadFull(&c.input, preface)
	if err == nil && string(preface) != Preface {
		err = http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return err
}

// endIsBuffered reports whether the next frame has arrived whole, and ends a stream's request.
func (c *Conn) endIsBuffered(id uint32) bool {
	next, _ := c.input.peekFrame()
	return next.StreamID == id && next.Type == http2.FrameData && next.Flags.Has(http2.FlagDataEndStream)
}

// onError resets one stream, or ends the connection.
func (c *Conn) onError(err error) {
	if bad, ok := errors.AsType[http2.StreamError](err); ok {
		c.lastStream = max(c.lastStream, bad.StreamID)
		c.reset(bad.StreamID, bad.Code)
		return
	}
	if errors.Is(err, http2.ErrFrameTooLarge) {
		err = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		c.goAway(http2.ErrCode(code))
		for c.flushing { // otherwise the socket could close before GOAWAY is written
			c.options.WillWait()
			c.flushed.Wait()
		}
		c.flush()
	}
	c.fail(err)
}

// reset ends a stream, and tells the client.
func (c *Conn) reset(id uint32, code http2.ErrCode) {
	must(c.framer.WriteRSTStream(id, code))
	if s := c.stream(id); s != nil {
		s.abort(errReset)
	}
}

func (c *Conn) onFrame(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.WindowUpdateFrame:
		return c.onWindowUpdate(f)
	case *http2.RSTStreamFrame:
		if s := c.stream(f.StreamID); s != nil {
			s.abort(errReset)
		} else if f.ErrCode == http2.ErrCodeCancel {
			c.onLateCancel()
		}
	case *http2.SettingsFrame:
		if !f.IsAck() {
			return c.onSettings(f)
		}
		c.onSettingsAck()
	case *http2.PingFrame:
		if !f.IsAck() {
			c.onPing(f.Data)
		}
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (c *Conn) onHeaders(f *anyFrame) error {
	id, known := f.StreamID, c.stream(f.StreamID)
	switch {
	case id%2 == 0:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case known != nil && (known.requestEnded || !f.endsStream()):
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	case known != nil:
		known.receive(nil, true) // trailers, whose fields no handler needs
		return nil
	case id <= c.lastStream:
		return nil // trailers of a request that has been answered
	}
	c.lastStream = id
	c.backlog.requests++
	if c.goingAway || len(c.streams) >= c.maxStreams() {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}

	s := c.newStream(id, f.fields, f.timeout)
	if id == 1 {
		c.backlog.enabled = waitsForStreams(s)
	}
	if f.truncated || s.headerListBytes() > c.options.MaxHeaderBytes {
		s.requestEnded = f.endsStream()
		s.writeHeaders([]Field{{Name: ":status", Value: "431"}}, true)
		s.finish()
		return nil
	}
	switch {
	case !s.readContentLength() || f.endsStream() && s.declaredBytes > 0:
		c.reset(id, http2.ErrCodeProtocol)
		s.finish()
	case !f.endsStream() && c.options.Shortcut != nil && c.options.Shortcut.Wants(s):
		s.forShortcut = true
		s.startGathering()
	case !f.endsStream() && s.declaredBytes >= 0 && s.declaredBytes <= MaxShortcutBytes:
		s.startGathering() // some versions of curl lose a refusal that overtakes the request's body
	default:
		s.requestEnded = f.endsStream()
		s.startHandler()
	}
	return nil
}

func (c *Conn) onData(f *anyFrame) error {
	c.refund(int(f.Length))
	s := c.stream(f.StreamID)
	switch {
	case f.StreamID > c.lastStream:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case s == nil || s.err != nil: // the client had not yet heard that the stream is over
	case s.requestEnded:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	case s.body.Len()+s.owedBytes+int(f.Length) > receiveWindowBytes:
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	default:
		s.refund(int(f.Length) - len(f.data)) // padding
		s.receive(f.data, f.endsStream())
	}
	return nil
}

// refund returns the connection's credit for bytes that have arrived.
func (c *Conn) refund(bytes int) {
	c.owedBytes += bytes
	if c.owedBytes >= refundBytes {
		must(c.framer.WriteWindowUpdate(0, uint32(c.owedBytes)))
		c.owedBytes = 0
	}
}

func (c *Conn) onWindowUpdate(f *http2.WindowUpdateFrame) error {
	window, overflow := &c.sendWindow, error(http2.ConnectionError(http2.ErrCodeFlowControl))
	if f.StreamID != 0 {
		s := c.stream(f.StreamID)
		if s == nil {
			return nil
		}
		window, overflow = &s.sendWindow, http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
	}
	if *window > maxWindowBytes-int(f.Increment) {
		return overflow
	}
	*window += int(f.Increment)
	c.writable.Broadcast()
	return nil
}

func (c *Conn) onSettings(f *http2.SettingsFrame) error {
	window := c.streamSendWindow
	err := f.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			window = int(setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	change := window - c.streamSendWindow
	c.streamSendWindow = window
	for _, s := range c.streams {
		if change > 0 && s.sendWindow > maxWindowBytes-change {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		s.sendWindow += change
	}
	c.writable.Broadcast()
	must(c.framer.WriteSettingsAck())
	return nil
}
