package balancer

import (
	"crypto/tls"
	"crypto/x509"
	"net"

	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A connection keeps the role of the certificate that it presented in its handshake. The connection is
// outdated if a new handshake would present a wider role. A denial on an outdated connection is not
// final: the client replaces the connection, and asks again.

// A presentedCertificate is the client's certificate in one handshake. The zero value says that none was chosen.
type presentedCertificate struct {
	role    pki.Role
	current func() (*tls.Certificate, error) // makes the handshake's choice again
}

// record makes a handshake fill in p. A configuration without a callback can't change its certificate.
func (p *presentedCertificate) record(config *tls.Config) {
	choose := config.GetClientCertificate
	if choose == nil {
		return
	}
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := choose(request)
		if role, ok := roleOf(pair); err == nil && ok {
			p.role = role
			p.current = func() (*tls.Certificate, error) { return choose(request) }
		}
		return pair, err
	}
}

func (p *presentedCertificate) isOutdated() bool {
	if p.current == nil {
		return false
	}
	pair, err := p.current()
	role, ok := roleOf(pair)
	return err == nil && ok && role != p.role && role.Allows(p.role)
}

func roleOf(pair *tls.Certificate) (role pki.Role, ok bool) {
	if pair == nil || len(pair.Certificate) == 0 {
		return role, false
	}
	leaf := pair.Leaf
	if leaf == nil {
		var err error
		if leaf, err = x509.ParseCertificate(pair.Certificate[0]); err != nil {
			return role, false
		}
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
	return ok && socket.presented.isOutdated()
}

// CheckRole marks the link as outdated if a renewal may lift the denial in a response. It may read the
// certificate's files, so the caller must not hold the lock. The caller must then call [Balancer.Update].
func (l *Link) CheckRole(response *pb.StreamResponse) {
	if response.GetFailure().GetReason() == pb.Reason_REASON_DENIED && l.conn.socket.presented.isOutdated() {
		l.outdated.Store(true)
	}
}

// Outdated reports whether [Link.CheckRole] has marked the link. The [Sender] must then hold back new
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
