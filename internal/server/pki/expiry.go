package pki

import (
	"crypto/x509"
	"time"
)

// TimeLeft returns for how long a client's chain stays valid, which is negative if it is not valid now.
func (c *Credentials) TimeLeft(chain []*x509.Certificate) time.Duration {
	_, found, _ := c.loaded.Load().verify(chain, x509.ExtKeyUsageClientAuth)
	return found.expires.Sub(c.clock.now())
}

// HasExpired reports whether the certificate that a replica last presented has expired. For
// this replica it judges the certificate in use. It never reads the disk.
func (c *Credentials) HasExpired(slot int) bool {
	expires := c.replicaExpiries[slot].Load()
	if slot == c.identity.Slot {
		expires = &c.loaded.Load().expires
	}
	return expires != nil && c.clock.now().After(*expires)
}
