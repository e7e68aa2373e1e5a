package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestACutoffRevokesWhatAnyIssuerHasMadeAndSparesTheReplacement(t *testing.T) {
	for _, name := range []string{"a company's authority", "a company's authority beside ours", "another tool with our key"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir := generate(t, "test")
				own, err := loadAuthority(dir)
				check(t, err)
				issuer := own.root
				if name != "another tool with our key" {
					issuer, err = sign(nil, 10, &x509.Certificate{Subject: pkix.Name{CommonName: "Example Root"}, KeyUsage: x509.KeyUsageCertSign, IsCA: true})
					check(t, err)
					trusted := append(pemOf(issuer), pemOf(own.root)...)
					check(t, os.WriteFile(filepath.Join(dir, "ca.crt"), trusted, 0o600))
				}
				issue := func(age time.Duration) *tls.Certificate {
					uri, err := url.Parse(Identity{Cluster: "test", Role: RoleReplica, Name: ReplicaName(0)}.uri())
					check(t, err)
					pair, err := sign(issuer, 1, &x509.Certificate{
						NotBefore: time.Now().Add(-age), URIs: []*url.URL{uri},
						ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
					})
					check(t, err)
					return pair
				}
				if name != "a company's authority beside ours" {
					check(t, save(dir, ReplicaName(0), issue(240*time.Hour))) // the operator's copy
				}
				known, err := ReadCertificate(dir, ReplicaName(0))
				check(t, err)
				authorities, err := ReadAuthorities(dir)
				check(t, err)
				replica := load(t, dir, ReplicaName(0))

				for command, cutoff := range map[string]func() time.Time{
					"certs revoke":  func() time.Time { return CutoffAfter(known, authorities...) },
					"member remove": replica.Cutoff,
				} {
					made := []*x509.Certificate{known, issue(time.Hour).Leaf, issue(0).Leaf}
					list := Revocations{ReplicaName(0): {Cutoff: cutoff()}}
					for _, cert := range made {
						if list.Check(cert) == nil {
							t.Errorf("%s spared a certificate that is valid from %v", command, cert.NotBefore)
						}
					}
					check(t, list.Check(issue(0).Leaf))
					check(t, IssueReplica(dir, 0, Host{}))
					replacement, err := ReadCertificate(dir, ReplicaName(0))
					check(t, err)
					check(t, list.Check(replacement))
					check(t, save(dir, ReplicaName(0), &replica.loaded.Load().pair))
				}
			})
		})
	}
}

func pemOf(pair *tls.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Leaf.Raw})
}
