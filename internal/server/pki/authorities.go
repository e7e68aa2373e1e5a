package pki

import (
	"crypto/x509"
	"errors"
	"slices"
	"unique"
)

// An authorityID is an authority's subject and key. So an authority whose own certificate is renewed stays the same.
type authorityID = unique.Handle[string]

func idOfAuthority(cert *x509.Certificate) authorityID {
	return unique.Make(string(cert.RawSubject) + string(cert.RawSubjectPublicKeyInfo))
}

var errAuthorityRemoved = errors.New("the certificate's authority is no longer in our ca.crt")

// HolderOfChain is [HolderOf] for the chain of a completed handshake. A guard of that holder
// also ends when every authority that vouches for the chain has been removed from ca.crt.
func (c *Credentials) HolderOfChain(chain []*x509.Certificate) Holder {
	holder, _ := HolderOf(chain[0])
	// The handshake may have gone by an earlier ca.crt. No authority then vouches.
	_, trust, _ := c.loaded.Load().verify(chain, x509.ExtKeyUsageClientAuth)
	holder.hasChain, holder.authorities = true, trust.authorities
	return holder
}

// GuardChain is [Watchlist.Guard] for the holder that [Credentials.HolderOfChain] returns.
func (c *Credentials) GuardChain(chain []*x509.Certificate, cut func(why error)) (release func()) {
	return c.guardAs(c.HolderOfChain(chain), chain[0], cut)
}

// use puts a version of the files into force, for new connections and for open ones.
func (c *Credentials) use(m *material) {
	c.update(func() bool {
		if c.loaded.Swap(m) == m { // under the lock, so no guard is judged by authorities older than those that verified it
			return false
		}
		c.authorities = nil
		for _, cert := range m.trusted {
			c.authorities = append(c.authorities, idOfAuthority(cert))
		}
		return true
	})
}

func (w *Watchlist) checkAuthority(h Holder) error {
	isTrusted := func(id authorityID) bool { return slices.Contains(w.authorities, id) }
	if h.hasChain && !slices.ContainsFunc(h.authorities, isTrusted) {
		return errAuthorityRemoved
	}
	return nil
}
