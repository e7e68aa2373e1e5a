package balancer

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A connection keeps the role of the certificate that it presented in its handshake. The connection is
// outdated if a new handshake would present a wider role. A denial on an outdated connection is not
// final: the client replaces the connection, and asks again.
//
// One use of the admin role is never denied: a writer's debit of a blocked account gets a final decline.
// So a writer's link to a replica does not wait for a denial, but polls for a renewal.

// renewalPollInterval is as long as [pki.Credentials] take to notice new files.
const renewalPollInterval = time.Second

// KeepSpaceOfIDs returns a configuration whose handshakes all present certificates of one space of ids, which is that of the first.
// In place of a certificate of another space, it presents the last one that it has accepted. A nil configuration stays nil.
func KeepSpaceOfIDs(config *tls.Config) *tls.Config {
	if config == nil || config.GetClientCertificate == nil {
		return config
	}
	var (
		mu           sync.Mutex
		accepted     *tls.Certificate
		acceptedRole pki.Role
	)
	choose, kept := config.GetClientCertificate, config.Clone()
	kept.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := choose(request)
		role, ok := roleOf(pair)
		if err != nil || !ok {
			return pair, err
		}
		mu.Lock()
		defer mu.Unlock()
		if accepted == nil || role.SharesIDsWith(acceptedRole) {
			accepted, acceptedRole = pair, role
		}
		return accepted, nil
	}
	return kept
}

// A presentedCertificate is the client's certificate in one handshake. The zero value says that none was chosen.
type presentedCertificate struct {
	role    pki.Role
	current func() (*tls.Certificate, error) // makes the handshake's choice again
	kept    *tls.Certificate                 // was presented in place of that choice; see [WriteCertificate]
}

// record makes a handshake fill in p, and then call chosen. A configuration without a callback can't change its certificate.
func (p *presentedCertificate) record(config *tls.Config, chosen func()) {
	choose := config.GetClientCertificate
	if choose == nil {
		return
	}
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := choose(request)
		if role, ok := roleOf(pair); err == nil && ok {
			p.role = role
			p.current = func() (*tls.Certificate, error) { return choose(request) }
			chosen()
		}
		return pair, err
	}
}

// mayWiden reports whether any role can do more on this socket than the one that it has presented.
func (s *guardedSocket) mayWiden() bool {
	return !s.toFront || !s.isStream || s.presented.role != pki.RoleWrite // a front takes no admin's writes
}

func (s *guardedSocket) isOutdated() bool {
	p := &s.presented
	if p.current == nil || !s.mayWiden() {
		return false
	}
	pair, err := p.current()
	role, ok := roleOf(pair)
	return err == nil && ok && role != p.role && role.Allows(p.role)
}

// leafOf returns nil if the pair has no valid certificate.
func leafOf(pair *tls.Certificate) *x509.Certificate {
	if pair == nil || len(pair.Certificate) == 0 {
		return nil
	} else if pair.Leaf != nil {
		return pair.Leaf
	}
	leaf, _ := x509.ParseCertificate(pair.Certificate[0])
	return leaf
}

func roleOf(pair *tls.Certificate) (role pki.Role, ok bool) {
	leaf := leafOf(pair)
	if leaf == nil {
		return role, false
	}
	identity, err := pki.Identify(leaf)
	return identity.Role, err == nil
}

// HasOutdatedRole reports whether a connection from [Transport.Open] is outdated. It may read the certificate's files.
func HasOutdatedRole(secured net.Conn) bool {
	conn, ok := secured.(*tls.Conn)
	if !ok {
		return false
	}
	socket, ok := conn.NetConn().(*guardedSocket)
	return ok && socket.isOutdated()
}

// CheckRole marks the link as outdated if a renewal may lift the denial in a response. It may read the
// certificate's files, so the caller must not hold the lock. The caller must then call [Balancer.Update].
func (l *Link) CheckRole(response *pb.StreamResponse) {
	if response.GetFailure().GetReason() == pb.Reason_REASON_DENIED && l.conn.socket.isOutdated() {
		l.outdated.Store(true)
	}
}

// watchForRenewal polls for the admin role in the background, until the link is dropped. The link is given up only once
// its replica has accepted the renewal on a new connection, so a certificate that the replicas refuse stops no payment.
func (b *Balancer) watchForRenewal(l *Link) {
	socket := l.conn.socket
	if socket.presented.role != pki.RoleWrite || !socket.mayWiden() {
		return
	}
	time.AfterFunc(renewalPollInterval, func() {
		var renewed *connection
		if !l.Outdated() && socket.isOutdated() {
			noWait := func(time.Duration) bool { return true }
			renewed, _ = b.dialAndAwaitReady(b.ctx, l.replica, noWait, nil) // the next poll tries again
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		if renewed != nil {
			b.replaceOutdated(l, renewed)
		} else if !l.dropped {
			b.watchForRenewal(l)
		}
	})
}

// replaceOutdated marks a link as outdated. Its replacement becomes the spare, unless that would put a write in doubt.
func (b *Balancer) replaceOutdated(l *Link, replacement *connection) {
	l.outdated.Store(true)
	if l.dropped || b.spare.hasWrites() {
		replacement.close()
	} else {
		b.replaceSpare(newLink(replacement, l.replica))
	}
	b.Update(b.clock.Now())
}

// Outdated reports whether the link has been marked as outdated. The [Sender] must then hold back new
// writes, since the link is dropped only when the writes in flight have ended.
func (l *Link) Outdated() bool { return l.outdated.Load() }

// dropOutdated drops an outdated link if that puts no write in doubt, and reports whether it did.
// The active link also waits for the spare's writes, because the next link to be dialled would displace the spare.
func (b *Balancer) dropOutdated() bool {
	switch {
	case b.spare.hasWrites():
		return false
	case b.spare != nil && b.spare.Outdated():
		b.drop(b.spare)
	case b.active != nil && b.active.Outdated() && !b.active.hasWrites():
		b.drop(b.active)
	default:
		return false
	}
	return true
}

// hasWrites reports whether a link, which may be nil, has a write in flight.
func (l *Link) hasWrites() bool { return l != nil && l.byVerb[pb.Verb_VERB_SUBMIT].Batches > 0 }
