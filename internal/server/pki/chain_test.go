package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/lab/abuse"
)

// chainOf returns a holder's certificate and its issuers, up to and including the root.
func chainOf(t *testing.T, length int) (chain []*x509.Certificate, roots *x509.CertPool) {
	var issuer *tls.Certificate
	for i := range length {
		template := &x509.Certificate{Subject: pkix.Name{CommonName: string(rune('a' + i))}, IsCA: i < length-1}
		pair, err := sign(issuer, 1, template)
		if err != nil {
			t.Fatal(err)
		}
		issuer, chain = pair, append([]*x509.Certificate{pair.Leaf}, chain...)
	}
	roots = x509.NewCertPool()
	roots.AddCert(chain[length-1])
	return chain, roots
}

func TestAChainMayHaveIntermediatesButNotMany(t *testing.T) {
	for length := 2; length <= maxChainLength+1; length++ {
		chain, roots := chainOf(t, length)
		if _, err := verifyChain(chain, roots, x509.ExtKeyUsageClientAuth, time.Now()); (err == nil) != (length <= maxChainLength) {
			t.Errorf("a chain of %d: got %v", length, err)
		}
		_, others := chainOf(t, 2)
		if _, err := verifyChain(chain, others, x509.ExtKeyUsageClientAuth, time.Now()); err == nil {
			t.Errorf("a chain of %d was trusted with another root", length)
		}
	}
}

// Allocations stand for work here: checking one P-521 signature takes about fifty.
func TestNoSignatureIsCheckedWithAnUntrustedKey(t *testing.T) {
	_, roots := chainOf(t, 2)
	work := func(issuers int) float64 {
		var chain []*x509.Certificate
		for _, der := range abuse.ForgedChain(issuers).Certificate {
			cert, err := x509.ParseCertificate(der)
			if err != nil {
				t.Fatal(err)
			}
			chain = append(chain, cert)
		}
		return testing.AllocsPerRun(1, func() {
			if _, err := verifyChain(chain, roots, x509.ExtKeyUsageClientAuth, time.Now()); err == nil {
				t.Error("a forged chain was trusted")
			}
		})
	}
	alone := work(0)
	for _, issuers := range []int{1, maxChainLength - 1, 100} {
		if got := work(issuers); got > maxChainLength*alone {
			t.Errorf("%d forged issuers took %v allocations, and none took %v", issuers, got, alone)
		}
	}
}
