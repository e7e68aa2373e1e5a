package api_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/testing/lab/abuse"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// The bounds on one connection that docs/deploying.md states.
const (
	anonymousBytes  = 128 << 10
	connectionBytes = 256 << 10
)

// heldBytes returns the live heap and the stacks, once the goroutines have settled.
func heldBytes() int64 {
	for last := -1; last != runtime.NumGoroutine(); time.Sleep(20 * time.Millisecond) {
		last = runtime.NumGoroutine()
	}
	heap := liveHeap()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return heap + int64(stats.StackInuse)
}

// attack opens connections and leaves them open. Only their sockets stay in the test's memory.
func (d *harness) attack(attack abuse.Attack, config *tls.Config, connections int) {
	for range connections {
		socket, err := attack.Open(d.Context(), abuse.Target{Address: d.address, TLS: config})
		d.must(err)
		d.Cleanup(func() { socket.Close() })
	}
}

func (d *harness) expectService() {
	d.Helper()
	answer := d.ask(d.bareWith(d.credentials("write")), &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(1, 0)})
	if answer.GetFailure() != nil {
		d.Error(answer)
	}
}

func TestWhatAConnectionCanMakeTheServerHoldIsBounded(t *testing.T) {
	const connections, budget = 32, 1 << 20
	for _, attack := range abuse.Attacks {
		for _, dialer := range []string{"plain text", "no certificate", "a read certificate"} {
			if attack.Protocol == "" && dialer != "plain text" {
				continue
			}
			t.Run(attack.Name+", with "+dialer, func(t *testing.T) {
				d := open(t, api.Options{MaxHeldBytes: budget}, func(s *api.Server) {
					s.Handle("GET /livez", api.Anyone, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok") }))
				})
				var config *tls.Config
				bound := int64(connections * anonymousBytes)
				switch dialer {
				case "no certificate":
					config = &tls.Config{InsecureSkipVerify: true}
				case "a read certificate":
					config, bound = d.credentials("read"), budget+connections*connectionBytes
				}
				before := heldBytes()
				d.attack(attack, config, connections)
				held := heldBytes() - before
				t.Logf("%d KiB a connection", held/connections>>10)
				if held > bound {
					t.Errorf("the server holds %d KiB, and may hold %d", held>>10, bound>>10)
				}
				d.expectService()
			})
		}
	}
}

func TestHeadersThatAreStillArrivingAreCharged(t *testing.T) {
	var held atomic.Int64
	d := open(t, api.Options{Held: &held})
	headers := abuse.Attacks[slices.IndexFunc(abuse.Attacks, func(a abuse.Attack) bool { return a.Name == "2 KiB of headers" })]
	d.eventually("the headers were charged", func() bool {
		d.attack(headers, d.credentials("read"), 1)
		time.Sleep(100 * time.Millisecond)
		return held.Load() > 0
	})
}

// TestWhatAConnectionCanMakeTheServerHoldIsBounded has so small a quota that a large request is evicted before it is decoded. Here it is answered.
func TestAnIdleSessionKeepsNothingOfItsLastRequest(t *testing.T) {
	const connections = 32
	d := open(t, api.Options{})
	largeField := abuse.Attacks[slices.IndexFunc(abuse.Attacks, func(a abuse.Attack) bool { return a.Name == "a large field" })]
	before := heldBytes()
	d.attack(largeField, d.credentials("read"), connections)
	if held, bound := heldBytes()-before, int64(connections*connectionBytes); held > bound {
		t.Errorf("the server holds %d KiB, and may hold %d", held>>10, bound>>10)
	}
}

func TestUnauthenticatedConnectionsAreBoundedInNumber(t *testing.T) {
	const allowed, excess = 1024, 50
	d := open(t, api.Options{})
	var closed atomic.Int64
	for range allowed + excess {
		conn, err := net.Dial("tcp", d.address)
		d.must(err)
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(5 * time.Second)) // less than the lifetime of an unauthenticated connection
		go func() {
			if _, err := io.Copy(io.Discard, conn); err == nil {
				closed.Add(1)
			}
		}()
	}
	d.expectService()
	d.eventually("the excess was closed", func() bool { return closed.Load() >= excess })
}

func TestAnErrorDoesNotEchoALargeField(t *testing.T) {
	d := open(t, api.Options{Plaintext: true})
	status, answer := d.post(service+"GetBalance", `{"`+strings.Repeat("x", 1<<20)+`": 1}`)
	if status != http.StatusBadRequest || !strings.Contains(answer, "unknown field") || len(answer) > 1<<10 {
		t.Errorf("got %d, and %d bytes: %.100s", status, len(answer), answer)
	}
}

// A watchedConn calls a function at the start of each write.
type watchedConn struct {
	net.Conn
	onWrite *atomic.Pointer[func()]
}

func (c watchedConn) Write(p []byte) (int, error) {
	if onWrite := c.onWrite.Load(); onWrite != nil {
		(*onWrite)()
	}
	return c.Conn.Write(p)
}

type watchedListener struct {
	net.Listener
	onWrite *atomic.Pointer[func()]
}

func (l watchedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return watchedConn{conn, l.onWrite}, err
}

func TestASmallAnswerIsNotChargedForAnotherClientsLargeBuffer(t *testing.T) {
	var held atomic.Int64
	d := open(t, api.Options{Plaintext: true, Held: &held})
	d.replica.Log.Commit(transfers(500, ledger.MaxMemoBytes))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	d.must(err)
	var onWrite atomic.Pointer[func()]
	go func() { _ = d.server.Serve(watchedListener{listener, &onWrite}) }()
	reader := d.bare()
	d.address = listener.Addr().String()
	writer := d.bare()

	var most atomic.Int64
	observe := func() { most.Store(max(most.Load(), held.Load())) }
	onWrite.Store(&observe)
	page, _ := d.replica.Records(1, 0)
	ids := []byte(strings.Repeat(string(page[0].Op.ID[:]), streamcodec.MaxIDs/2))
	for range 50 {
		d.ask(reader, &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_LOOKUPS, Payload: ids})
		d.eventually("the large answer was given back", func() bool { return held.Load() == 0 })
		d.ask(writer, &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_SUBMIT, Payload: transfers(1, 0)})
	}
	if most.Load() == 0 || most.Load() > 16<<10 {
		t.Errorf("one receipt was charged %d bytes", most.Load())
	}
}
