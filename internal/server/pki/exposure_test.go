package pki

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// A stock client hears of no revocation, and only verifies the chain. So only the certificate's expiry stops the thief.
func TestAStockClientRefusesALeakedReplicasKeyWithinAYear(t *testing.T) {
	knownbug.Open(t, "ports-thin-clients-hear-of-no-revocation")
	leaked := load(t, generate(t, "test"), ReplicaName(0)).current()
	options := x509.VerifyOptions{Roots: leaked.roots, DNSName: "a.example", CurrentTime: time.Now().AddDate(1, 0, 0)}
	if _, err := leaked.pair.Leaf.Verify(options); err == nil {
		t.Error("the leaked certificate is still accepted")
	}
}
