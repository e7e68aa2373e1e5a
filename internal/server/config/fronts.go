package config

import (
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// A Front says where one front's process runs. The log, and not this file, says for whom the front may speak.
type Front struct {
	Name   string `toml:"name"`           // of its certificate
	Site   string `toml:"site,omitempty"` // the site of the replicas that it prefers
	Client string `toml:"client"`         // host:port for clients
	// Names are further host names or IP addresses for its certificate, such as a load balancer's.
	Names []string `toml:"names,omitempty"`
}

// Host returns the names that the front's certificate should bear.
func (f Front) Host() pki.Host { return pki.Host{Names: append([]string{f.Client}, f.Names...)} }

// Front returns the front that has a name.
func (c *Cluster) Front(name string) (Front, error) {
	i := slices.IndexFunc(c.Fronts, func(f Front) bool { return f.Name == name })
	if i < 0 {
		return Front{}, fmt.Errorf("the cluster's description has no front %q: add a [[front]] table with that name and a client address", name)
	}
	return c.Fronts[i], nil
}

// GenerateCertificates makes the cluster's authority, and the certificates of its replicas, fronts and first clients.
// If the directory has an authority already, the error matches [fs.ErrExist].
func (c *Cluster) GenerateCertificates() error {
	if err := pki.Generate(c.Certs, c.Name, c.Hosts()); err != nil {
		return err
	}
	for _, f := range c.Fronts {
		if err := pki.IssueFront(c.Certs, f.Name, f.Host()); err != nil {
			return err
		}
	}
	return nil
}
