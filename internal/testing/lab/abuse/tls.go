package abuse

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"net"
	"net/url"
	"sync"
	"time"
)

// unfinishedHello sends most of the largest ClientHello that crypto/tls takes.
func unfinishedHello(conn net.Conn) {
	record := append([]byte{22, 3, 1, 0x3f, 0}, make([]byte, 0x3f00)...)
	copy(record[5:], []byte{1, 0, 0xff, 0xff})
	for range 4 {
		write(conn, record)
	}
}

// onlyHello makes the server compute its half of a handshake, and never answers.
func onlyHello(conn net.Conn) {
	_ = tls.Client(writeOnly{conn}, &tls.Config{InsecureSkipVerify: true}).Handshake()
}

type writeOnly struct{ net.Conn }

func (writeOnly) Read([]byte) (int, error) { return 0, io.EOF }

// presenting completes a handshake with a forged chain.
func presenting(issuers int) func(net.Conn) {
	forged := sync.OnceValue(func() *tls.Certificate { return ForgedChain(issuers) })
	return func(conn net.Conn) {
		_ = tls.Client(conn, &tls.Config{
			InsecureSkipVerify:   true,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return forged(), nil },
		}).Handshake()
	}
}

// ForgedChain returns a well-formed certificate with this many candidates for its issuer.
// Each candidate has a key that is slow to check a signature with, and none is trusted.
func ForgedChain(issuers int) *tls.Certificate {
	now := time.Now()
	authority := &x509.Certificate{
		Subject: pkix.Name{CommonName: "forger"}, NotBefore: now.Add(-time.Hour), NotAfter: now.Add(24 * time.Hour),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	holder := &x509.Certificate{
		NotBefore: authority.NotBefore, NotAfter: authority.NotAfter,
		URIs: []*url.URL{{Scheme: "ledgerlog", Host: "identity", Path: "/any/read/forger"}},
	}
	key, signer := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), must(ecdsa.GenerateKey(elliptic.P521(), rand.Reader))
	forged := &tls.Certificate{PrivateKey: key}
	forged.Certificate = append(forged.Certificate, must(x509.CreateCertificate(rand.Reader, holder, authority, key.Public(), signer)))
	for range issuers {
		other := must(ecdsa.GenerateKey(elliptic.P521(), rand.Reader))
		forged.Certificate = append(forged.Certificate, must(x509.CreateCertificate(rand.Reader, authority, authority, other.Public(), other)))
	}
	return forged
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
