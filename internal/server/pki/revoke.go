package pki

import (
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
	"time"
)

// Revocations is a revocation list, by the holder's name. The list is kept in the replicated log.
//
// It uses names, not serial numbers. An operator who deals with a leak knows whose key leaked, but
// may not know which of that holder's certificates, or may no longer have it.
type Revocations map[string]Revocation

// A Revocation refuses a name's certificates that are not exempt, and those valid from before the cutoff.
type Revocation struct {
	Cutoff time.Time
	Exemptions
}

// A StoredList is a revocation list as the log holds it.
type StoredList interface {
	Each(visit func(name string, cutoff time.Time, exemptions string))
}

// DecodeRevocations reads a stored list.
func DecodeRevocations(stored StoredList) Revocations {
	list := Revocations{}
	stored.Each(func(name string, cutoff time.Time, exemptions string) {
		list[name] = Revocation{cutoff, decodeExemptions(exemptions)}
	})
	return list
}

// A Holder is all that authorization and revocation need to know of a certificate.
type Holder struct {
	Identity
	validFrom   time.Time
	tokens      []string
	fingerprint string

	hasChain    bool          // the holder is from [Credentials.HolderOfChain]
	authorities []authorityID // that vouched for that chain
}

// HolderOf reads a certificate's holder. It does not verify the certificate.
func HolderOf(cert *x509.Certificate) (Holder, error) {
	id, err := Identify(cert)
	return Holder{Identity: id, validFrom: cert.NotBefore, tokens: tokensOf(cert), fingerprint: Fingerprint(cert)}, err
}

// Check returns an error if a certificate is revoked.
func (r Revocations) Check(cert *x509.Certificate) error {
	holder, err := HolderOf(cert)
	if err != nil {
		return err
	}
	return r.CheckHolder(holder)
}

func (r Revocations) revokes(h Holder) bool { return r.CheckHolder(h) != nil }

// CheckHolder is like Check, for a certificate that has been read already.
func (r Revocations) CheckHolder(h Holder) error {
	revocation := r[h.Name]
	if !revocation.cover(h) {
		return fmt.Errorf("the certificate of %v is revoked; make a new one with `ledgerlog certs` and --token %s, or at your own authority with the extra URI %s",
			h.Identity, revocation.Token, TokenURI(revocation.Token))
	}
	if h.validFrom.Before(revocation.Cutoff) {
		return fmt.Errorf("the certificate of %v is revoked, like any that is valid from before %s; make a new one with `ledgerlog certs`, or with your own authority",
			h.Identity, revocation.Cutoff.UTC().Format(time.RFC3339))
	}
	return nil
}

// ReadCertificate reads NAME.crt from dir.
func ReadCertificate(dir, name string) (*x509.Certificate, error) {
	text, err := readPEM(filepath.Join(dir, name+certSuffix))
	if err != nil {
		return nil, fmt.Errorf("%w; give the name of a .crt file there, without its ending", err)
	}
	chain, err := parseCertificates(name+certSuffix, text)
	if err != nil {
		return nil, err
	}
	return chain[0], nil
}

// SparedReplicas returns the slots of the replicas that a list would not cut off: this one if the
// list spares its certificate, and each that has a guarded connection whose certificate the list spares.
func (c *Credentials) SparedReplicas(list Revocations) (slots []int) {
	consider := func(h Holder) {
		if h.Role == RoleReplica && list.CheckHolder(h) == nil && !slices.Contains(slots, h.Slot) {
			slots = append(slots, h.Slot)
		}
	}
	self, _ := HolderOf(c.loaded.Load().pair.Leaf)
	consider(self)
	c.Watchlist.mu.Lock()
	defer c.Watchlist.mu.Unlock()
	for g := range c.guards {
		consider(g.holder)
	}
	return slots
}

// CertificateOf returns the certificate of a replica's guarded connections, in DER. It returns nil if there
// is no such connection, or if their certificates differ, since a revoked holder could then pass for the rightful one.
func (c *Credentials) CertificateOf(slot int) (der []byte) {
	c.Watchlist.mu.Lock()
	defer c.Watchlist.mu.Unlock()
	for g := range c.guards {
		if g.der == nil || g.holder.Slot != slot {
			continue
		}
		if der != nil && !slices.Equal(der, g.der) {
			return nil
		}
		der = g.der
	}
	return der
}
