package h2

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	arrivalTimeout = 10 * time.Second
	writeTimeout   = 30 * time.Second
)

type countingMeter struct{ bytes atomic.Int64 }

func (m *countingMeter) Take(bytes int) bool { return m.bytes.Add(int64(bytes)) < 64<<20 }
func (m *countingMeter) Give(bytes int)      { m.bytes.Add(-int64(bytes)) }

// An echo is a shortcut that answers the path /echo with the request's body. It declines the body "decline".
type echo struct{}

func (echo) Wants(s *Stream) bool { return s.Header(":path") == "/echo" }

func (echo) Refuse(*Stream) bool { return false }

func (echo) Start(s *Stream, body []byte) bool {
	if string(body) == "decline" {
		return false
	}
	go s.Respond([]Field{{Name: ":status", Value: "200"}}, append([]byte("shortcut:"), body...), []Field{{Name: "done", Value: "yes"}})
	return true
}

// A peer drives a connection frame by frame, inside a synctest bubble.
type peer struct {
	*http2.Framer
	t       *testing.T
	conn    *Conn
	socket  net.Conn
	meter   countingMeter
	credit  atomic.Int64 // bytes by which the server has widened the connection's window
	encoder *hpack.Encoder
	block   bytes.Buffer

	mu     sync.Mutex
	frames []string // that the server has sent, apart from settings and credit

	streamLimit, unacknowledged int // the server's latest limit on streams, and its SETTINGS frames that await an answer
}

func withPeer(t *testing.T, handler http.HandlerFunc, test func(*peer)) {
	synctest.Test(t, func(t *testing.T) {
		p := newPeer(t, handler)
		go p.readFrames()
		p.start()
		test(p)
		p.close()
	})
}

func newPeer(t *testing.T, handler http.Handler) *peer {
	client, server := net.Pipe()
	p := &peer{t: t, socket: client, Framer: http2.NewFramer(client, client)}
	p.ReadMetaHeaders, p.encoder = hpack.NewDecoder(headerTableBytes, nil), hpack.NewEncoder(&p.block)
	p.conn = NewConn(server, Options{
		Context: t.Context(), Handler: handler, Shortcut: echo{}, Meter: &p.meter, Logger: slog.New(slog.DiscardHandler),
		Go: func(job func()) { go job() }, Close: func() { server.Close() }, MaxHeaderBytes: 1 << 10, WriteTimeout: writeTimeout,
		ArrivalTimeout: arrivalTimeout, GoShort: func(job func()) { go job() }, WillWait: func() {},
	})
	go func() {
		for p.conn.ServeFrame() {
		}
	}()
	return p
}

func (p *peer) start() {
	_, _ = io.WriteString(p.socket, Preface)
	_ = p.WriteSettings()
}

// close disconnects, and checks that the connection then holds nothing.
func (p *peer) close() {
	p.socket.Close()
	time.Sleep(2 * writeTimeout)
	synctest.Wait()
	if p.meter.bytes.Load() != 0 || p.conn.heldBytes != 0 || len(p.conn.streams) != 0 {
		p.t.Errorf("a closed connection holds %d bytes and %d streams, and is charged %d", p.conn.heldBytes, len(p.conn.streams), p.meter.bytes.Load())
	}
}

func (p *peer) readFrames() {
	for {
		frame, err := p.ReadFrame()
		if update, ok := frame.(*http2.WindowUpdateFrame); ok && update.StreamID == 0 {
			p.credit.Add(int64(update.Increment))
		}
		text := describe(frame)
		if err != nil {
			text = "closed"
		}
		p.mu.Lock()
		p.noteSettings(frame)
		if text != "" {
			p.frames = append(p.frames, text)
		}
		p.mu.Unlock()
		if err != nil {
			return
		}
	}
}

