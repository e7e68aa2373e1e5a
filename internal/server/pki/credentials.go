package pki

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/delegation"
)

// ErrUntrusted reports that this end refused the other end's certificate.
var ErrUntrusted = errors.New("untrusted certificate")

// reloadInterval is how long handshakes use the loaded files before they read them again.
const reloadInterval = time.Second

// Credentials are one holder's certificate and key, and the authorities that the holder trusts.
// They are reloaded from their files without a restart. A new connection uses the current files,
// or the last valid set while the files are broken or partly replaced.
//
// To rotate the authority, put both the old and the new one in every ca.crt, renew all other
// certificates, and then remove the old one. That closes the guarded connections which only the old one vouches for.
type Credentials struct {
	dir, name string
	identity  Identity
	loaded    atomic.Pointer[material]
	clock     correctedClock
	Watchlist
	delegations     atomic.Pointer[delegation.Index]
	replicaExpiries [MaxSlots]atomic.Pointer[time.Time] // of the chain that each replica last presented

	mu      sync.Mutex // held while reloading
	checked time.Time  // when the files were last read
}

// material is one valid version of the three files, parsed.
type material struct {
	files    [][]byte // the contents of NAME.crt, NAME.key and ca.crt
	pair     tls.Certificate
	roots    *x509.CertPool
	trusted  []*x509.Certificate // the same authorities, as a list
	identity Identity
	expires  time.Time // of the first certificate in the chain to expire
	verified chainCache
	clock    *correctedClock
}

// Load reads NAME.crt, NAME.key and ca.crt from dir.
// A replica's name is [ReplicaName]; [Generate] also makes "read", "write" and "admin".
func Load(dir, name string) (*Credentials, error) {
	c := &Credentials{dir: dir, name: name, checked: time.Now()}
	m, err := c.read(&material{})
	if err != nil {
		return nil, err
	}
	c.identity = m.identity
	c.use(m)
	return c, nil
}

// Identity returns who the holder was at [Load]. A replica's identity never changes.
func (c *Credentials) Identity() Identity { return c.identity }

// Expires returns when the certificate in use, or one of its authorities, expires.
func (c *Credentials) Expires() time.Time { return c.current().expires }

// Reload reads the files again now. If they cannot be used, it keeps the old ones and returns the
// reason. Handshakes also reload the files, but cannot report an error.
func (c *Credentials) Reload() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reload()
}

func (c *Credentials) reload() error {
	c.checked = time.Now()
	m, err := c.read(c.loaded.Load())
	if err != nil {
		return err
	}
	if !c.identity.mayBecome(m.identity) {
		return fmt.Errorf("%s is now the certificate of %v, but this process is %v; put the right one back",
			filepath.Join(c.dir, c.name+certSuffix), m.identity, c.identity)
	}
	// Replicas would accept a renewal that was issued ahead, but ordinary TLS clients would not.
	if now := c.clock.now(); !m.validAt(now) && c.loaded.Load().validAt(now) {
		return fmt.Errorf("%s is not valid before %s, and will be used from then on; check the clock",
			filepath.Join(c.dir, c.name+certSuffix), m.pair.Leaf.NotBefore.Format(time.RFC3339))
	}
	c.use(m)
	return nil
}

// mayBecome reports whether a running process may take on a new identity. A replica is bound to its slot,
// a front to its name, and a client to its cluster and its space of ids. In another space, a retry would be a new payment.
func (id Identity) mayBecome(next Identity) bool {
	if id.Role.isServer() || next.Role.isServer() {
		return id == next
	}
	return id.Cluster == next.Cluster && id.Role.SharesIDsWith(next.Role)
}

func (m *material) validAt(t time.Time) bool {
	return !t.Before(m.pair.Leaf.NotBefore) && t.Before(m.expires)
}

func (c *Credentials) current() *material {
	// Only one handshake reloads. The others use the old files, and don't wait for the disk.
	if c.mu.TryLock() {
		if time.Since(c.checked) >= reloadInterval {
			_ = c.reload()
		}
		c.mu.Unlock()
	}
	return c.loaded.Load()
}

