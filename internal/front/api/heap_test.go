package api_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/net/http2"

	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/lab/abuse"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// These tests measure the process's own heap, and not what the server accounts for. So none of
// them may run in parallel with another test.

func withHealthCheck(s *api.Server) {
	s.Handle("/livez", api.Anyone, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok") }))
}

// beginHealthCheck leaves a request open, with as many headers as an anonymous connection may send.
func (d *harness) beginHealthCheck() *rawHTTP2 {
	var headers []string
	for i := range 100 {
		headers = append(headers, fmt.Sprint("h", i), "")
	}
	c := d.rawHTTP2(nil)
	c.post("/livez", "application/grpc", headers...)
	return c
}

func TestAbandonedHealthChecksLeaveNothingBehind(t *testing.T) {
	const connections, bytesEach = 1000, 2 << 10
	d := open(t, api.Options{}, withHealthCheck)
	before := liveHeap()
	for range connections {
		c := d.beginHealthCheck()
		d.must(c.WritePing(false, [8]byte{}))
		c.await(http2.FramePing)
		c.close()
	}
	d.eventually("the connections were freed", func() bool { return liveHeap()-before < connections*bytesEach })
}

func TestAStrangerGetsOneStream(t *testing.T) {
	d := open(t, api.Options{}, withHealthCheck)
	c := d.beginHealthCheck()
	defer c.close()
	second := c.post("/livez", "text/plain")
	d.must(c.WriteData(second, true, nil))
	if answer := c.await(http2.FrameRSTStream, http2.FrameHeaders).Header(); answer.Type != http2.FrameRSTStream || answer.StreamID != second {
		t.Errorf("got %v", answer)
	}
}

// The limit on anonymous connections counts sockets, so no work may go on after a socket has closed.
func TestAnInvalidFrameLeavesNoGoroutineBehind(t *testing.T) {
	const strangers, connectionsEach, allowed = 8, 250, 1024
	d := open(t, api.Options{}, withHealthCheck)
	before := runtime.NumGoroutine()
	var group sync.WaitGroup
	for range strangers {
		group.Go(func() {
			for range connectionsEach {
				c := d.beginHealthCheck()
				_ = c.WriteWindowUpdate(0, 0)
				for frame, err := c.ReadFrame(); err == nil && frame.Header().Type != http2.FrameGoAway; {
					frame, err = c.ReadFrame()
				}
				c.close()
			}
		})
	}
	group.Wait()
	if left := runtime.NumGoroutine() - before; left > allowed {
		t.Errorf("%d goroutines are running, and no connection is open", left)
	}
}

func TestNoAttackLeavesMemoryBehindItsConnections(t *testing.T) {
	const connections, boundBytes = 32, 512 << 10
	d := open(t, api.Options{MaxHeldBytes: 1 << 20}, withHealthCheck)
	dialers := map[string]*tls.Config{"plain text": nil, "no certificate": {InsecureSkipVerify: true}, "a read certificate": d.credentials("read")}
	for _, attack := range abuse.Attacks {
		for dialer, config := range dialers {
			if attack.Protocol == "" && config != nil {
				continue
			}
			d.attackAndLeave(attack, config, 1) // the attacker and crypto/tls build some tables on first use
			before := liveHeap()
			d.attackAndLeave(attack, config, connections)
			d.eventually(fmt.Sprintf("%s, with %s, was freed", attack.Name, dialer), func() bool {
				return d.used("memory_bytes") == 0 && liveHeap()-before < boundBytes
			})
		}
	}
}

func (d *harness) attackAndLeave(attack abuse.Attack, config *tls.Config, connections int) {
	var sockets []net.Conn
	for range connections {
		socket, err := attack.Open(d.Context(), abuse.Target{Address: d.address, TLS: config})
		d.must(err)
		sockets = append(sockets, socket)
	}
	for _, socket := range sockets {
		socket.Close()
	}
}

// used returns how much of one of the server's resources is in use.
func (d *harness) used(resource string) int {
	for _, usage := range d.server.Usage() {
		if usage.Resource == resource {
			return usage.Used
		}
	}
	panic("there is no resource " + resource)
}

// expectHeapWithinCharge checks that the heap has grown by little more than the quota knows of.
func (d *harness) expectHeapWithinCharge(before int64) {
	d.Helper()
	const slackBytes = 4 << 20
	if held, charged := liveHeap()-before, int64(d.used("memory_bytes")); held > charged+slackBytes {
		d.Errorf("the server holds %d KiB, and has charged %d KiB", held>>10, charged>>10)
	}
}

// A large request leaves a large buffer in the RPC library's pool, which the library then uses for
// the trailers of a gRPC-Web call. That call has a window for its message, but not for its trailers.
func TestUnreadWebTrailersStayWithinTheQuota(t *testing.T) {
	const path, kind = service + "Stream", "application/grpc-web"
	d := open(t, api.Options{})
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: d.credentials("read").Clone(), ForceAttemptHTTP2: true}}
	defer web.CloseIdleConnections()
	call := func(body []byte) (firstMessageBytes int) {
		response, err := web.Post("https://"+d.address+path, kind, bytes.NewReader(body))
		d.must(err)
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		d.must(err)
		return 5 + int(binary.BigEndian.Uint32(answer[1:]))
	}
	small := streamcodec.AppendFrame(nil, &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_PING})
	large := streamcodec.AppendFrame(nil, &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_PING, Payload: make([]byte, 2<<20)})

	before := liveHeap()
	slow := d.rawHTTP2(d.credentials("read"), streamWindow(call(small)))
	defer slow.close()
	for range 30 {
		call(large)
		for range 3 {
			d.must(slow.WriteData(slow.post(path, kind), true, small))
			slow.await(http2.FrameData)
		}
	}
	d.expectHeapWithinCharge(before)
	runtime.KeepAlive(large)
}

// The handler stands for /metrics, which renders its whole answer before it writes any.
func TestUnreadAnswersOfHTTPHandlersStayWithinTheQuota(t *testing.T) {
	const requests, answerBytes = 64, 512 << 10
	d := open(t, api.Options{}, func(s *api.Server) {
		s.Handle("/large", pki.RoleRead, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, answerBytes)) }))
	})
	before := liveHeap()
	slow := d.rawHTTP2(d.credentials("read"), streamWindow(0))
	defer slow.close()
	for range requests {
		d.must(slow.WriteData(slow.post("/large", "text/plain"), true, nil))
		slow.await(http2.FrameHeaders)
	}
	d.expectHeapWithinCharge(before)
}
