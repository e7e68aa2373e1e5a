package pki

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func presenting(c *Credentials) tls.ConnectionState {
	return tls.ConnectionState{PeerCertificates: []*x509.Certificate{c.loaded.Load().pair.Leaf}}
}

func TestAReplicaWhoseClockHasGoneBackStartsAndAcceptsItsPeers(t *testing.T) {
	dir := generate(t, "test")
	peer, client := load(t, dir, ReplicaName(1)), load(t, dir, "write")
	synctest.Test(t, func(t *testing.T) { // whose clock shows the year 2000
		slow := load(t, dir, ReplicaName(0))
		check(t, slow.PeerServerConfig().VerifyConnection(presenting(peer)))
		check(t, slow.ClientConfig().VerifyConnection(presenting(peer)))
		if slow.ServerConfig().VerifyConnection(presenting(client)) == nil {
			t.Error("a client's certificate is accepted before its date")
		}
	})
}

func TestCertificatesAreJudgedByTheClockAsAQuorumCorrectsIt(t *testing.T) {
	const year = 365 * 24 * time.Hour
	dir, today := generate(t, "test"), time.Now().Round(0)
	client := load(t, dir, "write")
	for name, c := range map[string]struct {
		own, earliest, latest time.Duration // after today
		valid                 bool
	}{
		"a slow clock":                   {-year, 0, 0, true},
		"a clock that may be slow":       {-year, -year, 0, true},
		"a fast clock":                   {10 * year, 0, 0, true},
		"a peer's clock may be fast":     {0, 0, 10 * year, true},
		"a slow clock, after the expiry": {0, 10 * year, 10 * year, false},
		"a peer's clock may be slow":     {10 * year, 0, 10 * year, false},
		"a fast clock, before the start": {0, -year, -year, false},
	} {
		replica := load(t, dir, ReplicaName(0))
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(today.Add(c.own)))
			replica.CorrectClock(c.earliest-c.own, c.latest-c.own)
			state := presenting(client)
			err, left := replica.ServerConfig().VerifyConnection(state), replica.TimeLeft(state.PeerCertificates)
			if (err == nil) != c.valid || (left > 0) != c.valid {
				t.Errorf("%s: the error is %v, and %v are left", name, err, left)
			}
		})
	}
}

// The replica sees what one sees whose certificate has really expired.
func TestAReplicaWhoseClockIsPastItsCertificatesExpiryStarts(t *testing.T) {
	knownbug.Open(t, "core-clock-past-expiry-stops-a-replica")
	synctest.Test(t, func(t *testing.T) {
		dir := generate(t, "test")
		time.Sleep(time.Until(load(t, dir, ReplicaName(0)).Expires()) + time.Hour)
		if _, err := Load(dir, ReplicaName(0)); err != nil {
			t.Error(err)
		}
	})
}

// issueAhead replaces a holder's certificate with one that becomes valid in an hour.
func issueAhead(t *testing.T, dir, name string) *x509.Certificate {
	ca, err := loadAuthority(dir)
	check(t, err)
	old, err := ReadCertificate(dir, name)
	check(t, err)
	pair, err := sign(ca.root, 1, &x509.Certificate{NotBefore: time.Now().Add(time.Hour), Subject: old.Subject, URIs: old.URIs})
	check(t, err)
	check(t, save(dir, name, pair))
	return pair.Leaf
}

func TestARenewalThatWasIssuedAheadIsUsedOnlyFromItsDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := generate(t, "test")
		replica := load(t, dir, ReplicaName(0))
		ahead := issueAhead(t, dir, ReplicaName(0))
		if replica.Reload() == nil || replica.current().pair.Leaf.Equal(ahead) {
			t.Error("it is used before its date")
		}
		time.Sleep(time.Hour)
		if !replica.current().pair.Leaf.Equal(ahead) {
			t.Error("it is not used from its date")
		}
	})
}