// read loads the files. It returns old if they have not changed.
func (c *Credentials) read(old *material) (*material, error) {
	m := &material{roots: x509.NewCertPool(), clock: &c.clock}
	for _, name := range []string{c.name + certSuffix, c.name + keySuffix, authorityName + certSuffix} {
		data, err := readPEM(filepath.Join(c.dir, name))
		if err != nil {
			return nil, fmt.Errorf("%w; copy it from where `ledgerlog certs` was run", err)
		}
		m.files = append(m.files, data)
	}
	if slices.EqualFunc(m.files, old.files, bytes.Equal) {
		return old, nil
	}
	if err := m.parse(c.name); err != nil {
		return nil, fmt.Errorf("the credentials %q in %s: %w", c.name, c.dir, err)
	}
	return m, nil
}

func (m *material) parse(name string) error {
	chain, err := parseCertificates(name+certSuffix, m.files[0])
	if err != nil {
		return err
	}
	if m.pair, err = tls.X509KeyPair(m.files[0], m.files[1]); err != nil {
		return err
	}
	if m.trusted, err = parseCertificates(authorityName+certSuffix, m.files[2]); err != nil {
		return err
	}
	for _, authority := range m.trusted {
		m.roots.AddCert(authority)
	}
	id, found, err := m.verify(chain, x509.ExtKeyUsageClientAuth)
	m.identity, m.expires = id, found.expires
	if err == nil && m.identity.Role.isServer() {
		_, _, err = m.verify(chain, x509.ExtKeyUsageServerAuth)
	}
	return err
}

// verify returns a chain's holder, and how far the chain is trusted.
func (m *material) verify(chain []*x509.Certificate, usage x509.ExtKeyUsage) (id Identity, found trust, err error) {
	if id, err = Identify(chain[0]); err != nil {
		return id, found, err
	}
	if usage == x509.ExtKeyUsageServerAuth && !id.Role.isServer() {
		return id, found, fmt.Errorf("%v is not a replica", id)
	}
	found, err = m.verified.verify(chain, m.roots, usage, m.clock.timeFor(chain))
	switch invalid, _ := errors.AsType[x509.CertificateInvalidError](err); {
	case errors.As(err, new(x509.UnknownAuthorityError)):
		err = fmt.Errorf("the certificate of %v was not signed by the authority in our ca.crt; check the address, and that all certificates "+
			"come from one run of `ledgerlog certs`, or else that each is followed in its file by its issuers, in order", id)
	case invalid.Reason == x509.IncompatibleUsage:
		err = fmt.Errorf("the certificate of %v: %w; every certificate needs the extended key usage clientAuth, and a replica's or a front's needs serverAuth too", id, err)
	case err != nil:
		err = fmt.Errorf("the certificate of %v: %w; check the clock, or renew it with `ledgerlog certs` or at your own authority", id, err)
	}
	return id, found, err
}

// verifier returns a TLS callback that accepts a certificate if it belongs to this cluster,
// allows the given usage, and passes a check for revocation.
func (c *Credentials) verifier(usage x509.ExtKeyUsage, checkRevocation func(*x509.Certificate) error) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return nil // a client that ClientAuth allowed to send none; a server always sends one
		}
		id, found, err := c.current().verify(state.PeerCertificates, usage)
		if err == nil && id.Cluster != c.identity.Cluster {
			err = fmt.Errorf("it is %v, and this is cluster %q; check the address", id, c.identity.Cluster)
		}
		if err == nil && usage == x509.ExtKeyUsageServerAuth && id.Role == RoleFront {
			err = c.checkFront(id, state)
		}
		if err == nil {
			err = checkRevocation(state.PeerCertificates[0])
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUntrusted, err)
		}
		if id.Role == RoleReplica && c.CheckRevocation(state.PeerCertificates[0]) == nil {
			c.replicaExpiries[id.Slot].Store(&found.expires)
		}
		return nil
	}
}

