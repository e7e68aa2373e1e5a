package client

import (
	"crypto/tls"

	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// LoadTLS returns a configuration for [Options.TLS]. It reads NAME.crt, NAME.key and ca.crt from
// a directory that `ledgerlog certs` wrote. The configuration accepts any replica of that
// cluster, at any address. A [Client] also refuses a replica that the others call revoked.
// A front's certificate must name the host. If another library dials a front's IP address, set ServerName to that address.
//
// The configuration notices new files within a second, so a renewed certificate needs no restart.
// If the renewal has a wider role, a Client reconnects within another second. A narrower
// role holds only for new connections: revoke the old certificate to close the others.
// Fronts take no admin's writes, so after a renewal from write to admin a running Client keeps the old
// certificate for fronts, until it expires or is revoked. Give the program the replicas' addresses before it restarts.
//
// A renewal to or from a party's role is ignored, and the old certificate stays in use. Each party
// has its own ids, so a retry would be a new payment there. See "Moving a writer" in docs/parties.md.
func LoadTLS(dir, name string) (*tls.Config, error) {
	credentials, err := pki.Load(dir, name)
	if err != nil {
		return nil, err
	}
	return credentials.ClientConfig(), nil
}