func describe(frame http2.Frame) string {
	end := map[bool]string{true: " end"}
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		return fmt.Sprintf("%d %s=%.8s%s", f.StreamID, f.Fields[0].Name, f.Fields[0].Value, end[f.StreamEnded()])
	case *http2.DataFrame:
		return fmt.Sprintf("%d %q%s", f.StreamID, f.Data(), end[f.StreamEnded()])
	case *http2.RSTStreamFrame:
		return fmt.Sprintf("%d reset %v", f.StreamID, f.ErrCode)
	case *http2.GoAwayFrame:
		return fmt.Sprintf("go away after %d: %v", f.LastStreamID, f.ErrCode)
	case *http2.PingFrame:
		return "pong"
	}
	return ""
}

// expect checks all that the server has sent since the last call.
func (p *peer) expect(want ...string) {
	p.t.Helper()
	synctest.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Equal(p.frames, want) {
		p.t.Errorf("got %q, want %q", p.frames, want)
	}
	p.frames = nil
}

// post opens a stream. Further headers are names and values in turn.
func (p *peer) post(id uint32, path string, headers ...string) {
	p.block.Reset()
	for field := range slices.Chunk(append([]string{":method", "POST", ":scheme", "https", ":path", path}, headers...), 2) {
		_ = p.encoder.WriteField(Field{Name: field[0], Value: field[1]})
	}
	_ = p.WriteHeaders(http2.HeadersFrameParam{StreamID: id, EndHeaders: true, BlockFragment: p.block.Bytes()})
}

func (p *peer) send(id uint32, last bool, data string) { _ = p.WriteData(id, last, []byte(data)) }

func countBody(w http.ResponseWriter, r *http.Request) {
	n, _ := io.Copy(io.Discard, r.Body)
	fmt.Fprint(w, n)
}

func TestOnlySmallAcceptedRequestsTakeTheShortcut(t *testing.T) {
	withPeer(t, countBody, func(p *peer) {
		p.post(1, "/echo")
		p.send(1, false, "in two ")
		p.expect()
		p.send(1, true, "parts")
		p.expect("1 :status=200", `1 "shortcut:in two parts"`, "1 done=yes end")

		p.post(3, "/echo")
		p.send(3, true, "decline")
		p.expect("3 :status=200", `3 "7"`, `3 "" end`)

		p.post(5, "/echo")
		p.send(5, false, strings.Repeat("x", MaxShortcutBytes+1))
		p.send(5, true, "x")
		p.expect("5 :status=200", `5 "4098"`, `5 "" end`)
	})
}

func TestAResponseWaitsForTheClientsWindow(t *testing.T) {
	withPeer(t, nil, func(p *peer) {
		_ = p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 4})
		p.post(1, "/echo")
		p.send(1, true, "!")
		p.expect("1 :status=200", `1 "shor"`)
		_ = p.WriteWindowUpdate(1, 2)
		p.expect(`1 "tc"`)
		_ = p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 5})
		p.expect(`1 "u"`)
		time.Sleep(writeTimeout)
		p.expect("1 reset CANCEL")
	})
}

func TestAResetStreamCountsUntilItsHandlerReturns(t *testing.T) {
	var release chan struct{}
	withPeer(t, func(http.ResponseWriter, *http.Request) { <-release }, func(p *peer) {
		release = make(chan struct{})
		for i := range uint32(MaxStreams) {
			p.post(2*i+1, "/")
			_ = p.WriteRSTStream(2*i+1, http2.ErrCodeCancel)
		}
		p.post(2*MaxStreams+1, "/")
		p.expect("2049 reset REFUSED_STREAM")
		if charged := p.meter.bytes.Load(); charged < MaxStreams*handlerCost {
			t.Errorf("%d bytes are charged", charged)
		}
		close(release)
		p.expect()
		p.post(2*MaxStreams+3, "/")
		p.expect("2051 :status=200 end", "2051 reset NO_ERROR")
	})
}

