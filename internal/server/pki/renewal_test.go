package pki_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

func TestARenewalMayChangeAClientButNotAReplica(t *testing.T) {
	for _, c := range []struct {
		old, renewal string
		taken        bool
	}{
		{"read", "write", true},
		{"admin", "read", true},
		{"party-7", "colleague", true},
		{"write", "party-7", false},
		{"party-7", "admin", false},
		{"party-7", "party-8", false},
		{"write", "replica-0", false},
		{"replica-0", "admin", false},
		{"replica-0", "replica-1", false},
	} {
		t.Run(c.old+" to "+c.renewal, func(t *testing.T) {
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			dir := t.TempDir()
			must(pki.Generate(dir, "test", make([]pki.Host, 3)))
			for name, party := range map[string]uint16{"party-7": 7, "colleague": 7, "party-8": 8} {
				must(pki.IssueClient(dir, name, pki.PartyRole(party)))
			}
			credentials, err := pki.Load(dir, c.old)
			must(err)
			config := credentials.ClientConfig()
			renewal, err := pki.ReadCertificate(dir, c.renewal)
			must(err)
			for _, suffix := range []string{".crt", ".key"} {
				must(os.Rename(filepath.Join(dir, c.renewal+suffix), filepath.Join(dir, c.old+suffix)))
			}
			refusal := credentials.Reload()
			presented, err := config.GetClientCertificate(nil)
			must(err)
			if taken := presented.Leaf.Equal(renewal); taken != c.taken || (refusal == nil) != c.taken {
				t.Errorf("presents the renewal: %v, want %v; the reload gave %v", taken, c.taken, refusal)
			}
		})
	}
}

func TestNoRenewalIsIssuedForAnotherSpaceOfIDs(t *testing.T) {
	dir := t.TempDir()
	if err := pki.Generate(dir, "test", make([]pki.Host, 3)); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name   string
		role   pki.Role
		issued bool
	}{
		{"write", "party-7", false},
		{"write", "admin", true},
		{"bank", "party-7", true},
		{"bank", "party-7", true},
		{"bank", "party-8", false},
		{"bank", "write", false},
	} {
		if err := pki.IssueClient(dir, c.name, c.role); (err == nil) != c.issued {
			t.Errorf("making %s with the %s role gave %v", c.name, c.role, err)
		}
	}
}
