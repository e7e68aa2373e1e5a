package load

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

const (
	frameHeaderBytes = 9
	maxFrameBytes    = 16 << 10
	thinDialTimeout  = 20 * time.Second // gRPC's default
)

var (
	thinThread  = sync.OnceValues(reactor.NewThread) // reads for all of the process's thin connections
	thinPool    reactor.Pool
	thinBuffers = sync.Pool{New: func() any { return new([maxFrameBytes]byte) }}
	thinHeaders sync.Map // by procedure, the result of encodeHeaders
)

// A thinConn is one HTTP/2 connection of a [thinChannel]. It is also the socket under its own TLS.
type thinConn struct {
	net.Conn
	channel *thinChannel
	parked  *reactor.Conn // takes the socket's place after the handshake
	secured *tls.Conn
	resume  func() // read, bound once

	// The channel's lock guards these.
	nextStream uint32
	streams    []*thinStream // in order of id

	// Only the reader uses these.
	decoder         *hpack.Decoder
	partial         []byte // the start of a frame
	code, encodedAs string // the latest grpc-status, and the whole status in base64
}

func dialThin(channel *thinChannel, address string) (*thinConn, error) {
	thread, err := thinThread()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), thinDialTimeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	config := channel.tls.Clone()
	config.NextProtos, config.ServerName = []string{http2.NextProtoTLS}, serverName(address)
	c := &thinConn{Conn: socket, channel: channel, nextStream: 1}
	c.secured, c.decoder = tls.Client(c, config), hpack.NewDecoder(4<<10, c.onHeader)
	if err := c.secured.HandshakeContext(ctx); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	c.parked = thread.Take(socket, &thinPool)
	if c.parked == nil {
		return nil, errors.Join(errors.New("the socket cannot be watched"), socket.Close())
	}
	c.Conn, c.resume = c.parked, c.read
	footprint := reactor.FootprintOf(c.secured)
	footprint.Add(c, c.resume, c.decoder, channel)
	c.parked.Expect(&footprint)
	return c, nil
}

// Read does not wait, once the handshake is over.
func (c *thinConn) Read(b []byte) (int, error) {
	if c.parked != nil {
		return c.parked.TryRead(b)
	}
	return c.Conn.Read(b)
}

// start sends the preface, and begins to read.
func (c *thinConn) start() {
	preface := appendFrame([]byte(http2.ClientPreface), http2.FrameSettings, 0, 0, nil)
	c.write(appendFrame(preface, http2.FrameWindowUpdate, 0, 0, binary.BigEndian.AppendUint32(nil, 1<<30)))
	c.parked.Park(c.resume)
}

func (c *thinConn) write(frames []byte) { _, _ = c.secured.Write(frames) } // the reader fails too

func appendFrame(b []byte, kind http2.FrameType, flags http2.Flags, stream uint32, payload []byte) []byte {
	b = append(binary.BigEndian.AppendUint32(b, uint32(len(payload))<<8|uint32(kind)), byte(flags))
	return append(binary.BigEndian.AppendUint32(b, stream), payload...)
}

// encodeHeaders returns what grpc-go sends to a server that allows no header table, up to the timeout's value.
func encodeHeaders(procedure string) []byte {
	if known, ok := thinHeaders.Load(procedure); ok {
		return known.([]byte)
	}
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encoder.SetMaxDynamicTableSize(0)
	for i, field := range [][2]string{
		{":method", "POST"}, // is dropped, with the update of the table's size
		{":method", "POST"},
		{":scheme", "https"},
		{":path", procedure},
		{":authority", "ledgerlog"},
		{"content-type", "application/grpc"},
		{"user-agent", "grpc-go/" + grpc.Version},
		{"te", "trailers"},
		{"grpc-timeout", ""},
	} {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}) // a buffer takes everything
		if i == 0 {
			block.Reset()
		}
	}
	block.Truncate(block.Len() - 1)
	thinHeaders.Store(procedure, block.Bytes())
	return block.Bytes()
}

// appendTimeout appends the value of grpc-timeout, which has at most eight digits.
func appendTimeout(b []byte, left time.Duration) []byte {
	text := strconv.FormatInt(max(left.Microseconds(), 1), 10) + "u"
	if len(text) > 9 {
		text = strconv.FormatInt(left.Milliseconds(), 10) + "m"
	}
	return hpack.AppendHuffmanString(append(b, 0x80|byte(hpack.HuffmanEncodeLength(text))), text)
}