func TestHeadersBodiesAndUnreadOutputAreCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPeer(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
		p.start() // nothing reads the server's frames
		p.post(1, "/")
		p.post(3, "/") // the free bytes are now used up
		costs := func(what string, least int, send func()) {
			synctest.Wait()
			before := p.meter.bytes.Load()
			send()
			synctest.Wait()
			if charged := p.meter.bytes.Load() - before; charged < int64(least) {
				t.Errorf("%s cost %d bytes, want at least %d", what, charged, least)
			}
		}
		costs("a request for a handler", streamCost+handlerCost, func() { p.post(5, "/") })
		costs("an unread body", frameBytes, func() { p.send(5, false, strings.Repeat("x", frameBytes)) })
		costs("a request for the shortcut", streamCost+500, func() { p.post(7, "/echo", "padding", strings.Repeat("x", 500)) })
		costs("its partial body", MaxShortcutBytes, func() { p.send(7, false, strings.Repeat("x", MaxShortcutBytes)) })
		costs("answers to pings", 1000*8, func() {
			for range 1000 {
				_ = p.WritePing(false, [8]byte{})
			}
		})
		p.close()
	})
}

func TestAClientMayNotSendBeyondItsWindow(t *testing.T) {
	withPeer(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }, func(p *peer) {
		p.post(1, "/")
		for range receiveWindowBytes / frameBytes {
			p.send(1, false, strings.Repeat("x", frameBytes))
		}
		p.expect()
		if charged := p.meter.bytes.Load(); charged < receiveWindowBytes-freeBytes {
			t.Errorf("%d bytes are charged", charged)
		}
		p.send(1, false, "x")
		p.expect("go away after 1: FLOW_CONTROL_ERROR", "closed")
	})
}

func TestHandlersThatWaitKeepNoOtherRequestOut(t *testing.T) {
	withPeer(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }, func(p *peer) {
		const stalled = 20
		for id := uint32(1); id < 2*stalled; id += 2 {
			p.post(id, "/")
			for range receiveWindowBytes / frameBytes {
				p.send(id, false, strings.Repeat("x", frameBytes))
			}
		}
		p.expect()
		if window := initialWindowBytes + p.credit.Load() - stalled*receiveWindowBytes; window < receiveWindowBytes-refundBytes {
			t.Errorf("the connection's window has %d bytes left", window)
		}
	})
}

func TestBadRequestsSpoilOnlyTheirOwnStreams(t *testing.T) {
	withPeer(t, func(http.ResponseWriter, *http.Request) { panic("a bug") }, func(p *peer) {
		p.post(1, "no slash")
		p.post(3, "/", "connection", "close")
		p.post(5, "/", "Upper", "case")
		p.post(7, "/", "a", strings.Repeat("x", 600), "b", strings.Repeat("x", 600))
		p.expect("1 reset PROTOCOL_ERROR", "3 reset PROTOCOL_ERROR", "5 reset PROTOCOL_ERROR", "7 :status=431 end", "7 reset NO_ERROR")
		p.send(5, true, "late")
		p.post(9, "/")
		p.expect("9 reset INTERNAL_ERROR")
		p.post(11, "/", "authorization", strings.Repeat("x", 15<<10))
		p.expect("11 :status=431 end", "11 reset NO_ERROR")
		_ = p.WritePing(false, [8]byte{})
		p.expect("pong")
	})
}

func TestABodyMustHaveItsDeclaredLength(t *testing.T) {
	handler := func(w http.ResponseWriter, r *http.Request) {
		if _, err := io.ReadAll(r.Body); err == nil && r.Header.Get("Content-Length") != "2" {
			t.Errorf("a handler read a whole body with the headers %v", r.Header)
		}
	}
	withPeer(t, handler, func(p *peer) {
		id := uint32(1)
		for _, path := range []string{"/", "/echo"} {
			for _, headers := range [][]string{{"1"}, {"3"}, {"-1"}, {"+2"}, {"two"}, {""}, {"2", "content-length", "3"}} {
				p.post(id, path, append([]string{"content-length"}, headers...)...)
				p.send(id, true, "ab")
				p.expect(fmt.Sprintf("%d reset PROTOCOL_ERROR", id))
				id += 2
			}
		}
		p.post(id, "/", "content-length", "3")
		p.send(id, false, "ab")
		_ = p.WriteHeaders(http2.HeadersFrameParam{StreamID: id, EndHeaders: true, EndStream: true}) // trailers
		p.expect(fmt.Sprintf("%d reset PROTOCOL_ERROR", id))

		p.post(id+2, "/", "content-length", "2")
		p.send(id+2, true, "ab")
		p.expect(fmt.Sprintf("%d :status=200 end", id+2))
	})
}

