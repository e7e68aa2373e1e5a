package load

import (
	"context"
	"net"
	"testing"
	"time"
)

func TestAProcessOpensOnlyAFewConnectionsToOneReplicaAtOnce(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	var limiter handshakeLimiter
	var conn net.Conn
	for range maxHandshakes {
		if conn, err = limiter.dial(t.Context(), silent.Addr().String()); err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := limiter.dial(ctx, silent.Addr().String()); err == nil {
		t.Fatal("one more dial did not wait")
	}
	conn.Close()
	if conn, err = limiter.dial(t.Context(), silent.Addr().String()); err != nil {
		t.Fatal(err)
	}
	conn.Close()
}
