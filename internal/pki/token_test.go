package pki

import (
	"crypto/x509"
	"testing"
	"time"
)

func TestARevocationCoversEveryEarlierCertificateWhateverItsDate(t *testing.T) {
	dir := generate(t, "test")
	ca, err := loadAuthority(dir)
	check(t, err)
	read := func(dir string) *x509.Certificate {
		cert, err := ReadCertificate(dir, "write")
		check(t, err)
		return cert
	}
	kept := read(dir)
	var earlier []*x509.Certificate
	for _, lead := range []time.Duration{-48 * time.Hour, -time.Hour, time.Minute, 1000 * time.Hour} {
		for _, years := range []int{1, holderYears + 1} { // as another tool signs, and as ours does
			pair, err := sign(ca.root, years, &x509.Certificate{NotBefore: time.Now().Add(lead), Subject: kept.Subject, URIs: kept.URIs})
			check(t, err)
			check(t, save(dir, "write", pair))
			earlier = append(earlier, pair.Leaf)
		}
	}

	replica, list := load(t, dir, ReplicaName(0)), Revocations{}
	for range 2 {
		list["write"] = Revocation{Exemptions: decodeExemptions(replica.NextExemptions(list["write"].Exemptions, kept).Encode())}
		for _, cert := range earlier {
			if list.Check(cert) == nil {
				t.Errorf("a certificate that is valid from %v was spared", cert.NotBefore)
			}
		}
		check(t, list.Check(kept))
		check(t, list.Check(read(generate(t, "test"))))

		check(t, SaveToken(dir, "write", list["write"].Token))
		check(t, IssueClient(dir, "write", RoleWrite))
		load(t, dir, "write") // it is valid now, though it replaces one from the future
		check(t, list.Check(read(dir)))
		earlier = append(earlier, kept, read(dir))
		check(t, IssueClient(dir, "write", RoleWrite))
		kept = read(dir)
	}
}
