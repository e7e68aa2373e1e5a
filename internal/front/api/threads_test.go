package api

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"
)

func TestAThreadIsFilledBeforeTheNextIsUsed(t *testing.T) {
	g := threadGroup{size: 3}
	defer g.close()
	connect := func(ctx context.Context, count int) {
		for range count {
			g.watcherFor(new(net.TCPConn))
			g.threadFor(ctx, streamsPerThread)
		}
	}
	has := func(want ...int) bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return slices.Equal(g.connections, want)
	}
	const full = streamsPerThread
	first, closeFirst := context.WithCancel(t.Context())
	connect(first, full)
	if !has(full) {
		t.Fatalf("a few connections are spread as %v", g.connections)
	}
	connect(t.Context(), 2*full+6)
	if !has(full+2, full+2, full+2) {
		t.Fatalf("many connections are spread as %v", g.connections)
	}
	closeFirst()
	for !has(2, full+2, full+2) {
		time.Sleep(time.Millisecond)
	}
	connect(t.Context(), 5)
	if !has(7, full+2, full+2) {
		t.Fatalf("new connections did not take the places of closed ones: %v", g.connections)
	}
}