func TestARequestForTheShortcutMustArriveInTime(t *testing.T) {
	handler := func(w http.ResponseWriter, r *http.Request) {
		_, err := io.ReadAll(r.Body)
		fmt.Fprint(w, errors.Is(err, os.ErrDeadlineExceeded))
	}
	withPeer(t, handler, func(p *peer) {
		p.post(1, "/echo")
		p.send(1, false, "a part")
		time.Sleep(arrivalTimeout - time.Second)
		p.expect()
		time.Sleep(time.Second)
		p.expect("1 :status=200", `1 "true"`, `1 "" end`, "1 reset NO_ERROR")
	})
}

func TestAConnectionForOneRequestTakesNoOther(t *testing.T) {
	withPeer(t, countBody, func(p *peer) {
		p.conn.mu.Lock()
		p.conn.options.OneRequest = true
		p.conn.mu.Unlock()
		p.post(1, "/")
		p.post(3, "/")
		p.expect("3 reset REFUSED_STREAM")
		p.send(1, true, "x")
		p.expect("1 :status=200", `1 "1"`, `1 "" end`, "go away after 3: NO_ERROR")
		p.post(5, "/")
		time.Sleep(lingerTime)
		p.expect("5 reset REFUSED_STREAM", "closed")
	})
}

func TestDeadlinesEndReadsAndWrites(t *testing.T) {
	handler := func(w http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(w)
		_ = control.SetReadDeadline(time.Now().Add(time.Second))
		_ = control.SetWriteDeadline(time.Now().Add(2 * time.Second))
		_, err := r.Body.Read(make([]byte, 1))
		fmt.Fprint(w, errors.Is(err, os.ErrDeadlineExceeded))
		_ = control.Flush()
		<-r.Context().Done()
	}
	withPeer(t, handler, func(p *peer) {
		p.post(1, "/")
		p.expect()
		time.Sleep(time.Second)
		p.expect("1 :status=200", `1 "true"`)
		time.Sleep(time.Second)
		p.expect("1 reset CANCEL")
	})
}

func TestShutdownFinishesWhatHasBegun(t *testing.T) {
	withPeer(t, countBody, func(p *peer) {
		p.post(1, "/")
		p.expect()
		p.conn.Shutdown()
		p.post(3, "/")
		time.Sleep(time.Minute)
		p.expect("go away after 1: NO_ERROR", "3 reset REFUSED_STREAM")
		p.send(1, true, "x")
		time.Sleep(lingerTime)
		p.expect("1 :status=200", `1 "1"`, `1 "" end`, "closed")
	})
}

func TestAClientThatDoesNotReadIsDisconnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPeer(t, nil)
		p.start()
		time.Sleep(writeTimeout - time.Second)
		if err := p.WritePing(false, [8]byte{}); err != nil {
			t.Errorf("the server stopped reading while its write was blocked: %v", err)
		}
		time.Sleep(2 * time.Second)
		if p.WritePing(false, [8]byte{}) == nil {
			t.Error("the connection is still open")
		}
		p.close()
	})
}

// The bodies are many times the windows, in both directions at once.
func TestLargeExchangesWithAStockClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPeer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Trailer", "Declared")
			w.Header().Set("Long", strings.Repeat("~", 3*frameBytes))
			_, _ = io.Copy(w, r.Body)
			w.Header().Set("Declared", "a")
			w.Header().Set(http.TrailerPrefix+"Prefixed", "b")
		}))
		defer p.close()
		client := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
		client.Protocols.SetUnencryptedHTTP2(true)
		client.DialContext = func(context.Context, string, string) (net.Conn, error) { return p.socket, nil }
		var callers sync.WaitGroup
		for i := range 4 {
			callers.Go(func() {
				body := bytes.Repeat([]byte{1, 2, byte(i)}, receiveWindowBytes)
				response, err := (&http.Client{Transport: client}).Post("http://x/", "", bytes.NewReader(body))
				if err != nil {
					t.Error(err)
					return
				}
				defer response.Body.Close()
				echoed, err := io.ReadAll(response.Body)
				trailer := response.Trailer.Get("Declared") + response.Trailer.Get("Prefixed")
				if !bytes.Equal(echoed, body) || trailer != "ab" || len(response.Header.Get("Long")) != 3*frameBytes {
					t.Errorf("got %d bytes, the trailer %q, and %v", len(echoed), trailer, err)
				}
			})
		}
		callers.Wait()
	})
}

