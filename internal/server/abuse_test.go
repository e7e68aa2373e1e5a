package server

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"
)

func TestAReaderThatDoesNotReadCannotBlockMetrics(t *testing.T) {
	c := found(t)
	stuck := c.watcher(c.holding(c.config.Certs, "read"))
	transport := stuck.http.Transport.(*http.Transport)
	transport.HTTP2, transport.DisableCompression = &http.HTTP2Config{MaxReceiveBufferPerStream: 512}, true
	for range 8 {
		response, err := stuck.http.Get(stuck.url() + "/metrics")
		c.must(err)
		defer response.Body.Close()
	}
	if got := c.watcher(c.holding(c.config.Certs, "read")).get("/metrics"); !strings.HasPrefix(got, "200") {
		t.Errorf("got %.100s", got)
	}
}

func TestTheProfilingPortBoundsItsConnections(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go serveProfiles(listener, slog.New(slog.DiscardHandler))
	var idle []net.Conn
	for range maxProfileConnections {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		idle = append(idle, conn)
	}
	response, err := http.Get("http://" + listener.Addr().String() + "/debug/pprof/heap")
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("got %v, %v", response, err)
	}
	defer response.Body.Close()
	idle[0].SetDeadline(time.Now().Add(5 * time.Second)) // before the server's own timeout
	if _, err := io.Copy(io.Discard, idle[0]); err != nil {
		t.Errorf("the oldest connection was not closed: %v", err)
	}
}

// The limit counts sockets, so no work may go on after a socket has closed.
func TestAnUnsentBodyLeavesNoGoroutineBehindOnTheProfilingPort(t *testing.T) {
	const connections = 1000
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go serveProfiles(listener, slog.New(slog.DiscardHandler))
	before := runtime.NumGoroutine()
	for range connections {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.WriteString(conn, "POST /nowhere HTTP/1.1\r\nHost: x\r\nContent-Length: 1000000\r\n\r\n")
		_, _ = conn.Read(make([]byte, 1))
		conn.Close()
	}
	if left := runtime.NumGoroutine() - before; left > connections/5 {
		t.Errorf("%d goroutines are running, and no connection is open", left)
	}
}
