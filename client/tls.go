package client

import (
	"crypto/tls"

	"github.com/ledgerlog/ledgerlog/internal/pki"
)

// LoadTLS returns a configuration for [Options.TLS]. It reads NAME.crt, NAME.key and ca.crt from
// a directory that `ledgerlog certs` wrote. The configuration accepts any replica of that
// cluster, at any address. It reloads the files when they change, so a renewed certificate
// needs no restart. A change of role holds only for new connections. A [Client] also refuses a replica that the others call revoked.
func LoadTLS(dir, name string) (*tls.Config, error) {
	credentials, err := pki.Load(dir, name)
	if err != nil {
		return nil, err
	}
	return credentials.ClientConfig(), nil
}
