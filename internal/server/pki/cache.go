package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"sync"
	"time"
)

const (
	cacheLifetime   = time.Minute
	maxCachedChains = 4096
)

// A chainCache remembers which chains one set of authorities has lately vouched for. That saves a
// signature check in each handshake of clients that share a certificate. Revocation is checked
// elsewhere, every time. The zero value is ready for use.
type chainCache struct {
	mu     sync.Mutex
	chains map[chainKey]verdict
}

type chainKey struct {
	hash  [sha256.Size]byte
	usage x509.ExtKeyUsage
}

type verdict struct {
	given time.Time
	trust
}

// verify is [verifyChain], with the cache before it.
func (c *chainCache) verify(chain []*x509.Certificate, roots *x509.CertPool, usage x509.ExtKeyUsage, now time.Time) (trust, error) {
	hash, key := sha256.New(), chainKey{usage: usage}
	for _, cert := range chain {
		hash.Write(cert.Raw)
	}
	hash.Sum(key.hash[:0])
	c.mu.Lock()
	v := c.chains[key]
	c.mu.Unlock()
	if age := now.Sub(v.given); age >= 0 && age < cacheLifetime && now.Before(v.expires) {
		return v.trust, nil
	}
	found, err := verifyChain(chain, roots, usage, now)
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.chains == nil || len(c.chains) >= maxCachedChains {
			c.chains = map[chainKey]verdict{}
		}
		c.chains[key] = verdict{now, found}
	}
	return found, err
}
