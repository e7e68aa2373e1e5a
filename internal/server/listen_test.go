package server

import (
	"net"
	"testing"
)

func TestOnlyANameThatHidesLoopbackIsWarnedOf(t *testing.T) {
	for _, c := range []struct {
		address, bound string
		want           bool
	}{
		{"ledger0.example:7400", "127.0.1.1", true},
		{"ledger0.example:7400", "192.0.2.1", false},
		{"localhost:7400", "127.0.0.1", false},
		{"127.0.1.1:7400", "127.0.1.1", false},
		{"[::1]:7400", "::1", false},
		{":7400", "::", false},
	} {
		if got := isLoopbackByName(c.address, &net.TCPAddr{IP: net.ParseIP(c.bound)}); got != c.want {
			t.Errorf("%s, bound on %s: got %v", c.address, c.bound, got)
		}
	}
}
