package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"net"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"
)

// companyFiles makes the files of a replica whose certificate comes from an intermediate authority, which expires
// in some years. The authority's name pads the chain.
func companyFiles(t *testing.T, years int, name string, usages ...x509.ExtKeyUsage) (dir string, intermediate *x509.Certificate) {
	dir = t.TempDir()
	root, err := sign(nil, 10, &x509.Certificate{Subject: pkix.Name{CommonName: "root"}, IsCA: true})
	check(t, err)
	issuer, err := sign(root, years, &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true})
	check(t, err)
	uri, err := url.Parse(load(t, generate(t, "c"), ReplicaName(0)).Identity().uri())
	check(t, err)
	leaf, err := sign(issuer, 5, &x509.Certificate{URIs: []*url.URL{uri}, ExtKeyUsage: usages})
	check(t, err)
	check(t, save(dir, authorityName, root))
	check(t, save(dir, "issuer", issuer))
	check(t, save(dir, ReplicaName(0), leaf))
	own := dir + "/" + ReplicaName(0) + certSuffix
	copyFile(t, own, own, dir+"/issuer"+certSuffix)
	return dir, issuer.Leaf
}

func TestTheWholeChainIsCheckedWhenItIsLoaded(t *testing.T) {
	dir, intermediate := companyFiles(t, 1, "issuing")
	if got := load(t, dir, ReplicaName(0)).Expires(); !got.Equal(intermediate.NotAfter) {
		t.Errorf("the credentials expire at %v, and their authority at %v", got, intermediate.NotAfter)
	}
	dir, _ = companyFiles(t, -1, "issuing")
	if _, err := Load(dir, ReplicaName(0)); err == nil || !strings.Contains(err.Error(), `"issuing": x509: certificate has expired`) {
		t.Errorf("an expired authority gave: %v", err)
	}
	dir, _ = companyFiles(t, 1, "issuing", x509.ExtKeyUsageClientAuth)
	if _, err := Load(dir, ReplicaName(0)); err == nil || !strings.Contains(err.Error(), "serverAuth") {
		t.Errorf("a replica's certificate that cannot serve gave: %v", err)
	}
}

func TestAByteOrderMarkHidesNoCertificate(t *testing.T) {
	dir, _ := companyFiles(t, 1, "issuing")
	own := dir + "/" + ReplicaName(0)
	for _, name := range []string{own + certSuffix, own + keySuffix, dir + "/" + authorityName + certSuffix} {
		text, err := os.ReadFile(name)
		check(t, err)
		check(t, os.WriteFile(name, []byte(strings.ReplaceAll(string(text), "-----BEGIN", "\ufeff-----BEGIN")), 0o600))
	}
	load(t, dir, ReplicaName(0))
	if leaf, err := ReadCertificate(dir, ReplicaName(0)); err != nil || leaf.IsCA {
		t.Errorf("the holder's certificate was not read: %v", err)
	}
	if authorities, err := ReadAuthorities(dir); len(authorities) != 1 {
		t.Errorf("%d authorities were read: %v", len(authorities), err)
	}
}

type limitedConn struct {
	net.Conn
	input io.Reader
}

func (c limitedConn) Read(b []byte) (int, error) { return c.input.Read(b) }

// A restarted replica cannot read the tickets of its last process, and takes 16 KiB from a stranger.
func TestAnOldTicketNeverPushesAHandshakePastTheLimit(t *testing.T) {
	for padding := 1; padding < 4000; padding += 150 {
		dir, _ := companyFiles(t, 1, strings.Repeat("x", padding))
		credentials := load(t, dir, ReplicaName(0))
		client := credentials.ClientConfig()
		client.ServerName, client.ClientSessionCache = "replica", tls.NewLRUClientSessionCache(1)
		for start := range 2 {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			check(t, err)
			go func() {
				if far, err := listener.Accept(); err == nil {
					_, _ = tls.Server(limitedConn{far, io.LimitReader(far, 16<<10)}, credentials.ServerConfig()).Write([]byte{1})
					far.Close()
				}
			}()
			near, err := tls.DialWithDialer(&net.Dialer{Timeout: time.Minute}, "tcp", listener.Addr().String(), client)
			if err == nil {
				_, err = near.Read(make([]byte, 1))
				near.Close()
			}
			listener.Close()
			if err != nil {
				t.Fatalf("with %d bytes of padding, at start %d: %v", padding, start, err)
			}
		}
	}
}
