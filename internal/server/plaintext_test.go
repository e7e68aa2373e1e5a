package server

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/server/config"
)

func TestPlainTextIsOffUnlessAskedFor(t *testing.T) {
	for _, c := range []struct {
		listed, bound string
		local         bool
	}{
		{"127.0.0.1:7400", "127.0.0.1:7400", true},
		{"localhost:7400", "[::1]:7400", true},
		{"127.0.0.1:7400", "0.0.0.0:7400", false},
		{"127.0.0.1:7400", "[::]:7400", false},
		{"10.0.0.1:7400", "10.0.0.1:7400", false},
		{"10.0.0.1:7400", "127.0.0.1:7400", false}, // behind a proxy
	} {
		for policy, want := range map[config.Plaintext]bool{
			"": false, config.PlaintextNever: false, config.PlaintextLoopback: c.local, config.PlaintextAnywhere: true,
		} {
			if got := allowsPlaintext(policy, c.listed, c.bound); got != want {
				t.Errorf("with plaintext = %q, listed as %s and bound to %s: got %t", policy, c.listed, c.bound, got)
			}
		}
	}
}
