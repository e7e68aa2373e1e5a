package main

import (
	"context"
	"crypto/x509"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/pki"
)

// tokensVersion is the first cluster version that has [client.Client.RevokeAll].
const tokensVersion = 5

// revokeByDate revokes as much as an older cluster can, and says what that leaves valid.
func (v *certsRevokeVerb) revokeByDate(ctx context.Context, c *client.Client, dir, name string, latest *x509.Certificate) (uint64, error) {
	cutoff := latest.NotBefore
	if !v.KeepLatest {
		authorities, err := pki.ReadAuthorities(dir)
		if err != nil {
			return 0, err
		}
		cutoff = pki.CutoffAfter(latest, authorities...)
	}
	version, err := c.Revoke(ctx, client.Revocation{Name: name, Cutoff: cutoff})
	if err != nil {
		return 0, err
	}
	fmt.Printf("Revoked the certificates of %s that are valid from before %s.\n", name, cutoff.UTC().Format(time.RFC3339))
	fmt.Println("One that is dated later STILL WORKS, even if it was issued already. To revoke those too, repeat this command after `ledgerlog upgrade finalize`.")
	if !v.KeepLatest && !latest.NotBefore.Before(cutoff) {
		return 0, fmt.Errorf("%s.crt is not revoked, because it is dated in the future", v.Name)
	}
	return version, nil
}
