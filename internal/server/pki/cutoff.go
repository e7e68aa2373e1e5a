package pki

import (
	"crypto/x509"
	"path/filepath"
	"slices"
	"time"
)

// Before cluster version 5 a revocation has no [Exemptions], and goes by dates alone. One rule dates both new
// certificates and the cutoffs of revocations: a cutoff is the date that a certificate made now would get.

// MaxCutoffLead is how far in the future a cutoff may be, to allow for the caller's clock. A
// later cutoff would also refuse the certificates that are made to replace the revoked ones.
const MaxCutoffLead = time.Minute

// clockSkew is how far a certificate may be backdated, so that machines with slow clocks accept it.
const clockSkew = 24 * time.Hour

// CutoffAfter returns a cutoff that revokes a holder's latest known certificate, which may be nil, and every
// other one that the trusted authorities have made so far. Certificates are dated in whole seconds, so it
// sleeps until the next second begins. A certificate that this package makes after that is not revoked.
func CutoffAfter(latest *x509.Certificate, trusted ...*x509.Certificate) time.Time {
	nextSecond := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(nextSecond))
	return validFrom(nextSecond, latest, trusted)
}

// Cutoff is [CutoffAfter] for another replica, whose certificate is not at hand.
func (c *Credentials) Cutoff() time.Time {
	m := c.current()
	return CutoffAfter(nil, append([]*x509.Certificate{m.pair.Leaf}, m.trusted...)...)
}

// validFrom dates a certificate that is made now. The date is later than that of the certificate which it
// replaces, if any, so that a cutoff can fall between the two. It is backdated only if there is no sign of
// another issuer, whose certificates of the last day a backdated cutoff would spare.
func validFrom(now time.Time, replaced *x509.Certificate, trusted []*x509.Certificate) time.Time {
	now = now.Truncate(time.Second)
	lastCutoff := now.Add(MaxCutoffLead)
	foreign := func(cert *x509.Certificate) bool { return cert != nil && !IsOwn(cert) }
	if !foreign(replaced) && !slices.ContainsFunc(trusted, foreign) {
		now = now.Add(-clockSkew)
	}
	if replaced != nil && !replaced.NotBefore.Before(now) && replaced.NotBefore.Before(lastCutoff) {
		return replaced.NotBefore.Add(time.Second)
	}
	return now
}

// IsOwn reports whether a certificate has the issuer, the subject and the long life that this package gives.
func IsOwn(cert *x509.Certificate) bool {
	return cert.Issuer.CommonName == authorityCommonName && slices.Equal(cert.Subject.Organization, cert.Issuer.Organization) &&
		cert.NotAfter.After(cert.NotBefore.AddDate(holderYears, 0, -1))
}

// ReadAuthorities reads every certificate of ca.crt in dir.
func ReadAuthorities(dir string) ([]*x509.Certificate, error) {
	return readCertificates(filepath.Join(dir, authorityName+certSuffix))
}