// checkFront decides whether a front may answer a dial. Only clients talk to fronts. A customer may hold a
// front's key, so a front must not be able to pass for a replica, or for a front at another address.
func (c *Credentials) checkFront(front Identity, state tls.ConnectionState) error {
	switch {
	case !c.identity.Role.isClient():
		return fmt.Errorf("%v is not a replica", front)
	case state.ServerName == "":
		return fmt.Errorf("the certificate of %v must be checked against a host; dial a name, or set ServerName to the IP address", front)
	}
	if err := state.PeerCertificates[0].VerifyHostname(state.ServerName); err != nil {
		return fmt.Errorf("%v: %w; list that name in its [[front]] table, and run `ledgerlog certs front`", front, err)
	}
	return nil
}

// ServerConfig returns a new configuration for a replica's or a front's listener. It accepts any certificate
// of this cluster, so the caller must [Identify] the certificate and check its role. To also
// accept callers without a certificate, set ClientAuth to RequestClientCert.
func (c *Credentials) ServerConfig() *tls.Config {
	config := &tls.Config{
		MinVersion:       tls.VersionTLS13,
		GetCertificate:   c.certificateWith(c.StatementForClients),
		CurvePreferences: cheapKeyExchanges,
		ClientAuth:       tls.RequireAnyClientCert,
		VerifyConnection: c.verifier(x509.ExtKeyUsageClientAuth, c.CheckRevocation),
	}
	ignoreUntrustedTickets(config)
	return config
}

// PeerServerConfig is like [Credentials.ServerConfig], but completes the handshake with a revoked certificate,
// so that the holder can be told why it is refused. The caller must call [Credentials.CheckRevocation].
func (c *Credentials) PeerServerConfig() *tls.Config {
	config := c.ServerConfig()
	config.GetCertificate = c.certificateWith(c.statementForPeers)
	config.VerifyConnection = c.verifier(x509.ExtKeyUsageClientAuth, func(*x509.Certificate) error { return nil })
	return config
}

// maxResumableChainBytes keeps every handshake within the 16 KiB that a port takes from a stranger. A ticket
// holds the chain twice, and a client whose ticket is refused sends the chain a third time.
const maxResumableChainBytes = 4 << 10

// ignoreUntrustedTickets makes a server resume a session only if it still trusts the session's
// certificate. Any other client gets a full handshake, in which it can present a new certificate.
// Without that, the server would accept the ticket and then refuse the old certificate, every time.
func ignoreUntrustedTickets(config *tls.Config) {
	config.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		chainBytes := 0
		for _, cert := range state.PeerCertificates {
			session.Extra = append(session.Extra, cert.Raw)
			chainBytes += len(cert.Raw)
		}
		if chainBytes > maxResumableChainBytes {
			return []byte{0}, nil // a ticket that resumes nothing
		}
		return config.EncryptTicket(state, session)
	}
	config.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		session, err := config.DecryptTicket(ticket, state)
		if session == nil {
			return nil, err
		}
		chain, err := x509.ParseCertificates(bytes.Join(session.Extra, nil))
		if trusted := err == nil && config.VerifyConnection(tls.ConnectionState{PeerCertificates: chain}) == nil; !trusted {
			session = nil
		}
		return session, nil
	}
}

// ClientConfig returns a new configuration for dialling. It accepts any replica
// of this cluster, at any address. A client also accepts a front whose certificate names the host.
func (c *Credentials) ClientConfig() *tls.Config {
	config := &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.current().pair, nil },
		// The built-in verification needs a host name and a fixed authority, so VerifyConnection
		// replaces it.
		InsecureSkipVerify: true,
	}
	verify := c.verifier(x509.ExtKeyUsageServerAuth, c.CheckRevocation)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		state.ServerName = cmp.Or(state.ServerName, config.ServerName) // a handshake leaves out an IP address
		return verify(state)
	}
	return config
}

// PeerClientConfig is like [Credentials.ClientConfig], but also hears the listener's revocation list.
func (c *Credentials) PeerClientConfig() *tls.Config {
	config := c.ClientConfig()
	config.NextProtos = []string{AskForStatement}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return c.verifier(x509.ExtKeyUsageServerAuth, func(cert *x509.Certificate) error {
			c.Hear(cert, state.OCSPResponse)
			return c.CheckRevocation(cert)
		})(state)
	}
	return config
}