// Each four bytes of the input choose a frame. No sequence may panic, hang, or leave memory charged.
func FuzzFrames(f *testing.F) {
	f.Add([]byte{0, 1, 0, 0, 1, 1, 1, 5, 0, 3, 1, 0, 2, 3, 0, 0})
	f.Add([]byte{4, 0, 0, 0, 0, 1, 0, 0, 1, 1, 1, 200, 3, 1, 0, 9, 5, 1, 3, 0, 6, 0, 0, 40})
	f.Add([]byte{4, 0, 0, 0, 0, 1, 0, 0, 1, 1, 1, 200, 7, 0, 0, 0, 6, 0, 0, 40}) // a response waits for its window during a shutdown
	f.Fuzz(func(t *testing.T, script []byte) {
		withPeer(t, countBody, func(p *peer) {
			p.AllowIllegalWrites = true
			for ; len(script) >= 4; script = script[4:] {
				id, flag, size := uint32(script[1]%8), script[2], int(script[3])
				switch script[0] % 8 {
				case 0:
					p.post(id, []string{"/echo", "/"}[flag%2], []string{"content-length", strconv.Itoa(size)}[:flag&2]...)
				case 1:
					p.send(id, flag%2 == 1, strings.Repeat("x", size*size/4))
				case 2:
					_ = p.WriteRSTStream(id, http2.ErrCodeCancel)
				case 3:
					_ = p.WriteWindowUpdate(id, uint32(size)<<(flag%32))
				case 4:
					_ = p.WriteSettings(http2.Setting{ID: http2.SettingID(4 - id%4), Val: uint32(size) << (flag % 32)})
				case 5:
					_ = p.WriteRawFrame(http2.FrameType(flag%10), http2.Flags(size), id, script[:min(len(script), size%10)])
				case 6:
					time.Sleep(time.Duration(size) * time.Second)
				case 7:
					p.conn.Shutdown()
				}
			}
		})
	})
}

// If an answer overtakes the request's body, curl 7.88 loses the answer or waits for ever.
func TestASmallRequestIsRefusedOnlyOnceItsBodyHasArrived(t *testing.T) {
	withPeer(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }, func(p *peer) {
		p.post(1, "/", "content-length", "2")
		p.expect()
		p.send(1, true, "{}")
		p.expect("1 :status=403 end")

		p.post(3, "/", "content-length", "2")
		time.Sleep(arrivalTimeout)
		p.expect("3 :status=403 end", "3 reset NO_ERROR")

		p.post(5, "/", "content-length", strconv.Itoa(MaxShortcutBytes+1))
		p.expect("5 :status=403 end", "5 reset NO_ERROR")
	})
}

func TestAClientThatExpects100ContinueIsInvitedOnce(t *testing.T) {
	withPeer(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/refuse" {
			w.WriteHeader(http.StatusForbidden)
			_ = http.NewResponseController(w).Flush()
		}
		_, _ = io.Copy(io.Discard, r.Body)
	}, func(p *peer) {
		p.post(1, "/", "content-length", "2", "expect", "100-continue")
		p.expect("1 :status=100")
		p.send(1, true, "{}")
		p.expect("1 :status=200 end")

		p.post(3, "/", "expect", "100-Continue") // of unknown length, so the handler starts at once
		p.expect("3 :status=100")
		p.send(3, false, "{")
		p.expect()
		p.send(3, true, "}")
		p.expect("3 :status=200 end")

		p.post(5, "/refuse", "expect", "100-continue")
		p.expect("5 :status=403")
	})
}
