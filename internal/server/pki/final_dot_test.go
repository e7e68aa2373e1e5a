package pki

import (
	"crypto/tls"
	"path/filepath"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// Clients drop a host's final dot before they compare it with a certificate's names, as RFC 6066 does for SNI.
func TestAHostWithAFinalDotGetsAValidCertificate(t *testing.T) {
	knownbug.Open(t, "operator-final-dot-spoils-a-certificate")
	dir := t.TempDir()
	check(t, Generate(dir, "test", []Host{{Names: []string{"a.example.:7000"}}, {}, {}}))
	stem := filepath.Join(dir, ReplicaName(0))
	pair, err := tls.LoadX509KeyPair(stem+".crt", stem+".key")
	check(t, err)
	for _, host := range []string{"a.example.", "a.example"} {
		if err := pair.Leaf.VerifyHostname(host); err != nil {
			t.Errorf("%s: %v", host, err)
		}
	}
}
