package pki

import (
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"
)

func TestACachedVerdictCoversNoOtherUsageCertificateOrTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, stranger := load(t, generate(t, "test"), "write").current(), load(t, generate(t, "test"), "write").current()
		accepts := func(holder *material, usage x509.ExtKeyUsage) bool {
			_, err := m.verified.verify([]*x509.Certificate{holder.pair.Leaf}, m.roots, usage, time.Now())
			return err == nil
		}
		time.Sleep(time.Until(m.expires) - time.Second)
		for range 2 {
			if !accepts(m, x509.ExtKeyUsageClientAuth) || accepts(m, x509.ExtKeyUsageServerAuth) || accepts(stranger, x509.ExtKeyUsageClientAuth) {
				t.Error("a verdict is wrong")
			}
		}
		time.Sleep(2 * time.Second)
		if accepts(m, x509.ExtKeyUsageClientAuth) {
			t.Error("an expired certificate was accepted")
		}
	})
}
