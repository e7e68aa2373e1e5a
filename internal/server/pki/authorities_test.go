package pki

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestRemovingAnAuthorityCutsItsHoldersAndNoOthers(t *testing.T) {
	old, next, own := generate(t, "test"), generate(t, "test"), t.TempDir()
	copyFile(t, own+"/replica-0.crt", next+"/replica-0.crt")
	copyFile(t, own+"/replica-0.key", next+"/replica-0.key")
	copyFile(t, own+"/ca.crt", old+"/ca.crt", next+"/ca.crt")
	c := load(t, own, "replica-0")
	var cut []string
	guard := func(label, dir string) {
		chain := []*x509.Certificate{load(t, dir, "admin").current().pair.Leaf}
		c.GuardChain(chain, func(error) { cut = append(cut, label) })
		c.GuardHolder(c.HolderOfChain(chain), func(error) { cut = append(cut, label) })
	}
	expect := func(when string, want ...string) {
		t.Helper()
		check(t, c.Reload())
		if !slices.Equal(cut, want) {
			t.Errorf("%s: cut %q, want %q", when, cut, want)
		}
		cut = nil
	}
	guard("old", old)
	guard("next", next)
	expect("with both authorities")

	copyFile(t, own+"/ca.crt", next+"/ca.crt")
	expect("after the removal", "old", "old")
	guard("late", old)
	expect("after a handshake that raced with the removal", "late", "late")

	ca, err := loadAuthority(next)
	check(t, err)
	renewed := *ca.root.Leaf
	renewed.NotAfter = renewed.NotAfter.AddDate(1, 0, 0)
	der, err := x509.CreateCertificate(rand.Reader, &renewed, &renewed, renewed.PublicKey, ca.root.PrivateKey)
	check(t, err)
	check(t, os.WriteFile(own+"/ca.crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
	expect("after the authority's own renewal")
}

func TestOnlyARecentReplacementIsAFreshRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := generate(t, "test")
		expect := func(when string, want bool) {
			cert, err := ReadCertificate(dir, "admin")
			check(t, err)
			if IsFreshRenewal(cert) != want {
				t.Errorf("%s: fresh is %t", when, !want)
			}
		}
		expect("the first certificate", false)
		check(t, IssueClient(dir, "admin", RoleAdmin))
		time.Sleep(23 * time.Hour)
		expect("a renewal", true)
		time.Sleep(2 * time.Hour)
		expect("yesterday's renewal", false)
	})
}
