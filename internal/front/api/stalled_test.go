package api_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

const shortTimeout = 50 * time.Millisecond

// withoutTimeouts keeps a test's stalled calls open, however long the test takes to make them.
func withoutTimeouts(s *api.Server) { s.ShortenTimeouts(time.Hour, time.Hour) }

// A protobuf message that is cut between two fields is valid, so only the declared length shows the loss.
func TestATruncatedBodyCommitsNothing(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	transfer := func(id string) *pb.Operation {
		return &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: &pb.TransferRequest{Id: id, Debit: "a", Credit: "b", Amount: 1}}}
	}
	whole, err := proto.Marshal(&pb.SubmitRequest{Operations: []*pb.Operation{transfer("leg-1"), transfer("leg-2")}})
	d.must(err)
	c := d.rawHTTP2(nil)
	defer c.close()
	d.must(c.WriteData(c.post(service+"Submit", "application/proto", "content-length", strconv.Itoa(len(whole))), true, whole[:len(whole)/2]))
	answer := c.await(http2.FrameHeaders, http2.FrameRSTStream)
	if _, ops := d.replica.Seen(); ops != 0 || answer.Header().Type != http2.FrameRSTStream {
		t.Errorf("got %v, and %d operations were committed", answer, ops)
	}
}

func TestARequestThatStallsIsRefusedWithAReasonToRetry(t *testing.T) {
	d := open(t, api.Options{Plaintext: true}, func(s *api.Server) { s.ShortenTimeouts(shortTimeout, time.Minute) })
	conn, err := net.Dial("tcp", d.address)
	d.must(err)
	defer conn.Close()
	fmt.Fprintf(conn, "POST %sTransfer HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 70\r\n\r\n{", service)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	d.must(err)
	defer response.Body.Close()
	if answer, _ := io.ReadAll(response.Body); !strings.Contains(string(answer), "REASON_NOT_READY") {
		t.Errorf("JSON got %s", answer)
	}

	c := d.rawHTTP2(nil)
	defer c.close()
	d.must(c.WriteData(c.post(service+"Transfer", "application/grpc"), false, []byte{0}))
	c.await(http2.FrameHeaders) // the status is in the trailer
	fields := fmt.Sprint(c.await(http2.FrameHeaders).(*http2.MetaHeadersFrame).Fields)
	if !strings.Contains(fields, fmt.Sprintf(`"grpc-status" = "%d"`, connect.CodeUnavailable)) {
		t.Errorf("a small gRPC call got %s", fields)
	}
}

func TestAnUnreadTailIsEnded(t *testing.T) {
	d := open(t, api.Options{}, func(s *api.Server) { s.ShortenTimeouts(time.Minute, shortTimeout) })
	d.replica.Log.Commit(transfers(10, ledger.MaxMemoBytes))
	c := d.rawHTTP2(d.credentials("read"), streamWindow(100))
	defer c.close()
	d.must(c.WriteData(c.post(service+"Tail", "application/grpc"), true, streamcodec.AppendFrame(nil, &pb.TailRequest{})))
	c.await(http2.FrameRSTStream)
	d.eventually("the reader's place was freed", func() bool { return d.used("log_read_calls") == 0 && d.used("memory_bytes") == 0 })
}

// The client keeps to every limit that the server announces, and sends as Node's HTTP/2 does: first the
// messages of all its calls, then an empty last frame for each, and no DATA while the connection's window is zero.
func TestSmallCallsCannotExhaustTheConnectionsWindow(t *testing.T) {
	const calls = 1000
	d := open(t, api.Options{}, withoutTimeouts)
	c := d.rawHTTP2(d.credentials("write"))
	defer c.close()
	d.must(c.WriteWindowUpdate(0, 1<<24))
	window, answered := 65535, 0
	readFrame := func() {
		switch f := c.await(http2.FrameWindowUpdate, http2.FrameHeaders).(type) {
		case *http2.WindowUpdateFrame:
			if f.StreamID == 0 {
				window += int(f.Increment)
			}
		case *http2.MetaHeadersFrame:
			if f.StreamEnded() {
				answered++
			}
		}
	}
	awaitWindow := func() {
		for window == 0 {
			readFrame()
		}
	}
	var streams []uint32
	for i := range calls {
		streams = append(streams, c.post(service+"Transfer", "application/grpc"))
		message := streamcodec.AppendFrame(nil, &pb.TransferRequest{
			Id: fmt.Sprintf("%032x", i+1), Debit: "bank", Credit: "alice", Amount: 1, Note: &pb.TransferRequest_Memo{Memo: strings.Repeat("x", 1024)},
		})
		for len(message) > 0 {
			awaitWindow()
			n := min(len(message), window)
			d.must(c.WriteData(streams[i], false, message[:n]))
			message, window = message[n:], window-n
		}
	}
	for _, id := range streams {
		awaitWindow()
		d.must(c.WriteData(id, true, nil))
	}
	for answered < calls {
		readFrame()
	}
	if _, ops := d.replica.Seen(); ops != calls {
		t.Errorf("%d of %d transfers were committed", ops, calls)
	}
}

type loggedPanics struct{ atomic.Int64 }

func (c *loggedPanics) Write(p []byte) (int, error) {
	c.Add(int64(bytes.Count(p, []byte("panicked"))))
	return len(p), nil
}

// The refusal waits for a window, so its write fails when the call is cancelled.
func TestACancelledRefusalCausesNoPanic(t *testing.T) {
	var panics loggedPanics
	d := open(t, api.Options{Logger: slog.New(slog.NewTextHandler(&panics, nil))})
	c := d.rawHTTP2(d.credentials("read"), streamWindow(0))
	defer c.close()
	for range 10 {
		id := c.post(service+"Transfer", "application/connect+proto")
		c.await(http2.FrameHeaders)
		d.must(c.WriteRSTStream(id, http2.ErrCodeCancel))
	}
	d.must(c.WritePing(false, [8]byte{}))
	c.await(http2.FramePing)
	d.eventually("the handlers ended", func() bool { return d.used("memory_bytes") == 0 })
	if n := panics.Load(); n > 0 {
		t.Errorf("%d panics were logged", n)
	}
}
