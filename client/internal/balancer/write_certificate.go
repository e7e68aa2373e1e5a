package balancer

import (
	"crypto/tls"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// A WriteCertificate remembers the last certificate with the write role that a client has presented. A front takes no
// admin's writes. So after a renewal to admin, batch streams to fronts go on with that certificate until it expires or is refused.
// The zero value remembers none.
type WriteCertificate struct {
	mu       sync.Mutex
	pair     *tls.Certificate
	notAfter time.Time
}

// keepForFronts applies that rule to the handshake of a socket.
func (w *WriteCertificate) keepForFronts(config *tls.Config, s *guardedSocket) {
	choose := config.GetClientCertificate
	if choose == nil {
		return
	}
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := choose(request)
		leaf := leafOf(pair)
		if err != nil || leaf == nil {
			return pair, err
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		switch role := s.presented.role; {
		case role == pki.RoleWrite:
			w.pair, w.notAfter = pair, leaf.NotAfter
		case role != pki.RoleAdmin:
			w.pair = nil
		case s.toFront && s.isStream && w.pair != nil && time.Now().Before(w.notAfter):
			s.presented.role, s.presented.kept = pki.RoleWrite, w.pair
			return w.pair, nil
		}
		return pair, nil
	}
}

// forget takes note that a front has refused a certificate. The renewal can then at least read.
func (w *WriteCertificate) forget(refused *tls.Certificate) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pair == refused {
		w.pair = nil
	}
}