// send opens a stream, and writes the whole request. The caller holds the channel's lock.
func (c *thinConn) send(s *thinStream) {
	c.parked.Prefetch()
	s.conn, s.id = c, c.nextStream
	c.streams, c.nextStream = append(c.streams, s), c.nextStream+2
	scratch, output := thinBuffers.Get().(*[maxFrameBytes]byte), thinBuffers.Get().(*[maxFrameBytes]byte)
	defer thinBuffers.Put(scratch)
	defer thinBuffers.Put(output)
	headers := appendTimeout(append(scratch[:0], encodeHeaders(s.call.procedure)...), time.Until(s.call.deadline))
	frames := appendFrame(output[:0], http2.FrameHeaders, http2.FlagHeadersEndHeaders, s.id, headers)
	body := streamcodec.AppendFrame(scratch[:0], s.call.request)
	for ; len(body) > maxFrameBytes; body = body[maxFrameBytes:] {
		frames = appendFrame(frames, http2.FrameData, 0, s.id, body[:maxFrameBytes])
	}
	c.write(appendFrame(frames, http2.FrameData, http2.FlagDataEndStream, s.id, body))
}

func (c *thinConn) cancel(stream uint32) {
	c.write(appendFrame(nil, http2.FrameRSTStream, 0, stream, binary.BigEndian.AppendUint32(nil, uint32(http2.ErrCodeCancel))))
}

// read serves the frames that have arrived, and parks the connection again.
func (c *thinConn) read() {
	buffer := thinBuffers.Get().(*[maxFrameBytes]byte)
	defer thinBuffers.Put(buffer)
	for {
		n, err := c.secured.Read(buffer[:])
		input := buffer[:n]
		if len(c.partial) > 0 {
			input = append(c.partial, input...)
		}
		for len(input) >= frameHeaderBytes {
			end := frameHeaderBytes + int(binary.BigEndian.Uint32(input)>>8)
			if end > len(input) {
				break
			}
			c.onFrame(http2.FrameType(input[3]), http2.Flags(input[4]), binary.BigEndian.Uint32(input[5:]), input[frameHeaderBytes:end])
			input = input[end:]
		}
		c.partial = append([]byte(nil), input...)
		if errors.Is(err, reactor.ErrDrained) {
			c.parked.Park(c.resume)
			return
		} else if err != nil {
			c.Close()
			c.channel.retire(c, 0)
			return
		}
	}
}

func (c *thinConn) onHeader(field hpack.HeaderField) {
	switch field.Name {
	case "grpc-status":
		c.code = field.Value
	case "grpc-status-details-bin":
		c.encodedAs = field.Value
	}
}

// onFrame expects no padding, and no header block that takes several frames.
func (c *thinConn) onFrame(kind http2.FrameType, flags http2.Flags, id uint32, payload []byte) {
	switch kind {
	case http2.FrameSettings:
		if !flags.Has(http2.FlagSettingsAck) {
			c.write(appendFrame(nil, kind, http2.FlagSettingsAck, 0, nil))
		}
	case http2.FrameGoAway:
		c.channel.retire(c, binary.BigEndian.Uint32(payload))
	case http2.FrameRSTStream:
		if s := c.stream(id, true); s != nil {
			s.end(errThinLost)
		}
	case http2.FrameData:
		if s := c.stream(id, false); s != nil {
			s.body = append(s.body, payload...)
		}
	case http2.FrameHeaders:
		c.code, c.encodedAs = "", ""
		if _, err := c.decoder.Write(payload); errors.Join(err, c.decoder.Close()) != nil {
			c.Close()
		} else if flags.Has(http2.FlagHeadersEndStream) {
			c.onTrailers(id)
		}
	case http2.FramePing:
		c.write(appendFrame(nil, kind, http2.FlagPingAck, 0, payload))
	default:
	}
}

// stream returns a stream that has not ended, or nil.
func (c *thinConn) stream(id uint32, remove bool) *thinStream {
	c.channel.mu.Lock()
	defer c.channel.mu.Unlock()
	i := slices.IndexFunc(c.streams, func(s *thinStream) bool { return s.id == id })
	if i < 0 {
		return nil
	}
	s := c.streams[i]
	if remove {
		c.streams = slices.Delete(c.streams, i, i+1)
	}
	return s
}

func (c *thinConn) onTrailers(id uint32) {
	s := c.stream(id, true)
	if s == nil {
		return
	}
	if message, whole := streamcodec.SoleMessage(s.body); c.code == "0" && whole {
		s.end(proto.Unmarshal(message, s.call.response))
		return
	}
	err := c.failure()
	if only := c.channel.subchannels[0]; len(only.addresses) > 1 && failureOf(err).GetReason() == pb.Reason_REASON_NOT_READY {
		c.channel.retire(c, math.MaxUint32)
		time.AfterFunc(time.Until(s.call.deadline), func() { c.Close() })
	}
	s.end(err)
}

// failure returns the status of the latest trailers, which is never OK.
func (c *thinConn) failure() error {
	code, _ := strconv.ParseUint(c.code, 10, 8)
	whole := status.New(max(codes.Code(code), codes.Canceled), "").Proto()
	if encoded, err := base64.RawStdEncoding.DecodeString(c.encodedAs); err == nil {
		_ = proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded, whole) // the code alone says enough
	}
	return status.ErrorProto(whole)
}
