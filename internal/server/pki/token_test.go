package pki

import (
	"crypto/x509"
	"slices"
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

	earlier = append(earlier, read(generate(t, "test"))) // of an authority that only some replicas trust yet

	list := Revocations{}
	for range 2 {
		list["write"] = Revocation{Exemptions: decodeExemptions(NewExemptions(kept).Encode())}
		for _, cert := range earlier {
			if list.Check(cert) == nil {
				t.Errorf("a certificate that is valid from %v was spared", cert.NotBefore)
			}
		}
		check(t, list.Check(kept))
		next := t.TempDir()
		check(t, SaveToken(next, "write", list["write"].Token))
		check(t, Generate(next, "test", nil))
		check(t, list.Check(read(next)))

		check(t, SaveToken(dir, "write", list["write"].Token))
		check(t, IssueClient(dir, "write", RoleWrite))
		load(t, dir, "write") // it is valid now, though it replaces one from the future
		check(t, list.Check(read(dir)))
		earlier = append(earlier, kept, read(dir))
		check(t, IssueClient(dir, "write", RoleWrite))
		kept = read(dir)
	}
}

func TestAListAcceptsTheTokensOfLaterRevocationsButNotOfEarlierOnes(t *testing.T) {
	history := []Exemptions{NewExemptions(nil)}
	for i := range 2 * maxTokenParts {
		history = append(history, NewExemptions(nil).After(history[i]))
	}
	for issued, e := range history {
		check(t, SaveToken(t.TempDir(), "write", e.Token))
		for known, list := range history {
			missed := issued - known
			if got := list.cover(Holder{tokens: []string{e.Token}, fingerprint: "other"}); got != (missed >= 0 && missed < maxTokenParts) {
				t.Errorf("whether list %d accepts token %d is %v", known, issued, got)
			}
		}
	}
}

func TestAReplicaAcceptsItsPeerHoweverManyRevocationsItHasMissed(t *testing.T) {
	dir, name := generate(t, "test"), ReplicaName(1)
	ca, err := loadAuthority(dir)
	check(t, err)
	var lists []Revocations
	var issued []*x509.Certificate
	var latest Exemptions
	for range 3 * maxTokenParts {
		latest = NewExemptions(nil).After(latest)
		check(t, SaveToken(dir, name, latest.Token))
		check(t, ca.issue(Identity{Cluster: "test", Role: RoleReplica, Slot: 1, Name: name}, &x509.Certificate{}))
		cert, err := ReadCertificate(dir, name)
		check(t, err)
		lists, issued = append(lists, Revocations{name: {Exemptions: latest}}), append(issued, cert)
	}
	for known, list := range lists {
		for i, cert := range issued {
			if accepted := list.Check(cert) == nil; accepted != (i >= known) {
				t.Fatalf("whether list %d accepts certificate %d is %v", known, i, accepted)
			}
		}
	}
}

// Release e27a0155 accepts a certificate only if one of its URIs is exactly the token.
func TestAReplicasCertificateHoldsEachTokenInAURIOfItsOwn(t *testing.T) {
	dir, name := generate(t, "test"), ReplicaName(1)
	ca, err := loadAuthority(dir)
	check(t, err)
	tokens := []string{NewExemptions(nil).Token, NewExemptions(nil).Token}
	for _, token := range tokens {
		check(t, SaveToken(dir, name, token))
	}
	check(t, ca.issue(Identity{Cluster: "test", Role: RoleReplica, Slot: 1, Name: name}, &x509.Certificate{}))
	cert, err := ReadCertificate(dir, name)
	check(t, err)
	if held := tokensOf(cert); !slices.Equal(held, tokens) {
		t.Errorf("the certificate holds %q, want %q", held, tokens)
	}
}
