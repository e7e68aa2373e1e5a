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
