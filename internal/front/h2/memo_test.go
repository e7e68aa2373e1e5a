package h2

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// blockOf encodes headers as a client does that may use no table. They are pairs of a name and a value.
func blockOf(pairs ...string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encoder.SetMaxDynamicTableSize(0)
	must(encoder.WriteField(Field{Name: ":method", Value: "POST"})) // takes the update of the table's size with it
	block.Reset()
	for pair := range slices.Chunk(pairs, 2) {
		must(encoder.WriteField(Field{Name: pair[0], Value: pair[1]}))
	}
	return block.Bytes()
}

func callWith(pairs ...string) []byte {
	return blockOf(append([]string{":method", "POST", ":scheme", "https", ":path", "/memo", "content-type", "application/grpc"}, pairs...)...)
}

// readBlock reads one HEADERS frame as a connection does, and returns its fields with any timeout last.
func readBlock(block []byte, shortcut Shortcut) (fields []Field, memoized bool, err error) {
	var frame outputBuffer
	frame.writeFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, block)
	c := NewConn(nil, Options{Shortcut: shortcut, MaxHeaderBytes: 8 << 10})
	c.prefaced, c.input.source = true, bytes.NewReader(*frame.bytes)
	must(c.Await())
	var f anyFrame
	err = c.readFrame(&f)
	fields = slices.Clone(f.fields)
	if f.timeout != "" {
		fields = append(fields, Field{Name: timeoutField, Value: f.timeout})
	}
	slices.SortStableFunc(fields, func(x, y Field) int { return strings.Count(x.Name, timeoutField) - strings.Count(y.Name, timeoutField) })
	return fields, f.timeout != "", err
}

// Whatever block has been learned, the next is read exactly as the library reads it.
func FuzzMemo(f *testing.F) {
	usual := callWith(timeoutField, "9999871u", "te", "trailers")
	for _, next := range [][]byte{
		usual, usual[:len(usual)-1], append(slices.Clone(usual), 0xbe), append([]byte{emptyTable}, usual...),
		callWith(timeoutField, "5S", "te", "trailers"), callWith(timeoutField, "", "te", "trailers"), callWith(timeoutField, "1\n", "te", "trailers"),
		callWith(timeoutField, "1S", timeoutField, "2S"), callWith(timeoutField, "1S"), callWith("x", "y", timeoutField, "1S"),
		callWith(), callWith("Upper", "case"),
		callWith("x", strings.Repeat("long", 100)), slices.Concat(callWith(), []byte("\x00\x0cgrpc-timeout\x021S")),
	} {
		f.Add(usual, next)
		f.Add(next, next)
		f.Add(callWith(timeoutField, "1S"), next)
	}
	f.Fuzz(func(t *testing.T, first, next []byte) {
		if max(len(first), len(next)) > frameBytes {
			return
		}
		for i := range memos {
			memos[i].Store(nil)
		}
		_, _, _ = readBlock(first, echo{})
		for i := range memos { // as if every hash collided
			if learned := memos[i].Load(); learned != nil {
				if s, ok := split(next); ok {
					s.slot().Store(learned)
				}
				break
			}
		}
		got, _, err := readBlock(next, echo{})
		want, _, wantErr := readBlock(next, nil)
		if !slices.Equal(got, want) || (err == nil) != (wantErr == nil) {
			t.Errorf("after %x, %x is read as %v (%v), and not %v (%v)", first, next, got, err, want, wantErr)
		}
	})
}

func TestACallWithANewTimeoutIsMemoizedAndReachesItsHandler(t *testing.T) {
	for tries, memoized := 0, false; !memoized; tries++ { // another block may hold the slot at first
		if tries == 1000 {
			t.Fatal("the block was never memoized")
		}
		_, memoized, _ = readBlock(callWith(timeoutField, "1234567u"), echo{})
	}
	timeouts := make(chan string, 1)
	withPeer(t, func(_ http.ResponseWriter, r *http.Request) { timeouts <- r.Header.Get(timeoutField) }, func(p *peer) {
		must(p.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: callWith(timeoutField, "7S"), EndHeaders: true, EndStream: true}))
		if got := <-timeouts; got != "7S" {
			t.Errorf("the handler got the timeout %q", got)
		}
	})
}

func FuzzResponseFields(f *testing.F) {
	f.Add(":status", "200")
	f.Add(":status", "404")
	f.Add("content-type", "application/grpc")
	f.Add("grpc-message", strings.Repeat("x", 127))
	f.Add(strings.Repeat("n", 300), strings.Repeat("v", 20_000))
	f.Fuzz(func(t *testing.T, name, value string) {
		want := Field{Name: name, Value: value}
		got, err := hpack.NewDecoder(0, nil).DecodeFull(appendField([]byte{emptyTable}, want))
		if err != nil || !slices.Equal(got, []Field{want}) {
			t.Errorf("%v is decoded as %v (%v)", want, got, err)
		}
	})
}
