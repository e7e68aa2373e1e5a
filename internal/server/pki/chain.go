package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// maxChainLength allows a holder's certificate, two intermediate authorities and the root.
const maxChainLength = 4

// cheapKeyExchanges leaves out P-384 and P-521. They cost a server about 10 and 30 times as much
// as P-256, and the caller chooses the key exchange before it has authenticated.
var cheapKeyExchanges = []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256}

// A trust is what the verification of a chain has found.
type trust struct {
	expires     time.Time     // when the first certificate of the chain does, the root included
	authorities []authorityID // those in ca.crt that vouch for the chain
}

// verifyChain verifies a chain in which each certificate is followed by its issuer.
//
// The standard library searches from the leaf upward, and checks up to 100 signatures with
// keys that the caller chose. This function goes from the root downward, so that it only ever
// checks a signature with the key of an authority that it already trusts.
func verifyChain(chain []*x509.Certificate, roots *x509.CertPool, usage x509.ExtKeyUsage, now time.Time) (found trust, _ error) {
	if len(chain) > maxChainLength {
		return found, fmt.Errorf("its chain has %d certificates, and at most %d are allowed", len(chain), maxChainLength)
	}
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	options.CurrentTime = now
	var badIssuer error // why the issuer nearest to the root is not trusted
	for _, issuer := range slices.Backward(chain[1:]) {
		if _, err := issuer.Verify(options); err == nil {
			options.Intermediates.AddCert(issuer)
		} else if badIssuer == nil {
			badIssuer = fmt.Errorf("its authority %q: %w", issuer.Subject.CommonName, err)
		}
	}
	paths, err := chain[0].Verify(options)
	if errors.As(err, new(x509.UnknownAuthorityError)) {
		err = cmp.Or(badIssuer, err)
	}
	for _, path := range paths {
		first := slices.MinFunc(path, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(found.expires) {
			found.expires = first.NotAfter
		}
		found.authorities = append(found.authorities, idOfAuthority(path[len(path)-1]))
	}
	return found, err
}
