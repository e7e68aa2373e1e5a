package pki

import (
	"crypto/x509"
	"time"
)

// ExpiryOf returns when a client's chain stops being valid, which is the zero time if it is not valid now.
func (c *Credentials) ExpiryOf(chain []*x509.Certificate) time.Time {
	_, expires, _ := c.loaded.Load().verify(chain, x509.ExtKeyUsageClientAuth)
	return expires
}

// HasExpired reports whether the certificate that a replica last presented has expired. For
// this replica it judges the certificate in use. It never reads the disk.
func (c *Credentials) HasExpired(slot int) bool {
	expires := c.replicaExpiries[slot].Load()
	if slot == c.identity.Slot {
		expires = &c.loaded.Load().expires
	}
	return expires != nil && time.Now().After(*expires)
}
