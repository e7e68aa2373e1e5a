package balancer

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// A guardedSocket is a socket to a replica, which is closed when the client learns that the replica's certificate
// is revoked, or when new files of the client's no longer trust that certificate.
type guardedSocket struct {
	net.Conn
	watchlist   *pki.Watchlist
	certificate *x509.Certificate    // set by the TLS handshake
	toFront     bool                 // that certificate is a front's
	presented   presentedCertificate // the client's own, also set by the handshake
	isStream    bool                 // it carries a batch stream, on which the replica announces changes of its list
	verifyAgain func() error         // repeats the configuration's own check of the certificate; may be nil
	revoked     atomic.Pointer[error]

	mu      sync.Mutex
	release func()      // takes the socket off the watchlist; nil if it is not there
	recheck *time.Timer // of [guardedSocket.followAuthorities]; may be nil
	closed  bool
}

// checkRevocations makes a handshake take in the replica's revocation list, and fail if the replica is revoked.
func (s *guardedSocket) checkRevocations(config *tls.Config) {
	config.NextProtos = append(config.NextProtos, pki.AskForStatement)
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if verify != nil {
			state.ServerName = config.ServerName // the handshake leaves out an IP address, which a front's certificate must name too
			if err := verify(state); err != nil {
				return err
			}
			s.verifyAgain = func() error { return verify(state) }
		}
		s.certificate = state.PeerCertificates[0]
		server, _ := pki.Identify(s.certificate)
		s.toFront = server.Role == pki.RoleFront
		if !state.DidResume { // a resumed session repeats an old statement
			s.watchlist.Hear(s.certificate, state.OCSPResponse)
		}
		s.guard()
		if why := s.revoked.Load(); why != nil {
			return fmt.Errorf("%w: %w", pki.ErrUntrusted, *why)
		}
		return nil
	}
}

// followAuthorities verifies the replica again whenever the client's files have changed, until the socket is closed.
// A configuration shows such a change only by choosing another object than last as the client's certificate.
func (s *guardedSocket) followAuthorities(last *tls.Certificate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || s.verifyAgain == nil {
		return
	}
	s.recheck = time.AfterFunc(renewalPollInterval, func() {
		pair, _ := s.presented.current()
		if pair != last {
			if err := s.verifyAgain(); err != nil {
				s.cut(err)
				return
			}
		}
		s.followAuthorities(pair)
	})
}

// hear takes in the replica's statement of which replicas are revoked.
func (s *guardedSocket) hear(statement []byte) {
	if len(statement) > 0 && s.certificate != nil {
		s.watchlist.Hear(s.certificate, statement)
	}
}

func (s *guardedSocket) guard() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return
	}
	if s.isStream {
		s.release = s.watchlist.Guard(s.certificate, s.cut)
		return
	}
	holder, _ := pki.HolderOf(s.certificate)
	s.release = s.watchlist.GuardHolder(holder, s.cut)
}

func (s *guardedSocket) cut(why error) {
	s.revoked.Store(&why)
	s.Conn.Close()
}

func (s *guardedSocket) Read(b []byte) (int, error)  { return s.explain(s.Conn.Read(b)) }
func (s *guardedSocket) Write(b []byte) (int, error) { return s.explain(s.Conn.Write(b)) }

// explain adds the revocation that has closed the socket, if any, to the error of a read or a write.
func (s *guardedSocket) explain(n int, err error) (int, error) {
	if why := s.revoked.Load(); err != nil && why != nil {
		err = fmt.Errorf("%w (%w)", *why, err)
	}
	return n, err
}

func (s *guardedSocket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	if s.release != nil {
		s.release()
	}
	if s.recheck != nil {
		s.recheck.Stop()
	}
	return s.Conn.Close()
}
